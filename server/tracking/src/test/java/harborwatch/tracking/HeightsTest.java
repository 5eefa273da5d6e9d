package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Craft go east, over the edge between two trackers, which are both replaced every 25 s. */
class HeightsTest {
    private static final int SECONDS = 150;
    private static final int SETTLED_S = 50;
    private static final int FLIGHTS = 12;
    private static final double SPACING_M = 20_000;
    private static final double FLIGHT_MPS = 200;
    private static final float UNSTATED = Float.NaN;

    private final Desk desk = new Desk(391_000_000, 232_000_000, 2, (_, lonE7) -> lonE7 < 232_000_000 ? 0 : 1);
    private final SplittableRandom random = new SplittableRandom(1);

    private record Radar(String name, int periodS, float errorM, double heightErrorM, float statedM, double biasM) {}

    @ParameterizedTest(name = "good to {0} m, stated as {1} m, {2} m too high, climbing at {3} m/s")
    @CsvSource({
        "3,3,0,0",
        "3,3,180,0",
        "3,3,0,25",
        "20,20,400,0",
        "100,100,150,-20",
        "300,300,300,0",
        "400,200,-300,10",
        "1000,1000,1000,0",
        "10,NaN,-350,15",
        "400,NaN,400,0",
        "1000,NaN,0,0"
    })
    void anAircraftIsLiveOnceWhateverItsRadarsHeightsAreLike(double errorM, float statedM, double biasM, double mps) {
        var radars = List.of(
                new Radar("heights", 12, 150, errorM, statedM, biasM),
                new Radar("plain", 5, 100, Double.NaN, UNSTATED, 0));

        List<Integer> live = play(second -> {
            for (int flight = 0; flight < FLIGHTS; flight++) {
                double heightM = 7_000 + mps * second;
                for (Radar radar : radars) {
                    plot(radar, second, FLIGHT_MPS, flight * SPACING_M, heightM);
                }
                if (flight % 2 == 0) {
                    fix("icao:46800" + flight / 2, Kind.AIRCRAFT, second, FLIGHT_MPS, flight * SPACING_M, heightM);
                }
            }
        });

        assertThat(live.stream().filter(count -> count > FLIGHTS)).hasSizeLessThan(5);
        assertThat(live.stream().mapToInt(count -> count).average().orElseThrow())
                .isGreaterThan(0.97 * FLIGHTS);
    }

    @ParameterizedTest(name = "seen by {0} and {1}, good to {2} m, stated as {3} m, one named: {4}")
    @CsvSource({
        "a,a,3,3,false",
        "a,a,30,30,false",
        "a,a,10,NaN,false",
        "a,b,10,10,false",
        "a,a,15,15,true",
        "a,b,15,15,true"
    })
    void aircraftThatAreOneLevelApartStayTwo(
            String lower, String upper, double errorM, float statedM, boolean isNamed) {
        List<Integer> live = play(second -> {
            // The upper one draws level, and then keeps station.
            double asideM = Math.max(0, 40 - second) * 25;
            plot(new Radar(lower, 4, 40, errorM, statedM, 0), second, FLIGHT_MPS, 0, 9_000);
            plot(new Radar(upper, 4, 40, errorM, statedM, 0), second, FLIGHT_MPS, asideM, 9_300);
            if (isNamed) {
                fix("icao:468000", Kind.AIRCRAFT, second, FLIGHT_MPS, 0, 9_000);
            }
        });

        assertThat(Set.copyOf(live)).containsOnly(2);
        assertThat(heightsM().getFirst()).isCloseTo(9_000, within(60f));
        assertThat(heightsM().getLast()).isCloseTo(9_300, within(60f));
    }

    @ParameterizedTest(name = "{0} m up, over a boat that is named: {1}")
    @CsvSource({"60,false", "120,false", "120,true"})
    void aNamelessDroneThatFollowsABoatIsNotTheBoat(double heightM, boolean isNamed) {
        var radar = new Radar("radar", 1, 8, 5, 5, 0);

        List<Integer> live = play(second -> {
            plot(radar, second, 6, Math.max(0, 40 - second) * 5, heightM);
            if (!isNamed) {
                plot(radar, second, 6, 0, 0);
            } else if (second % 6 == 0) {
                fix("mmsi:240000001", Kind.VESSEL, second, 6, 0, Double.NaN);
            }
        });

        assertThat(Set.copyOf(live)).containsOnly(2);
    }

    @ParameterizedTest
    @CsvSource({"400,400", "400,NaN", "5,5"})
    void aShipIsLiveOnceUnderARadarThatGivesItAHeight(double errorM, float statedM) {
        var radar = new Radar("radar", 2, 10, errorM, statedM, errorM + 40);

        List<Integer> live = play(second -> {
            plot(radar, second, 6, 0, 0);
            if (second % 10 == 0) {
                fix("mmsi:240000001", Kind.VESSEL, second, 6, 0, Double.NaN);
            }
        });

        assertThat(Set.copyOf(live)).containsOnly(1);
        assertThat(desk.everLive).hasSize(1);
    }

    @Test
    void anAircraftThatHasTakenItsHeightFromShipsIsLiveOnce() {
        var heights = new Radar("heights", 2, 30, 20, 20, 0);

        List<Integer> live = play(second -> {
            fix("icao:468000", Kind.AIRCRAFT, second, FLIGHT_MPS, 0, Double.NaN);
            // The radar's first plots are of ships that lie under it, as one does now and then later.
            plot(heights, second, FLIGHT_MPS, 0, second < 8 || second % 20 == 0 ? 0 : 4_000);
        });

        assertThat(Set.copyOf(live)).containsOnly(1);
    }

    @Test
    void aRadarsErrorOfHeightIsLearntThoughEachScanHasHundredsOfPlots() {
        var radar = new Radar("rough", 2, 10, 600, UNSTATED, 0);
        var missesM = new ArrayList<Double>();

        play(second -> {
            if (second >= SETTLED_S) {
                heightsM().forEach(heightM -> missesM.add((double) Math.abs(heightM)));
            }
            for (int ship = 0; ship < 400; ship++) {
                plot(radar, second, 6, 200 * ship, 0);
            }
        });

        assertThat(missesM.stream().mapToDouble(missM -> missM).average().orElseThrow())
                .isLessThan(250);
        assertThat(desk.everLive).hasSize(400);
    }

    @Test
    void aShipThatHasTakenOnePlotOfAnAircraftIsLiveOnce() {
        List<Integer> live = play(second -> {
            report("plain", second, 6, 0, 10);
            if (second >= 20) {
                Observations rows = report("kinds", second, 6, 12, 6);
                rows.kind[rows.size() - 1] = (second == 20 ? Kind.AIRCRAFT : Kind.VESSEL).code();
            }
        });

        assertThat(Set.copyOf(live)).containsOnly(1);
        assertThat(desk.liveRows()).map(desk.picture.rows()::kind).containsOnly(Kind.VESSEL);
    }

    @Test
    @KnownBug("lone-aircraft-under-wrong-heights")
    void aLoneAircraftIsLiveOnceUnderARadarWhoseHeightsAreFarOff() {
        var radar = new Radar("heights", 4, 50, 20, 20, 400);

        List<Integer> live = play(second -> {
            plot(radar, second, FLIGHT_MPS, 0, 7_000);
            fix("icao:468000", Kind.AIRCRAFT, second, FLIGHT_MPS, 0, 7_000);
        });

        assertThat(Set.copyOf(live)).containsOnly(1);
    }

    @Test
    void anOldHeightDoesNotKeepABoatsEchoFromItsName() {
        play(second -> {
            // A drone takes off from it, and their plots are one for a while.
            plot(new Radar("radar", 2, 10, second < 10 ? 5 : Double.NaN, 5, 0), second, 6, 0, 200);
            if (second > 20 && second % 6 == 0) {
                fix("mmsi:240000001", Kind.VESSEL, second, 6, 0, Double.NaN);
            }
        });

        assertThat(desk.everLive).hasSize(1);
    }

    @Test
    void aDroneWithTwoNamesIsLiveOnceThoughNeitherStatesItsKind() {
        List<Integer> live = play(second -> {
            fix("uas:TSL7", Kind.UNKNOWN, second, 15, 0, 100);
            fix("station", "uas:RID7", Kind.UNKNOWN, second, 15, 0, 160);
        });

        assertThat(Set.copyOf(live)).containsOnly(1);
    }

    @KnownBug("real-coast-doubles")
    @Test
    void soIsAnAircraftWithTwoNamesIfOneStatesTwiceItsSpeed() {
        List<Integer> live = play(second -> {
            fix("station", "icao:~468001", Kind.AIRCRAFT, second, FLIGHT_MPS, 0, 5_000);
            Observations rows = report("receiver", second, FLIGHT_MPS, 0, 2);
            desk.name("icao:468000");
            rows.kind[rows.size() - 1] = Kind.AIRCRAFT.code();
            rows.speedMps[rows.size() - 1] = (float) (2 * FLIGHT_MPS);
            rows.courseDeg[rows.size() - 1] = 90;
        });

        assertThat(live.stream().filter(count -> count > 1)).hasSizeLessThan(10);
    }

    @Test
    void aRoughHeightDoesNotReplaceTheAircraftsOwn() {
        var radar = new Radar("radar", 4, 60, 150, 150, 150);
        var missesM = new ArrayList<Double>();

        play(second -> {
            heightsM().forEach(heightM -> missesM.add(Math.abs(heightM - 5_000.0)));
            plot(radar, second, FLIGHT_MPS, 0, 5_000);
            if (second % 4 == 2) {
                fix("icao:468000", Kind.AIRCRAFT, second, FLIGHT_MPS, 0, 5_000);
            }
        });

        assertThat(missesM).hasSizeGreaterThan(100).allMatch(missM -> missM < 40);
    }

    @Test
    void roughHeightsOfAClimbAreSmoothedThroughTakeovers() {
        var radar = new Radar("radar", 2, 30, 300, 300, 0);
        var missesM = new ArrayList<Double>();

        play(second -> {
            if (second > SETTLED_S && second % 2 == 1) {
                heightsM().forEach(heightM -> missesM.add(Math.abs(heightM - 20.0 * (second - 1) - 2_000)));
            }
            plot(radar, second, FLIGHT_MPS, 0, 2_000 + 20 * second);
        });

        assertThat(missesM.stream().mapToDouble(missM -> missM).average().orElseThrow())
                .isLessThan(140);
    }

    /** Returns how many tracks were live in each second, once all could be. */
    private List<Integer> play(IntConsumer sensors) {
        var live = new ArrayList<Integer>();
        desk.play(0, SECONDS, second -> {
            if (second >= SETTLED_S) {
                live.add(desk.liveRows().size());
            }
            if (second >= SETTLED_S && second % 25 == 10) {
                desk.failOver(0);
            }
            sensors.accept(second);
        });
        assertThat(desk.tracksHandedOff).isPositive();
        return live;
    }

    private List<Float> heightsM() {
        return desk.liveRows().stream().map(desk.picture.rows()::altM).sorted().toList();
    }

    private void plot(Radar radar, int second, double mps, double northM, double heightM) {
        if (second % radar.periodS == 0) {
            Observations rows = report(radar.name, second, mps, northM, radar.errorM);
            int row = rows.size() - 1;
            rows.scan[row] = second / radar.periodS;
            rows.altM[row] = (float) (heightM + radar.biasM + radar.heightErrorM * random.nextGaussian());
            rows.errAltM[row] = radar.statedM;
        }
    }

    private void fix(String identity, Kind kind, int second, double mps, double northM, double heightM) {
        fix("receiver", identity, kind, second, mps, northM, heightM);
    }

    private void fix(String sensor, String identity, Kind kind, int second, double mps, double northM, double heightM) {
        Observations rows = report(sensor, second, mps, northM, 5);
        int row = rows.size() - 1;
        desk.name(identity);
        rows.kind[row] = kind.code();
        rows.speedMps[row] = (float) mps;
        rows.courseDeg[row] = 90;
        rows.altM[row] = (float) (heightM + 10 * random.nextGaussian());
        rows.errAltM[row] = 10;
    }

    private Observations report(String sensor, int second, double mps, double northM, float errorM) {
        double eastM = mps * (second - 0.65 * SECONDS) + errorM * random.nextGaussian();
        Observations rows = desk.report(sensor, eastM, northM + errorM * random.nextGaussian());
        desk.stateError(errorM);
        return rows;
    }
}
