package harborwatch.model;

/**
 * What an object says of its own state, packed in 16 bits: {@link Emergency} (3), {@link NavStatus} (4), and the heading
 * in whole degrees plus one (9). Zero in any part means that it said nothing.
 */
public final class Condition {
    public static final char NONE = 0;

    private static final int HEADING_MASK = 0x1ff;
    private static final int STATUS_SHIFT = 9;
    private static final int STATUS_MASK = 0xf << STATUS_SHIFT;
    private static final int EMERGENCY_SHIFT = 13;
    private static final Emergency[] EMERGENCIES = Emergency.values();
    private static final NavStatus[] STATUSES = NavStatus.values();

    private Condition() {}

    /** The heading is NaN if unknown. */
    public static char of(Emergency emergency, NavStatus status, double headingDeg) {
        return withHeading(with(with(NONE, emergency), status), headingDeg);
    }

    public static char with(char condition, Emergency emergency) {
        return (char) ((condition & (STATUS_MASK | HEADING_MASK)) | emergency.ordinal() << EMERGENCY_SHIFT);
    }

    public static char with(char condition, NavStatus status) {
        return (char) ((condition & ~STATUS_MASK) | status.ordinal() << STATUS_SHIFT);
    }

    public static char withHeading(char condition, double headingDeg) {
        int code = Double.isNaN(headingDeg) ? 0 : Math.floorMod(Math.round(headingDeg), 360) + 1;
        return (char) ((condition & ~HEADING_MASK) | code);
    }

    public static Emergency emergency(char condition) {
        return EMERGENCIES[condition >>> EMERGENCY_SHIFT];
    }

    public static NavStatus navStatus(char condition) {
        return STATUSES[(condition & STATUS_MASK) >>> STATUS_SHIFT];
    }

    /** From 0 to 359, or -1 if unknown. */
    public static int headingDeg(char condition) {
        return (condition & HEADING_MASK) - 1;
    }

    /** A distress beacon signals an emergency by transmitting at all, unless it says that this is a test, or cancels. */
    public static char withBeacon(char condition, long identity) {
        return emergency(condition) == Emergency.NONE
                        && navStatus(condition) != NavStatus.BEACON_TEST
                        && !cancels(condition)
                ? with(condition, Emergency.ofBeacon(identity))
                : condition;
    }

    /** True if it withdraws a distress, and signals none. */
    public static boolean cancels(char condition) {
        return navStatus(condition) == NavStatus.DISTRESS_CANCELLED && emergency(condition) == Emergency.NONE;
    }

    static boolean isValid(char condition) {
        return headingDeg(condition) < 360 && (condition & STATUS_MASK) >>> STATUS_SHIFT < STATUSES.length;
    }
}
