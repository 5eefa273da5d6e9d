package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.tracking.geometry.Earth;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Valid reports that make no sense. The desk checks each step; these tests check that nothing is lost or left. */
class AbsurdInputTest {
    private static final int[][] PLACES = {
        {391_000_000, 232_000_000},
        {Earth.POLE_E7, 0},
        {-Earth.POLE_E7, 1_800_000_000},
        {0, -1_800_000_000},
        {890_000_000, 0}
    };
    private static final float[] ERRORS = {Float.NaN, 0, 1e-30f, 0.5f, 30, 5e3f, 1e7f, Float.MAX_VALUE};
    private static final float[] SPEEDS = {Float.NaN, 0, 6, 300, 1_400, 10_000};
    private static final double[] SPREADS_M = {0, 0.02, 30, 500, 90_000};

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 25));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyReportIsAppliedOnce(long seed) {
        var random = new Random(seed);
        int[] place = PLACES[random.nextInt(PLACES.length)];
        var desk = new Desk(place[0], place[1], 3, (latE7, lonE7) -> Math.floorMod((latE7 >> 16) + (lonE7 >> 17), 3));
        double spreadM = SPREADS_M[random.nextInt(SPREADS_M.length)];
        int sensors = 1 << random.nextInt(12);
        int identities = random.nextInt(3) * random.nextInt(20);

        for (int round = 0; round < 4; round++) {
            desk.play(0, 10, _ -> {
                for (int left = random.nextInt(150); left > 0; left--) {
                    garble(
                            desk.report(
                                    "s" + random.nextInt(sensors),
                                    spreadM * random.nextGaussian(),
                                    spreadM * random.nextGaussian()),
                            identities,
                            random);
                }
            });
            desk.failOver(random.nextBoolean() ? 0 : 1L << random.nextInt(36));
        }

        desk.assertAllApplied();
    }

    @Test
    void tenThousandReportsOnOnePointLeaveNothingBehind() {
        var desk = new Desk();

        desk.play(0, 3, _ -> {
            for (int report = 0; report < 10_000; report++) {
                desk.report("radar", 0, 0);
            }
        });
        desk.assertAllApplied();
        desk.play(0, 80, _ -> {});

        assertThat(desk.picture.rows().size()).isZero();
    }

    private static void garble(Observations batch, int identities, Random random) {
        int row = batch.size() - 1;
        batch.time[row] += random.nextBoolean() ? 0 : random.nextInt(-30_000, 5_000);
        batch.errM[row] = ERRORS[random.nextInt(ERRORS.length)];
        if (!Float.isNaN(batch.errM[row]) && random.nextBoolean()) {
            batch.errMinorM[row] = ERRORS[random.nextInt(1, ERRORS.length)];
            batch.errAxisDeg[row] = random.nextFloat(-360, 360);
        }
        batch.speedMps[row] = SPEEDS[random.nextInt(SPEEDS.length)];
        batch.courseDeg[row] = random.nextBoolean() ? Float.NaN : random.nextFloat(-360, 360);
        batch.altM[row] = random.nextBoolean() ? Float.NaN : random.nextFloat(-12_000, 1e6f);
        batch.scan[row] = random.nextBoolean() ? Observations.NO_SCAN : random.nextLong(1L << random.nextInt(1, 54));
        batch.kind[row] = (byte) random.nextInt(Kind.values().length);
        if (identities > 0 && random.nextBoolean()) {
            batch.setIdentity(row, "uas:" + random.nextInt(identities));
        }
    }
}
