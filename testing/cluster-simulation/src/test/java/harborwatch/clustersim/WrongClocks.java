package harborwatch.clustersim;

import static harborwatch.clustersim.Promise.require;

import harborwatch.stream.commit.Commit;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Holds log time to the true time. Only a majority of wrong clocks may mislead it, and only while they last. */
final class WrongClocks {
    // Other faults can hold up the news of a correction.
    private static final long RECOVERY_MS = 10_000;
    private static final long TOLERANCE_MS = 1_000;

    private final Scheduler scheduler;
    private final Map<ByteBuffer, Long> appendedAtMs = new HashMap<>();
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

    void onAppend(ByteBuffer entry) {
        appendedAtMs.putIfAbsent(entry.duplicate(), scheduler.nowMs());
    }

    /** A record is judged as of its append. It cannot be dated again, however long its commit then takes. */
    void check(Commit commit, Commit previous) {
        long atMs = Objects.requireNonNull(appendedAtMs.get(commit.entry()), "a commit was never appended");
        long aheadMs = commit.logTime() - atMs;
        require(
                aheadMs <= TOLERANCE_MS || mayHaveMisledSince(atMs),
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
