package harborwatch.api.standards;

import com.google.common.xml.XmlEscapers;
import harborwatch.model.CotIds;
import harborwatch.model.Kind;
import harborwatch.model.TrackRows;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes Cursor-on-Target events, one a line. */
final class CotEvents {
    /** How long TAK shows an event as current. */
    static final long STALE_AFTER_MS = 60_000;

    private static final String UNKNOWN = "9999999.0";
    private static final String NOWHERE = point("0", "0", UNKNOWN, UNKNOWN);

    private CotEvents() {}

    static String track(TrackProperties track, Kind kind, long nowMs) {
        String label = Stream.of(track.name(), track.callsign(), track.identity(), track.track())
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow();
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
        return open(track.track(), type, track.time(), nowMs)
                + point(number(track.lat()), number(track.lon()), number(track.altM()), number(track.errM()))
                + "<detail><contact callsign=\"" + escape(label) + "\"/><track speed=\"" + number(track.speedMps())
                + "\" course=\"" + number(track.courseDeg()) + "\"/><remarks>" + escape(remarks)
                + "</remarks></detail></event>\n";
    }

    static String removal(long track, long nowMs) {
        String id = TrackRows.idText(track);
        return open(id + ".removal", "t-x-d-d", TrackProperties.timeText(nowMs), nowMs) + NOWHERE
                + "<detail><link uid=\"" + CotIds.OWN_UID_PREFIX + id
                + "\" relation=\"none\" type=\"none\"/><__forcedelete/></detail></event>\n";
    }

    /** TAK's own keep-alive, which it does not show. */
    static String ping(long nowMs) {
        return open("ping", "t-x-c-t", TrackProperties.timeText(nowMs), nowMs) + NOWHERE + "</event>\n";
    }

    /** An event's time is when it was made. It starts at the moment that its position describes. */
    private static String open(String id, String type, String start, long nowMs) {
        return "<event version=\"2.0\" uid=\"" + CotIds.OWN_UID_PREFIX + id + "\" type=\"" + type
                + "\" how=\"m-f\" time=\"" + TrackProperties.timeText(nowMs) + "\" start=\"" + start + "\" stale=\""
                + TrackProperties.timeText(nowMs + STALE_AFTER_MS) + "\">";
    }

    private static String point(String lat, String lon, String height, String error) {
        return "<point lat=\"" + lat + "\" lon=\"" + lon + "\" hae=\"" + height + "\" ce=\"" + error + "\" le=\""
                + UNKNOWN + "\"/>";
    }

    /** The schema's decimals allow no exponent. */
    private static String number(@Nullable Double value) {
        return value == null ? UNKNOWN : BigDecimal.valueOf(value).toPlainString();
    }

    private static String escape(String text) {
        return XmlEscapers.xmlAttributeEscaper().escape(text);
    }
}
