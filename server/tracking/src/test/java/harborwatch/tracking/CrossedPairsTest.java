package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Observations;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Two boats at rest under two far radars, one to the south and one to the west, which know little but their ranges. */
class CrossedPairsTest {
    private static final int LAYOUTS = 20;
    private static final double APART_M = 70;
    private static final float ALONG_M = 8;
    private static final float ACROSS_M = 50;

    @Test
    void tracksThatBeganWhereTheWrongRangesCrossFindTheirBoats() {
        int placed = 0;
        for (int seed = 0; seed < LAYOUTS; seed++) {
            Desk desk = watch(seed, true);
            placed += hasTrackAt(desk, 0) && hasTrackAt(desk, APART_M) ? 1 : 0;
        }
        assertThat(placed).isGreaterThanOrEqualTo(LAYOUTS - 2);
    }

    @Test
    void tracksThatBeganOnTheirBoatsStayThere() {
        for (int seed = 0; seed < LAYOUTS; seed++) {
            Desk desk = watch(seed, false);
            assertThat(hasTrackAt(desk, 0) && hasTrackAt(desk, APART_M)).isTrue();
        }
    }

    /** The boats lie on a diagonal. The errors of the first plots put them on that one, or on the other. */
    private static Desk watch(int seed, boolean beginsCrossed) {
        var desk = new Desk();
        var random = new Random(seed);
        desk.play(0, 70, second -> {
            for (double boatM : new double[] {0, APART_M}) {
                double acrossM = second >= 6
                        ? boatM + ACROSS_M * random.nextGaussian()
                        : beginsCrossed ? APART_M - boatM : boatM;
                double alongM = boatM + ALONG_M * random.nextGaussian();
                Observations plots =
                        second % 2 == 0 ? desk.report("south", acrossM, alongM) : desk.report("west", alongM, acrossM);
                desk.stateError(ACROSS_M);
                plots.errMinorM[plots.size() - 1] = ALONG_M;
                plots.errAxisDeg[plots.size() - 1] = second % 2 == 0 ? 90 : 0;
            }
        });
        return desk;
    }

    private static boolean hasTrackAt(Desk desk, double boatM) {
        return desk.liveRows().stream().anyMatch(row -> desk.missM(row, boatM, boatM) < 25);
    }
}
