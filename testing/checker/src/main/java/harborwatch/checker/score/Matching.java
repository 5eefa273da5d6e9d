package harborwatch.checker.score;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * The cheapest one-to-one matching of rows to columns, where leaving a row unmatched costs 1. It shares no code with
 * the tracker that it judges. Rows are added one by one, each along its shortest augmenting path.
 */
public final class Matching {
    public static final int NONE = -1;

    private final int columns;
    private final IntArrayList rowStart = IntArrayList.of(0);
    private final IntArrayList edgeColumn = new IntArrayList();
    private final DoubleArrayList edgeCost = new DoubleArrayList();

    /** A column reached at some distance, by an edge of {@code row}. */
    private record Step(double distance, int column, int row, double cost) {}

    public Matching(int columns) {
        this.columns = columns;
    }

    /** Allows the current row to match a column. */
    public void offer(int column, double cost) {
        edgeColumn.add(column);
        edgeCost.add(cost);
    }

    /** Each row gets a column of its own, which stands for no match. */
    public void endRow() {
        offer(columns + rowStart.size() - 1, 1);
        rowStart.add(edgeColumn.size());
    }

    /** Each row's column, or {@link #NONE}. */
    public int[] solve() {
        var search = new Search(rowStart.size() - 1);
        for (int row = 0; row < search.columnOf.length; row++) {
            search.augment(row);
        }
        return Arrays.stream(search.columnOf)
                .map(column -> column < columns ? column : NONE)
                .toArray();
    }

    private final class Search {
        private final int[] columnOf;
        private final double[] matchedCost;
        private final int[] rowOf;
        private final double[] price;
        private final Step[] reachedBy;
        private final IntArrayList settled = new IntArrayList();
        private final PriorityQueue<Step> frontier = new PriorityQueue<>(Comparator.comparingDouble(Step::distance));

        Search(int rows) {
            columnOf = new int[rows];
            matchedCost = new double[rows];
            rowOf = new int[columns + rows];
            price = new double[columns + rows];
            reachedBy = new Step[columns + rows];
            Arrays.fill(rowOf, NONE);
        }

        void augment(int newRow) {
            Step end = nearestFreeColumn(newRow);
            for (Step step = end; ; ) {
                int previous = columnOf[step.row];
                columnOf[step.row] = step.column;
                matchedCost[step.row] = step.cost;
                rowOf[step.column] = step.row;
                if (step.row == newRow) {
                    break;
                }
                step = reachedBy[previous];
            }
            for (int column : settled) {
                price[column] += end.distance - reachedBy[column].distance;
                reachedBy[column] = null;
            }
            settled.clear();
            frontier.clear();
        }

        private Step nearestFreeColumn(int newRow) {
            expand(newRow, 0);
            while (true) {
                Step step = frontier.remove();
                int holder = rowOf[step.column];
                if (holder == NONE) {
                    return step;
                }
                if (reachedBy[step.column] == null) {
                    reachedBy[step.column] = step;
                    settled.add(step.column);
                    expand(holder, step.distance - matchedCost[holder] - price[step.column]);
                }
            }
        }

        private void expand(int row, double base) {
            for (int edge = rowStart.getInt(row); edge < rowStart.getInt(row + 1); edge++) {
                int column = edgeColumn.getInt(edge);
                if (reachedBy[column] == null) {
                    double cost = edgeCost.getDouble(edge);
                    frontier.add(new Step(base + cost + price[column], column, row, cost));
                }
            }
        }
    }
}
