package harborwatch.feeds.decode;

/** The units of sensor formats, in metres, metres a second and milliseconds. */
public final class Units {
    public static final double FOOT = 0.3048;
    public static final double NAUTICAL_MILE = 1852;
    public static final double DEGREE_OF_LATITUDE = 111_200;
    public static final double KNOT = NAUTICAL_MILE / 3600;
    public static final long MINUTE = 60_000;
    public static final long HOUR = 60 * MINUTE;
    public static final long DAY = 24 * HOUR;

    // Beyond these, a transponder's clock is more likely wrong than the reception so early or late.
    public static final long MAX_LEAD_MS = 3_000;
    public static final long MAX_DELAY_MS = 25_000;

    private Units() {}

    /** The time nearest to {@code near} that lies {@code phase} into a period, such as a minute or a day. */
    public static long nearest(long near, long phase, long period) {
        return near + Math.floorMod(phase - near + period / 2, period) - period / 2;
    }

    /**
     * The time of a fix that states only its phase in a period, or that of its reception if the two disagree.
     *
     * @param earliestMs before which it cannot have been sent
     */
    public static long timeOfFix(long earliestMs, long receivedMs, long phase, long period) {
        long fixMs = nearest(receivedMs, phase, period);
        return fixMs - receivedMs <= MAX_LEAD_MS && earliestMs - fixMs <= MAX_DELAY_MS ? fixMs : receivedMs;
    }

    /** Degrees clockwise from north, from 0 to below 360. */
    public static double bearing(double east, double north) {
        double degrees = Math.toDegrees(Math.atan2(east, north));
        return degrees < 0 ? degrees + 360 : degrees;
    }
}
