package harborwatch.stream.log;

import java.nio.ByteBuffer;

/** One replica's handle on a consensus log. Results come back through its {@link LogMachine}. */
public interface ReplicatedLog {
    /** The largest entry that a log must take. */
    int MAX_ENTRY_BYTES = 32 << 20;

    /** A log skips to a new era of so many terms wherever it may have lost entries. */
    long TERMS_IN_AN_ERA = 100_000;

    /** An era begins so far in after an unsafe recovery that has kept all. */
    long FIRST_TERM_IF_WHOLE = 1_000;

    /** A restart of all replicas skips a multiple of so many eras, and an unsafe recovery does not. */
    long UNSAFE_RECOVERIES_COUNTED = 4;

    /** Whether the log may have lost entries between two of its terms. */
    static boolean hasNewEraBetween(long earlier, long later) {
        return later / TERMS_IN_AN_ERA > earlier / TERMS_IN_AN_ERA;
    }

    /** Whether an operator vouched for the log between two of its terms. */
    static boolean hasUnsafeRecoveryBetween(long earlier, long later) {
        return (later / TERMS_IN_AN_ERA - earlier / TERMS_IN_AN_ERA) % UNSAFE_RECOVERIES_COUNTED != 0;
    }

    /** The same, but for a single one in which most replicas had intact disks. If those were current, as was vouched, it lost nothing. */
    static boolean hasLossyRecoveryBetween(long earlier, long later) {
        long recoveries = (later / TERMS_IN_AN_ERA - earlier / TERMS_IN_AN_ERA) % UNSAFE_RECOVERIES_COUNTED;
        return recoveries != 0 && (recoveries != 1 || later % TERMS_IN_AN_ERA < FIRST_TERM_IF_WHOLE);
    }

    /**
     * Tries to append an entry, which the log may keep. Never blocks. Entries that land do so in the order of the
     * calls, but any may be lost, or land in a later term: the machine must fence. After a failure the log resigns
     * the term and calls {@link LogMachine#onFollower}.
     */
    void append(long term, ByteBuffer entry);

    /** False while a majority's disks are nearly full. The leader should then take no new load, and append little. */
    default boolean hasRoom() {
        return true;
    }

    /** What a majority's links and disks would confirm in time, beyond what is under way. With none, the leader should append little. */
    default long roomBytes() {
        return Long.MAX_VALUE;
    }

    /** Whether that room has lately been set by the links. Bytes are then dearer than time. */
    default boolean areLinksFull() {
        return false;
    }

    /** How long ago this leader was elected. It committed nothing before then. */
    default long ledForMs() {
        return 0;
    }

    /** Gives up leading in this term, to an up-to-date peer if there is one. The term is never led again. */
    void resign(long term);
}
