package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.TrackRows;
import harborwatch.testing.KnownBug;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;
import java.util.List;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Real craft in and beside a mask. That is either a wind farm east of the origin, or a road that runs east through it. The edge of two
 * shards lies 400 m east of the origin.
 */
final class BoatsInMasksTest {
    private static final int LAT_E7 = 391_000_000;
    private static final int LON_E7 = 232_000_000;
    private static final int EDGE_E7 = LON_E7 + 46_300;
    private static final String SHIP = "mmsi:240000001";
    private static final double ROAD_M = 1_500;

    private int seeds = 10;
    private int mostCarsLeft = 9;
    private Desk desk = new Desk();
    private Random random = new Random();

    @ParameterizedTest
    @CsvSource({"1,2", "2,2", "2,3", "3,2", "2,10"})
    void aRadarThatIsNotMaskedShowsWhatAMaskedOneSeesToo(int maskedScanS, int otherScanS) {
        assertForEachSeed(_ -> {
            desk.isMasked = (sensor, _) -> !"south".equals(sensor);
            desk.play(0, 10 + 8 * otherScanS, second -> {
                if (second % maskedScanS == 0) {
                    plot("north", 0.9, 4 * second, 0);
                    plot("north", 0.9, 0, 900);
                }
                if (second % otherScanS == 1) {
                    plot("south", 1, 4 * second, 0);
                }
                if (second == 1 + 2 * otherScanS) {
                    plot("south", 1, 0, 900);
                }
            });
            return shownRows().size() == 1 && isShown(4 * (9 + 8 * otherScanS), 0);
        });
    }

    /** Of six boats in a wind farm, two hold their course, two stop and two turn while nothing watches them. */
    @ParameterizedTest
    @CsvSource({"true,20", "true,45", "true,120", "true,400", "false,20", "false,45", "false,120", "false,400"})
    void boatsAreShownAgainAfterAGapAndTurbinesAreNot(boolean isOutage, int gapS) {
        assertForEachSeed(seed -> {
            maskFarm();
            IntConsumer radar = second -> {
                for (int boat = 0; boat < 6 && second % 2 == 0; boat++) {
                    plot("radar", 0.9, boatEastM(boat, second), boatNorthM(boat, second));
                    plot("radar", 0.9, 300, 1_500 * boat - 130);
                }
            };
            desk.play(0, 70, radar);
            if (isOutage) {
                desk.failOver(1_000L * gapS);
            } else {
                desk.play(0, gapS, second -> takeOverIf(seed % 2 == 1 && second == gapS - 10));
            }
            int endS = 70 + gapS + 50;
            desk.play(70 + gapS, endS, radar);
            return IntStream.range(0, 6)
                    .allMatch(boat -> isShown(boatEastM(boat, endS - 2), boatNorthM(boat, endS - 2))
                            && !isShown(300, 1_500 * boat - 130));
        });
    }

    private static double boatEastM(int boat, int second) {
        return -150 + (4.0 + boat % 2) * (boat < 2 ? second : Math.min(second, 80));
    }

    private static double boatNorthM(int boat, int second) {
        return 1_500 * boat + (boat < 4 ? 0 : 2.0 * Math.max(0, second - 80));
    }

    /** Her radar goes on reporting a turbine, and misses her twice for a while. She changes her speed and course in the first. */
    @ParameterizedTest
    @CsvSource({"5,30,2,90", "5,30,0,0", "5,30,5,45", "5,45,5,0", "5,120,3,270", "15,12,15,0", "5,240,0,0"})
    void aBoatThatComesOutOfAShadowIsShown(double speedMps, int gapS, double laterMps, double courseDeg) {
        assertForEachSeed(seed -> {
            maskFarm();
            double eastMps = laterMps * Math.sin(Math.toRadians(courseDeg));
            double northMps = laterMps * Math.cos(Math.toRadians(courseDeg));
            int endS = 280 + gapS;
            desk.play(0, endS, second -> {
                takeOverIf(seed % 2 == 1 && second == 100 + gapS / 2);
                boolean isSeen = second < 100 || (second >= 100 + gapS && (second < endS - 120 || second >= endS - 60));
                int laterS = Math.max(0, second - 105);
                if (second % 2 == 0) {
                    plot("radar", 1, 900, -900);
                    plot(
                            "radar",
                            isSeen ? 0.9 : 0,
                            speedMps * (second - laterS - 30) + eastMps * laterS,
                            northMps * laterS);
                }
            });
            return isShown(75 * speedMps + eastMps * (endS - 107), northMps * (endS - 107)) && !isShown(900, -900);
        });
    }

    @Test
    void twoBoatsThatHaveGivenOnePlotAreBothShownAsTheyPart() {
        assertForEachSeed(_ -> {
            maskFarm();
            desk.play(0, 560, second -> {
                double apartM = Math.clamp(2.0 * (Math.abs(second - 280) - 200), 0, 150);
                if (second % 2 == 0) {
                    plot("radar", 0.9, 5 * (second - 30), 0);
                    plot("radar", apartM < 25 ? 0 : 0.9, 5 * (second - 30), apartM);
                }
            });
            return isShown(5 * 528, 0) && isShown(5 * 528, 150);
        });
    }

    @ParameterizedTest
    @ValueSource(doubles = {5, 10, 15})
    void aBoatThatStopsDeadStaysOnTheScreen(double speedMps) {
        assertForEachSeed(_ -> {
            maskFarm();
            desk.play(0, 200, second -> {
                if (second % 3 == 0) {
                    plot("radar", 0.8, speedMps * (Math.min(second, 80) - 40), 0);
                }
            });
            return isShown(40 * speedMps, 0);
        });
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 15, 30})
    void aBoatThatCallsAtATurbineIsShownAsSheLeaves(double offM) {
        assertForEachSeed(_ -> {
            maskFarm();
            desk.play(0, 320, second -> {
                double eastM = -150 + 3 * Math.min(second, 120);
                double northM = offM + 4 * Math.max(0, second - 240);
                if (second % 2 == 0) {
                    plot("radar", 0.9, 210, 0);
                    plot("radar", Math.hypot(eastM - 210, northM) < 25 ? 0 : 0.9, eastM, northM);
                }
            });
            return isShown(210, offM + 4 * 78);
        });
    }

    @ParameterizedTest
    @CsvSource({"5,50", "8,50", "8,30", "5,20"})
    void aBoatThatClosesAMaskedRoadAndRunsAlongItStaysOnTheScreen(double speedMps, double offM) {
        assertForEachSeed(seed -> {
            maskRoad();
            int turnS = 70 + seed % 10;
            desk.play(0, 160, second -> {
                if (second % 2 == 0) {
                    cars(second);
                    plot(
                            "radar",
                            0.9,
                            speedMps * Math.max(0, second - turnS),
                            -offM - speedMps * Math.max(0, turnS - second));
                }
            });
            return isShown(speedMps * (158 - turnS), -offM);
        });
    }

    @ParameterizedTest
    @ValueSource(doubles = {30, 60})
    void noCarDrivesOffWithAPersonOverboard(double offM) {
        assertForEachSeed(seed -> {
            maskRoad();
            desk.play(0, 90, second -> {
                if (second % 2 == 0) {
                    cars(second);
                }
                if (second - seed % 10 > 40 && second - seed % 10 < 44) {
                    desk.report("camera", 0, -offM);
                    desk.stateError(15);
                    desk.signal(Emergency.MAN_OVERBOARD);
                }
            });
            return !desk.alarms().isEmpty() && desk.alarms().stream().allMatch(row -> desk.missM(row, 0, -offM) < 60);
        });
    }

    /** She gives no echo. One that is in distress falls silent after three fixes. */
    @ParameterizedTest
    @CsvSource({"30,true,false", "60,true,false", "30,false,false", "30,true,true", "30,false,true"})
    void noCarDrawsAShipAtRestAlongTheRoad(double offM, boolean isMasked, boolean isInDistress) {
        assertForEachSeed(seed -> {
            if (isMasked) {
                maskRoad();
            }
            desk.play(0, 330, second -> {
                if (second % 2 == 0) {
                    cars(second);
                }
                int sinceS = second - 40 - seed % 10;
                if (isInDistress ? sinceS >= 0 && sinceS <= 20 && sinceS % 10 == 0 : sinceS % 180 == 0) {
                    desk.fix("ais", SHIP, 0, -offM, 0, 0);
                    desk.stateError(10);
                    desk.signal(isInDistress ? Emergency.DISTRESS : Emergency.NONE);
                }
            });
            List<Integer> named = shownRows().stream()
                    .filter(row -> desk.picture.rows().identity(row) == Identity.keyOf(SHIP))
                    .toList();
            return named.size() == 1 && desk.missM(named.getFirst(), 0, -offM) < 60;
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRoadThatIsMaskedWhileItsCarsAreShownShowsEverFewer(boolean hasOutage) {
        assertForEachSeed(_ -> {
            IntConsumer radar = second -> {
                if (second % 2 == 0) {
                    cars(second);
                }
            };
            desk.play(0, 30, radar);
            maskRoad();
            desk.play(30, 60, radar);
            desk.failOver(hasOutage ? 40_000 : 0);
            desk.play(hasOutage ? 100 : 60, 700, radar);
            return shownRows().size() <= mostCarsLeft;
        });
    }

    @KnownBug("mask-misjudges-a-track-in-a-crowd")
    @Test
    void itEmptiesAltogether() {
        mostCarsLeft = 0;
        aRoadThatIsMaskedWhileItsCarsAreShownShowsEverFewer(false);
    }

    @KnownBug("mask-misjudges-a-track-in-a-crowd")
    @Test
    void notOneBoatInAThousandIsLostToACar() {
        seeds = 1_000;
        aBoatThatClosesAMaskedRoadAndRunsAlongItStaysOnTheScreen(11, 30);
    }

    @KnownBug("car-with-no-track-draws-a-resting-ship")
    @Test
    void notOneShipInAThousandIsDrawnAlong() {
        seeds = 1_000;
        noCarDrawsAShipAtRestAlongTheRoad(10, false, false);
    }

    private void assertForEachSeed(IntPredicate holds) {
        for (int seed = 0; seed < seeds; seed++) {
            desk = new Desk(LAT_E7, LON_E7, 2, (_, lonE7) -> lonE7 < EDGE_E7 ? 0 : 1);
            random = new Random(seed * 7_919L);
            assertThat(holds.test(seed)).as("seed %d", seed).isTrue();
        }
    }

    private void maskFarm() {
        desk.isMasked = (_, at) -> at.lonE7 > LON_E7;
    }

    private void maskRoad() {
        desk.isMasked = (_, at) -> Math.abs(offsetOf(at).north) < 80;
    }

    /** Ten drive each way, and a new one comes for each that leaves. */
    private void cars(int second) {
        for (int car = 0; car < 10; car++) {
            plot("radar", 0.9, (300.0 * car + 12 * second) % (2 * ROAD_M) - ROAD_M, -3);
            plot("radar", 0.9, ROAD_M - (300.0 * car + 16 * second) % (2 * ROAD_M), 3);
        }
    }

    private void takeOverIf(boolean isDue) {
        if (isDue) {
            desk.failOver(0);
        }
    }

    private void plot(String sensor, double chance, double eastM, double northM) {
        if (random.nextDouble() < chance) {
            desk.report(sensor, eastM + 10 * random.nextGaussian(), northM + 10 * random.nextGaussian());
            desk.stateError(10);
        }
    }

    private boolean isShown(double eastM, double northM) {
        return shownRows().stream().anyMatch(row -> desk.missM(row, eastM, northM) < 60);
    }

    private List<Integer> shownRows() {
        TrackRows rows = desk.picture.rows();
        return IntStream.range(0, rows.size()).filter(rows::isOnScreen).boxed().toList();
    }

    private static Offset offsetOf(Position at) {
        return new Offset().between(LAT_E7, LON_E7, at.latE7, at.lonE7);
    }
}
