package harborwatch.tracking.anchorage;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A area's berths, listed by place in a grid that wraps round. */
final class BerthGrid {
    private static final double CELLS_PER_M = 1.0 / 64;
    private static final int SIDE = 128;
    private static final int MOST_UNSORTED = 24;

    final List<Berth> all = new ArrayList<>();

    // Copied here in the order of the cells, so that a search reads one run for each row. Those added since come last.
    private final int[] startOfCell = new int[SIDE * SIDE + 2];
    private int[] indices = {};
    private float[] places = {};
    private int sorted;
    private int[] inside = {};
    private int count;

    private final IntArrayList found = new IntArrayList();
    private final List<Berth> inCircle = new ArrayList<>();

    void add(Berth berth) {
        all.add(berth);
        if (all.size() > sorted + MOST_UNSORTED || all.size() > indices.length) {
            sort();
        } else {
            list(all.size() - 1, all.size() - 1);
        }
    }

    /** Call it once berths have moved or been dropped. */
    void relist() {
        all.removeIf(berth -> berth.state == Berth.State.DROPPED);
        sort();
    }

    /** The indices of the berths in a box; valid until the next search. */
    IntArrayList near(double x, double y, double halfWidthM, double halfHeightM) {
        count = 0;
        int firstColumn = cell(x - halfWidthM) & (SIDE - 1);
        int columns = Math.min(cell(x + halfWidthM) - cell(x - halfWidthM) + 1, SIDE);
        int unwrapped = Math.min(columns, SIDE - firstColumn);
        for (int row = cell(y - halfHeightM), lastRow = Math.min(cell(y + halfHeightM), row + SIDE - 1);
                row <= lastRow;
                row++) {
            int first = index(firstColumn, row);
            scan(startOfCell[first], startOfCell[first + unwrapped], x, y, halfWidthM, halfHeightM);
            if (unwrapped < columns) {
                first = index(0, row);
                scan(startOfCell[first], startOfCell[first + columns - unwrapped], x, y, halfWidthM, halfHeightM);
            }
        }
        scan(sorted, all.size(), x, y, halfWidthM, halfHeightM);
        found.clear();
        found.addElements(0, inside, 0, count);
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

    private void scan(int from, int to, double x, double y, double halfWidthM, double halfHeightM) {
        int size = count;
        for (int at = from; at < to; at++) {
            // No branch, since which berths are inside cannot be foreseen.
            inside[size] = indices[at];
            size += (int) ((Double.doubleToRawLongBits(Math.abs(places[2 * at] - x) - halfWidthM)
                            & Double.doubleToRawLongBits(Math.abs(places[2 * at + 1] - y) - halfHeightM))
                    >>> 63);
        }
        count = size;
    }

    /** A counting sort. */
    private void sort() {
        sorted = all.size();
        if (indices.length < sorted + MOST_UNSORTED) {
            indices = new int[2 * sorted + MOST_UNSORTED];
            places = new float[2 * indices.length];
            inside = new int[indices.length + 1];
        }
        Arrays.fill(startOfCell, 0);
        all.forEach(berth -> startOfCell[cellOf(berth) + 2]++);
        for (int cell = 1; cell < startOfCell.length; cell++) {
            startOfCell[cell] += startOfCell[cell - 1];
        }
        for (int index = 0; index < sorted; index++) {
            list(startOfCell[cellOf(all.get(index)) + 1]++, index);
        }
    }

    private void list(int at, int index) {
        indices[at] = index;
        places[2 * at] = (float) all.get(index).x;
        places[2 * at + 1] = (float) all.get(index).y;
    }

    private static int cellOf(Berth berth) {
        return index(cell(berth.x), cell(berth.y));
    }

    private static int cell(double metres) {
        return (int) Math.floor(metres * CELLS_PER_M);
    }

    private static int index(int column, int row) {
        return (row & (SIDE - 1)) * SIDE + (column & (SIDE - 1));
    }
}
