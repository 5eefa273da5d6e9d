package harborwatch.tracking.sensor;

/** A time in which no tracker ran, and so no report could come. */
public record Outage(long fromMs, long untilMs) {
    public static final Outage NONE = new Outage(0, 0);

    public long lengthMs() {
        return untilMs - fromMs;
    }

    /** How much it took of the time between two moments. */
    long lostMs(long earlierMs, long laterMs) {
        return Math.max(0, Math.min(laterMs, untilMs) - Math.max(earlierMs, fromMs));
    }
}
