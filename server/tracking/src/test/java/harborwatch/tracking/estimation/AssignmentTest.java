package harborwatch.tracking.estimation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Random;
import org.junit.jupiter.api.Test;

class AssignmentTest {
    private static final double UNASSIGNED = 8;

    @Test
    void costsTheSameAsTheBestOfAllAssignments() {
        var random = new Random(1);
        var assignment = new Assignment();
        for (int trial = 0; trial < 3_000; trial++) {
            int columns = random.nextInt(1, 7);
            double[][] costs = new double[random.nextInt(1, 7)][columns];
            assignment.clear();
            for (double[] row : costs) {
                assignment.addRow(UNASSIGNED);
                for (int column = 0; column < columns; column++) {
                    row[column] = random.nextInt(3) == 0 ? Double.POSITIVE_INFINITY : random.nextDouble(-2, 10);
                    if (Double.isFinite(row[column])) {
                        assignment.addEdge(column, row[column]);
                    }
                }
            }

            assignment.solve(columns);

            assertThat(total(assignment, costs.length)).isCloseTo(least(costs, 0, 0), within(1e-9));
        }
    }

    private static double total(Assignment assignment, int rows) {
        double total = 0;
        int used = 0;
        for (int row = 0; row < rows; row++) {
            int edge = assignment.chosenEdge(row);
            total += edge == Assignment.NONE ? UNASSIGNED : assignment.cost(edge);
            int column = edge == Assignment.NONE ? 0 : 1 << assignment.column(edge);
            assertThat(used & column).isZero();
            used |= column;
        }
        return total;
    }

    private static double least(double[][] costs, int row, int used) {
        if (row == costs.length) {
            return 0;
        }
        double least = UNASSIGNED + least(costs, row + 1, used);
        for (int column = 0; column < costs[row].length; column++) {
            if ((used >> column & 1) == 0) {
                least = Math.min(least, costs[row][column] + least(costs, row + 1, used | 1 << column));
            }
        }
        return least;
    }
}
