package harborwatch.checker.score;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MatchingTest {
    @Test
    void findsTheSameCostAsTryingEveryMatching() {
        var random = new SplittableRandom(1);
        for (int trial = 0; trial < 2_000; trial++) {
            double[][] costs = new double[random.nextInt(1, 7)][random.nextInt(1, 7)];
            var matching = new Matching(costs[0].length);
            for (double[] row : costs) {
                for (int column = 0; column < row.length; column++) {
                    row[column] = random.nextDouble(1.6);
                    if (row[column] < 1) {
                        matching.offer(column, row[column]);
                    }
                }
                matching.endRow();
            }

            int[] columns = matching.solve();

            double total = 0;
            for (int row = 0; row < costs.length; row++) {
                total += columns[row] == Matching.NONE ? 1 : costs[row][columns[row]];
            }
            assertThat(Arrays.stream(columns).filter(column -> column != Matching.NONE))
                    .doesNotHaveDuplicates();
            assertThat(total).isCloseTo(cheapest(costs, 0, 0), within(1e-9));
        }
    }

    private static double cheapest(double[][] costs, int row, int taken) {
        if (row == costs.length) {
            return 0;
        }
        double best = 1 + cheapest(costs, row + 1, taken);
        for (int column = 0; column < costs[row].length; column++) {
            if ((taken & 1 << column) == 0) {
                best = Math.min(best, costs[row][column] + cheapest(costs, row + 1, taken | 1 << column));
            }
        }
        return best;
    }
}
