package harborwatch.tracking.estimation;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Gives each row one of its edges' columns, or none at a price, so that no column is used twice and the total cost
 * is least. Sparse shortest augmenting paths: the work follows the size of each knot of rivals, not of the problem.
 */
public final class Assignment {
    public static final int NONE = -1;
    /** Bounds the work in an absurd crowd. A search that gets this far takes the best way out that it has seen. */
    private static final int MOST_COLUMNS_SEARCHED = 200;
    /** Each row adds this many to what searches may use, which bounds the mean. */
    private static final int USUAL_COLUMNS_SEARCHED = 6;

    private static final int MOST_COLUMNS_SAVED = 2_000;

    private int rows;
    private int edges;
    private int openRow;
    private int[] firstEdge = new int[16];
    private int[] endEdge = new int[16];
    private int[] chosenEdge = new int[16];
    private double[] unassignedCost = new double[16];
    private int[] edgeRow = new int[16];
    private int[] edgeColumn = new int[16];
    private double[] edgeCost = new double[16];

    private int[] rowOfColumn = new int[0];
    private double[] price = new double[0];
    private double[] distance = new double[0];
    private int[] reachedBy = new int[0];
    private boolean[] isSearched = new boolean[0];
    private int searchesLeft;
    private final IntArrayList frontier = new IntArrayList();
    private final IntArrayList searched = new IntArrayList();

    public void clear() {
        rows = 0;
        edges = 0;
    }

    /** Starts the next row. */
    public void addRow(double costIfUnassigned) {
        if (rows == chosenEdge.length) {
            firstEdge = Arrays.copyOf(firstEdge, 2 * rows);
            endEdge = Arrays.copyOf(endEdge, 2 * rows);
            chosenEdge = Arrays.copyOf(chosenEdge, 2 * rows);
            unassignedCost = Arrays.copyOf(unassignedCost, 2 * rows);
        }
        reopenRow(rows++, costIfUnassigned);
    }

    /** Starts a row anew. The problem must then be solved again. */
    public void reopenRow(int row, double costIfUnassigned) {
        openRow = row;
        unassignedCost[row] = costIfUnassigned;
        firstEdge[row] = endEdge[row] = edges;
    }

    /** Adds an edge to the row that was last started. */
    public void addEdge(int column, double cost) {
        if (edges == edgeColumn.length) {
            edgeRow = Arrays.copyOf(edgeRow, 2 * edges);
            edgeColumn = Arrays.copyOf(edgeColumn, 2 * edges);
            edgeCost = Arrays.copyOf(edgeCost, 2 * edges);
        }
        edgeRow[edges] = openRow;
        edgeColumn[edges] = column;
        edgeCost[edges] = cost;
        endEdge[openRow] = ++edges;
    }

    public void solve(int columns) {
        if (columns > price.length) {
            rowOfColumn = new int[2 * columns];
            price = new double[2 * columns];
            distance = new double[2 * columns];
            reachedBy = new int[2 * columns];
            isSearched = new boolean[2 * columns];
        }
        Arrays.fill(rowOfColumn, 0, columns, NONE);
        Arrays.fill(reachedBy, 0, columns, NONE);
        Arrays.fill(price, 0, columns, 0);
        Arrays.fill(chosenEdge, 0, rows, NONE);
        searchesLeft = MOST_COLUMNS_SEARCHED;
        for (int row = 0; row < rows; row++) {
            searchesLeft = Math.min(searchesLeft + USUAL_COLUMNS_SEARCHED, MOST_COLUMNS_SAVED);
            if (!takeIfFree(row)) {
                augment(row);
            }
        }
    }

    public int firstEdge(int row) {
        return firstEdge[row];
    }

    public int endEdge(int row) {
        return endEdge[row];
    }

    public int chosenEdge(int row) {
        return chosenEdge[row];
    }

    public int column(int edge) {
        return edgeColumn[edge];
    }

    public double cost(int edge) {
        return edgeCost[edge];
    }

    public int rowOf(int column) {
        return rowOfColumn[column];
    }

    public boolean isTaken(int column) {
        return rowOfColumn[column] != NONE;
    }

    /** An edge's cost, with what it would cost the other rows to give up its column. */
    public double fullCost(int edge) {
        return edgeCost[edge] + price[edgeColumn[edge]];
    }

    /** Most rows' cheapest edge leads to a free column, which ends the search at its first step. */
    private boolean takeIfFree(int row) {
        int cheapest = NONE;
        double least = unassignedCost[row];
        for (int edge = firstEdge[row]; edge < endEdge[row]; edge++) {
            if (fullCost(edge) < least) {
                least = fullCost(edge);
                cheapest = edge;
            }
        }
        if (cheapest == NONE || isTaken(edgeColumn[cheapest])) {
            return cheapest == NONE;
        }
        rowOfColumn[edgeColumn[cheapest]] = row;
        chosenEdge[row] = cheapest;
        searchesLeft--;
        return true;
    }

    private void augment(int start) {
        int row = start;
        double soFar = 0;
        int leaver = start;
        double shortest = Double.MAX_VALUE;
        int freeColumn = NONE;
        while (true) {
            if (soFar + unassignedCost[row] < shortest) {
                shortest = soFar + unassignedCost[row];
                leaver = row;
            }
            relax(row, soFar);
            int column = takeNearest(shortest);
            if (column == NONE) {
                break;
            }
            searched.add(column);
            isSearched[column] = true;
            searchesLeft--;
            if (rowOfColumn[column] == NONE) {
                shortest = distance[column];
                freeColumn = column;
                break;
            }
            row = rowOfColumn[column];
            soFar = distance[column] - fullCost(chosenEdge[row]);
        }
        shiftAlongPath(start, freeColumn == NONE ? leaver : edgeRow[reachedBy[freeColumn]], freeColumn);
        for (int i = 0; i < searched.size(); i++) {
            price[searched.getInt(i)] += Math.max(0, shortest - distance[searched.getInt(i)]);
        }
        forget(searched);
        forget(frontier);
    }

    private void relax(int row, double soFar) {
        for (int edge = firstEdge[row]; edge < endEdge[row]; edge++) {
            int column = edgeColumn[edge];
            double through = soFar + fullCost(edge);
            if (reachedBy[column] == NONE) {
                frontier.add(column);
            } else if (through >= distance[column] || isSearched[column]) {
                continue;
            }
            distance[column] = through;
            reachedBy[column] = edge;
        }
    }

    private int takeNearest(double limit) {
        int nearest = NONE;
        for (int i = 0; i < frontier.size(); i++) {
            if (distance[frontier.getInt(i)] < limit) {
                limit = distance[frontier.getInt(i)];
                nearest = i;
            }
        }
        return nearest == NONE || searchesLeft == 0 || searched.size() == MOST_COLUMNS_SEARCHED
                ? NONE
                : frontier.removeInt(nearest);
    }

    /** Gives the path's last row a column, or none, and each row before it the column that the next gave up. */
    private void shiftAlongPath(int start, int lastRow, int lastColumn) {
        int row = lastRow;
        int column = lastColumn;
        while (true) {
            int givenUp = chosenEdge[row];
            chosenEdge[row] = column == NONE ? NONE : reachedBy[column];
            if (column != NONE) {
                rowOfColumn[column] = row;
            }
            if (row == start) {
                return;
            }
            column = edgeColumn[givenUp];
            row = edgeRow[reachedBy[column]];
        }
    }

    private void forget(IntArrayList columns) {
        for (int i = 0; i < columns.size(); i++) {
            reachedBy[columns.getInt(i)] = NONE;
            isSearched[columns.getInt(i)] = false;
        }
        columns.clear();
    }
}
