package harborwatch.node.link;

import java.time.Duration;

/**
 * Notices that a connection which began on a very short path is now on a longer one, as after a failover to a backup line. Linux
 * remembers the short path for minutes, and goes on sending bursts that suit only that. Making the connection anew in good time spares
 * it a {@link Crawl}. Thread-safe.
 */
final class PathChange {
    private static final Duration SHORT_ROUND_TRIP = Duration.ofMillis(3);
    // On a short path a few round trips are quick, however busy its ends are.
    private static final Duration LONG_FOR = Duration.ofSeconds(3);
    private static final int LONG_FOR_MARKS = 16;

    private boolean wasShort;
    private int marksSinceShort;
    private long firstOfThemNs;

    synchronized void onMarkSent(long nowNs) {
        if (marksSinceShort++ == 0) {
            firstOfThemNs = nowNs;
        }
    }

    synchronized void onRoundTrip(long tookNs) {
        if (tookNs < SHORT_ROUND_TRIP.toNanos()) {
            wasShort = true;
            marksSinceShort = 0;
        }
    }

    /** True once for each change. */
    synchronized boolean takeLengthening(long nowNs) {
        boolean isLonger = wasShort && marksSinceShort >= LONG_FOR_MARKS && nowNs - firstOfThemNs > LONG_FOR.toNanos();
        wasShort &= !isLonger;
        return isLonger;
    }
}
