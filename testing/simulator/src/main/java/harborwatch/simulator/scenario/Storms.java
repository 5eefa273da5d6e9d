package harborwatch.simulator.scenario;

/**
 * Storms silence feeds, which then all come back together and flush their backlogs beside their live reports.
 *
 * @param firstEndMs when the feeds first come back, from the start
 * @param silencedShare the share of feeds that each storm silences
 */
public record Storms(
        long firstEndMs, long everyMs, double silencedShare, long shortestMs, long longestMs, FlushOrder order) {
    public static final Storms NONE = new Storms(80_000, 90_000, 0, 0, 0, FlushOrder.MIXED);
    public static final Storms USUAL = new Storms(80_000, 90_000, 0.7, 5_000, 40_000, FlushOrder.BY_FEED);

    private static final double PEAK_OVER_USUAL_RATE = 400.0 / 150;

    public enum FlushOrder {
        OLDEST_FIRST,
        NEWEST_FIRST,
        MIXED,
        /** Each feed has one of the other orders. */
        BY_FEED
    }

    /** Most feeds silent for 30 s. */
    public static Storms blackout(FlushOrder order) {
        return new Storms(70_000, 90_000, 0.8, 30_000, 30_000, order);
    }

    public Storms firstEndingAt(long elapsedMs) {
        return new Storms(elapsedMs, everyMs, silencedShare, shortestMs, longestMs, order);
    }

    /** How long a flush lasts, so that it turns 150,000 reports a second into 400,000. */
    public double flushMs() {
        return silencedShare * (shortestMs + longestMs) / 2 / (PEAK_OVER_USUAL_RATE - 1);
    }
}
