package harborwatch.model;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Part of the Earth, as ranges of the S2 curve. A <i>place</i> is the number of a leaf cell along that curve, and each
 * cell is one range of places. Immutable.
 */
public final class CellSet {
    /** The place after the last. */
    public static final long END = 6L << 60;

    /** From {@code first} up to, and without, {@code end}. */
    public record Range(long first, long end) {
        public static Range of(long cell) {
            long size = Long.lowestOneBit(cell);
            return new Range(placeOf(cell - size), placeOf(cell - size) + size);
        }

        /** The fewest cells that make it up, in order. */
        public long[] cells() {
            var cells = new LongArrayList();
            for (long at = first; at < end; ) {
                int bits =
                        Math.min(Long.numberOfTrailingZeros(at | 1L << 60), 63 - Long.numberOfLeadingZeros(end - at));
                long size = 1L << (bits & ~1);
                cells.add((at << 1) + size);
                at += size;
            }
            return cells.toLongArray();
        }
    }

    /** Each range's first place and its end, rising. */
    private final long[] bounds;

    private CellSet(long[] bounds) {
        this.bounds = bounds;
    }

    public static long placeOf(long leaf) {
        return leaf >>> 1;
    }

    public static long leafAt(long place) {
        return place << 1 | 1;
    }

    public static CellSet of(long cell) {
        return of(List.of(Range.of(cell)));
    }

    /** The ranges may overlap, and be in any order. */
    public static CellSet of(List<Range> ranges) {
        var bounds = new LongArrayList();
        ranges.stream()
                .filter(range -> range.first() < range.end())
                .sorted((one, other) -> Long.compare(one.first(), other.first()))
                .forEachOrdered(range -> {
                    if (bounds.isEmpty() || range.first() > bounds.topLong()) {
                        bounds.add(range.first());
                        bounds.add(range.end());
                    } else {
                        bounds.add(Math.max(bounds.popLong(), range.end()));
                    }
                });
        return new CellSet(bounds.toLongArray());
    }

    /** In order, with a gap between each and the next. */
    public List<Range> ranges() {
        return IntStream.range(0, bounds.length / 2)
                .mapToObj(i -> new Range(bounds[2 * i], bounds[2 * i + 1]))
                .toList();
    }

    public boolean isEmpty() {
        return bounds.length == 0;
    }

    public boolean contains(long leaf) {
        return boundsUpTo(placeOf(leaf)) % 2 == 1;
    }

    public boolean intersects(Range range) {
        int passed = boundsUpTo(range.first());
        return passed % 2 == 1 || (passed < bounds.length && bounds[passed] < range.end());
    }

    public CellSet within(Range limits) {
        return of(ranges().stream()
                .map(range -> new Range(Math.max(range.first(), limits.first()), Math.min(range.end(), limits.end())))
                .toList());
    }

    public void write(ByteWriter out) {
        out.putVarint(bounds.length).putLongs(bounds, bounds.length);
    }

    public static CellSet read(ByteReader in) {
        long[] bounds = new long[in.getCount()];
        in.getLongs(bounds, bounds.length);
        return new CellSet(bounds);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof CellSet set && Arrays.equals(bounds, set.bounds);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bounds);
    }

    private int boundsUpTo(long place) {
        int found = Arrays.binarySearch(bounds, place);
        return found >= 0 ? found + 1 : -found - 1;
    }
}
