package harborwatch.tracking.anchorage;

import static harborwatch.tracking.geometry.Numbers.square;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** An area's berths, listed by place in a grid that wraps round. */
final class BerthGrid {
    private static final double CELLS_PER_M = 1.0 / 64;
    private static final int SIDE = 128;
    private static final int NONE = -1;

    final List<Berth> all = new ArrayList<>();

    // Copied here in the order of the cells, so that a search reads one run for each row.
    Berth[] listed = {};
    float[] east = {};
    float[] north = {};
    float[] variance = {};

    private final int[] startOfCell = new int[SIDE * SIDE + 2];
    private int sorted;

    // Those added since are chained by cell, newest first, and numbered from zero.
    private final int[] newestInCell = new int[SIDE * SIDE];
    private final IntArrayList addedBefore = new IntArrayList();

    private final int[] runs = new int[4 * SIDE];
    private final List<Berth> inCircle = new ArrayList<>();

    BerthGrid() {
        Arrays.fill(newestInCell, NONE);
    }

    void add(Berth berth) {
        addedBefore.add(newestInCell[cellOf(berth)]);
        newestInCell[cellOf(berth)] = all.size() - sorted;
        all.add(berth);
    }

    /** Call it before the lists are read, which lack the berths that were added since they were made. */
    void listAdded() {
        if (sorted < all.size()) {
            sort();
        }
    }

    /** Call it once berths have moved or been dropped. */
    void relist() {
        all.removeIf(berth -> berth.state == Berth.State.DROPPED);
        sort();
    }

    /** Finds the runs of the lists that hold the berths in a box, and returns how many there are. */
    int findRuns(double x, double y, double halfWidthM, double halfHeightM) {
        int count = 0;
        int firstColumn = cell(x - halfWidthM) & (SIDE - 1);
        int columns = Math.min(cell(x + halfWidthM) - cell(x - halfWidthM) + 1, SIDE);
        int unwrapped = Math.min(columns, SIDE - firstColumn);
        for (int row = cell(y - halfHeightM), lastRow = Math.min(cell(y + halfHeightM), row + SIDE - 1);
                row <= lastRow;
                row++) {
            int first = index(firstColumn, row);
            setRun(count++, startOfCell[first], startOfCell[first + unwrapped]);
            if (unwrapped < columns) {
                first = index(0, row);
                setRun(count++, startOfCell[first], startOfCell[first + columns - unwrapped]);
            }
        }
        return count;
    }

    int startOf(int run) {
        return runs[2 * run];
    }

    int endOf(int run) {
        return runs[2 * run + 1];
    }

    /** The berths in a circle; valid until the next search. */
    List<Berth> within(double x, double y, double radiusM) {
        inCircle.clear();
        for (int run = 0, count = findRuns(x, y, radiusM, radiusM); run < count; run++) {
            for (int at = startOf(run); at < endOf(run); at++) {
                if (square(east[at] - x) + square(north[at] - y) <= square(radiusM)) {
                    inCircle.add(listed[at]);
                }
            }
        }
        if (sorted < all.size()) {
            findAdded(x, y, radiusM);
        }
        return inCircle;
    }

    private void findAdded(double x, double y, double radiusM) {
        for (int row = cell(y - radiusM); row <= cell(y + radiusM); row++) {
            for (int column = cell(x - radiusM); column <= cell(x + radiusM); column++) {
                for (int at = newestInCell[index(column, row)]; at != NONE; at = addedBefore.getInt(at)) {
                    Berth berth = all.get(sorted + at);
                    if (berth.distanceTo(x, y) <= radiusM) {
                        inCircle.add(berth);
                    }
                }
            }
        }
    }

    private void setRun(int run, int from, int to) {
        runs[2 * run] = from;
        runs[2 * run + 1] = to;
    }

    /** A counting sort. */
    private void sort() {
        sorted = all.size();
        if (listed.length < sorted) {
            listed = new Berth[2 * sorted];
            east = new float[listed.length];
            north = new float[listed.length];
            variance = new float[listed.length];
        }
        addedBefore.clear();
        Arrays.fill(newestInCell, NONE);
        Arrays.fill(startOfCell, 0);
        all.forEach(berth -> startOfCell[cellOf(berth) + 2]++);
        for (int cell = 1; cell < startOfCell.length; cell++) {
            startOfCell[cell] += startOfCell[cell - 1];
        }
        all.forEach(berth -> list(startOfCell[cellOf(berth) + 1]++, berth));
    }

    private void list(int at, Berth berth) {
        listed[at] = berth;
        east[at] = (float) berth.x;
        north[at] = (float) berth.y;
        variance[at] = (float) berth.variance;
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
