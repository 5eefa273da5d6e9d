package harborwatch.tracking.state;

import harborwatch.tracking.geometry.Box;
import harborwatch.tracking.geometry.Tiling;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Numbered boxes, listed by tile. An entry is one word: the number, and the part of the tile that the box covers. So a
 * cache line holds eight, and one subtraction compares all four sides. A box goes into the finest tiling in which it
 * touches few tiles. Tiles can share a bucket, so a search may also yield boxes that lie elsewhere.
 */
final class BoxGrid {
    /** Boxes of one layer are found only by searches of that layer. */
    static final int LAYERS = 2;
    /** Bounds the work when thousands of tracks lie on one spot. The rest are found by their identities alone. */
    static final int MOST_PER_BUCKET = 2_400;

    private static final Tiling USUAL = new Tiling(16);
    private static final Tiling DENSE = new Tiling(15);

    // How many others an entry shares its bucket with, on average, when the finest tiling changes between those two.
    private static final int DENSE_COMPANY = 120;
    private static final int USUAL_COMPANY = 16;

    private static final double[] LARGEST_HALF_M = {1_200, 5_000, Double.MAX_VALUE};

    /** The bit above each of a piece's fields, which a subtraction clears if that field falls short. */
    private static final long GUARDS = 0xa_8080_8080L;

    private static final int USUAL_PIECES_A_BOX = 3;
    private static final int WORDS_PER_LINE = 8;
    // A bucket is a word too: where its entries start, how many it has room for, and how many it has.
    private static final int ROOM_SHIFT = 16;
    private static final int START_SHIFT = 32;

    /** See {@code Prefetch}. */
    long checksum;

    private final Tiling[] tilings = {USUAL, new Tiling(19), new Tiling(21)};
    private final int[] boxesAt = new int[LAYERS * tilings.length];
    private final LongArrayList pieces = new LongArrayList();
    private long[] buckets = new long[64];
    private long[] entries = new long[64];
    private int used;
    private int size;

    /** Of entries that share a bucket. */
    private long pairs;

    static int levelFor(double halfWidthM, double halfHeightM) {
        int level = 0;
        while ((halfWidthM + halfHeightM) / 2 >= LARGEST_HALF_M[level]) {
            level++;
        }
        return level;
    }

    /** True once tiles share buckets too often, or are of the wrong size. The owner then calls {@link #clearAndGrow}, and adds every box again. */
    boolean isCrowded() {
        return fittingTiling() != tilings[0]
                || (size > 2 * buckets.length && buckets.length < 1 << (Long.SIZE - 1 - Tiling.PIECE_BITS));
    }

    private Tiling fittingTiling() {
        return 2 * pairs > (long) size * (tilings[0] == USUAL ? DENSE_COMPANY : USUAL_COMPANY) ? DENSE : USUAL;
    }

    void clearAndGrow(int expectedBoxes) {
        int count = Math.max(size, USUAL_PIECES_A_BOX * expectedBoxes);
        int length = buckets.length;
        while (count > 2 * length) {
            length *= 4;
        }
        buckets = new long[length];
        if (expectedBoxes > 0) {
            entries = new long[4 * count + length];
        }
        tilings[0] = fittingTiling();
        pairs = used = size = 0;
        Arrays.fill(boxesAt, 0);
    }

    void add(int number, Box box, int layer, int level) {
        boxesAt[layer * tilings.length + level]++;
        pieces.clear();
        cut(box, layer, level, pieces);
        for (int i = 0; i < pieces.size(); i++) {
            long piece = pieces.getLong(i);
            int index = bucketOf(piece);
            int count = count(buckets[index]);
            if (count < MOST_PER_BUCKET) {
                if (count == room(buckets[index])) {
                    enlarge(index);
                }
                entries[start(buckets[index]++) + count] = (long) number << Tiling.PIECE_BITS | sides(piece);
                size++;
                pairs += count;
            }
        }
    }

    /** Takes what {@link #add} took. */
    void remove(int number, Box box, int layer, int level) {
        boxesAt[layer * tilings.length + level]--;
        pieces.clear();
        cut(box, layer, level, pieces);
        for (int i = 0; i < pieces.size(); i++) {
            int index = bucketOf(pieces.getLong(i));
            int first = start(buckets[index]);
            int last = first + count(buckets[index]) - 1;
            for (int at = first; at <= last; at++) {
                if (entries[at] >>> Tiling.PIECE_BITS == number) {
                    entries[at] = entries[last];
                    buckets[index]--;
                    size--;
                    pairs -= last - first;
                    break;
                }
            }
        }
    }

    /** Appends the pieces of a box that a search must probe, those of the finest tiling first. */
    void aim(Box box, int layer, LongArrayList probes) {
        for (int level = 0; level < tilings.length; level++) {
            if (boxesAt[layer * tilings.length + level] > 0) {
                cut(box, layer, level, probes);
            }
        }
    }

    void cut(Box box, int layer, int level, LongArrayList into) {
        tilings[level].cut(box, layer, buckets.length - 1, into);
    }

    /** Each loop's reads are independent and close together, so that dozens wait for memory at once. */
    void fetch(long[] probes, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += buckets[bucketOf(probes[i])];
        }
        for (int i = 0; i < count; i++) {
            long bucket = buckets[bucketOf(probes[i])];
            int at = start(bucket);
            sum += entries[at] + entries[at + Math.min(count(bucket), WORDS_PER_LINE)] + entries[at + count(bucket)];
        }
        checksum += sum;
    }

    int entriesAt(long probe) {
        return count(buckets[bucketOf(probe)]);
    }

    /** Appends the numbers of the boxes that meet a probe, and returns the new end. There must be room for a bucket. */
    int scan(long probe, int[] numbers, int end) {
        long bucket = buckets[bucketOf(probe)];
        long[] words = entries;
        long limits = limits(probe);
        int next = end;
        for (int at = start(bucket) + count(bucket) - 1; at >= start(bucket); at--) {
            // No branch, since which entries meet it cannot be foreseen.
            long entry = words[at];
            numbers[next] = (int) (entry >>> Tiling.PIECE_BITS);
            next += (int) (((~(limits - entry) & GUARDS) - 1) >>> 63);
        }
        return next;
    }

    /**
     * What no field of an entry may exceed: its west side must not pass the probe's east side, and so on. Two boxes that
     * share several tiles meet only in the south-western one, since in the others both run on to the west or south.
     */
    private static long limits(long probe) {
        long opposite = Integer.toUnsignedLong(Integer.rotateLeft((int) probe, 16));
        return (((sides(probe) & ~0xffff_ffffL) | opposite) ^ 0x5_7f7f_7f7fL) | GUARDS;
    }

    private void enlarge(int index) {
        int count = count(buckets[index]);
        int room = 2 * count + 2;
        if (used + room >= entries.length) {
            compact(room);
        }
        System.arraycopy(entries, start(buckets[index]), entries, used, count);
        buckets[index] = bucket(used, room, count);
        used += room;
    }

    /** Also puts the entries of neighbouring tiles side by side. */
    private void compact(int spare) {
        long[] old = entries;
        entries = new long[4 * size + buckets.length + spare + 1];
        used = 0;
        for (int index = 0; index < buckets.length; index++) {
            int count = count(buckets[index]);
            int room = count == 0 ? 0 : count + count / 2 + 1;
            System.arraycopy(old, start(buckets[index]), entries, used, count);
            buckets[index] = bucket(used, room, count);
            used += room;
        }
    }

    private static long bucket(int start, int room, int count) {
        return (long) start << START_SHIFT | (long) room << ROOM_SHIFT | count;
    }

    private static int start(long bucket) {
        return (int) (bucket >>> START_SHIFT);
    }

    private static int room(long bucket) {
        return (char) (bucket >>> ROOM_SHIFT);
    }

    private static int count(long bucket) {
        return (char) bucket;
    }

    private static int bucketOf(long piece) {
        return (int) (piece >>> Tiling.PIECE_BITS);
    }

    private static long sides(long piece) {
        return piece & ((1L << Tiling.PIECE_BITS) - 1);
    }
}
