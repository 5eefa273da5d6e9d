package harborwatch.history;

import java.time.Duration;

/** How much history a node keeps: the oldest goes when either limit is passed. {@code maxBytes} covers all shards. */
public record Retention(Duration maxAge, long maxBytes) {
    public static final Retention DEFAULT = new Retention(Duration.ofDays(7), 20L << 30);

    /** Observations give way to trails, down to this share of the budget. Else old trails would leave them no room. */
    static final double OBSERVATIONS_LEAST_SHARE = 0.25;

    /** How long observations are kept once the trails have grown to their full size. Both rates are in bytes a millisecond. */
    long observationsLastMs(double observationRate, double trailRate) {
        double room = Math.max(OBSERVATIONS_LEAST_SHARE * maxBytes, maxBytes - trailRate * maxAge.toMillis());
        return Math.min(maxAge.toMillis(), (long) (room / observationRate));
    }
}
