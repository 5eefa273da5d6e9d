package harborwatch.tracking.state;

/** Time during which the tracker was being called. A pause or a jump of the clock must not time tracks out. */
public final class AwakeClock {
    private static final long LONGEST_TICK_MS = 5_000;

    private long nowMs;
    private long awakeMs;
    private long downtimeMs;
    private long resumedAwakeMs;

    public void advanceTo(long timeMs) {
        if (nowMs != 0 && timeMs - nowMs > LONGEST_TICK_MS) {
            awakeMs += LONGEST_TICK_MS;
            noteDowntime(timeMs - nowMs);
        } else {
            awakeMs += Math.clamp(timeMs - nowMs, 0, LONGEST_TICK_MS);
        }
        nowMs = timeMs;
    }

    /** No tracker has run for this long, up to now. */
    public void noteDowntime(long lengthMs) {
        downtimeMs = lengthMs;
        resumedAwakeMs = awakeMs;
    }

    /** The length of the last downtime, if that has ended since a moment. */
    public long downtimeSince(long thenAwakeMs) {
        return thenAwakeMs <= resumedAwakeMs ? downtimeMs : 0;
    }

    public long nowMs() {
        return nowMs;
    }

    public long awakeMs() {
        return awakeMs;
    }
}
