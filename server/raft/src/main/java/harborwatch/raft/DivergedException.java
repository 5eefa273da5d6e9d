package harborwatch.raft;

/**
 * The leader's log differs from what this replica knows to be committed, or from what may have been before a vouch. That follows only when an operator has vouched for replicas that had lost entries, and the one that still had them comes back. Its state can never be used again.
 */
public final class DivergedException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    public DivergedException(long index) {
        super("the leader's log differs at entry " + index);
    }
}
