package harborwatch.api.ingest;

import harborwatch.api.http.Limits;
import java.util.random.RandomGenerator;

/**
 * Refuses requests before they are read while one event loop is behind. Workers shed load by themselves, but cannot
 * see what waits in front of the gateway. Every request gets the same share of bytes: a smaller one always passes, and
 * a larger one by chance, so a flood does not crowd out a modest sender. For that loop's thread only.
 */
final class Throttle {
    private static final long BEHIND_MS = 200;
    private static final long CAUGHT_UP_MS = 50;
    private static final double OPEN = Limits.MAX_OBSERVATION_BODY_BYTES;
    private static final double LEAST_SHARE = 64;
    private static final double GROWTH = 1.1;

    private final RandomGenerator random;
    private double share = OPEN;
    private long largestAdmitted;
    private boolean wasBehind;

    Throttle(RandomGenerator random) {
        this.random = random;
    }

    boolean admits(long bytes) {
        boolean admitted = bytes <= share || random.nextDouble() * bytes < share;
        if (admitted) {
            largestAdmitted = Math.max(largestAdmitted, bytes);
        }
        return admitted;
    }

    /** Takes how late a timer ran. It must be late twice in a row, so that one pause refuses nothing. */
    void onLag(long lagMs) {
        boolean behind = lagMs > BEHIND_MS;
        if (behind && wasBehind && largestAdmitted > 0) {
            share = Math.max(LEAST_SHARE, Math.min(share, (double) largestAdmitted) / 2);
        } else if (lagMs < CAUGHT_UP_MS) {
            share = Math.min(OPEN, share * GROWTH);
        }
        wasBehind = behind;
        largestAdmitted = 0;
    }

    boolean isAtRest() {
        return share >= OPEN && !wasBehind;
    }
}
