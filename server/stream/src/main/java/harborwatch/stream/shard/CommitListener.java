package harborwatch.stream.shard;

import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.LogPosition;

/** Hears what a replica applies, on the replica's thread, in order and without gaps between restores. */
public interface CommitListener {
    void onCommit(Commit commit);

    /**
     * Commits between a log time and the next commit may have been lost: an operator has vouched for the log, or another shard
     * remembers one of them.
     *
     * @param afterLogTime 0 if the whole log was
     */
    default void onLoss(long afterLogTime) {}

    /** The replica has jumped to a checkpoint. The next commit follows {@code position}. */
    default void onRestore(LogPosition position) {}
}
