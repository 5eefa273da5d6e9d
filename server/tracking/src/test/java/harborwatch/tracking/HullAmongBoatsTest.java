package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Observations;
import harborwatch.testing.KnownBug;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A nameless hull under way, which four scans in ten split, with a boat 200 m off on either side. */
class HullAmongBoatsTest {
    private static final int HULLS = 200;
    private static final double SPEED_MPS = 6;
    private static final long LONG_DOUBLES =
            IntStream.range(0, HULLS).filter(seed -> longestSpellS(seed) > 10).count();

    @Test
    void fewAreLiveTwiceForLong() {
        assertThat(LONG_DOUBLES).isLessThanOrEqualTo(HULLS / 12);
    }

    @KnownBug("split-hull-with-a-neighbour")
    @Test
    void noneIs() {
        assertThat(LONG_DOUBLES).isZero();
    }

    private static int longestSpellS(int seed) {
        var desk = new Desk();
        var random = new SplittableRandom(seed);
        int spell = 0;
        int longest = 0;
        for (int second = 0; second < 90; second++) {
            desk.play(second, second + 1, now -> scan(desk, random, now));
            double eastM = SPEED_MPS * second;
            long live = desk.liveRows().stream()
                    .filter(row -> desk.missM(row, eastM, 0) < 130)
                    .count();
            spell = live > 1 ? spell + 1 : 0;
            longest = Math.max(longest, spell);
        }
        return longest;
    }

    private static void scan(Desk desk, SplittableRandom random, int second) {
        if (second % 3 == 2) {
            return;
        }
        double[][] echoes = random.nextDouble() < 0.4 ? new double[][] {{-45, 0}, {45, 0}} : new double[][] {{0, 0}};
        for (double[][] craft : new double[][][] {echoes, {{30, 200}}, {{30, -200}}}) {
            if (random.nextDouble() < 0.9) {
                for (double[] echo : craft) {
                    float errorM = second % 3 == 0 ? 18 : 25;
                    Observations rows = desk.report(
                            "radar-" + second % 3,
                            SPEED_MPS * second + echo[0] + errorM * random.nextGaussian(),
                            echo[1] + errorM * random.nextGaussian());
                    rows.scan[rows.size() - 1] = second / 3;
                    desk.stateError(errorM);
                }
            }
        }
    }
}
