package harborwatch.history;

import harborwatch.history.Keys.Table;
import harborwatch.model.Bbox;
import harborwatch.model.ByteWriter;
import harborwatch.model.Cells;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Writes a final minute to the store, a few blocks at a time so that the shard's thread is never held long. Keys
 * and values follow from the minute alone, so a replay writes the same again.
 */
final class MinuteWriter {
    private static final int TRACKS_PER_BLOCK = 128;
    private static final long MAX_BLOCKS = 1 << 24;
    private static final byte[] EMPTY = {};

    private final long minute;
    private final IntFunction<Chunk> chunkOfSlot;
    private final BiConsumer<byte[], byte[]> store;
    private final int era;
    private final long firstBlock;
    private final int[] slotsAlongCurve;
    private int blocksWritten;
    private long bytesWritten;

    /** Each {@code generation} of a minute has block numbers of its own. */
    MinuteWriter(
            long minute,
            TrackRows rows,
            IntFunction<Chunk> chunkOfSlot,
            long generation,
            BiConsumer<byte[], byte[]> store) {
        this.chunkOfSlot = chunkOfSlot;
        this.minute = minute;
        this.store = store;
        firstBlock = generation * MAX_BLOCKS;
        era = Keys.eraOfMinute(minute);
        long[] leaves = IntStream.range(0, rows.size())
                .mapToLong(slot -> Cells.leafAt(rows.latE7(slot), rows.lonE7(slot)))
                .toArray();
        slotsAlongCurve = IntStream.range(0, rows.size()).toArray();
        LongArrays.radixSortIndirect(slotsAlongCurve, leaves, true);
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
        List<Chunk> chunks = IntStream.range(from, Math.min(from + TRACKS_PER_BLOCK, slotsAlongCurve.length))
                .mapToObj(i -> chunkOfSlot.apply(slotsAlongCurve[i]))
                .toList();
        var out = new ByteWriter(32 << 10);
        Chunk.write(out, chunks);
        put(Keys.of(era, Table.BLOCK, minute, block), out.toBytes());
        writeBounds(block, chunks);
        for (Chunk chunk : chunks) {
            put(Keys.of(era, Table.TRACK, chunk.id(), minute, block), EMPTY);
            for (long identity : chunk.identities()) {
                put(Keys.of(era, Table.IDENTITY, identity, chunk.id()), EMPTY);
            }
            if (chunk.last().status(0) == Status.MERGED) {
                put(Keys.of(era, Table.MERGE, chunk.last().mergedInto(0), minute, chunk.id()), EMPTY);
            }
        }
    }

    private void writeBounds(long block, List<Chunk> chunks) {
        var lat = new IntSummaryStatistics();
        var lon = new IntSummaryStatistics();
        for (Chunk chunk : chunks) {
            lat.accept(chunk.last().latE7(0));
            lon.accept(chunk.last().lonE7(0));
            for (Point point : chunk.points()) {
                lat.accept(point.latE6() * 10);
                lon.accept(point.lonE6() * 10);
            }
        }
        var out = new ByteWriter();
        new Bbox(lon.getMin(), lat.getMin(), lon.getMax(), lat.getMax()).write(out);
        put(Keys.of(era, Table.BOUNDS, minute, block), out.toBytes());
    }

    private void put(byte[] key, byte[] value) {
        store.accept(key, value);
        bytesWritten += key.length + value.length;
    }
}
