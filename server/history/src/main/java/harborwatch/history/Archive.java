package harborwatch.history;

import harborwatch.history.Keys.Table;
import harborwatch.model.Bbox;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.stream.log.KeyValueStore;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;

/** One shard's final minutes, in its store. The shard's thread changes it, and any thread reads. */
final class Archive {
    private final KeyValueStore store;
    private final NavigableMap<Long, Long> bytesByMinute = new ConcurrentSkipListMap<>();
    private final AtomicLong bytes = new AtomicLong();

    Archive(KeyValueStore store) {
        this.store = store;
    }

    /** Learns what the store holds, which after a crash can be more than the checkpoint knew of. */
    void load() {
        bytesByMinute.clear();
        bytes.set(0);
        for (int era = firstEraFrom(0); era != Integer.MAX_VALUE; era = firstEraFrom(era + 1)) {
            scan(
                    Keys.of(era, Table.SIZE),
                    Keys.of(era, Table.BOUNDS),
                    (key, value) -> count(Keys.field(key, 0), new ByteReader(value).getVarint()));
        }
    }

    MinuteWriter writerFor(Minute minute) {
        return new MinuteWriter(minute, store);
    }

    void onWritten(long minute, long size) {
        store.put(
                Keys.of(Keys.eraOfMinute(minute), Table.SIZE, minute),
                new ByteWriter().putVarint(size).toBytes());
        count(minute, size);
    }

    /** Before the store's compression, so never less than the disk holds once it is compacted. */
    long bytes() {
        return bytes.get();
    }

    void addSizesTo(Map<Integer, Long> bytesByEra) {
        bytesByMinute.forEach((minute, size) -> bytesByEra.merge(Keys.eraOfMinute(minute), size, Long::sum));
    }

    /** Or {@link Long#MAX_VALUE}. */
    long oldestMinute() {
        Map.Entry<Long, Long> first = bytesByMinute.firstEntry();
        return first == null ? Long.MAX_VALUE : first.getKey();
    }

    void dropErasBefore(int era) {
        Map<Long, Long> dropped = bytesByMinute.headMap((long) era * Keys.MINUTES_PER_ERA);
        if (!dropped.isEmpty()) {
            bytes.addAndGet(
                    -dropped.values().stream().mapToLong(Long::longValue).sum());
            dropped.clear();
            store.deleteRange(Keys.startOf(0), Keys.startOf(era));
        }
    }

    /** Oldest first. Both ends are included here and below. */
    Iterable<Long> minutes(long first, long last) {
        return first > last
                ? List.of()
                : bytesByMinute.subMap(first, true, last, true).keySet();
    }

    /** The blocks of a minute that may hold points in a box. */
    LongList blocksIn(long minute, Bbox box) {
        int era = Keys.eraOfMinute(minute);
        var blocks = new LongArrayList();
        scan(Keys.of(era, Table.BOUNDS, minute), Keys.of(era, Table.BOUNDS, minute + 1), (key, value) -> {
            if (Bbox.read(new ByteReader(value)).intersects(box)) {
                blocks.add(Keys.field(key, 1));
            }
        });
        return blocks;
    }

    List<Chunk> block(long minute, long block, LongPredicate wanted) {
        byte[] key = Keys.of(Keys.eraOfMinute(minute), Table.BLOCK, minute, block);
        var chunks = new ArrayList<Chunk>();
        scan(
                key,
                Arrays.copyOf(key, key.length + 1),
                (found, value) -> chunks.addAll(
                        Chunk.read(new ByteReader(value).expectVersion("a block of history", Keys.VERSION), wanted)));
        return chunks;
    }

    /** A track's newest chunks, newest first. */
    List<Chunk> chunksOf(long id, long first, long last, int limit) {
        var chunks = new ArrayList<Chunk>();
        for (int era : erasNewestFirst(first, last)) {
            for (byte[] key : indexEntries(era, Table.TRACK, id, first, last).reversed()) {
                chunks.addAll(block(Keys.field(key, 1), Keys.field(key, 2), other -> other == id));
                if (chunks.size() >= limit) {
                    return chunks;
                }
            }
        }
        return chunks;
    }

    LongList mergedInto(long survivor, long first, long last) {
        var ids = new LongArrayList();
        for (int era : erasNewestFirst(first, last)) {
            indexEntries(era, Table.MERGE, survivor, first, last).forEach(key -> ids.add(Keys.field(key, 2)));
        }
        return ids;
    }

    private List<Integer> erasNewestFirst(long first, long last) {
        var eras = new ArrayList<Integer>();
        Long minute = bytesByMinute.floorKey(last);
        while (minute != null && minute >= first) {
            eras.add(Keys.eraOfMinute(minute));
            minute = bytesByMinute.lowerKey((long) eras.getLast() * Keys.MINUTES_PER_ERA);
        }
        return eras;
    }

    private List<byte[]> indexEntries(int era, Table table, long id, long first, long last) {
        var keys = new ArrayList<byte[]>();
        scan(
                Keys.of(era, table, id, Math.max(0, first)),
                Keys.of(era, table, id, last + 1),
                (key, value) -> keys.add(key));
        return keys;
    }

    /** Or {@link Integer#MAX_VALUE}. */
    private int firstEraFrom(int era) {
        int[] found = {Integer.MAX_VALUE};
        store.scan(Keys.startOf(era), Keys.startOf(Integer.MAX_VALUE), (key, value) -> {
            found[0] = Keys.era(key);
            return false;
        });
        return found[0];
    }

    private void count(long minute, long size) {
        Long before = bytesByMinute.put(minute, size);
        bytes.addAndGet(size - (before == null ? 0 : before));
    }

    private void scan(byte[] from, byte[] to, BiConsumer<byte[], byte[]> visitor) {
        store.scan(from, to, (key, value) -> {
            visitor.accept(key, value);
            return true;
        });
    }
}
