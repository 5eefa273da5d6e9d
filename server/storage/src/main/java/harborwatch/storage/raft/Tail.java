package harborwatch.storage.raft;

import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;

/** An unbroken run of a log's last entries, in memory. Not thread-safe. */
final class Tail {
    private LogEntryProto[] ring = new LogEntryProto[64];
    private long first;
    private long next;
    private long bytes;

    /** -1 if there is none. */
    long firstIndex() {
        return first == next ? -1 : first;
    }

    @Nullable
    LogEntryProto get(long index) {
        return index >= first && index < next ? ring[slot(index)] : null;
    }

    List<LogEntryProto> after(long index) {
        List<LogEntryProto> entries = new ArrayList<>();
        for (long at = Math.max(index + 1, first); at < next; at++) {
            entries.add(ring[slot(at)]);
        }
        return entries;
    }

    void add(LogEntryProto entry) {
        if (first == next) {
            first = entry.getIndex();
        } else if (next - first == ring.length) {
            List<LogEntryProto> held = after(-1);
            ring = new LogEntryProto[2 * ring.length];
            held.forEach(old -> ring[slot(old.getIndex())] = old);
        }
        ring[slot(entry.getIndex())] = entry;
        next = entry.getIndex() + 1;
        bytes += entry.getSerializedSize();
    }

    void dropFrom(long index) {
        while (next > Math.max(index, first)) {
            drop(--next);
        }
    }

    /** Drops the oldest entries, up to that index at most, until the rest are within these limits. */
    void trim(long upToIndex, int maxEntries, long maxBytes) {
        while (first <= upToIndex && (next - first > maxEntries || bytes > maxBytes)) {
            drop(first++);
        }
    }

    private void drop(long index) {
        bytes -= ring[slot(index)].getSerializedSize();
        ring[slot(index)] = null;
    }

    private int slot(long index) {
        return (int) (index & (ring.length - 1));
    }
}
