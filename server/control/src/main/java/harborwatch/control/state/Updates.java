package harborwatch.control.state;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.Hashing;
import harborwatch.model.ByteWriter;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What a {@link StateCopy} gives to those that are behind it: the entries that they lack, or else the whole state. Thread-safe. */
final class Updates {
    static final int VERSION = 1;

    /** Hours of ordinary changes, so that a node which restarts does not need the whole state. */
    private static final int RECENT_BYTES = 16 << 20;

    private static final int BYTES_PER_ENTRY = 100;

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Update(long id, boolean isWhole, long version, byte[] bytes) {}

    /** By the version that each follows. */
    private final NavigableMap<Long, byte[]> recent = new TreeMap<>();

    private final Cache<Integer, Update> underWayByNode =
            CacheBuilder.newBuilder().expireAfterAccess(Duration.ofMinutes(2)).build();
    private long recentBytes;
    private ClusterState state;

    Updates(ClusterState initial) {
        state = initial;
    }

    synchronized void add(Entry entry, ClusterState after) {
        byte[] bytes = ByteWriter.bytesOf(entry::write);
        recent.put(entry.follows(), bytes);
        recentBytes += bytes.length + BYTES_PER_ENTRY;
        while (recentBytes > RECENT_BYTES) {
            recentBytes -= recent.pollFirstEntry().getValue().length + BYTES_PER_ENTRY;
        }
        state = after;
        underWayByNode.cleanUp();
    }

    synchronized void beginAt(ClusterState whole) {
        recent.clear();
        recentBytes = 0;
        state = whole;
    }

    /** The piece of an update that a node asks for, or else the first of a new one. */
    Piece pieceFor(int node, long version, boolean needsAll, long id, int offset) {
        Update begun = underWayByNode.getIfPresent(node);
        Update update = begun != null && begun.id() == id ? begun : since(version, needsAll);
        Piece piece = Piece.of(update.id(), update.bytes(), update.id() == id ? offset : 0);
        if (piece.isLast()) {
            underWayByNode.asMap().remove(node, update);
        } else {
            underWayByNode.put(node, update);
        }
        return piece;
    }

    private Update since(long version, boolean needsAll) {
        ClusterState newest;
        List<byte[]> entries;
        synchronized (this) {
            newest = state;
            entries = !needsAll && recent.containsKey(version)
                    ? List.copyOf(recent.tailMap(version).values())
                    : List.of();
        }
        if (!entries.isEmpty() || version >= newest.version()) {
            return encode(newest, false, entries);
        }
        // Nodes share a whole state, or many that start together would fill the heap.
        return underWayByNode.asMap().values().stream()
                .filter(update -> update.isWhole() && update.version() > version && leadsToNewest(update))
                .findAny()
                .orElseGet(() -> encode(newest, true, entries));
    }

    private synchronized boolean leadsToNewest(Update update) {
        return update.version() == state.version() || recent.containsKey(update.version());
    }

    private static Update encode(ClusterState newest, boolean isWhole, List<byte[]> entries) {
        var out = new ByteWriter().putByte(VERSION).putBlob(isWhole ? newest.toBytes() : new byte[0]);
        out.putList(entries, (entry, _) -> out.putBytes(entry, entry.length));
        byte[] bytes = out.toBytes();
        return new Update(Hashing.farmHashFingerprint64().hashBytes(bytes).asLong(), isWhole, newest.version(), bytes);
    }
}
