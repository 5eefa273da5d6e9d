package harborwatch.model;

import com.google.common.geometry.S2CellId;

/** S2 cells as plain ids. */
public final class Cells {
    private Cells() {}

    /** The smallest cell that holds a position. */
    public static long leafAt(int latE7, int lonE7) {
        return Leaves.at(latE7, lonE7);
    }

    public static long[] leavesOf(Observations batch) {
        return Leaves.at(batch.latE7, batch.lonE7, batch.size());
    }

    public static long[] leavesAt(int[] latE7, int[] lonE7) {
        return Leaves.at(latE7, lonE7, latE7.length);
    }

    /** The cell at {@code level} that holds a smaller cell. */
    public static long parent(long cell, int level) {
        long lowestBit = S2CellId.lowestOnBitForLevel(level);
        return (cell & -lowestBit) | lowestBit;
    }

    public static boolean contains(long cell, long leaf) {
        long lowestBit = Long.lowestOneBit(cell);
        return ((leaf & -lowestBit) | lowestBit) == cell;
    }
}
