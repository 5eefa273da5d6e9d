package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Emergency;
import harborwatch.testing.KnownBug;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The shard west of the origin stops. A third begins 2.2 km to the east. */
class StoppedShardTest {
    private static final int STOPS_S = 40;
    private static final int NONE = -1;

    private final Desk desk = new Desk(0, 0, 3, (_, lonE7) -> lonE7 < 0 ? 0 : lonE7 < 200_000 ? 1 : 2);
    private final Random random = new Random(1);

    @ParameterizedTest(name = "{0} m/s, fixes every {1} s, plots every {2} s, crosses {3} s into a stop of {4} s")
    @CsvSource({
        "15,1,0,6,40",
        "8,10,0,2,60",
        "8,30,0,50,200",
        "8,10,3,20,90",
        "8,0,3,1,20",
        "8,0,3,6,28",
        "2,0,2,30,120",
        "15,0,2,100,400",
        "200,1,0,10,60",
        "200,0,4,10,60",
        "200,1,4,5,20",
        "5,2,2,1,8"
    })
    void aCraftThatLeavesIsLiveOnceAndStaysOnTheScreen(float speedMps, int fixS, int scanS, int crossesS, int lastsS) {
        int backS = STOPS_S + lastsS;
        int[] twiceS = {0};
        desk.play(0, backS + 70, second -> {
            stopUntil(backS, second);
            double eastM = speedMps * (second - STOPS_S - crossesS);
            if (second > STOPS_S + crossesS + 15 + fixS + 4 * scanS) {
                assertThat(Stream.concat(desk.liveRows().stream(), desk.unconfirmedRows().stream()))
                        .as("on the screen at %d s", second)
                        .anyMatch(row -> desk.missM(row, eastM, 0) < 100 + speedMps * (Math.max(fixS, scanS) + 1));
            }
            twiceS[0] += desk.liveRows().size() > 1 ? 1 : 0;
            if (second == backS - 3) {
                desk.failOverOnly(1, 0);
                desk.failOverOnly(2, 0);
            }
            if (fixS > 0 && second % fixS == 0) {
                desk.fix("ais", speedMps > 50 ? "icao:4600aa" : "mmsi:240000123", eastM, 0, speedMps, 90);
            }
            if (scanS > 0 && second % scanS == 0) {
                desk.report("radar", eastM + 8 * random.nextGaussian(), 8 * random.nextGaussian());
                desk.stateError(8);
            }
        });

        assertThat(twiceS[0]).isLessThan(4);
        assertThat(desk.liveRows()).hasSize(1);
        assertThat(desk.missM(desk.liveRows().getFirst(), speedMps * (lastsS + 70 - crossesS), 0))
                .isLessThan(100 + speedMps * (Math.max(fixS, scanS) + 1));
    }

    @Test
    void norIsItLiveTwiceIfTheTrackOfALostBoatCarriesItOn() {
        playAStop(second -> {
            if (second < STOPS_S + 5) {
                desk.report("radar", 90, 70);
                desk.stateError(8);
            }
            desk.report("radar", 8.0 * (second - STOPS_S - 12), 0);
            desk.stateError(8);
            if (second == STOPS_S + 30) {
                desk.failOverOnly(1, 0);
            }
        });

        assertThat(desk.everLive).hasSize(2);
        assertThat(desk.liveRows()).hasSize(1);
        assertThat(desk.unconfirmedRows()).hasSize(1);
    }

    @ParameterizedTest(name = "from {0} m at {1} m/s")
    @CsvSource({"1000,-8", "400,0", "3000,8"})
    void oneThatCannotHaveComeFromThereIsLive(double fromM, float speedMps) {
        playAStop(second -> {
            if (second >= STOPS_S + 20) {
                double eastM = fromM + speedMps * (second - STOPS_S - 20);
                desk.fix("ais", "mmsi:240000123", eastM, 0, Math.abs(speedMps), speedMps < 0 ? 270 : 90);
                desk.stateError(5);
                desk.report("radar", eastM, 2_000);
                desk.stateError(10);
            }
        });

        assertThat(desk.liveRows()).hasSize(2);
    }

    @Test
    void soIsOneThatHadLeftBefore() {
        playAStop(second -> desk.fix("ais", "mmsi:240000123", 5.0 * (second - 25), 0, 5, 90));

        assertThat(desk.hides).isZero();
        assertThat(desk.liveRows()).hasSize(1);
    }

    @Test
    void andACasualtyThatComesOut() {
        playAStop(second -> {
            if (second > STOPS_S + 10) {
                desk.fix("ais", "mmsi:240000123", 5.0 * (second - STOPS_S - 10), 0, 5, 90);
                desk.signal(Emergency.SART);
            }
        });

        assertThat(desk.liveRows()).hasSize(1);
    }

    @Test
    @KnownBug("stopped-shard-still-doubles-some")
    void aCasualtyThatTheStoppedShardHadIsLiveOnce() {
        playAStop(second -> {
            desk.fix("ais", "mmsi:240000123", 5.0 * (second - STOPS_S - 10), 0, 5, 90);
            desk.signal(Emergency.SART);
        });

        assertThat(desk.liveRows()).hasSize(1);
    }

    private void playAStop(IntConsumer sensors) {
        desk.play(0, STOPS_S + 45, second -> {
            stopUntil(Integer.MAX_VALUE, second);
            sensors.accept(second);
        });
    }

    private void stopUntil(int backS, int second) {
        desk.down = second >= STOPS_S && second < backS ? 0 : NONE;
        if (second == backS) {
            desk.failOverOnly(0, 1_000L * (backS - STOPS_S));
        }
    }
}
