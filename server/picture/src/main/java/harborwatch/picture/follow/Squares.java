package harborwatch.picture.follow;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An immutable set of a grid's squares. As in the regions of X11, like rows form one band, so a box costs the same whatever its size.
 * Equal sets have equal bands.
 */
final class Squares {
    static final Squares NONE = new Squares(new int[0], new int[0][]);

    private static final int[] NO_COLUMNS = {};

    /** Whether a square is in the result, given whether it is in each of two sets. It must be false for neither. */
    interface Rule {
        boolean keeps(boolean isInOne, boolean isInOther);
    }

    /** Takes bands from south to north. The last must be empty. */
    static final class Builder {
        private final IntArrayList firstRows = new IntArrayList();
        private final List<int[]> edges = new ArrayList<>();

        Builder from(int row, int... itsEdges) {
            if (!Arrays.equals(itsEdges, edges.isEmpty() ? NO_COLUMNS : edges.getLast())) {
                firstRows.add(row);
                edges.add(itsEdges);
            }
            return this;
        }

        Squares build() {
            return new Squares(firstRows.toIntArray(), edges.toArray(int[][]::new));
        }
    }

    /** Each band lasts until the next begins. */
    private final int[] firstRows;
    /** For each band, the columns at which its runs begin and end, in turn. An end is not in its run. */
    private final int[][] edges;

    private Squares(int[] firstRows, int[][] edges) {
        this.firstRows = firstRows;
        this.edges = edges;
    }

    /** The bounds are all included. */
    static Squares box(int south, int north, int west, int east) {
        return new Builder().from(south, west, east + 1).from(north + 1).build();
    }

    /** Whether a column is in a run of these {@link #edgesOf edges}. */
    static boolean has(int[] edges, int column) {
        return countUpTo(edges, column) % 2 == 1;
    }

    /** The columns at which a row's runs begin and end, in turn. They must not be changed. */
    int[] edgesOf(int row) {
        return edgesOfBand(countUpTo(firstRows, row) - 1);
    }

    int firstRow() {
        return firstRows.length == 0 ? 0 : firstRows[0];
    }

    /** The one after the last. */
    int endRow() {
        return firstRows.length == 0 ? 0 : firstRows[firstRows.length - 1];
    }

    Squares combine(Squares other, Rule rule) {
        var result = new Builder();
        walk(
                firstRows,
                other.firstRows,
                (row, own, its) -> result.from(row, combine(edgesOfBand(own - 1), other.edgesOfBand(its - 1), rule)));
        return result.build();
    }

    boolean covers(Squares other) {
        for (int band = 0; band < other.firstRows.length - 1; band++) {
            int own = countUpTo(firstRows, other.firstRows[band]) - 1;
            do {
                if (!covers(edgesOfBand(own), other.edges[band])) {
                    return false;
                }
                own++;
            } while (own < firstRows.length && firstRows[own] < other.firstRows[band + 1]);
        }
        return true;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Squares that
                && Arrays.equals(firstRows, that.firstRows)
                && Arrays.deepEquals(edges, that.edges);
    }

    @Override
    public int hashCode() {
        return 31 * Arrays.hashCode(firstRows) + Arrays.deepHashCode(edges);
    }

    private int[] edgesOfBand(int band) {
        return band < 0 ? NO_COLUMNS : edges[band];
    }

    private static boolean covers(int[] one, int[] other) {
        for (int begin = 0; begin < other.length; begin += 2) {
            int end = countUpTo(one, other[begin]);
            if (end % 2 == 0 || one[end] < other[begin + 1]) {
                return false;
            }
        }
        return true;
    }

    private static int[] combine(int[] one, int[] other, Rule rule) {
        var result = new IntArrayList(one.length + other.length);
        walk(one, other, (column, own, its) -> {
            if (rule.keeps(own % 2 == 1, its % 2 == 1) != (result.size() % 2 == 1)) {
                result.add(column);
            }
        });
        return result.toIntArray();
    }

    private interface Step {
        void at(int value, int passedInOne, int passedInOther);
    }

    /** Visits each value of two rising arrays once, in order. */
    private static void walk(int[] one, int[] other, Step step) {
        int own = 0;
        int its = 0;
        while (own < one.length || its < other.length) {
            int value = Math.min(
                    own < one.length ? one[own] : Integer.MAX_VALUE,
                    its < other.length ? other[its] : Integer.MAX_VALUE);
            own += own < one.length && one[own] == value ? 1 : 0;
            its += its < other.length && other[its] == value ? 1 : 0;
            step.at(value, own, its);
        }
    }

    private static int countUpTo(int[] rising, int value) {
        int found = Arrays.binarySearch(rising, value);
        return found >= 0 ? found + 1 : -found - 1;
    }
}
