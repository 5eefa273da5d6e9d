package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Identity;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A new worker asks as much of a lone fix as the old one did, though the radar has yet to be heard again. */
class WildFixAfterTakeoverTest {
    private static final String STRANGER = "mmsi:240000999";

    @ParameterizedTest(name = "at {0} m/s, {1} m from the watched ships, after {2} ms down")
    @CsvSource({"3,1500,2000,false", "0,1500,2000,false", "3,4000,20000,false", "3,40000,2000,true", "0,40000,0,true"})
    void aLoneFixIsLiveOnlyWhereNoRadarWouldHaveSeenItsShip(float speedMps, int offM, int downMs, boolean isLive) {
        var desk = new Desk();
        var random = new SplittableRandom(1);
        desk.play(0, 90, second -> {
            for (int ship = 0; ship < 6; ship++) {
                desk.report("radar", 3 * second + 8 * random.nextGaussian(), -400 * ship + 8 * random.nextGaussian());
                if (ship > 0 && second % 5 == ship % 5) {
                    desk.fix("ais", "mmsi:24000000" + ship, 3 * second, -400 * ship, 3, 90);
                }
            }
        });
        desk.failOver(downMs);

        desk.fix("ais", STRANGER, 270, offM, speedMps, 90);
        desk.play(0, 5, _ -> {});

        assertThat(isLive ? desk.liveRows() : desk.unconfirmedRows())
                .anyMatch(row -> desk.picture.rows().identity(row) == Identity.keyOf(STRANGER));
    }
}
