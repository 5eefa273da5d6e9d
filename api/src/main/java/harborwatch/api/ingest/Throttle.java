package harborwatch.api.ingest;

import harborwatch.api.http.Limits;
import java.util.random.RandomGenerator;

/**
 * Refuses requests before they are read, which costs far less than a worker's refusal. It closes while one event
 * loop stays behind, or while workers are both shedding and slow. Every request gets the same share of bytes: a
 * smaller one always passes, and a larger one by chance, so a flood does not crowd out a modest sender. For that
 * loop's thread only.
 */
final class Throttle {
    private static final long BEHIND_MS = 200;
    private static final long SLOW_ANSWER_MS = 1_500;
    /** A cut shows in the workers' answers only after about this long. */
    private static final long BETWEEN_CUTS_MS = 400;

    private static final double DOUBLING_MS = 1_000;
    private static final double OPEN = Limits.MAX_OBSERVATION_BODY_BYTES;
    /** About a hundred observations. Refusing less than that saves next to nothing. */
    private static final double LEAST_SHARE = 8 << 10;

    private final RandomGenerator random;
    private double shareAtCut = OPEN;
    private long cutAt;
    private long largestAdmitted;
    private boolean wasBehind;

    Throttle(RandomGenerator random, long now) {
        this.random = random;
        cutAt = now - BETWEEN_CUTS_MS;
    }

    boolean admits(long bytes, long now) {
        boolean admitted = random.nextDouble() * bytes <= share(now);
        if (admitted) {
            largestAdmitted = Math.max(largestAdmitted, bytes);
        }
        return admitted;
    }

    /** Takes how late a timer ran. It must be late twice in a row, so that one pause refuses nothing. */
    void onLag(long lagMs, long now) {
        boolean behind = lagMs > BEHIND_MS;
        if (behind && wasBehind) {
            cut(now);
        }
        wasBehind = behind;
    }

    /** A worker refused some of a request for overload. While it answers quickly, it is the better judge of which. */
    void onShed(long tookMs, long now) {
        if (tookMs > SLOW_ANSWER_MS) {
            cut(now);
        }
    }

    private void cut(long now) {
        if (now - cutAt >= BETWEEN_CUTS_MS && largestAdmitted > 0) {
            shareAtCut = Math.max(LEAST_SHARE, Math.min(share(now), (double) largestAdmitted) / 2);
            cutAt = now;
            largestAdmitted = 0;
        }
    }

    private double share(long now) {
        return shareAtCut >= OPEN ? OPEN : Math.min(OPEN, shareAtCut * Math.pow(2, (now - cutAt) / DOUBLING_MS));
    }
}
