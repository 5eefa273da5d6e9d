package harborwatch.tracking;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A area's berths, listed by place in a grid that wraps round. */
final class BerthGrid {
    private static final double CELLS_PER_M = 1.0 / 64;
    private static final int SIDE = 128;

    final List<Berth> all = new ArrayList<>();

    private final int[] firstInCell = new int[SIDE * SIDE];
    private int[] nextInCell = new int[16];
    /** Copied here, so that a search need not visit the berths that it passes over. */
    private float[] places = new float[32];

    private final IntArrayList found = new IntArrayList();
    private final List<Berth> inCircle = new ArrayList<>();

    BerthGrid() {
        relist();
    }

    void add(Berth berth) {
        all.add(berth);
        list(all.size() - 1);
    }

    /** Call it once berths have moved or been dropped. */
    void relist() {
        all.removeIf(berth -> berth.state == Berth.State.DROPPED);
        Arrays.fill(firstInCell, Track.NONE);
        for (int index = 0; index < all.size(); index++) {
            list(index);
        }
    }

    /** The indices of the berths in a box; valid until the next search. */
    IntArrayList near(double x, double y, double halfWidthM, double halfHeightM) {
        found.clear();
        int firstColumn = cell(x - halfWidthM);
        int lastColumn = cell(x + halfWidthM);
        for (int row = cell(y - halfHeightM), lastRow = cell(y + halfHeightM); row <= lastRow; row++) {
            for (int column = firstColumn; column <= lastColumn; column++) {
                for (int at = firstInCell[index(column, row)]; at != Track.NONE; at = nextInCell[at]) {
                    if (Math.abs(places[2 * at] - x) < halfWidthM && Math.abs(places[2 * at + 1] - y) < halfHeightM) {
                        found.add(at);
                    }
                }
            }
        }
        return found;
    }

    /** The berths in a circle; valid until the next search. */
    List<Berth> within(double x, double y, double radiusM) {
        inCircle.clear();
        IntArrayList indices = near(x, y, radiusM, radiusM);
        for (int i = 0; i < indices.size(); i++) {
            Berth berth = all.get(indices.getInt(i));
            if (berth.distanceTo(x, y) <= radiusM) {
                inCircle.add(berth);
            }
        }
        return inCircle;
    }

    private void list(int at) {
        if (at == nextInCell.length) {
            nextInCell = Arrays.copyOf(nextInCell, 2 * at);
            places = Arrays.copyOf(places, 4 * at);
        }
        Berth berth = all.get(at);
        int cell = index(cell(berth.x), cell(berth.y));
        places[2 * at] = (float) berth.x;
        places[2 * at + 1] = (float) berth.y;
        nextInCell[at] = firstInCell[cell];
        firstInCell[cell] = at;
    }

    private static int cell(double metres) {
        return (int) Math.floor(metres * CELLS_PER_M);
    }

    private static int index(int column, int row) {
        return (row & (SIDE - 1)) * SIDE + (column & (SIDE - 1));
    }
}
