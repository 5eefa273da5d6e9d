package harborwatch.raft;

/** What a replica does within one term. A follower may become a candidate, that a leader, and either a follower. */
sealed interface Role permits Follower, Candidate, Leader {
    /** A message of the current term. */
    void onMessage(int from, Message message);

    /** Does what is due, and returns when more will be. The term is on disk. */
    long poll();

    /** 0 if none is known. */
    int leader();

    /** Whether the log's next commits are on their way here, as quickly as the link allows. */
    default boolean isFed() {
        return false;
    }

    default void onLinkClosed(int peer) {}

    /** The process has stood still, so the silence of others means nothing. */
    default void onPaused() {}

    /** Time that went by while this replica's own disk held up an election does not count against others. */
    default void onTermSaved() {}
}
