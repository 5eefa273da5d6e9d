package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.IntSummaryStatistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One ship under way, among five others that the same receiver passes on at once. */
class SteadilyLateShipTest {
    private static final int SHIPS = 6;

    @Test
    void sheIsLiveIfHerFixesArePrompt() {
        assertThat(liveShips(0, 2)).isEqualTo(SHIPS);
    }

    @ParameterizedTest
    @CsvSource({"6, 2", "10, 2", "25, 2", "6, 10", "25, 10"})
    void soSheIsIfEachIsLate(int lateS, int everyS) {
        assertThat(liveShips(lateS, everyS)).isEqualTo(SHIPS);
    }

    /** The fewest from the fortieth second on. */
    private static int liveShips(int lateS, int everyS) {
        var desk = new Desk();
        var counts = new IntSummaryStatistics();
        desk.play(0, 200, second -> {
            if (second >= 40) {
                counts.accept(desk.liveRows().size());
            }
            for (int ship = 0; second % everyS == 0 && ship < SHIPS; ship++) {
                int ageS = ship == SHIPS - 1 ? lateS : 0;
                desk.fix("ais", "mmsi:24000000" + ship, 8 * (second - ageS), 3_000 * ship, 8, 90);
                desk.backdate(1_000L * ageS);
            }
        });
        assertThat(counts.getMax()).isLessThanOrEqualTo(SHIPS);
        return counts.getMin();
    }
}
