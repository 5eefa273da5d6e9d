package harborwatch.stream.segment;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.stream.Stream;

/**
 * The layout of a segment: one worker's observations over some seconds or minutes, in lanes of bytes. A lane only grows
 * at its end, so each record carries what it adds to each, and a replica stores that without reading it.
 *
 * <p>A track's single observations are all in one data lane, and its plots in blocks are in one of the first few. The index lanes say which data lanes hold a track or an identity,
 * so that a search for one ship reads a small part of the few segments that it is in.
 */
public final class Lanes {
    public static final int DATA_LANES = 64;

    /** With more, a block would be mostly headers. With fewer, a search for one ship would read more. */
    static final int BLOCK_LANES = 8;

    private static final int INDEX_LANES = 16;
    public static final int COUNT = DATA_LANES + INDEX_LANES;

    /** This index lane also lists the {@link Squares} that the segment's observations lie in, from 0.11.0 on. */
    public static final int SQUARES = COUNT - 1;

    /** In place of a data lane, with seven more bits of the fingerprint. An earlier release then reads one lane too many. */
    private static final int IS_SQUARE = 128;

    private Lanes() {}

    public static ByteWriter[] empty() {
        return Stream.generate(ByteWriter::new).limit(COUNT).toArray(ByteWriter[]::new);
    }

    /** The index lane for a track's id or an identity's key. */
    public static int indexLane(long key) {
        return DATA_LANES + (int) ((HashCommon.murmurHash3(key) >>> 32) & (INDEX_LANES - 1));
    }

    /** A bit for each data lane that may hold the key, given its index lane. */
    public static long lookUp(long key, ByteBuffer indexLane) {
        int wanted = fingerprint(key);
        long lanes = 0;
        for (var in = new ByteReader(indexLane); in.remaining() > 0; ) {
            int fingerprint = in.getByte() << 8 | in.getByte();
            int lane = in.getByte();
            lanes |= fingerprint == wanted && lane < IS_SQUARE ? 1L << lane : 0;
        }
        return lanes;
    }

    /** False only if the segment has no observation in any of some squares, given its lane {@link #SQUARES}. */
    public static boolean mayLieIn(LongSet squares, ByteBuffer lane) {
        IntSet wanted = IntOpenHashSet.toSet(
                squares.longStream().mapToInt(square -> fingerprint(square) << 8 | markOf(square)));
        boolean listsSquares = false;
        for (var in = new ByteReader(lane); in.remaining() > 0; ) {
            int entry = in.getByte() << 16 | in.getByte() << 8 | in.getByte();
            if (wanted.contains(entry)) {
                return true;
            }
            listsSquares |= (entry & IS_SQUARE) != 0;
        }
        return !listsSquares;
    }

    static void addSquare(ByteWriter[] lanes, long square) {
        addToIndex(lanes[SQUARES], square, markOf(square));
    }

    private static int markOf(long square) {
        return IS_SQUARE | ((int) HashCommon.murmurHash3(square) & (IS_SQUARE - 1));
    }

    static int dataLane(long key) {
        return (int) HashCommon.murmurHash3(key) & (DATA_LANES - 1);
    }

    static int blockLane(long key) {
        return dataLane(key) & (BLOCK_LANES - 1);
    }

    static void addToIndex(ByteWriter indexLane, long key, int dataLane) {
        indexLane.putByte(fingerprint(key) >> 8).putByte(fingerprint(key)).putByte(dataLane);
    }

    private static int fingerprint(long key) {
        return (int) (HashCommon.murmurHash3(key) >>> 48);
    }
}
