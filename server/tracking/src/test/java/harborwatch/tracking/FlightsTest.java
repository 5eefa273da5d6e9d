package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nameless aircraft that circle 30 km apart under one radar, which misses a tenth of them in each scan. */
class FlightsTest {
    private static final int FLIGHTS = 25;
    private static final int SECONDS = 300;
    private static final int SETTLED_S = 90;
    private static final double WIDE_M = 150_000;

    private record Sky(int periodS, float errorM, double speedMps, double turnMps2, int strays) {
        double eastM(int flight, double seconds) {
            return 30_000 * (flight % 5 - 2) + radiusM() * Math.cos(flight + speedMps * seconds / radiusM());
        }

        double northM(int flight, double seconds) {
            int row = flight / 5;
            return 30_000 * (row - 2) + radiusM() * Math.sin(flight + speedMps * seconds / radiusM());
        }

        private double radiusM() {
            return speedMps * speedMps / turnMps2;
        }
    }

    /** The share of the time for which a flight was live, and the mean number of live tracks that followed none. */
    private record Shown(double live, double falseTracks) {}

    @ParameterizedTest
    @CsvSource({"10,40,180,4,0.85", "5,60,200,8,0.95", "4,40,520,10,0.95"})
    void aFlightThatTurnsUnderAClearSkyIsLive(int periodS, float errorM, double mps, double turnMps2, double least) {
        assertThat(play(new Sky(periodS, errorM, mps, turnMps2, 10), -1).live).isGreaterThan(least);
    }

    @Test
    void thinClutterMakesFewFlights() {
        assertThat(play(new Sky(8, 40, 150, 2, 400), -1).falseTracks).isLessThan(3);
    }

    @Test
    void takeoversLeaveFlightsThatTurnAboutAsLiveAsTheyWere() {
        var sky = new Sky(10, 40, 180, 4, 10);

        assertThat(play(sky, 50).live).isCloseTo(play(sky, -1).live, within(0.03));
    }

    @Test
    void aFlightThatManyFastRadarsSeeInTurnIsLive() {
        var desk = new Desk();
        var random = new SplittableRandom(1);
        int radars = 5;
        for (int plot = 0; plot < 30 * radars; plot++) {
            double eastM = 200.0 * plot / radars + 10 * random.nextGaussian();
            Observations rows = desk.report("radar-" + plot % radars, eastM, 10 * random.nextGaussian());
            rows.scan[rows.size() - 1] = plot / radars;
            desk.stateError(10);
            desk.step(1_000 / radars);
        }

        assertThat(desk.liveRows()).hasSize(1);
    }

    @Test
    void onlyATimelyPlotMakesARunOfStraysLive() {
        var desk = new Desk();
        for (int second = 0; second <= 32; second += 4) {
            desk.report("radar", 0, 20_000);
            if (second >= 20) {
                desk.report("radar", 141.0 * second, 0);
                desk.stateError(10);
            }
            desk.play(0, second < 32 ? 4 : 1, _ -> {});
        }
        assertThat(desk.unconfirmedRows()).hasSize(1);

        desk.play(33, 38, _ -> {});
        desk.play(33, 36, second -> {
            desk.report("radar", 141.0 * second, 0);
            desk.stateError(10);
            desk.backdate(5_000);
        });

        assertThat(desk.everLive).hasSize(1);

        for (int second = 41; second < 60; second += 4) {
            desk.report("radar", 141.0 * second, 0);
            desk.stateError(10);
            desk.play(0, 4, _ -> {});
        }
        assertThat(desk.everLive).hasSize(2);
    }

    private static Shown play(Sky sky, int takeoverEveryS) {
        var desk = new Desk();
        var random = new SplittableRandom(1);
        double live = 0;
        double falseTracks = 0;
        for (int second = 0; second < SECONDS; second++) {
            if (takeoverEveryS > 0 && second >= SETTLED_S && second % takeoverEveryS == 1) {
                desk.failOver(0);
            }
            if (second % sky.periodS == 0) {
                scan(desk, random, sky, second);
            }
            desk.play(0, 1, _ -> {});
            if (second >= SETTLED_S) {
                int[] flights = desk.liveRows().stream()
                        .mapToInt(row -> flightOf(desk, sky, row))
                        .toArray();
                live += IntStream.of(flights)
                        .filter(flight -> flight >= 0)
                        .distinct()
                        .count();
                falseTracks +=
                        IntStream.of(flights).filter(flight -> flight < 0).count();
            }
        }
        return new Shown(live / FLIGHTS / (SECONDS - SETTLED_S), falseTracks / (SECONDS - SETTLED_S));
    }

    private static int flightOf(Desk desk, Sky sky, int row) {
        TrackRows rows = desk.picture.rows();
        double atS = (rows.time(row) - Desk.START_MS) * 1e-3;
        return IntStream.range(0, FLIGHTS)
                .filter(flight -> desk.missM(row, sky.eastM(flight, atS), sky.northM(flight, atS)) < 400)
                .findAny()
                .orElse(-1);
    }

    private static void scan(Desk desk, SplittableRandom random, Sky sky, int second) {
        for (int object = -sky.strays; object < FLIGHTS; object++) {
            double eastM = object < 0 ? WIDE_M * (random.nextDouble() - 0.5) : sky.eastM(object, second);
            double northM = object < 0 ? WIDE_M * (random.nextDouble() - 0.5) : sky.northM(object, second);
            if (random.nextDouble() < 0.9) {
                Observations rows = desk.report(
                        "radar",
                        eastM + sky.errorM * random.nextGaussian(),
                        northM + sky.errorM * random.nextGaussian());
                rows.scan[rows.size() - 1] = second / sky.periodS;
                desk.stateError(sky.errorM);
            }
        }
    }
}
