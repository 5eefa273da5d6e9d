package harborwatch.raft;

import java.util.List;

/**
 * All that a replica may have promised, kept where it outlives a kill but not a reboot. It shows at the next start
 * whether the disk is current.
 *
 * @param voters the log's members, or none while the vote gate has not opened since the reboot
 */
public record Mark(Progress progress, Voters voters) {
    /** As {@link Voters#decode}. */
    public Mark(Progress progress, List<Integer> voters) {
        this(progress, Voters.decode(voters));
    }

    /** For a replica that has put a peer's checkpoint on its disk, which a start must not take for another disk. */
    public Mark raisedTo(LogEnd checkpoint) {
        return new Mark(progress.max(new Progress(checkpoint.term(), checkpoint)), voters);
    }
}
