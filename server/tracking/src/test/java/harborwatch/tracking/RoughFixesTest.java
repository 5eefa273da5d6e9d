package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.testing.KnownBug;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RoughFixesTest {
    private static final String SHIP = "mmsi:240000001";

    @Test
    @KnownBug("rough-sensor-drags-ship-at-rest")
    void aShipAtRestStaysAtItsSharpFixes() {
        var desk = new Desk();
        var random = new SplittableRandom(1);
        desk.play(0, 600, second -> {
            if (second % 10 == 2) {
                desk.fix("ais", SHIP, 3 * random.nextGaussian(), 3 * random.nextGaussian(), 0, 90);
                desk.stateError(10);
            }
            if (second >= 60 && second % 5 == 0) {
                desk.report("rough", 100 * random.nextGaussian(), 300 + 100 * random.nextGaussian());
                desk.name(SHIP);
                desk.stateError(300);
            }
            assertThat(desk.liveRows()).as("second %d", second).allMatch(row -> desk.missM(row, 0, 0) < 100);
        });
    }
}
