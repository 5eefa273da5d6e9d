package harborwatch.model;

import com.google.common.geometry.S2CellId;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2IntSortedMap;
import it.unimi.dsi.fastutil.longs.Long2IntSortedMaps;
import it.unimi.dsi.fastutil.longs.LongComparator;
import java.util.Arrays;

/**
 * Which shard owns each point on Earth. Base cells are hashed over the founding shards, and moved cells override
 * that. Immutable. Moved cells never overlap: a move splits the cell around it, and joins four siblings that end
 * up with one owner.
 */
public final class CellMap {
    /** The answer of {@link #ownerOfWhole} for a cell with several owners. */
    public static final int MIXED = -1;

    private static final LongComparator CURVE_ORDER = Long::compareUnsigned;

    private final int baseLevel;
    private final int foundingShards;
    private final Long2IntSortedMap moved;
    // The moved cells again, for binary search. Shifted right by one bit, S2 ids sort as signed numbers.
    private final long[] firstLeaves;
    private final long[] cells;
    private final int[] owners;

    /** A map with no moves. Shards are numbered from 0. */
    public CellMap(int baseLevel, int foundingShards) {
        this(baseLevel, foundingShards, new Long2IntRBTreeMap(CURVE_ORDER));
    }

    private CellMap(int baseLevel, int foundingShards, Long2IntSortedMap moved) {
        this.baseLevel = baseLevel;
        this.foundingShards = foundingShards;
        this.moved = moved;
        cells = moved.keySet().toLongArray();
        owners = moved.values().toIntArray();
        firstLeaves = Arrays.stream(cells).map(cell -> firstLeaf(cell) >>> 1).toArray();
    }

    public int baseLevel() {
        return baseLevel;
    }

    public int foundingShards() {
        return foundingShards;
    }

    /** The cells that are not with their founding owner, and who has them. */
    public Long2IntSortedMap moved() {
        return Long2IntSortedMaps.unmodifiable(moved);
    }

    public int ownerAt(int latE7, int lonE7) {
        return ownerOf(Cells.leafAt(latE7, lonE7));
    }

    public int ownerOf(long leaf) {
        int index = movedCellAt(leaf);
        return index < 0 ? foundingOwner(leaf) : owners[index];
    }

    /** The one owner of a cell at or below the base level, or {@link #MIXED}. */
    public int ownerOfWhole(long cell) {
        long first = firstLeaf(cell);
        int index = movedCellAt(first);
        if (index >= 0) {
            return new S2CellId(cells[index]).contains(new S2CellId(cell)) ? owners[index] : MIXED;
        }
        return within(moved, cell).isEmpty() ? foundingOwner(first) : MIXED;
    }

    /** The largest cell around a leaf, up to the base cell, that has one owner. */
    public long cellAround(long leaf) {
        int level = baseLevel;
        while (ownerOfWhole(Cells.parent(leaf, level)) == MIXED) {
            level++;
        }
        return Cells.parent(leaf, level);
    }

    /** This map with a cell, at or below the base level, given to {@code owner}. */
    public CellMap assign(long cell, int owner) {
        var id = new S2CellId(cell);
        if (!id.isValid() || id.level() < baseLevel) {
            throw new IllegalArgumentException("cell " + id.toToken() + " is not within one base cell");
        }
        var next = new Long2IntRBTreeMap(moved);
        splitDownTo(next, id);
        within(next, cell).clear();
        if (owner != foundingOwner(cell)) {
            next.put(joinUpFrom(next, id, owner), owner);
        }
        return new CellMap(baseLevel, foundingShards, next);
    }

    public void write(ByteWriter out) {
        out.putVarint(baseLevel).putVarint(foundingShards).putVarint(cells.length);
        for (int i = 0; i < cells.length; i++) {
            out.putLong(cells[i]).putVarint(owners[i]);
        }
    }

    public static CellMap read(ByteReader in) {
        int baseLevel = in.getVarintAsInt();
        int foundingShards = in.getVarintAsInt();
        var moved = new Long2IntRBTreeMap(CURVE_ORDER);
        for (int left = in.getCount(); left > 0; left--) {
            moved.put(in.getLong(), in.getVarintAsInt());
        }
        return new CellMap(baseLevel, foundingShards, moved);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof CellMap map
                && baseLevel == map.baseLevel
                && foundingShards == map.foundingShards
                && Arrays.equals(cells, map.cells)
                && Arrays.equals(owners, map.owners);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(cells) ^ Arrays.hashCode(owners);
    }

    private int movedCellAt(long leaf) {
        int found = Arrays.binarySearch(firstLeaves, leaf >>> 1);
        int index = found >= 0 ? found : -found - 2;
        return index >= 0 && Cells.contains(cells[index], leaf) ? index : -1;
    }

    private int foundingOwner(long cell) {
        return (int) Long.remainderUnsigned(HashCommon.murmurHash3(Cells.parent(cell, baseLevel)), foundingShards);
    }

    private void splitDownTo(Long2IntSortedMap map, S2CellId cell) {
        for (int level = baseLevel; level < cell.level(); level++) {
            S2CellId ancestor = cell.parent(level);
            if (map.containsKey(ancestor.id())) {
                int owner = map.remove(ancestor.id());
                ancestor.children().forEach(child -> map.put(child.id(), owner));
            }
        }
    }

    private long joinUpFrom(Long2IntSortedMap map, S2CellId cell, int owner) {
        while (cell.level() > baseLevel && siblingsBelongTo(map, cell, owner)) {
            cell = cell.parent();
            within(map, cell.id()).clear();
        }
        return cell.id();
    }

    private static boolean siblingsBelongTo(Long2IntSortedMap map, S2CellId cell, int owner) {
        for (S2CellId sibling : cell.parent().children()) {
            if (!sibling.equals(cell) && map.getOrDefault(sibling.id(), MIXED) != owner) {
                return false;
            }
        }
        return true;
    }

    private static Long2IntSortedMap within(Long2IntSortedMap map, long cell) {
        return map.subMap(firstLeaf(cell), cell + Long.lowestOneBit(cell));
    }

    private static long firstLeaf(long cell) {
        return cell - Long.lowestOneBit(cell) + 1;
    }
}
