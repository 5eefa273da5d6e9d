package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.TrackRows;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Some named ships of a crowd get no plots, as when a silence has left those with new tracks. */
class UnseenInACrowdTest {
    private static final int SIDE = 7;
    private static final double APART_M = 80;

    private final Desk desk = new Desk();

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void noShipTakesANeighbourForItsEcho(long seed) {
        assertAllShown(seed, 5);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void norIfNoErrorIsStated(long seed) {
        assertAllShown(seed, Float.NaN);
    }

    private void assertAllShown(long seed, float errorM) {
        var random = new SplittableRandom(seed);

        desk.play(0, 120, second -> {
            for (int ship = 0; ship < SIDE * SIDE; ship++) {
                double eastM = APART_M * Math.floorDiv(ship, SIDE) + 2 * second;
                double northM = APART_M * (ship % SIDE);
                boolean isNamed = ship < SIDE && ship % 2 == 1;
                if (second % 2 == 0 && !(isNamed && second > 40)) {
                    desk.report("radar", random.nextGaussian(eastM, 5), random.nextGaussian(northM, 5));
                    desk.stateError(errorM);
                }
                if (isNamed && second % 10 == 1) {
                    desk.fix("ais", "mmsi:" + (240_000_000 + ship), eastM, northM, 2, 90);
                    desk.stateError(errorM);
                }
            }
        });

        TrackRows rows = desk.picture.rows();
        assertThat(IntStream.range(0, rows.size()).filter(rows::isOnScreen)).hasSize(SIDE * SIDE);
    }
}
