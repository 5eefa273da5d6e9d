package harborwatch.raft;

/** How full a node's disk is, from worst to best. The ordinals are sent. */
public enum Room {
    /** A follower takes no entries. */
    FULL,
    /** If that is so for a majority, new observations are refused. */
    NEARLY_FULL,
    /** Logs are cut before their time. */
    SHORT,
    AMPLE;

    public boolean takesLoad() {
        return compareTo(NEARLY_FULL) > 0;
    }
}
