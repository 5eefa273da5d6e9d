package harborwatch.tracking;

/** Time during which the tracker was being called. A pause or a jump of the clock must not time tracks out. */
final class AwakeClock {
    private static final long LONGEST_TICK_MS = 5_000;

    private long nowMs;
    private long awakeMs;

    void advanceTo(long timeMs) {
        awakeMs += Math.clamp(timeMs - nowMs, 0, LONGEST_TICK_MS);
        nowMs = timeMs;
    }

    long nowMs() {
        return nowMs;
    }

    long awakeMs() {
        return awakeMs;
    }
}
