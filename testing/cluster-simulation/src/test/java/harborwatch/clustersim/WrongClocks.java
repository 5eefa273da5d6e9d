package harborwatch.clustersim;

import static harborwatch.clustersim.Promise.require;

import harborwatch.stream.commit.Commit;

/** Holds log time to the true time. Only a majority of wrong clocks may mislead it, and only while they last. */
final class WrongClocks {
    // A record can be committed long after it was composed, and other faults can hold up the news of a correction.
    private static final long RECOVERY_MS = 10_000;
    private static final long TOLERANCE_MS = 1_000;

    private final Scheduler scheduler;
    private long misledUntilMs;

    WrongClocks(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    long trueTimeMs() {
        return scheduler.nowMs();
    }

    void noteMostAreWrongFor(long lengthMs) {
        misledUntilMs = scheduler.nowMs() + lengthMs + RECOVERY_MS;
    }

    boolean mayHaveMisledSince(long timeMs) {
        return timeMs <= misledUntilMs;
    }

    void check(Commit commit, Commit previous) {
        long aheadMs = commit.logTime() - scheduler.nowMs();
        require(
                aheadMs <= TOLERANCE_MS || mayHaveMisledSince(scheduler.nowMs()),
                Promise.TRUE_TIME,
                "shard %d is %d ms ahead",
                commit.shard(),
                aheadMs);
        require(
                commit.logTime() >= previous.logTime() || (commit.epoch() > previous.epoch() && misledUntilMs > 0),
                Promise.TRUE_TIME,
                "the time of shard %d went back",
                commit.shard());
    }
}
