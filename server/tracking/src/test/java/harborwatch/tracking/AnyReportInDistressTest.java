package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Correction.Action;
import harborwatch.model.Emergency;
import harborwatch.model.Observations;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * One ship is reported in every way that the tracker can dispose of, as it crosses from one tracker to another. Whichever
 * single report signals distress, there is one alarm, at the ship or the report, and takeovers do not lose it.
 */
class AnyReportInDistressTest {
    private static final String SHIP = "mmsi:240000001";
    private static final float SPEED_MPS = 8;
    private static final int CROSSING_S = 50;
    private static final int ORIGIN_LON_E7 = 232_000_000;

    enum Way {
        FIX,
        SECOND_RECEPTION,
        LATE_FIX,
        FIX_FROM_A_FAST_CLOCK,
        RELAYED_FIX,
        CALL_WITH_AN_OLD_POSITION,
        ROUGH_CALL,
        PLOT,
        LATE_PLOT,
        PLOT_OF_A_FAST_CAMERA,
        ROUGH_PLOT,
        FALSE_PLOT,
        FIX_OF_AN_ENDED_TRACK,
        PLOT_OF_AN_ENDED_TRACK
    }

    private Desk desk = new Desk();
    private Random random = new Random(0);
    private double lastEastM;
    private double lastNorthM;
    private double reportedEastM;
    private double reportedNorthM;

    @ParameterizedTest
    @EnumSource
    void raisesOneAlarmThatHolds(Way way) {
        for (int seed = 0; seed < 30; seed++) {
            random = new Random(seed * 7919L);
            desk = new Desk(391_000_000, ORIGIN_LON_E7, 2, (_, lonE7) -> lonE7 < ORIGIN_LON_E7 ? 0 : 1);
            int signalS = 2 * (16 + seed / 2);
            int takeoverS = seed % 2 == 0 ? signalS + random.nextInt(-3, 4) : signalS + random.nextInt(4, 30);
            for (int second = 0; second < signalS + 60; second++) {
                if (second == takeoverS) {
                    desk.failOver(0);
                }
                if (second == signalS - 8 && way.name().endsWith("ENDED_TRACK")) {
                    desk.correct(
                            Action.END, desk.picture.rows().id(desk.liveRows().getFirst()), 0, null);
                }
                playSecond(second, second == signalS ? way : null);
                if (second >= signalS + 2) {
                    assertThat(desk.alarms())
                            .as("seed %d, second %d", seed, second)
                            .hasSize(1);
                    int alarm = desk.alarms().getFirst();
                    assertThat(Math.min(
                                    desk.missM(alarm, eastM(second), 0),
                                    desk.missM(alarm, reportedEastM, reportedNorthM)))
                            .as("seed %d, second %d", seed, second)
                            .isLessThan(way == Way.ROUGH_PLOT ? 450 : 60);
                }
            }
            desk.assertAllApplied();
        }
    }

    private void playSecond(int second, @Nullable Way signalling) {
        if (second % 2 == 0) {
            fix("ais", second);
            signalIf(signalling == Way.FIX || signalling == Way.FIX_OF_AN_ENDED_TRACK);
            plot("radar", second, 10);
            signalIf(signalling == Way.PLOT || signalling == Way.PLOT_OF_AN_ENDED_TRACK);
            plot("far-radar", second, 150);
            signalIf(signalling == Way.ROUGH_PLOT);
        }
        for (int frame = 0; frame < 10; frame++) {
            plot("camera", second + frame / 10.0, 4);
            signalIf(frame == 3 && signalling == Way.PLOT_OF_A_FAST_CAMERA);
            if (frame == 2 && second % 2 == 0) {
                fix("second-ais", second);
                signalIf(signalling == Way.SECOND_RECEPTION);
            }
            if (frame == 5 && signalling != null) {
                sendAside(signalling, second + 0.5);
            }
            desk.step(100);
        }
    }

    private void sendAside(Way way, double second) {
        int ageS = random.nextInt(3, 29);
        switch (way) {
            case LATE_FIX -> {
                fix("slow-ais", second - ageS);
                desk.backdate(1000L * ageS);
            }
            case FIX_FROM_A_FAST_CLOCK -> {
                fix("fast-ais", second);
                desk.backdate(-3_000);
            }
            case RELAYED_FIX -> fix("relay", second - 0.5 - 2 * (ageS / 2 + 1));
            case CALL_WITH_AN_OLD_POSITION -> {
                report("dsc", eastM(second - 4 * ageS), 0);
                desk.name(SHIP);
            }
            case ROUGH_CALL -> {
                report("dsc", eastM(second) + 300, 400);
                desk.name(SHIP);
                desk.stateError(500);
            }
            case LATE_PLOT -> {
                plot("slow-radar", second - ageS, 10);
                desk.backdate(1000L * ageS);
            }
            case FALSE_PLOT -> report("radar", eastM(second) + 100, 700);
            default -> {
                return;
            }
        }
        signalIf(true);
    }

    private static double eastM(double second) {
        return SPEED_MPS * (second - CROSSING_S);
    }

    private void fix(String sensor, double second) {
        Observations rows = report(sensor, eastM(second), 0);
        desk.name(SHIP);
        rows.speedMps[rows.size() - 1] = SPEED_MPS;
        rows.courseDeg[rows.size() - 1] = 90;
        desk.stateError(5);
    }

    private void plot(String sensor, double second, float errorM) {
        report(sensor, eastM(second) + errorM * random.nextGaussian(), errorM * random.nextGaussian());
        desk.stateError(errorM);
    }

    private Observations report(String sensor, double eastM, double northM) {
        lastEastM = eastM;
        lastNorthM = northM;
        return desk.report(sensor, eastM, northM);
    }

    private void signalIf(boolean signals) {
        if (signals) {
            desk.signal(Emergency.DISTRESS);
            reportedEastM = lastEastM;
            reportedNorthM = lastNorthM;
        }
    }
}
