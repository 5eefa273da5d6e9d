package harborwatch.stream.shard;

import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.LogPosition;

/** Hears what a replica applies, on the replica's thread, in order and without gaps between restores. */
public interface CommitListener {
    void onCommit(Commit commit);

    /** The next commit is the first since an operator vouched for the log, so some may have been lost before it. */
    default void onUnsafeRecovery() {}

    /** The replica has jumped to a checkpoint. The next commit follows {@code position}. */
    default void onRestore(LogPosition position) {}
}
