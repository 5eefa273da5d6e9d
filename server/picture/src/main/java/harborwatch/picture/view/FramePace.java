package harborwatch.picture.view;

/**
 * When frames are due. They come as often as they can while making them takes a small share of the time. That is measured
 * by the clock, so on a node that is short of CPU the officers' frames thin out before its other work suffers.
 */
final class FramePace {
    private static final long SHORTEST_MS = 50;
    private static final long LONGEST_MS = 250;
    /** Polls come at their own pace, so one that is a little early is taken. */
    private static final long EARLY_MS = 12;

    private static final int TIME_OVER_COST = 12;
    private static final long SHORTEST_FOR_LARGE_MS = 250;
    private static final int FRAMES_PER_LARGE_FRAME = 3;
    /** JSON takes 15 times the bytes. */
    private static final long FOR_LARGE_JSON_MS = 1_000;

    private double costMs;
    private long dueAtMs = Long.MIN_VALUE;
    private long largeBinaryDueAtMs = Long.MIN_VALUE;
    private long largeJsonDueAtMs = Long.MIN_VALUE;

    boolean isDue(long nowMs) {
        return nowMs + EARLY_MS >= dueAtMs;
    }

    boolean takeForLargeBinary(long nowMs) {
        boolean isDue = nowMs + EARLY_MS >= largeBinaryDueAtMs;
        if (isDue) {
            largeBinaryDueAtMs = nowMs + Math.max(SHORTEST_FOR_LARGE_MS, FRAMES_PER_LARGE_FRAME * intervalMs());
        }
        return isDue;
    }

    boolean takeForLargeJson(long nowMs) {
        boolean isDue = nowMs + EARLY_MS >= largeJsonDueAtMs;
        if (isDue) {
            largeJsonDueAtMs = nowMs + FOR_LARGE_JSON_MS;
        }
        return isDue;
    }

    /** One long frame is a pause of the process, and counts for no more than a slow one. */
    void onFrame(long startedAtMs, double tookMs) {
        costMs += (Math.min(tookMs, 2.0 * LONGEST_MS / TIME_OVER_COST) - costMs) / 10;
        dueAtMs = startedAtMs + intervalMs();
    }

    private long intervalMs() {
        return Math.clamp(Math.round(costMs * TIME_OVER_COST), SHORTEST_MS, LONGEST_MS);
    }
}
