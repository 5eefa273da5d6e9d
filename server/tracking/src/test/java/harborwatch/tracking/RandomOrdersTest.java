package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Correction.Action;
import harborwatch.model.Emergency;
import harborwatch.model.TrackRows;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A supervisor gives orders at random, while ships fall silent, cross three shards, and workers are taken over. */
class RandomOrdersTest {
    private static final int SHIPS = 8;
    private static final int CASUALTY = 0;
    private static final int ORDERS_UNTIL_S = 150;

    @Test
    void theAlarmStaysAndEveryShipIsShownAgainOnceTheOrdersHaveRunOut() {
        for (int seed = 0; seed < 40; seed++) {
            play(seed);
        }
    }

    private static void play(int seed) {
        var random = new Random(seed * 7919L);
        var desk = new Desk(
                391_000_000, 232_000_000, 3, (latE7, lonE7) -> latE7 > 391_100_000 ? 2 : lonE7 > 232_050_000 ? 1 : 0);
        int[] silentFromS = random.ints(SHIPS, 30, 200).toArray();
        int endS = ORDERS_UNTIL_S + 660;
        desk.play(0, endS, second -> {
            for (int ship = 0; ship < SHIPS; ship++) {
                if (second % 2 == 0 && (second < silentFromS[ship] || second > silentFromS[ship] + 40)) {
                    report(desk, ship, second);
                }
            }
            if (second > 20 && second < ORDERS_UNTIL_S && random.nextInt(5) == 0) {
                order(desk, random);
            }
            if (random.nextInt(30) == 0) {
                desk.failOver(0);
            }
            if (second > 10) {
                assertThat(desk.alarms()).as("seed %d, second %d", seed, second).hasSize(1);
                int alarm = desk.alarms().getFirst();
                double reportedS = (desk.picture.rows().time(alarm) - Desk.START_MS) * 1e-3;
                assertThat(desk.missM(alarm, eastM(CASUALTY, reportedS), 0))
                        .as("seed %d", seed)
                        .isLessThan(50);
            }
        });

        for (int ship : IntStream.range(0, SHIPS).toArray()) {
            assertThat(desk.liveRows())
                    .as("seed %d, ship %d", seed, ship)
                    .filteredOn(row -> desk.missM(row, eastM(ship, endS - 2), 300 * ship) < 50)
                    .hasSize(1);
        }
        desk.assertAllApplied();
    }

    private static double eastM(int ship, double second) {
        return (2 + ship % 3) * second;
    }

    private static void report(Desk desk, int ship, int second) {
        desk.report(ship % 2 == 0 ? "ais" : "radar", eastM(ship, second), 300 * ship);
        desk.stateError(5);
        if (ship % 2 == 0) {
            desk.name("mmsi:" + (240_000_000 + ship));
        }
        if (ship == CASUALTY && second == 10) {
            desk.signal(Emergency.DISTRESS);
        }
    }

    private static void order(Desk desk, Random random) {
        TrackRows rows = desk.picture.rows();
        Action action = List.of(Action.MERGE, Action.MERGE, Action.END, Action.UNDO, Action.UNDO, Action.IDENTIFY)
                .get(random.nextInt(6));
        long[] ids = IntStream.range(0, rows.size())
                .filter(row -> action == Action.UNDO ? rows.suppressedFor(row) != 0 : rows.isOnScreen(row))
                .mapToLong(rows::id)
                .toArray();
        if (ids.length > 0) {
            desk.correct(action, ids[random.nextInt(ids.length)], ids[random.nextInt(ids.length)], "mmsi:240000999");
        }
    }
}
