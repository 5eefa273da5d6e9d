package harborwatch.tracking.state;

/** Time during which the tracker was being called. A pause or a jump of the clock must not time tracks out. */
public final class AwakeClock {
    private static final long LONGEST_TICK_MS = 5_000;

    private long nowMs;
    private long awakeMs;
    private long resumedAwakeMs;
    private Outage outage = Outage.NONE;
    /** The last, however short. */
    private Outage downtime = Outage.NONE;
    /** The outage before that. Its ships may not all have been found again. */
    private Outage before = Outage.NONE;

    public void advanceTo(long timeMs) {
        long lastMs = nowMs;
        nowMs = timeMs;
        awakeMs += Math.clamp(timeMs - lastMs, 0, LONGEST_TICK_MS);
        if (timeMs - lastMs > LONGEST_TICK_MS) {
            noteDowntime(lastMs);
        }
    }

    /** Carries on from a tracker that last ran at {@code stoppedMs}, or zero if none has, and that knew of an outage. */
    public void resume(long stoppedMs, Outage earlier) {
        outage = earlier;
        noteDowntime(stoppedMs);
    }

    private void noteDowntime(long sinceMs) {
        if (sinceMs != 0) {
            before = outage;
            downtime = new Outage(Math.min(sinceMs, nowMs), nowMs);
            resumedAwakeMs = awakeMs;
            outage = downtime.lengthMs() > LONGEST_TICK_MS ? downtime : outage;
        }
    }

    /** The last downtime that was longer than a takeover. */
    public Outage outage() {
        return outage;
    }

    /** The length of the last downtime, if that has ended since a moment. */
    public long downtimeSince(long thenAwakeMs) {
        return Math.max(
                thenAwakeMs <= resumedAwakeMs ? downtime.lengthMs() : 0,
                thenAwakeMs <= awakeAt(before.untilMs()) ? before.lengthMs() : 0);
    }

    /** For how long no tracker watched a track since it was last heard, here or wherever it was then. */
    public long downtimeOf(Track track) {
        return Math.max(track.downtimeMs, downtimeSince(track.heardAwakeMs));
    }

    /** The length of the last outage, if that has ended since a time. */
    long outageSince(long timeMs) {
        return timeMs < outage.untilMs() ? outage.lengthMs() : 0;
    }

    /** What this clock would have said at an earlier time, had it been running. */
    public long awakeAt(long timeMs) {
        return awakeMs - Math.max(0, nowMs - timeMs - downtime.lostMs(timeMs, nowMs) - before.lostMs(timeMs, nowMs));
    }

    public long nowMs() {
        return nowMs;
    }

    public long awakeMs() {
        return awakeMs;
    }
}
