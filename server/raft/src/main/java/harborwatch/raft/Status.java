package harborwatch.raft;

import java.util.List;

/**
 * One replica, as it sees itself.
 *
 * @param leader 0 if none is known
 * @param inStep its gate is open, and it has committed an entry of the leader that it knows now
 * @param behind it hears a leader that has committed more than it has, or whose log it has yet to match
 * @param caughtUp on a leader, the other voters that answer and are close behind
 * @param changingMembers on a leader, whether a change has yet to be finished or given up
 * @param waitingFor why the vote gate is shut; empty if it is open
 * @param rivalry why another history of the log keeps it from having a leader; else empty
 */
public record Status(
        boolean leads,
        int leader,
        long term,
        long commitIndex,
        boolean inStep,
        boolean behind,
        List<Integer> voters,
        List<Integer> caughtUp,
        boolean changingMembers,
        String waitingFor,
        String rivalry) {
    /**
     * Whether a checkpoint that was asked of that node at this status, and has come by {@code now}, is of the leader's
     * history. Any peer may have a disk from a lost stretch. Only a leader that has yet to commit has none of its era.
     */
    public boolean trustsCopy(int source, LogEnd copy, Status now) {
        boolean stillLeads = source == leader && now.leader == leader && now.term == term;
        return stillLeads || (leader != 0 && Eras.of(copy.term()) == Eras.of(term));
    }
}
