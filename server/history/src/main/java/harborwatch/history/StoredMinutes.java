package harborwatch.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import harborwatch.history.Keys.Table;
import harborwatch.history.archive.Settled;
import harborwatch.model.Bbox;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.stream.log.KeyValueStore;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** One shard's final minutes, in its store. The shard's thread changes it, and any thread reads. */
final class StoredMinutes implements FinalMinutes {
    /** About half a second of reading. */
    private static final int MOST_BLOCKS = 4_000;
    /** Follows a minute's size if its tracks are indexed by identity. */
    private static final int INDEXED = 1;
    /** In place of a minute's size: the eras before this one were dropped. It sorts after every minute. */
    private static final long DROPPED_MARK = Long.MAX_VALUE;

    /** The generations from this one on came from a backup. */
    private static final long RESTORED = 1L << 37;

    private static final int NO_ERA = -1;

    private final KeyValueStore store;
    private final NavigableMap<Long, Long> bytesByMinute = new ConcurrentSkipListMap<>();
    /** The generations of each minute. They are here because a damaged store takes writes, but fails a scan. */
    private final NavigableMap<Long, LongSet> generations = new TreeMap<>();

    private final AtomicLong bytes = new AtomicLong();
    private volatile long lastUnindexedMinute;
    private volatile long lastRestoredMinute;
    private volatile int firstKeptEra;

    // The identities that this process has put into the index of one era, by track.
    private int indexedEra = NO_ERA;
    private Long2LongMap indexed = new Long2LongOpenHashMap();

    StoredMinutes(KeyValueStore store) {
        this.store = store;
    }

    /** Learns what the store holds, which after a crash can be more than the checkpoint knew of. */
    void load() {
        indexedEra = NO_ERA;
        bytesByMinute.clear();
        generations.clear();
        firstKeptEra = 0;
        bytes.set(0);
        for (int era = firstEraFrom(0); era != Integer.MAX_VALUE; era = firstEraFrom(era + 1)) {
            scan(Keys.of(era, Table.SIZE), Keys.of(era, Table.BOUNDS), this::loadSize);
        }
    }

    private void loadSize(byte[] key, byte[] value) {
        long minute = Keys.field(key, 0);
        if (minute == DROPPED_MARK) {
            firstKeptEra = Keys.era(key);
            return;
        }
        var in = new ByteReader(value);
        long size = in.getVarint();
        // Releases before 0.5.0 had neither generations nor the index.
        boolean isOld = in.remaining() == 0;
        count(minute, isOld ? 0 : Keys.field(key, 1), size);
        if (isOld) {
            lastUnindexedMinute = minute;
        }
    }

    MinuteWriter writerFor(Minute minute, long generation) {
        if (Keys.eraOfMinute(minute.number) != indexedEra) {
            indexedEra = Keys.eraOfMinute(minute.number);
            indexed = new Long2LongOpenHashMap();
        }
        return new MinuteWriter(
                minute.number, minute.rows(), minute::chunks, generation, indexed, _ -> false, store::putAll);
    }

    /** A generation of a minute that no other part of a backup has, given a hash of that part. */
    static long restoredGeneration(long hash) {
        return RESTORED | (hash & (RESTORED - 1));
    }

    static boolean isRestored(long block) {
        return MinuteWriter.generationOf(block) >= RESTORED;
    }

    /** What a {@link MinuteWriter} has made on another node. */
    void put(byte[] key, byte[] value) {
        store.put(key, value);
    }

    /** A replay or a repeated restore can write a generation again. It counts once. */
    void onWritten(long minute, long generation, long size) {
        byte[] key = Keys.of(Keys.eraOfMinute(minute), Table.SIZE, minute, generation);
        store.put(key, new ByteWriter().putVarint(size).putByte(INDEXED).toBytes());
        count(minute, generation, size);
    }

    /** A backup can bring minutes that are still open here. */
    long lastRestoredMinute() {
        return lastRestoredMinute;
    }

    SortedMap<Long, Long> sizesUpTo(long lastMinute) {
        return bytesByMinute.headMap(lastMinute, true);
    }

    /** Before the store's compression, so never less than the disk holds once it is compacted. */
    long bytes() {
        return bytes.get();
    }

    void addSizesTo(Map<Integer, Long> bytesByEra) {
        bytesByMinute.forEach((minute, size) -> bytesByEra.merge(Keys.eraOfMinute(minute), size, Long::sum));
    }

    /** The size of the largest minute since a time, for one millisecond. The first after a start is only part of one. */
    double bytesPerMs(long since) {
        return bytesByMinute.tailMap(Minute.of(since)).values().stream()
                        .mapToDouble(size -> size)
                        .max()
                        .orElse(0)
                / Minute.LENGTH_MS;
    }

    /** Or {@link Long#MAX_VALUE}. */
    long oldestMinute() {
        Map.Entry<Long, Long> first = bytesByMinute.firstEntry();
        return first == null ? Long.MAX_VALUE : first.getKey();
    }

    /** Of all its generations. */
    long sizeOf(long minute) {
        return bytesByMinute.getOrDefault(minute, 0L);
    }

    /** Gives each minute with each of its generations, oldest first. Only for the shard's thread. */
    void forEachWriting(BiConsumer<Long, Long> visitor) {
        generations.forEach((minute, its) -> its.forEach(generation -> visitor.accept(minute, generation)));
    }

    /** The first of some eras that has a minute which the archive lacks, or else their end. */
    int firstUnsettledEra(int first, int end, Settled settled) {
        return generations
                .subMap((long) first * Keys.MINUTES_PER_ERA, (long) end * Keys.MINUTES_PER_ERA)
                .entrySet()
                .stream()
                .filter(minute -> !minute.getValue()
                        .longStream()
                        .map(generation -> TrailLayout.idOf(minute.getKey(), generation))
                        .allMatch(settled.items()))
                .mapToInt(minute -> Keys.eraOfMinute(minute.getKey()))
                .findFirst()
                .orElse(end);
    }

    void dropErasBefore(int era) {
        if (oldestMinute() < (long) era * Keys.MINUTES_PER_ERA) {
            firstKeptEra = era;
            store.put(Keys.of(era, Table.SIZE, DROPPED_MARK), new byte[0]);
            drop(0, era);
        }
    }

    /** For one that lies ahead. If the horizon does too, it may be the present that is wrong, so the horizon moves on. */
    void dropEraAhead(int era, long logTime) {
        if (firstKeptEra > Keys.eraOfMinute(Minute.of(logTime)) && firstKeptEra <= era) {
            firstKeptEra = era + 1;
            store.put(Keys.of(firstKeptEra, Table.SIZE, DROPPED_MARK), new byte[0]);
        }
        drop(era, era + 1);
    }

    /** Time is about to run into a horizon that a fast clock has left, which would hide all that was written since. */
    void forgetHorizonJustAfter(long minute) {
        if (minute + 1 == (long) firstKeptEra * Keys.MINUTES_PER_ERA) {
            store.deleteRange(Keys.of(firstKeptEra, Table.SIZE, DROPPED_MARK), Keys.of(firstKeptEra, Table.BOUNDS));
            firstKeptEra = 0;
        }
    }

    private void drop(int firstEra, int endEra) {
        Map<Long, Long> dropped =
                bytesByMinute.subMap((long) firstEra * Keys.MINUTES_PER_ERA, (long) endEra * Keys.MINUTES_PER_ERA);
        if (!dropped.isEmpty()) {
            bytes.addAndGet(
                    -dropped.values().stream().mapToLong(Long::longValue).sum());
            indexedEra = NO_ERA;
            generations.keySet().removeAll(dropped.keySet());
            dropped.clear();
            store.deleteRange(Keys.startOf(firstEra), Keys.startOf(endEra));
        }
    }

    /** Updates from before this time may have been dropped. A horizon that a wrong clock left in the future says nothing. */
    long droppedBefore(long logTime) {
        long horizon = (long) firstKeptEra * Keys.MINUTES_PER_ERA * Minute.LENGTH_MS;
        return horizon > logTime ? 0 : horizon;
    }

    boolean has(long minute) {
        return bytesByMinute.containsKey(minute);
    }

    /** False for the minutes of releases before 0.5.0. */
    @Override
    public boolean indexesIdentities(long minute) {
        return minute > lastUnindexedMinute;
    }

    @Override
    public LongSet tracksWith(long[] identities, int era, int limit) {
        var ids = new LongLinkedOpenHashSet();
        for (long identity : identities) {
            int enough = ids.size() + limit;
            store.scan(
                    Keys.of(era, Table.IDENTITY, identity, 0), Keys.of(era, Table.IDENTITY, identity, -1), (key, _) -> {
                        ids.add(Keys.field(key, 1));
                        return ids.size() < enough;
                    });
        }
        return ids;
    }

    /** A track that was off the screens at the end of a minute, or that a backup may have ended after one of the era. */
    record Departure(long track, long minute, @Nullable String identity) {}

    /** Oldest first. Releases before 0.7.0 noted none. */
    List<Departure> departuresIn(int era) {
        var departures = new ArrayList<Departure>();
        scan(
                Keys.of(era, Table.LEFT),
                Keys.of(era, Table.LEFT, -1),
                (key, value) -> departures.add(new Departure(
                        Keys.field(key, 1), Keys.field(key, 0), Strings.emptyToNull(new String(value, UTF_8)))));
        return departures;
    }

    @Override
    public LongSet blocksOf(LongSet ids, long minute) {
        var blocks = new LongLinkedOpenHashSet();
        for (long id : ids) {
            indexEntries(Keys.eraOfMinute(minute), Table.TRACK, id, minute, minute)
                    .forEach(key -> blocks.add(Keys.field(key, 2)));
        }
        return blocks;
    }

    @Override
    public Iterable<Long> minutes(long first, long last) {
        return first > last
                ? List.of()
                : bytesByMinute.subMap(first, true, last, true).keySet();
    }

    /** The blocks of a minute that may hold points in a box. */
    LongList blocksIn(long minute, Bbox box) {
        return blocksIn(minute, box, false);
    }

    /** Releases before 0.7.0 did not note which blocks have an emergency. */
    @Override
    public LongList blocksIn(long minute, Bbox box, boolean onlyEmergencies) {
        int era = Keys.eraOfMinute(minute);
        var blocks = new LongArrayList();
        Bbox reaching = LongLegs.reaching(box);
        scan(Keys.of(era, Table.BOUNDS, minute), Keys.of(era, Table.BOUNDS, minute + 1), (key, value) -> {
            var in = new ByteReader(value);
            Bbox bounds = Bbox.read(in);
            int flags = in.remaining() == 0 ? MinuteWriter.HAS_EMERGENCY : in.getByte();
            if (bounds.intersects((flags & MinuteWriter.HAS_LONG_LEGS) == 0 ? reaching : box)
                    && (!onlyEmergencies || (flags & MinuteWriter.HAS_EMERGENCY) != 0)) {
                blocks.add(Keys.field(key, 1));
            }
        });
        return blocks;
    }

    @Override
    public int mostBlocks() {
        return MOST_BLOCKS;
    }

    @Override
    public List<Chunk> block(long minute, long block, LongPredicate wanted) {
        byte[] key = Keys.of(Keys.eraOfMinute(minute), Table.BLOCK, minute, block);
        var chunks = new ArrayList<Chunk>();
        scan(
                key,
                Arrays.copyOf(key, key.length + 1),
                (found, value) -> chunks.addAll(Chunk.read(new ByteReader(value), wanted)));
        return chunks;
    }

    /** A track's newest chunks, newest first. */
    List<Chunk> chunksOf(long id, long first, long last, int limit) {
        var chunks = new ArrayList<Chunk>();
        long minute = -1;
        for (int era : erasNewestFirst(first, last)) {
            if (chunks.size() >= limit) {
                break;
            }
            for (byte[] key : indexEntries(era, Table.TRACK, id, first, last).reversed()) {
                // A minute that was written more than once has its chunks in no order.
                if (chunks.size() >= limit && Keys.field(key, 1) != minute) {
                    return chunks;
                }
                minute = Keys.field(key, 1);
                chunks.addAll(chunksAt(id, minute, Keys.field(key, 2)));
            }
        }
        return chunks;
    }

    /**
     * The chunks of a track that were written last, for a shard whose minutes are not in the order of writing. Restored ones
     * come before all of the shard's own, in the order of their versions, or of their minutes if 0.7.0 or earlier restored them.
     */
    List<Chunk> lastWrittenChunksOf(long id, int limit) {
        record Written(long generation, long version, long minute, long block) {}
        var all = new ArrayList<Written>();
        for (int era : erasNewestFirst(0, Long.MAX_VALUE)) {
            scan(Keys.of(era, Table.TRACK, id, 0), Keys.of(era, Table.TRACK, id, Long.MAX_VALUE), (key, value) -> {
                long block = Keys.field(key, 2);
                all.add(new Written(
                        isRestored(block) ? -1 : MinuteWriter.generationOf(block),
                        value.length == 0 ? 0 : new ByteReader(value).getVarint(),
                        Keys.field(key, 1),
                        block));
            });
        }
        Comparator<Written> order = Comparator.comparingLong(Written::generation)
                .thenComparingLong(Written::version)
                .thenComparingLong(Written::minute);
        all.sort(order.reversed());
        return all.stream()
                .takeWhile(each -> all.size() <= limit || order.compare(each, all.get(limit - 1)) >= 0)
                .flatMap(each -> chunksAt(id, each.minute, each.block).stream())
                .toList();
    }

    LongList mergedInto(long survivor, long first, long last) {
        var ids = new LongArrayList();
        for (int era : erasNewestFirst(first, last)) {
            indexEntries(era, Table.MERGE, survivor, first, last).forEach(key -> ids.add(Keys.field(key, 2)));
        }
        return ids;
    }

    List<Integer> erasNewestFirst(long first, long last) {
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

    private List<Chunk> chunksAt(long track, long minute, long block) {
        List<Chunk> chunks = block(minute, block, id -> id == track);
        chunks.forEach(chunk -> endIfRestored(chunk, block));
        return chunks;
    }

    /** The cluster that a restored track was live in is gone, so the track has ended. */
    static Chunk endIfRestored(Chunk chunk, long block) {
        return isRestored(block) ? chunk.ended() : chunk;
    }

    private void count(long minute, long generation, long size) {
        if (!generations.computeIfAbsent(minute, _ -> new LongArraySet(1)).add(generation)) {
            return;
        }
        bytesByMinute.merge(minute, size, Long::sum);
        bytes.addAndGet(size);
        if (generation >= RESTORED && minute > lastRestoredMinute) {
            lastRestoredMinute = minute;
        }
    }

    private void scan(byte[] from, byte[] to, BiConsumer<byte[], byte[]> visitor) {
        store.scan(from, to, (key, value) -> {
            visitor.accept(key, value);
            return true;
        });
    }
}
