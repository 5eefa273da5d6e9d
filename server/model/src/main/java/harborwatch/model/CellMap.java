package harborwatch.model;

import com.google.common.base.Suppliers;
import harborwatch.model.CellSet.Range;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Which shard owns each point on Earth. Ranges of the S2 curve are assigned to shards. Wherever none is, base cells are
 * hashed over the founding shards, so traffic in a new place is spread from its first moment. Immutable.
 */
public final class CellMap {
    /** The answer of {@link #ownerOfWhole} for a cell with several owners. */
    public static final int MIXED = -1;

    private static final int HASHED = -2;

    /** A range with one owner. */
    public record Run(Range range, int owner) {}

    private final int baseLevel;
    private final int foundingShards;
    // The curve in pieces, each of which ends where the next starts, and has another owner.
    private final long[] starts;
    private final int[] owners;
    private final Supplier<IntSet> ownerSet = Suppliers.memoize(() -> IntOpenHashSet.toSet(owners()));

    /** A map with nothing assigned. Shards are numbered from 0. */
    public CellMap(int baseLevel, int foundingShards) {
        this(baseLevel, foundingShards, new long[] {0}, new int[] {HASHED});
    }

    private CellMap(int baseLevel, int foundingShards, long[] starts, int[] owners) {
        this.baseLevel = baseLevel;
        this.foundingShards = foundingShards;
        this.starts = starts;
        this.owners = owners;
    }

    public int baseLevel() {
        return baseLevel;
    }

    public int foundingShards() {
        return foundingShards;
    }

    /** Each shard that may own a cell, once. */
    public IntStream owners() {
        return Arrays.stream(owners)
                .distinct()
                .flatMap(owner -> owner == HASHED ? IntStream.range(0, foundingShards) : IntStream.of(owner))
                .distinct();
    }

    /** False for a <i>spare</i> shard. */
    public boolean givesCellsTo(int shard) {
        return ownerSet.get().contains(shard);
    }

    /** All that is not hashed, in order. */
    public List<Run> assigned() {
        return IntStream.range(0, starts.length)
                .filter(piece -> owners[piece] != HASHED)
                .mapToObj(piece -> new Run(new Range(starts[piece], endOf(piece)), owners[piece]))
                .toList();
    }

    /** The ranges in which another map may name another owner. */
    public Stream<Range> changesFrom(CellMap other) {
        if (baseLevel != other.baseLevel || foundingShards != other.foundingShards) {
            return Stream.of(new Range(0, CellSet.END));
        }
        return LongStream.concat(Arrays.stream(starts), Arrays.stream(other.starts))
                .distinct()
                .filter(first -> owners[pieceAt(first)] != other.owners[other.pieceAt(first)])
                .mapToObj(
                        first -> new Range(first, Math.min(endOf(pieceAt(first)), other.endOf(other.pieceAt(first)))));
    }

    public boolean isAssigned(Range range) {
        return IntStream.rangeClosed(pieceAt(range.first()), pieceAt(range.end() - 1))
                .allMatch(piece -> owners[piece] != HASHED);
    }

    public int ownerAt(int latE7, int lonE7) {
        return ownerOf(Cells.leafAt(latE7, lonE7));
    }

    public int ownerOf(long leaf) {
        int owner = owners[pieceAt(CellSet.placeOf(leaf))];
        return owner == HASHED ? foundingOwner(leaf) : owner;
    }

    /** Of each leaf. Neighbours in a batch mostly lie in one base cell, and are spared the search. */
    public int[] ownersOf(long[] leaves) {
        int[] found = new int[leaves.length];
        long first = 0;
        long end = 0;
        int owner = 0;
        for (int i = 0; i < leaves.length; i++) {
            long place = CellSet.placeOf(leaves[i]);
            if (place < first || place >= end) {
                int piece = pieceAt(place);
                owner = owners[piece];
                first = starts[piece];
                end = endOf(piece);
                if (owner == HASHED) {
                    Range baseCell = Range.of(Cells.parent(leaves[i], baseLevel));
                    owner = foundingOwner(leaves[i]);
                    first = Math.max(first, baseCell.first());
                    end = Math.min(end, baseCell.end());
                }
            }
            found[i] = owner;
        }
        return found;
    }

    /** The one owner of a cell, or {@link #MIXED}. */
    public int ownerOfWhole(long cell) {
        Range range = Range.of(cell);
        Run first = runFrom(range.first(), range.end());
        return first.range().equals(range) ? first.owner() : MIXED;
    }

    public boolean belongsTo(CellSet cells, int shard) {
        return cells.ranges().stream()
                .allMatch(range -> runFrom(range.first(), range.end()).equals(new Run(range, shard)));
    }

    /** Who has what of a range, in order. It takes time for each hashed base cell. */
    public List<Run> runsIn(Range range) {
        var runs = new ArrayList<Run>();
        for (long at = range.first();
                at < range.end();
                at = runs.getLast().range().end()) {
            runs.add(runFrom(at, range.end()));
        }
        return runs;
    }

    /** Calls the action with each of some {@link Thinning#areaOf areas}, and each shard that owns a part of it. */
    public void forOwners(IntSet areas, BiConsumer<Integer, Integer> action) {
        areas.forEach(area -> runsIn(Range.of(Thinning.cellOf(area))).forEach(run -> action.accept(area, run.owner())));
    }

    /** The largest cell around a leaf, up to the base cell, that has one owner. */
    public long cellAround(long leaf) {
        int level = baseLevel;
        while (ownerOfWhole(Cells.parent(leaf, level)) == MIXED) {
            level++;
        }
        return Cells.parent(leaf, level);
    }

    public CellMap assign(long cell, int owner) {
        return assign(CellSet.of(cell), owner);
    }

    public CellMap assign(CellSet cells, int owner) {
        return assign(
                cells.ranges().stream().map(range -> new Run(range, owner)).toList());
    }

    /** The runs are in order, and do not overlap. */
    public CellMap assign(List<Run> runs) {
        var nextStarts = new LongArrayList();
        var nextOwners = new IntArrayList();
        int run = 0;
        for (long at = 0; at < CellSet.END; ) {
            long nextRunAt = run < runs.size() ? runs.get(run).range().first() : CellSet.END;
            int piece = pieceAt(at);
            int owner = at < nextRunAt ? owners[piece] : runs.get(run).owner();
            if (nextOwners.isEmpty() || nextOwners.topInt() != owner) {
                nextStarts.add(at);
                nextOwners.add(owner);
            }
            at = at < nextRunAt
                    ? Math.min(nextRunAt, endOf(piece))
                    : runs.get(run++).range().end();
        }
        return new CellMap(baseLevel, foundingShards, nextStarts.toLongArray(), nextOwners.toIntArray());
    }

    /** As a list of cells, which is what every release's clients read. */
    public void write(ByteWriter out) {
        var cells = new ByteWriter();
        int count = 0;
        for (Run run : assigned()) {
            for (long cell : run.range().cells()) {
                cells.putLong(cell).putVarint(run.owner());
                count++;
            }
        }
        out.putVarint(baseLevel).putVarint(foundingShards).putVarint(count).putBytes(cells.view());
    }

    public static CellMap read(ByteReader in) {
        var founding = new CellMap(in.getVarintAsInt(), in.getVarintAsInt());
        var runs = new ArrayList<Run>();
        for (int left = in.getCount(); left > 0; left--) {
            var run = new Run(Range.of(in.getLong()), in.getVarintAsInt());
            long earliest = runs.isEmpty() ? 0 : runs.getLast().range().end();
            if (run.range().first() < earliest
                    || run.range().end() <= run.range().first()) {
                throw new FormatException("the cells of a cell map are out of order");
            }
            runs.add(run);
        }
        return founding.assign(runs);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof CellMap map
                && baseLevel == map.baseLevel
                && foundingShards == map.foundingShards
                && Arrays.equals(starts, map.starts)
                && Arrays.equals(owners, map.owners);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(starts) ^ Arrays.hashCode(owners);
    }

    private Run runFrom(long first, long limit) {
        int owner = ownerOf(CellSet.leafAt(first));
        long end = first;
        while (end < limit && ownerOf(CellSet.leafAt(end)) == owner) {
            int piece = pieceAt(end);
            long baseCellEnd =
                    Range.of(Cells.parent(CellSet.leafAt(end), baseLevel)).end();
            end = owners[piece] == HASHED && foundingShards > 1 ? Math.min(endOf(piece), baseCellEnd) : endOf(piece);
        }
        return new Run(new Range(first, Math.min(end, limit)), owner);
    }

    private int pieceAt(long place) {
        int found = Arrays.binarySearch(starts, place);
        return found >= 0 ? found : -found - 2;
    }

    private long endOf(int piece) {
        return piece + 1 < starts.length ? starts[piece + 1] : CellSet.END;
    }

    private int foundingOwner(long leaf) {
        return (int) Long.remainderUnsigned(HashCommon.murmurHash3(Cells.parent(leaf, baseLevel)), foundingShards);
    }
}
