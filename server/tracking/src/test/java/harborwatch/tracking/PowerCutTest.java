package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Correction.Action;
import harborwatch.model.TrackRows;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A supervisor removes a ship near a shard's edge. Then all nodes stop, and the shards come back one after the other. */
class PowerCutTest {
    private static final int CUT_S = 50;
    private static final double APART_M = 300;
    /** Its track had 3.1 m/s for 4.6 when the nodes stopped. */
    private static final int MISJUDGED_SEED = 26;

    @ParameterizedTest(name = "{0}, named: {1}")
    @CsvSource({"END,false", "END,true", "MERGE,false", "MERGE,true"})
    void aRemovedShipIsOffTheScreenSoonAfterBothShardsAreBack(Action action, boolean isNamed) {
        assertThat(IntStream.range(0, 60)).allMatch(seed -> holds(seed, action, isNamed));
    }

    @Test
    void soIsANamelessOneWhoseLastVelocityWasWrong() {
        assertThat(holds(MISJUDGED_SEED, Action.END, false)).isTrue();
    }

    /** True if in the end only the other ship is on the screen. */
    private static boolean holds(int seed, Action action, boolean isNamed) {
        var random = new SplittableRandom(seed);
        var desk = new Desk(391_000_000, 232_000_000, 2, (_, lonE7) -> lonE7 > 232_000_000 ? 1 : 0);
        double speedMps = random.nextBoolean() ? 0 : random.nextDouble(1, 9);
        int downS = random.nextInt(15, 90);
        int lateS = random.nextInt(0, 20);
        int lateShard = random.nextInt(2);
        double fromM = random.nextDouble(-15, 15) - speedMps * random.nextDouble(CUT_S - 10, CUT_S + downS + 10);
        IntConsumer traffic = second -> IntStream.range(0, 2).forEach(ship -> {
            double eastM = fromM + speedMps * second;
            if (second % 2 == 0) {
                desk.report("radar", eastM + 6 * random.nextGaussian(), APART_M * ship + 6 * random.nextGaussian());
                desk.stateError(8);
            }
            if (isNamed && second % 10 == 3) {
                desk.fix("ais", "mmsi:24000000" + (ship + 1), eastM, APART_M * ship, (float) speedMps, 90);
                desk.stateError(4);
            }
        });
        desk.play(0, 35, traffic);
        desk.correct(
                action,
                idAt(desk, fromM + speedMps * 34, 0),
                action == Action.MERGE ? idAt(desk, fromM + speedMps * 34, APART_M) : 0,
                null);
        desk.play(35, CUT_S, traffic);

        desk.down = lateShard;
        desk.failOver(1_000L * downS);
        int backS = CUT_S + downS + lateS;
        desk.play(CUT_S + downS, backS, traffic);
        desk.down = -1;
        desk.play(backS, backS + 40, traffic);

        TrackRows rows = desk.picture.rows();
        int[] shown = IntStream.range(0, rows.size())
                .filter(row -> rows.isOnScreen(row) && rows.time(row) > Desk.START_MS + 1_000L * backS)
                .toArray();
        return shown.length == 1 && desk.missM(shown[0], fromM + speedMps * (backS + 38), APART_M) < APART_M / 2;
    }

    private static long idAt(Desk desk, double eastM, double northM) {
        return desk.liveRows().stream()
                .filter(row -> desk.missM(row, eastM, northM) < 60)
                .map(desk.picture.rows()::id)
                .findAny()
                .orElseThrow();
    }
}
