package harborwatch.api.ingest;

import java.util.Arrays;

/**
 * Refuses requests before they are read, which costs far less than a worker's refusal. It closes when one event loop
 * stays behind, or when workers are both shedding and slow. It then holds the loud senders to one rate of bytes, and
 * lets that rate grow back, until it opens after 5 s with no cut. For that loop's thread only.
 */
final class Throttle {
    private static final long BEHIND_MS = 200;
    private static final long BETWEEN_LAG_CUTS_MS = 400;
    private static final long SLOW_ANSWER_MS = 1_200;
    /** Soon after a cut, this is slow enough for another: the aim is to stay short of the workers' own shedding. */
    private static final long SLOW_AGAIN_MS = 500;

    private static final long SOON_MS = 5_000;
    /** Code that is not compiled yet is slow, and more work is what cures it. */
    private static final long WARM_UP_MS = 15_000;

    private static final double HEAVY_SHEDDING = 0.5;
    private static final double DEEPEST_CUT = 0.2;
    private static final double MILDEST_CUT = 0.7;
    private static final double DOUBLING_MS = 2_000;
    private static final double ADMITTED_MEMORY_MS = 500;
    private static final double OFFERED_MEMORY_MS = 2_000;
    /** About 2,000 binary observations a second. */
    private static final double LEAST_ALLOWANCE = 64 << 10;
    /** The quietest senders, who together offer this share of all, are not the cause and are left to the workers. */
    private static final double SPARED_SHARE = 0.2;
    /** Senders are hashed into this many, which bounds the memory. */
    private static final int SLOTS = 1_024;

    private final RecentBytes admitted = new RecentBytes(SLOTS, ADMITTED_MEMORY_MS);
    private final RecentBytes offered = new RecentBytes(SLOTS, OFFERED_MEMORY_MS);
    private double sparedBelow;
    private double allowanceAtCut;
    private long cutAt;
    private final long warmAt;
    private boolean wasBehind;

    Throttle(long now) {
        cutAt = now - SOON_MS;
        warmAt = now + WARM_UP_MS;
    }

    boolean admits(int senderHash, long bytes, long now) {
        int slot = Math.floorMod(senderHash, SLOTS);
        boolean spared = offered.of(slot, now) < sparedBelow;
        offered.add(slot, bytes, now);
        if (!spared && admitted.of(slot, now) > allowance(now)) {
            return false;
        }
        admitted.add(slot, bytes, now);
        return true;
    }

    /** Takes how late a timer ran. It must be late twice in a row, so that one pause refuses nothing. */
    void onLag(long lagMs, long now) {
        boolean behind = lagMs > BEHIND_MS;
        if (behind && wasBehind && now - cutAt >= BETWEEN_LAG_CUTS_MS) {
            cut(MILDEST_CUT, now);
        }
        wasBehind = behind;
    }

    /**
     * While workers answer quickly, they are the better judges of what to refuse. A slow answer with nothing shed
     * is a takeover. One to a request from before the last cut says nothing about that cut.
     */
    void onAnswer(long tookMs, double shedFraction, long now) {
        boolean slow = now - cutAt < SOON_MS
                ? tookMs > SLOW_AGAIN_MS
                : tookMs > SLOW_ANSWER_MS && shedFraction >= HEAVY_SHEDDING;
        if (slow && now - tookMs >= cutAt) {
            // The rate grows back while the next answer is awaited, so the slower the answers, the deeper the cut.
            double bearable = Math.min(1 - shedFraction, (double) SLOW_AGAIN_MS / tookMs);
            cut(Math.clamp(bearable, DEEPEST_CUT, MILDEST_CUT), now);
        }
    }

    private void cut(double factor, long now) {
        double loudest = Arrays.stream(admitted.all(now)).max().orElseThrow();
        if (now >= warmAt && loudest > LEAST_ALLOWANCE) {
            allowanceAtCut = Math.max(LEAST_ALLOWANCE, Math.min(allowance(now), loudest) * factor);
            sparedBelow = quietestOfTheLoud(offered.all(now)) / 2;
            cutAt = now;
        }
    }

    private static double quietestOfTheLoud(double[] offers) {
        Arrays.sort(offers);
        double spare = SPARED_SHARE * Arrays.stream(offers).sum();
        int sender = 0;
        while (offers[sender] < spare) {
            spare -= offers[sender++];
        }
        return offers[sender];
    }

    private double allowance(long now) {
        return now - cutAt < SOON_MS
                ? allowanceAtCut * Math.pow(2, (now - cutAt) / DOUBLING_MS)
                : Double.POSITIVE_INFINITY;
    }
}
