package harborwatch.raft;

/** What a {@link Raft} wants done. No method may block or call it back. The first four come only within a flush. */
public interface Effects {
    /** Replaces the mark before it returns. Writes, messages and commits that rely on the mark come afterwards. */
    void mark(Mark mark);

    /** One is under way at a time. Call {@link Raft#onWritten} once it is durable; if it fails, drop this Raft. */
    void write(Write write);

    /** Answer with {@link Raft#onRead}. */
    void read(Read read);

    void send(int to, Message message);

    /**
     * The leader can go on only from a checkpoint as of this index or later. Copy one, from that leader if it can be,
     * and start a new Raft on it. This is repeated meanwhile.
     */
    void needsCheckpoint(int leader, long leastIndex);

    /** A leader is known for this term, which may be this replica. */
    void onLeader(int node, long term);

    /** This replica takes no more proposals in the term that it led. */
    void onStoppedLeading();

    /** Whether a message from that node in the appends' lane is part way in, and some of its bytes have just come. */
    default boolean isReceivingFrom(int node) {
        return false;
    }

    /** A follower has stored entries this long after they were sent. */
    default void onAppended(int follower, long tookMs) {}
}
