package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Emergency;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RoughFixesTest {
    private static final String SHIP = "mmsi:240000001";

    @ParameterizedTest
    @CsvSource({"10,300,0,false", "10,1000,0,true", "180,300,0,false", "180,1000,0,true", "10,300,300,false"})
    void aShipAtRestStaysAtItsSharpFixes(int sharpEveryS, float roughM, int takeoverS, boolean signals) {
        var desk = new Desk();
        var random = new SplittableRandom(1);
        desk.play(0, 900, second -> {
            if (second == takeoverS) {
                desk.failOver(0);
            }
            if (second % sharpEveryS == 2) {
                desk.fix("ais", SHIP, 3 * random.nextGaussian(), 3 * random.nextGaussian(), 0, 90);
                desk.stateError(10);
            }
            if (second >= 60 && second % 5 == 0) {
                desk.report("rough", roughM / 3 * random.nextGaussian(), roughM + roughM / 3 * random.nextGaussian());
                desk.name(SHIP);
                desk.stateError(roughM);
                desk.signal(signals ? Emergency.DISTRESS : Emergency.NONE);
            }
            if (second > 5) {
                assertThat(desk.liveRows())
                        .as("second %d", second)
                        .singleElement()
                        .matches(row -> desk.missM(row, 0, 0) < 100);
            }
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 180})
    void roughFixesFollowAShipThatLeavesWithoutItsSharpOnes(int sharpEveryS) {
        var desk = new Desk();
        var random = new SplittableRandom(1);
        desk.play(0, 900, second -> {
            if (second % sharpEveryS == 2 && second < 400) {
                desk.fix("ais", SHIP, 0, 0, 0, 90);
                desk.stateError(10);
            }
            if (second >= 60 && second % 5 == 0) {
                desk.report("rough", 4 * Math.max(0, second - 400) + 100 * random.nextGaussian(), 0);
                desk.name(SHIP);
                desk.stateError(100);
            }
        });

        assertThat(desk.liveRows()).singleElement().matches(row -> desk.missM(row, 1_980, 0) < 200);
    }
}
