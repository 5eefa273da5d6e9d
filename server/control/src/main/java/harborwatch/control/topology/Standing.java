package harborwatch.control.topology;

/** What the operator wants of a node. The ordinals are stored. */
public enum Standing {
    ACTIVE,
    /** Gives up its replicas, but still answers clients. */
    DRAINING,
    /** Drains, and is then removed. */
    LEAVING,
    /** Shut out for good: its id is never used again. */
    REMOVED
}
