package harborwatch.clustersim.raft;

/** What must hold of a log. */
public enum Rule {
    ONE_LEADER_A_TERM,
    /** Two logs that share an entry share all before it. */
    LOG_MATCHING,
    /** No replica that lacks a committed entry leads a later term, or could be elected to. */
    LEADER_COMPLETENESS,
    COMMITTED_NEVER_CHANGES,
    /** No replica commits an entry before its leader has. A new stream asks the leader what clients may have seen. */
    LEADER_COMMITS_FIRST,
    /** A term or an entry is on disk before any message relies on it. */
    DURABLE_FIRST,
    /** A connected majority with sound disks commits. */
    MAJORITY_SUFFICES,
    /** Once faults end, every member catches up, and a change of members finishes. */
    RECOVERS,
    /** It does not spin, and holds no election without cause. */
    RESTS
}
