package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Correction.Action;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An ended ship rests where two shards meet, so its reports fall on either side. A third shard has no cells. */
class RemovedShipOnAnEdgeTest {
    private static final int EDGE_E7 = 232_000_000;

    private static final class World {
        final int[] sides = {0, 1};
        final Desk desk = new Desk(391_000_000, EDGE_E7, 3, (_, lonE7) -> sides[lonE7 > EDGE_E7 ? 1 : 0]);
        final SplittableRandom random;
        final String sensor;
        boolean hasReturned;

        World(int seed, String sensor) {
            random = new SplittableRandom(seed);
            this.sensor = sensor;
            play(30);
            desk.correct(Action.END, desk.picture.rows().id(desk.liveRows().getFirst()), 0, null);
            play(3);
            desk.onlooker = step ->
                    hasReturned |= IntStream.range(0, step.changes().size()).anyMatch(step.changes()::isOnScreen);
        }

        void play(int seconds) {
            desk.play(0, seconds, _ -> {
                if (sensor.equals("ais")) {
                    desk.fix(sensor, "mmsi:240000001", 4 * random.nextGaussian(), 4 * random.nextGaussian(), 0, 0);
                } else {
                    desk.report(sensor, 4 * random.nextGaussian(), 4 * random.nextGaussian());
                }
                desk.stateError(5);
            });
        }

        void move() {
            int side = random.nextInt(2);
            int from = sides[side];
            sides[side] = 3 - sides[0] - sides[1];
            desk.moveAll(from, sides[side]);
        }

        boolean returnsAfter(String faults) {
            for (String fault : faults.split(" ", -1)) {
                switch (fault) {
                    case "move" -> move();
                    case "takeover" -> desk.failOver(0);
                    default -> {
                        desk.down = sides[random.nextInt(2)];
                        play(4);
                        desk.down = -1;
                    }
                }
                play(1 + random.nextInt(8));
            }
            play(20);
            return hasReturned;
        }
    }

    @ParameterizedTest
    @CsvSource({
        "ais,move move move move",
        "ais,takeover move move",
        "ais,pause takeover move move",
        "ais,pause move pause move takeover",
        "radar,move move move move",
        "radar,pause takeover move move",
        "radar,pause move pause move takeover"
    })
    void itStaysOffTheScreenWhileCellsMove(String sensor, String faults) {
        assertThat(IntStream.range(0, 40).filter(seed -> new World(seed, sensor).returnsAfter(faults)))
                .isEmpty();
    }
}
