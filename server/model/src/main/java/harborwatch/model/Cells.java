package harborwatch.model;

import com.google.common.geometry.S2Cell;
import com.google.common.geometry.S2CellId;
import com.google.common.geometry.S2LatLng;
import com.google.common.geometry.S2LatLngRect;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.stream.IntStream;

/** S2 cells as plain ids. */
public final class Cells {
    private Cells() {}

    /** The smallest cell that holds a position. */
    public static long leafAt(int latE7, int lonE7) {
        return Leaves.at(latE7, lonE7);
    }

    /** The cell that a number picks, for what has a key and no position. Rows are stored by it, so it must never change. */
    public static long leafFor(long key) {
        return CellSet.leafAt(Long.remainderUnsigned(HashCommon.murmurHash3(key), CellSet.END));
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

    /** The latitude and longitude of each of its four corners, anticlockwise. */
    public static int[] cornersE7(long cell) {
        return IntStream.range(0, 4)
                .mapToObj(corner -> new S2LatLng(new S2Cell(new S2CellId(cell)).getVertex(corner)))
                .flatMapToInt(at -> IntStream.of(Degrees.toE7(at.latDegrees()), Degrees.toE7(at.lngDegrees())))
                .toArray();
    }

    public static Bbox boundsOf(long cell) {
        S2LatLngRect bounds = new S2Cell(new S2CellId(cell)).getRectBound();
        return Bbox.ofDegrees(
                bounds.lngLo().degrees(),
                bounds.latLo().degrees(),
                bounds.lngHi().degrees(),
                bounds.latHi().degrees());
    }
}
