package harborwatch.picture.view;

import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * When frames are due. Workers cut their records on a common beat of the cluster's clock, and a frame follows as soon as
 * those of its beat are in. A node sends only so many frames a second, and fewer as its spare CPU runs out, so that what they cost
 * does not grow to fill it. They also thin out if making them takes much of the time, or if the thread has to wait for a core.
 */
final class FramePace {
    private static final long BEAT_MS = 25;
    private static final long LONGEST_MS = 250;
    private static final long SIGN_OF_LIFE_MS = 200;
    /** The nodes' clocks differ a little. */
    private static final long EARLY_MS = 5;
    /** How long after its beat a frame waits for a shard's commit. */
    private static final long PATIENCE_MS = 18;
    /** A shard whose last commit is older than this has no work, or no worker. */
    private static final long BUSY_WITHIN_MS = 2 * BEAT_MS + EARLY_MS;

    /** To all screens together. Each costs about 20 µs whatever it holds, so this is a tenth of a core. */
    private static final int MOST_FRAMES_A_SECOND = 5_000;
    /** With less of the node's CPU to spare, that number falls in step. */
    private static final double AMPLE_SPARE_SHARE = 0.5;

    private static final long USAGE_OVER_MS = 500;
    private static final int TIME_OVER_COST = 3;
    private static final int TIME_OVER_WAIT = 20;
    private static final long SHORTEST_FOR_LARGE_MS = 125;
    private static final int FRAMES_PER_LARGE_FRAME = 3;
    /** JSON takes 15 times the bytes. */
    private static final long FOR_LARGE_JSON_MS = 1_000;

    private double wantedMs;
    private double affordableMs;
    private double spareShare = 1;
    private long usageAtMs = Long.MIN_VALUE / 2;
    private long usedMs;
    /** By the cluster's clock. */
    private long beatMs;

    private long largeBinaryDueAtMs = Long.MIN_VALUE;
    private long largeJsonDueAtMs = Long.MIN_VALUE;

    /** {@code logTimes} are those of the shards' newest commits. */
    boolean isDue(long clusterTimeMs, LongStream logTimes) {
        long lateMs = clusterTimeMs - beatMs;
        boolean clockWentBack = lateMs < -2 * LONGEST_MS;
        return clockWentBack || lateMs >= PATIENCE_MS || (lateMs >= 0 && awaitedCommits(logTimes) == 0);
    }

    /** How many shards the next frame waits for. */
    int awaitedCommits(LongStream logTimes) {
        return (int) logTimes.filter(time -> time >= beatMs - BUSY_WITHIN_MS && time < beatMs - EARLY_MS)
                .count();
    }

    boolean takeForLargeBinary(long nowMs) {
        boolean isDue = nowMs + BEAT_MS / 2 >= largeBinaryDueAtMs;
        if (isDue) {
            largeBinaryDueAtMs = nowMs + Math.max(SHORTEST_FOR_LARGE_MS, FRAMES_PER_LARGE_FRAME * intervalMs());
        }
        return isDue;
    }

    boolean takeForLargeJson(long nowMs) {
        boolean isDue = nowMs + BEAT_MS / 2 >= largeJsonDueAtMs;
        if (isDue) {
            largeJsonDueAtMs = nowMs + FOR_LARGE_JSON_MS;
        }
        return isDue;
    }

    /** @param cpuMs the process's CPU time, divided by its cores */
    void share(int screens, long nowMs, LongSupplier cpuMs) {
        if (nowMs - usageAtMs >= USAGE_OVER_MS) {
            long used = cpuMs.getAsLong();
            spareShare = 1 - (double) (used - usedMs) / (nowMs - usageAtMs);
            usedMs = used;
            usageAtMs = nowMs;
        }
        affordableMs = 1e3 * screens / (MOST_FRAMES_A_SECOND * Math.clamp(spareShare / AMPLE_SPARE_SHARE, 0.1, 1));
    }

    /** One long frame is a pause of the process, and counts for no more than a slow one. */
    void onFrame(long clusterTimeMs, double tookMs, double waitedMs) {
        double forThisFrameMs = Math.max(TIME_OVER_COST * tookMs, TIME_OVER_WAIT * waitedMs);
        wantedMs += (Math.min(forThisFrameMs, 1.5 * LONGEST_MS) - wantedMs) / 20;
        // A frame that came after the next beat has not got that beat's commits.
        boolean wasInTime = clusterTimeMs >= beatMs && clusterTimeMs < beatMs + BEAT_MS + PATIENCE_MS;
        beatMs = (wasInTime ? beatMs : Math.floorDiv(clusterTimeMs, BEAT_MS) * BEAT_MS) + intervalMs();
    }

    /** A screen that has had nothing for so long gets a frame now, even an empty one. It is then never left waiting for over 250 ms. */
    long signOfLifeMs() {
        return Math.min(SIGN_OF_LIFE_MS, LONGEST_MS - intervalMs());
    }

    private long intervalMs() {
        return Math.clamp(Math.round(Math.max(wantedMs, affordableMs) / BEAT_MS) * BEAT_MS, BEAT_MS, LONGEST_MS);
    }
}
