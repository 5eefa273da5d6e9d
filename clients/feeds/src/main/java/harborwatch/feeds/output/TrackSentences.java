package harborwatch.feeds.output;

import harborwatch.feeds.ais.AisSentences;
import harborwatch.feeds.ais.RadarTargets;
import harborwatch.feeds.ais.RelayedAis;
import harborwatch.feeds.decode.Units;
import harborwatch.model.TrackRows;
import harborwatch.model.ViewReader.Track;
import java.math.BigDecimal;
import java.text.Normalizer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.regex.Pattern;
import net.sf.geographiclib.Geodesic;
import net.sf.geographiclib.GeodesicData;

/** Spells one track in NMEA 0183. Every line ends in CR LF, and has at most 82 characters. */
final class TrackSentences {
    /** What a radar says of a target, with its letter. */
    enum State {
        TRACKED('T'),
        DOUBTED('Q'),
        LOST('L');

        private final char letter;

        State(char letter) {
            this.letter = letter;
        }
    }

    private static final Pattern ACCENTS = Pattern.compile("\\p{M}");

    /** Outside AIS's alphabet, or reserved in a sentence. Names come from anyone with a transponder. */
    private static final Pattern UNFIT = Pattern.compile("[^ -_]|[!$*,\\\\^@]");

    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("HHmmss.SS", Locale.ROOT).withZone(ZoneOffset.UTC);
    private static final int LABEL_CHARS = 12;
    private static final int ID_DIGITS = 7;
    private static final double METRES_A_MILE = 1_852;

    /** Below this a course is mostly noise. */
    private static final double UNDER_WAY_MPS = 0.3;

    private TrackSentences() {}

    static String position(int mmsi, Track track, long nowMs) {
        return AisSentences.sentences(
                RelayedAis.position(mmsi, track, speedMps(track), courseDeg(track), nowMs), 'A', 0);
    }

    static String names(int mmsi, Track track) {
        String name = plain(track.name);
        String callsign = plain(track.callsign);
        return name.isEmpty() && callsign.isEmpty()
                ? ""
                : AisSentences.sentences(RelayedAis.staticData(mmsi, name, callsign), 'A', mmsi % 10);
    }

    static String target(int number, Track track, State state) {
        return sentence("RATLL," + digits(number, 2) + "," + angle(track.latE7, 2, "NS") + ","
                + angle(track.lonE7, 3, "EW") + "," + label(track) + "," + time(track) + "," + state.letter + ",");
    }

    /** Its closest approach is left empty. */
    static String targetFrom(NmeaRelay.Origin origin, int number, Track track, State state) {
        GeodesicData way = Geodesic.WGS84.Inverse(origin.lat(), origin.lon(), track.latE7 / 1e7, track.lonE7 / 1e7);
        return sentence("RATTM," + digits(number, 2) + "," + fixed(Math.round(way.s12 / METRES_A_MILE * 1000), 3) + ","
                + bearing(way.azi1) + ",T,"
                + fixed(Math.round(speedMps(track) / Units.KNOT * 10), 1) + "," + bearing(courseDeg(track)) + ",T,,,N,"
                + label(track) + "," + state.letter + ",," + time(track) + ",A");
    }

    /** An alarm, or its end. */
    static String incompletePicture(boolean isSo, long nowMs) {
        return sentence("RAALR," + TIME.format(Instant.ofEpochMilli(nowMs)) + ",001," + (isSo ? "A" : "V")
                + ",V,PICTURE INCOMPLETE");
    }

    private static String sentence(String body) {
        return "$" + AisSentences.withChecksum(body) + "\r\n";
    }

    private static String label(Track track) {
        return title(track) + RadarTargets.OWN_MARK;
    }

    /** A target has no field for distress. */
    private static String title(Track track) {
        if (track.inDistress) {
            return "DISTRESS";
        }
        String name = plain(track.name);
        String id = TrackRows.idText(track.id);
        return name.isEmpty()
                ? "#" + id.substring(Math.max(0, id.length() - ID_DIGITS))
                : name.substring(0, Math.min(name.length(), LABEL_CHARS));
    }

    private static String plain(String text) {
        String bare =
                ACCENTS.matcher(Normalizer.normalize(text, Normalizer.Form.NFD)).replaceAll("");
        return UNFIT.matcher(bare.toUpperCase(Locale.ROOT)).replaceAll(" ").strip();
    }

    private static double speedMps(Track track) {
        return Math.hypot(track.eastMps, track.northMps);
    }

    private static double courseDeg(Track track) {
        return speedMps(track) < UNDER_WAY_MPS ? Double.NaN : Math.toDegrees(Math.atan2(track.eastMps, track.northMps));
    }

    private static String time(Track track) {
        return TIME.format(Instant.ofEpochMilli(track.time));
    }

    /** Rounded as a whole, so that no minutes come out as 60. */
    private static String angle(int degreesE7, int degreeDigits, String sides) {
        long aDegree = 60 * 10_000;
        long steps = Math.round(Math.abs(degreesE7 / 1e7) * aDegree);
        String minutes = digits(steps % aDegree, 6);
        return digits(steps / aDegree, degreeDigits) + minutes.substring(0, 2) + "." + minutes.substring(2) + ","
                + sides.charAt(degreesE7 < 0 ? 1 : 0);
    }

    private static String bearing(double degrees) {
        return Double.isNaN(degrees) ? "" : fixed(Math.floorMod(Math.round(degrees * 10), 3600), 1);
    }

    private static String fixed(long steps, int decimals) {
        return BigDecimal.valueOf(steps, decimals).toPlainString();
    }

    private static String digits(long number, int least) {
        String text = Long.toString(number);
        return "0".repeat(Math.max(0, least - text.length())) + text;
    }
}
