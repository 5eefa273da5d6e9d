package harborwatch.api.standards;

import com.google.common.xml.XmlEscapers;
import harborwatch.model.CotEnvelope;
import harborwatch.model.CotIds;
import harborwatch.model.Kind;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes tracks as Cursor-on-Target events, one a line. */
final class CotEvents {
    private CotEvents() {}

    /** TAK sounds its alarm only for an event of this type. The link ties it to the track's. */
    static String emergency(TrackProperties track, Kind kind, long nowMs) {
        String label = escape(labelOf(track));
        return CotEnvelope.open(
                        track.track() + CotEnvelope.EMERGENCY_SUFFIX, CotEnvelope.EMERGENCY_TYPE, track.time(), nowMs)
                + pointOf(track)
                + "<detail><link uid=\"" + CotIds.OWN_UID_PREFIX + track.track() + "\" type=\"" + CotIds.typeOf(kind)
                + "\" relation=\"p-p\"/><contact callsign=\"" + label + "-Alert\"/><emergency type=\"911 Alert\">"
                + label + "</emergency><remarks>" + track.emergency() + "</remarks></detail></event>\n";
    }

    static String track(TrackProperties track, Kind kind, long nowMs) {
        String label = labelOf(track);
        if (track.emergency() != null) {
            label = track.emergency().toUpperCase(Locale.ROOT) + " " + label;
        }
        // TAK draws a pending object with a broken outline. Not every client does, so the label says it too.
        String type = track.unconfirmed() ? CotIds.typeOf(kind).replace("a-u-", "a-p-") : CotIds.typeOf(kind);
        label = track.unconfirmed() ? "? " + label : label;
        String remarks = Stream.of(
                        track.unconfirmed() ? "unconfirmed" : null,
                        track.identity(),
                        track.callsign(),
                        track.coasting() ? "coasting" : null)
                .filter(Objects::nonNull)
                .collect(Collectors.joining(" "));
        return CotEnvelope.open(track.track(), type, track.time(), nowMs)
                + pointOf(track)
                + "<detail><contact callsign=\"" + escape(label) + "\"/><track speed=\"" + number(track.speedMps())
                + "\" course=\"" + number(track.courseDeg()) + "\"/><remarks>" + escape(remarks)
                + "</remarks></detail></event>\n";
    }

    private static String labelOf(TrackProperties track) {
        return Stream.of(track.name(), track.callsign(), track.identity(), track.track())
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow();
    }

    private static String pointOf(TrackProperties track) {
        return CotEnvelope.point(number(track.lat()), number(track.lon()), number(track.altM()), number(track.errM()));
    }

    /** The schema's decimals allow no exponent. */
    private static String number(@Nullable Double value) {
        return value == null ? CotEnvelope.UNKNOWN : BigDecimal.valueOf(value).toPlainString();
    }

    private static String escape(String text) {
        return XmlEscapers.xmlAttributeEscaper().escape(text);
    }
}
