package harborwatch.tracking.sensor;

/** Time during which the tracker was being called. A pause or a jump of the clock must not time tracks out. */
public final class AwakeClock {
    private static final long LONGEST_TICK_MS = 5_000;
    private static final long RECOVERY_MS = 20_000;
    private static final long HEARD_AGAIN_MS = 10_000;

    private long nowMs;
    private long awakeMs;
    private long resumedAwakeMs;
    private long overloadedAwakeMs = Long.MIN_VALUE;
    private long overloadedSinceMs;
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
            if (downtime.lengthMs() > LONGEST_TICK_MS) {
                // So soon after an outage, not every track's row tells of it yet.
                boolean goesOn = downtime.fromMs() - outage.untilMs() < HEARD_AGAIN_MS + LONGEST_TICK_MS;
                outage = goesOn ? new Outage(Math.min(outage.fromMs(), downtime.fromMs()), nowMs) : downtime;
            }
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

    /** For how long this tracker has not watched what it last heard at one moment, and as of a time. */
    public long downtimeSince(long heardAwakeMs, long timeMs) {
        return Math.min(downtimeSince(heardAwakeMs), Math.max(downtime.lengthMs(), nowMs - timeMs));
    }

    /** How much the last outage took of the time since a moment. */
    public long outageSince(long timeMs) {
        return outage.lostMs(timeMs, nowMs);
    }

    /** Most tracks have been heard again by now. */
    public boolean isOutageOver() {
        return nowMs - outage.untilMs() >= HEARD_AGAIN_MS;
    }

    /** What this clock would have said at an earlier time, had it been running. */
    public long awakeAt(long timeMs) {
        return awakeMs - Math.max(0, nowMs - timeMs - downtime.lostMs(timeMs, nowMs) - before.lostMs(timeMs, nowMs));
    }

    public void noteOverload() {
        overloadedSinceMs = wasLatelyOverloaded() ? overloadedSinceMs : nowMs;
        overloadedAwakeMs = awakeMs;
    }

    /** When the last overload began. */
    public long overloadedSinceMs() {
        return overloadedSinceMs;
    }

    /** True in an overload, and for some scans after one or an outage. Any track may then lack its plots, and no backlog brings them. */
    public boolean areScansMissing() {
        return wereScansMissingWithin(RECOVERY_MS);
    }

    public boolean wasLatelyOverloaded() {
        return overloadedAwakeMs > awakeMs - RECOVERY_MS;
    }

    public boolean wereScansMissingWithin(long lastMs) {
        long sinceAwakeMs = awakeMs - lastMs;
        return overloadedAwakeMs > sinceAwakeMs || downtimeSince(sinceAwakeMs) > LONGEST_TICK_MS;
    }

    public long nowMs() {
        return nowMs;
    }

    public long awakeMs() {
        return awakeMs;
    }
}
