package harborwatch.tracking.state;

/** Time during which the tracker was being called. A pause or a jump of the clock must not time tracks out. */
public final class AwakeClock {
    private static final long LONGEST_TICK_MS = 5_000;

    private long nowMs;
    private long awakeMs;
    private long downtimeMs;
    private long resumedAwakeMs;
    private Outage outage = Outage.NONE;
    /** One that an earlier tracker came back from. Its ships may not all have been found again. */
    private long inheritedMs;

    private long inheritedAwakeMs;

    public void advanceTo(long timeMs) {
        long beforeMs = nowMs;
        nowMs = timeMs;
        awakeMs += Math.clamp(timeMs - beforeMs, 0, LONGEST_TICK_MS);
        if (timeMs - beforeMs > LONGEST_TICK_MS) {
            noteDowntime(beforeMs);
        }
    }

    /** Carries on from a tracker that last ran at {@code stoppedMs}, or zero if none has, and that knew of an outage. */
    public void resume(long stoppedMs, Outage earlier) {
        outage = earlier;
        inheritedMs = earlier.lengthMs();
        inheritedAwakeMs = awakeMs - Math.max(0, stoppedMs - earlier.untilMs());
        noteDowntime(stoppedMs);
    }

    private void noteDowntime(long sinceMs) {
        if (sinceMs != 0) {
            downtimeMs = Math.max(0, nowMs - sinceMs);
            resumedAwakeMs = awakeMs;
            outage = downtimeMs > LONGEST_TICK_MS ? new Outage(sinceMs, nowMs) : outage;
        }
    }

    /** The last downtime that was longer than a takeover. */
    public Outage outage() {
        return outage;
    }

    /** The length of the last downtime, if that has ended since a moment. */
    public long downtimeSince(long thenAwakeMs) {
        return Math.max(
                thenAwakeMs <= resumedAwakeMs ? downtimeMs : 0, thenAwakeMs <= inheritedAwakeMs ? inheritedMs : 0);
    }

    public long nowMs() {
        return nowMs;
    }

    public long awakeMs() {
        return awakeMs;
    }
}
