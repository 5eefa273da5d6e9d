package harborwatch.model;

import com.google.common.geometry.S2CellId;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A square of 0.016 degrees, with all the {@link Thinning#areaOf areas} that it may touch. It places a report that there is no time
 * to read. Immutable.
 */
public final class Tile {
    private static final int SIDE_BITS = 4;
    private static final int E7_A_THOUSANDTH = 10_000;
    private static final int SIDE_E7 = E7_A_THOUSANDTH << SIDE_BITS;
    /** About a metre, for rounding, and since a parallel bends away from a cell's edge. */
    private static final int MARGIN_E7 = 100;
    /** Half of the narrowest such cell is more than the way from a tile's middle to its corner. */
    private static final int AROUND_LEVEL = 11;

    /** A thread that misses another's write only works a tile out again. */
    private static final @Nullable Tile[] RECENT = new Tile[1 << 14];

    private final int key;
    private final int[] areas;

    private Tile(int key, int southE7, int westE7) {
        this.key = key;
        int[] ofCorners = IntStream.range(0, 4)
                .map(corner -> Thinning.areaOf(Cells.leafAt(
                        southE7 + (corner < 2 ? -MARGIN_E7 : SIDE_E7 + MARGIN_E7),
                        westE7 + (corner % 2 == 0 ? -MARGIN_E7 : SIDE_E7 + MARGIN_E7))))
                .toArray();
        // A cell is convex, so one that holds all the corners holds the tile.
        areas = Arrays.stream(ofCorners).allMatch(area -> area == ofCorners[0])
                ? new int[] {ofCorners[0]}
                : areasAround(Cells.leafAt(southE7 + SIDE_E7 / 2, westE7 + SIDE_E7 / 2));
    }

    /** Takes thousandths of a degree, rounded down, from -180,001 to 180,000. */
    public static Tile at(int lat, int lon) {
        int row = lat >> SIDE_BITS;
        int column = lon >> SIDE_BITS;
        int key = row << Short.SIZE | (column & 0xffff);
        int slot = HashCommon.mix(key) & (RECENT.length - 1);
        Tile tile = RECENT[slot];
        if (tile == null || tile.key != key) {
            tile = new Tile(key, row * SIDE_E7, column * SIDE_E7);
            RECENT[slot] = tile;
        }
        return tile;
    }

    public void addAreasTo(ObservationIds ids) {
        for (int area : areas) {
            ids.addArea(area);
        }
    }

    private static int[] areasAround(long leaf) {
        var around = new ArrayList<S2CellId>();
        new S2CellId(leaf).getVertexNeighbors(AROUND_LEVEL, around);
        return around.stream()
                .mapToInt(cell -> Thinning.areaOf(cell.id()))
                .distinct()
                .toArray();
    }
}
