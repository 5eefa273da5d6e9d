package harborwatch.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import harborwatch.history.Keys.Table;
import harborwatch.model.Bbox;
import harborwatch.model.ByteWriter;
import harborwatch.model.Cells;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Writes a final minute to the store, a few blocks at a time so that the shard's thread is never held long. Keys
 * and values follow from the minute alone, so a replay writes the same again.
 */
final class MinuteWriter {
    private static final int TRACKS_PER_BLOCK = 128;
    private static final long MAX_BLOCKS = 1 << 24;
    private static final byte[] EMPTY = {};

    // The flags after a block's bounds. Releases before 0.13.0 take any for the first, which only makes them read more.
    static final int HAS_EMERGENCY = 1;
    static final int HAS_LONG_LEGS = 2;

    private final long minute;
    private final Function<int[], List<Chunk>> chunksOfSlots;
    private final Consumer<List<Map.Entry<byte[], byte[]>>> store;
    private final Long2LongMap indexed;
    private final Predicate<Chunk> mayEndUnseen;
    private final List<Map.Entry<byte[], byte[]>> entries = new ArrayList<>();
    private final ByteWriter scratch = new ByteWriter();
    private final int era;
    private final long firstBlock;
    private final int[] slotsAlongCurve;
    private int blocksWritten;
    private long bytesWritten;

    /**
     * @param generation each of a minute has block numbers of its own
     * @param indexed by track, an identity that the era's index has for it already; this adds to it
     * @param mayEndUnseen for the tracks that may leave the screens after this chunk with no update that says so
     */
    MinuteWriter(
            long minute,
            TrackRows rows,
            Function<int[], List<Chunk>> chunksOfSlots,
            long generation,
            Long2LongMap indexed,
            Predicate<Chunk> mayEndUnseen,
            Consumer<List<Map.Entry<byte[], byte[]>>> store) {
        this.chunksOfSlots = chunksOfSlots;
        this.indexed = indexed;
        this.mayEndUnseen = mayEndUnseen;
        this.minute = minute;
        this.store = store;
        firstBlock = firstBlockOf(generation);
        era = Keys.eraOfMinute(minute);
        int[] latE7 = new int[rows.size()];
        int[] lonE7 = new int[rows.size()];
        for (int slot = 0; slot < rows.size(); slot++) {
            latE7[slot] = rows.latE7(slot);
            lonE7[slot] = rows.lonE7(slot);
        }
        long[] leaves = Cells.leavesAt(latE7, lonE7);
        slotsAlongCurve = IntStream.range(0, rows.size()).toArray();
        LongArrays.radixSortIndirect(slotsAlongCurve, leaves, true);
    }

    static long firstBlockOf(long generation) {
        return generation * MAX_BLOCKS;
    }

    static long generationOf(long block) {
        return block / MAX_BLOCKS;
    }

    /** Writes up to a share of the blocks. True once all are written. */
    boolean writeUpTo(double share) {
        int blocks = Math.ceilDiv(slotsAlongCurve.length, TRACKS_PER_BLOCK);
        while (blocksWritten < blocks && blocksWritten <= share * blocks) {
            writeBlock(blocksWritten++);
        }
        return blocksWritten == blocks;
    }

    long bytesWritten() {
        return bytesWritten;
    }

    private void writeBlock(int index) {
        long block = firstBlock + index;
        int from = index * TRACKS_PER_BLOCK;
        int to = Math.min(from + TRACKS_PER_BLOCK, slotsAlongCurve.length);
        List<Chunk> chunks = chunksOfSlots.apply(Arrays.copyOfRange(slotsAlongCurve, from, to));
        scratch.clear();
        Chunk.write(scratch, chunks);
        put(Keys.of(era, Table.BLOCK, minute, block), scratch.toBytes());
        writeBounds(block, chunks);
        for (Chunk chunk : chunks) {
            put(
                    Keys.of(era, Table.TRACK, chunk.id(), minute, block),
                    StoredMinutes.isRestored(block)
                            ? new ByteWriter().putVarint(chunk.version()).toBytes()
                            : EMPTY);
            for (long identity : chunk.identities()) {
                index(identity, chunk.id());
            }
            if (chunk.last().isOnScreen(0)) {
                if (mayEndUnseen.test(chunk)) {
                    // One key serves all the era's minutes, since no one of them knows that it is the track's last.
                    noteDeparture((era + 1L) * Keys.MINUTES_PER_ERA - 1, chunk);
                }
            } else if (chunk.wasShown()) {
                noteDeparture(minute, chunk);
            }
            if (chunk.last().status(0) == Status.MERGED) {
                put(Keys.of(era, Table.MERGE, chunk.last().mergedInto(0), minute, chunk.id()), EMPTY);
            }
        }
        store.accept(entries);
        entries.clear();
    }

    private void noteDeparture(long byMinute, Chunk chunk) {
        put(
                Keys.of(era, Table.LEFT, byMinute, chunk.id()),
                Strings.nullToEmpty(chunk.identity()).getBytes(UTF_8));
    }

    /** A key that is there already counts again, so that a minute has one size on every replica. */
    private void index(long identity, long track) {
        byte[] key = Keys.of(era, Table.IDENTITY, identity, track);
        if (indexed.put(track, identity) == identity) {
            bytesWritten += key.length;
        } else {
            put(key, EMPTY);
        }
    }

    private void writeBounds(long block, List<Chunk> chunks) {
        var lat = new IntSummaryStatistics();
        var lon = new IntSummaryStatistics();
        for (Chunk chunk : chunks) {
            lat.accept(chunk.last().latE7(0));
            lon.accept(chunk.last().lonE7(0));
            for (Point point : Iterables.concat(chunk.points(), LongLegs.placesOn(chunk, minute))) {
                lat.accept(point.latE6() * 10);
                lon.accept(point.lonE6() * 10);
            }
        }
        var out = new ByteWriter();
        new Bbox(lon.getMin(), lat.getMin(), lon.getMax(), lat.getMax()).write(out);
        out.putByte(HAS_LONG_LEGS | (chunks.stream().anyMatch(Chunk::hasEmergency) ? HAS_EMERGENCY : 0));
        put(Keys.of(era, Table.BOUNDS, minute, block), out.toBytes());
    }

    private void put(byte[] key, byte[] value) {
        entries.add(Map.entry(key, value));
        bytesWritten += key.length + value.length;
    }
}
