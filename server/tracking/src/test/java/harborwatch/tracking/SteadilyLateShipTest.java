package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.testing.KnownBug;
import org.junit.jupiter.api.Test;

/** One ship under way, among five others that the same receiver passes on at once. */
class SteadilyLateShipTest {
    private static final int SHIPS = 6;

    @Test
    void sheIsLiveIfHerFixesArePrompt() {
        assertThat(liveShips(0)).isEqualTo(SHIPS);
    }

    @KnownBug("steadily-late-ship-is-never-shown")
    @Test
    void soSheIsIfEachIsTenSecondsLate() {
        assertThat(liveShips(10)).isEqualTo(SHIPS);
    }

    private static int liveShips(int lateS) {
        var desk = new Desk();
        desk.play(0, 90, second -> {
            for (int ship = 0; second % 2 == 0 && ship < SHIPS; ship++) {
                int ageS = ship == SHIPS - 1 ? lateS : 0;
                desk.fix("ais", "mmsi:24000000" + ship, 8 * (second - ageS), 3_000 * ship, 8, 90);
                desk.backdate(1_000L * ageS);
            }
        });
        return desk.liveRows().size();
    }
}
