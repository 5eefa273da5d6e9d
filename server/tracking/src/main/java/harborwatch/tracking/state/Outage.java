package harborwatch.tracking.state;

/** A time in which no tracker ran, and so no report could come. */
public record Outage(long fromMs, long untilMs) {
    public static final Outage NONE = new Outage(0, 0);

    public long lengthMs() {
        return untilMs - fromMs;
    }

    /** The time between two moments, less what this took of it. */
    public long awakeMsBetween(long earlierMs, long laterMs) {
        long lostMs = Math.min(laterMs, untilMs) - Math.max(earlierMs, fromMs);
        return Math.max(0, laterMs - earlierMs - Math.max(0, lostMs));
    }
}
