package harborwatch.raft;

/**
 * The leader's log differs from what this replica knows to be committed. That follows only when the log has gone on from replicas that had lost entries, and one that still had them comes back. Its state can never be used again.
 */
public final class DivergedException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    public DivergedException(long index) {
        super("the leader's log differs at entry " + index);
    }
}
