package harborwatch.stream.cluster;

import harborwatch.model.Verdict;

/** The time that the nodes agree on, which log time follows. It can step either way. Thread-safe. */
public interface ClusterTime {
    /** Log time that is no further ahead than this just waits for the clock. */
    long LONGEST_WAIT_MS = Verdict.FUTURE_AFTER_MS;

    /** 0 while it is unknown. */
    long nowMs();

    /** False while the clocks disagree and nothing says which is right, and just after a step. */
    default boolean isCertain() {
        return true;
    }

    /** Whether a log with this time has followed a wrong clock, and must step back. */
    default boolean disproves(long logTime) {
        long nowMs = nowMs();
        return nowMs != 0 && logTime - nowMs > LONGEST_WAIT_MS && isCertain();
    }
}
