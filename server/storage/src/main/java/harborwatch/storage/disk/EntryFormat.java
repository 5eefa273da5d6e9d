package harborwatch.storage.disk;

import harborwatch.raft.Entry;
import org.jspecify.annotations.Nullable;

/** How entries lie in a log file, after the eight bytes that name the format. */
interface EntryFormat {
    int NAME_BYTES = 8;

    /** An entry, which shares the bytes, and where the next begins. */
    record Found(Entry entry, int end) {}

    /** Null unless a sound entry with that index begins here. */
    @Nullable
    Found decode(byte[] bytes, int from, long index);

    /** How far an entry that is not sound reaches, as well as can be told. */
    long claimedEnd(byte[] bytes, int from);

    /** Whether an entry begins here that shows that the one with this index had been fsynced. */
    boolean showsDurable(byte[] bytes, int from, long index);
}
