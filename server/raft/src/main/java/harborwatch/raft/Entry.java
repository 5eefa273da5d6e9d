package harborwatch.raft;

import java.nio.ByteBuffer;
import java.util.List;

/** One place in a log. It is shared between the log, its writes and its messages, and never copied or changed. */
public sealed interface Entry {
    long term();

    long index();

    default LogEnd end() {
        return new LogEnd(term(), index());
    }

    /** What was proposed. Raft reads nothing of it but the payload's length. */
    record Data(long term, long index, long tag, ByteBuffer payload) implements Entry {}

    /** The voters from here on, committed or not. Each leader begins its term with one of these. */
    record Members(long term, long index, Voters voters) implements Entry {
        /** As {@link Voters#decode}. */
        public Members(long term, long index, List<Integer> voters) {
            this(term, index, Voters.decode(voters));
        }
    }
}
