package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.model.Outline;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A boat with no transponder passes a ship that only its transponder reports. Both head east. */
class PassingBoatTest {
    private static final int SCAN_S = 3;
    private static final int SEEDS = 5;

    @ParameterizedTest(name = "{0} m/s past a ship at {1} m/s, {2} m off, a fix every {3} s, {4} m long")
    @CsvSource({
        "2,0,100,10,0",
        "3,0,100,180,0",
        "5,0,160,180,0",
        "1,0,70,30,0",
        "1,0,130,180,0",
        "1.5,0,180,10,0",
        "2,0,120,180,250",
        "4,0,80,10,90",
        "7,4,60,10,0",
        "3,5,60,10,200"
    })
    void aPassingBoatStaysOnTheScreenUnderItsId(
            double boatMps, double shipMps, double offM, int fixEveryS, int lengthM) {
        double startM = -Math.copySign(450, boatMps - shipMps);
        int seconds = (int) (900 / Math.abs(boatMps - shipMps));
        for (int seed = 0; seed < SEEDS; seed++) {
            var random = new SplittableRandom(seed);
            var desk = new Desk();
            String scene = "seed " + seed;
            desk.play(0, seconds, second -> {
                if (second % fixEveryS == 0) {
                    fix(desk, shipMps * second + 3 * random.nextGaussian(), shipMps, lengthM);
                }
                if (second % SCAN_S == 0) {
                    for (int far = 0; far < 4; far++) {
                        plot(desk, random, 3_000 + 700 * far + 2 * second, 3_000);
                    }
                    plot(desk, random, startM + boatMps * second, offM);
                }
                if (second > 20 && second % SCAN_S == 1) {
                    assertThat(IntStream.range(0, desk.picture.rows().size()).filter(desk.picture.rows()::isOnScreen))
                            .as("%s, second %d", scene, second)
                            .anyMatch(row -> desk.missM(row, startM + boatMps * second, offM) < 50);
                }
            });

            assertThat(desk.everLive).as(scene).hasSize(6);
        }
    }

    private static void fix(Desk desk, double eastM, double speedMps, int lengthM) {
        Observations rows = desk.report("ais", eastM, 0);
        int row = rows.size() - 1;
        rows.setIdentity(row, "mmsi:240000001");
        rows.kind[row] = Kind.VESSEL.code();
        rows.speedMps[row] = (float) speedMps;
        rows.courseDeg[row] = 90;
        rows.errM[row] = 5;
        rows.outline[row] = lengthM == 0 ? Outline.NONE : Outline.of(lengthM - 20, 20, 15, 15);
    }

    private static void plot(Desk desk, SplittableRandom random, double eastM, double northM) {
        desk.report("radar", eastM + 12 * random.nextGaussian(), northM + 12 * random.nextGaussian());
        desk.stateError(12);
    }
}
