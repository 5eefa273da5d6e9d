package harborwatch.picture.view;

/**
 * When frames are due. They thin out if making them takes much of the time, or if the thread has to wait for a core, so
 * on a node that is short of CPU they give way before its other work suffers.
 */
final class FramePace {
    private static final long SHORTEST_MS = 50;
    private static final long LONGEST_MS = 250;
    /** Polls come at their own pace, so one that is a little early is taken. */
    private static final long EARLY_MS = 12;

    private static final int TIME_OVER_COST = 3;
    private static final int TIME_OVER_WAIT = 20;
    private static final long SHORTEST_FOR_LARGE_MS = 250;
    private static final int FRAMES_PER_LARGE_FRAME = 3;
    /** JSON takes 15 times the bytes. */
    private static final long FOR_LARGE_JSON_MS = 1_000;

    private double wantedMs;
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
    void onFrame(long startedAtMs, double tookMs, double waitedMs) {
        double forThisFrameMs = Math.max(TIME_OVER_COST * tookMs, TIME_OVER_WAIT * waitedMs);
        wantedMs += (Math.min(forThisFrameMs, 1.5 * LONGEST_MS) - wantedMs) / 20;
        dueAtMs = startedAtMs + intervalMs();
    }

    private long intervalMs() {
        return Math.clamp(Math.round(wantedMs), SHORTEST_MS, LONGEST_MS);
    }
}
