package harborwatch.stream.log;

import harborwatch.model.ByteWriter;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** The state that a {@link ReplicatedLog} drives. Every call comes on one thread, which the machine may block. */
public interface LogMachine {
    /**
     * An entry is fsynced on a majority. Entries come in order, once each; indexes can have gaps.
     *
     * @param term the term that the log stamped on the entry
     * @param entry never changed afterwards, so the machine may keep it
     */
    void onCommitted(long index, long term, ByteBuffer entry);

    /** This replica leads, and every committed entry of earlier terms has been delivered. At most once a term. */
    void onLeader(long term);

    /** This replica does not lead. May be repeated. */
    void onFollower();

    /** Does what is due, and returns the milliseconds until it next wants a call. Also due after any run of other calls. */
    long poll();

    /** All committed state, as of the last entry delivered. */
    byte[] checkpoint();

    /** The same, for another thread to write once while the machine goes on. A large state must not hold the machine up. */
    default Consumer<ByteWriter> capture() {
        byte[] state = checkpoint();
        return out -> out.putBytes(state, state.length);
    }

    /** Replaces all state. Entries carry on from the checkpoint's. */
    void restore(byte[] checkpoint);
}
