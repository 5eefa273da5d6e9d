package harborwatch.simulator.world;

import java.util.Arrays;
import java.util.function.IntConsumer;

/** Finds the points near a place in the strait. Points outside it are filed under the nearest border cell. */
public final class Grid {
    private static final double CELL_M = 128;
    private static final int ROWS = (int) ((Coast.FAR_SIDE_Y - Coast.NEAR_SIDE_Y) / CELL_M) + 1;

    private final double westX;
    private final int columns;
    private final int[] cellEnd;
    private int[] points = new int[0];

    public Grid(double coastLengthM) {
        westX = -coastLengthM / 2;
        columns = (int) (coastLengthM / CELL_M) + 1;
        cellEnd = new int[columns * ROWS + 1];
    }

    /** Replaces the contents with the points numbered from 0 up to {@code count}. */
    public void fill(float[] x, float[] y, int count) {
        if (points.length < count) {
            points = new int[x.length];
        }
        Arrays.fill(cellEnd, 0);
        for (int point = 0; point < count; point++) {
            cellEnd[column(x[point]) * ROWS + row(y[point]) + 1]++;
        }
        int start = 0;
        for (int cell = 0; cell < cellEnd.length; cell++) {
            int size = cellEnd[cell];
            cellEnd[cell] = start;
            start += size;
        }
        for (int point = 0; point < count; point++) {
            points[cellEnd[column(x[point]) * ROWS + row(y[point]) + 1]++] = point;
        }
    }

    /** Visits every point within {@code reach} of a place on both axes, and some just beyond. */
    public void forEachNear(double x, double y, double reach, IntConsumer visitor) {
        int firstRow = row(y - reach);
        int lastRow = row(y + reach);
        int lastColumn = column(x + reach);
        for (int column = column(x - reach); column <= lastColumn; column++) {
            int end = cellEnd[column * ROWS + lastRow + 1];
            for (int at = cellEnd[column * ROWS + firstRow]; at < end; at++) {
                visitor.accept(points[at]);
            }
        }
    }

    private int column(double x) {
        return Math.clamp((int) ((x - westX) / CELL_M), 0, columns - 1);
    }

    private static int row(double y) {
        return Math.clamp((int) ((y - Coast.NEAR_SIDE_Y) / CELL_M), 0, ROWS - 1);
    }
}
