package harborwatch.feeds.live;

import java.time.Instant;
import java.time.InstantSource;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts a slow clock forward to the cluster's. Calls and cancellations count in the order of their times, so a slow feed
 * would date a new call before an old cancellation. It never puts a clock back, nor ahead of the cluster's. Thread-safe.
 */
final class ClusterTime {
    private static final Logger log = LoggerFactory.getLogger(ClusterTime.class);

    /** Clocks that are in step are left alone. */
    private static final long SLACK_MS = 250;

    /** A larger error may be the cluster's, and is for a person to mend. Reports are then refused as late. */
    private static final long MOST_ERROR_MS = 15 * 60_000;

    private static final long WARN_FROM_MS = 2_000;
    private static final long UNKNOWN = Long.MIN_VALUE;

    private final LongSupplier elapsedMs;

    /** The cluster's time when no time had elapsed. Counting from this, a step of the machine's clock does no harm. */
    private volatile long originMs = UNKNOWN;

    private long knownSinceMs = Long.MAX_VALUE;
    private boolean hasWarned;

    ClusterTime(LongSupplier elapsedMs) {
        this.elapsedMs = elapsedMs;
    }

    long elapsedMs() {
        return elapsedMs.getAsLong();
    }

    /** A node has just told its time. A slow reply says little, so the estimate moves only as far as it must. */
    synchronized void hear(long clusterMs, long askedAtElapsedMs) {
        knownSinceMs = Math.min(knownSinceMs, elapsedMs());
        originMs = Math.clamp(originMs, clusterMs - elapsedMs(), clusterMs - askedAtElapsedMs);
    }

    InstantSource correct(InstantSource machine) {
        return () -> {
            long machineMs = machine.millis();
            return Instant.ofEpochMilli(machineMs + correctionMs(machineMs - elapsedMs()));
        };
    }

    /** The clock by which the cluster judges a report's age, whether the machine's is slow or fast. */
    InstantSource orElse(InstantSource machine) {
        return () -> isKnown() ? Instant.ofEpochMilli(originMs + elapsedMs()) : machine.instant();
    }

    boolean isKnown() {
        return originMs != UNKNOWN;
    }

    synchronized boolean wasKnownAt(long elapsedMs) {
        return elapsedMs >= knownSinceMs;
    }

    /** What to add to a clock that showed this when no time had elapsed. */
    long correctionMs(long ownOriginMs) {
        long behindMs = isKnown() ? originMs - ownOriginMs : 0;
        return behindMs > MOST_ERROR_MS ? 0 : Math.max(0, behindMs - SLACK_MS);
    }

    synchronized void warnIfSlow(InstantSource machine) {
        long behindMs = behindMs(machine.millis());
        if (behindMs >= WARN_FROM_MS && !hasWarned) {
            log.warn("clock-slow behind_ms={} corrected={}", behindMs, behindMs <= MOST_ERROR_MS);
        }
        hasWarned = behindMs >= WARN_FROM_MS;
    }

    private long behindMs(long machineMs) {
        return originMs == UNKNOWN ? 0 : originMs + elapsedMs() - machineMs;
    }
}
