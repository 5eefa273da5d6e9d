package harborwatch.model;

/** The parts of our Cursor-on-Target events that both a node and a relay write. Each event is one line. */
public final class CotEnvelope {
    /** How long TAK shows an event as current. */
    public static final long STALE_AFTER_MS = 60_000;

    public static final String UNKNOWN = "9999999.0";
    public static final String REMOVAL_TYPE = "t-x-d-d";
    public static final String PING_TYPE = "t-x-c-t";
    /** TAK's 911 alert. It is an event of its own, whose uid is its sender's with the suffix. */
    public static final String EMERGENCY_TYPE = "b-a-o-tbl";

    public static final String EMERGENCY_SUFFIX = "-9-1-1";
    public static final String CANCELLATION_TYPE = "b-a-o-can";
    public static final String REMOVAL_SUFFIX = ".removal";
    /** In the ping that ends a round in which some shard's tracks were out of sight. */
    public static final String PARTIAL = "<detail><remarks>partial</remarks></detail>";

    private static final String NOWHERE = point("0", "0", UNKNOWN, UNKNOWN);

    private CotEnvelope() {}

    public static String removal(String track, long nowMs) {
        return open(track + REMOVAL_SUFFIX, REMOVAL_TYPE, TimeText.of(nowMs), nowMs) + NOWHERE
                + "<detail><link uid=\"" + CotIds.OWN_UID_PREFIX + track
                + "\" relation=\"none\" type=\"none\"/><__forcedelete/></detail></event>\n";
    }

    /** Takes back a track's emergency. */
    public static String cancellation(String track, long nowMs) {
        return open(track + EMERGENCY_SUFFIX, CANCELLATION_TYPE, TimeText.of(nowMs), nowMs) + NOWHERE
                + "<detail><emergency cancel=\"true\">" + track + "</emergency></detail></event>\n";
    }

    /** TAK's own keep-alive, which it does not show. */
    public static String ping(long nowMs, boolean partial) {
        return open("ping", PING_TYPE, TimeText.of(nowMs), nowMs) + NOWHERE + (partial ? PARTIAL : "") + "</event>\n";
    }

    /** An event's time is when it was made. It starts at the moment that its position describes. */
    public static String open(String id, String type, String start, long nowMs) {
        return "<event version=\"2.0\" uid=\"" + CotIds.OWN_UID_PREFIX + id + "\" type=\"" + type
                + "\" how=\"m-f\" time=\"" + TimeText.of(nowMs) + "\" start=\"" + start + "\" stale=\""
                + TimeText.of(nowMs + STALE_AFTER_MS) + "\">";
    }

    public static String point(String lat, String lon, String height, String error) {
        return "<point lat=\"" + lat + "\" lon=\"" + lon + "\" hae=\"" + height + "\" ce=\"" + error + "\" le=\""
                + UNKNOWN + "\"/>";
    }
}
