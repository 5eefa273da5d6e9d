package harborwatch.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BboxTest {
    @Test
    void westBeyondEastCrossesTheAntimeridian() {
        Bbox box = Bbox.parse("170, -10, -170, 10");
        assertThat(box.contains(0, Degrees.toE7(179))).isTrue();
        assertThat(box.contains(0, Degrees.toE7(-170))).isTrue();
        assertThat(box.contains(0, 0)).isFalse();
        assertThat(box.intersects(Bbox.parse("-175,0,-100,1"))).isTrue();
        assertThat(box.intersects(Bbox.WORLD)).isTrue();
        assertThat(box.intersects(Bbox.parse("-160,0,160,1"))).isFalse();
        assertThat(box.intersects(Bbox.parse("171,11,172,12"))).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "1,2,3", "1,2,3,x", "1,2,3,NaN", "181,0,0,0", "0,5,1,4"})
    void refusesWhatIsNoBox(String text) {
        assertThatThrownBy(() -> Bbox.parse(text))
                .isInstanceOf(FormatException.class)
                .hasMessageContaining("bbox");
    }

    @Test
    void thePartWithinAnotherBoxHasAllThatTheyShareAndNothingOutsideThatOne() {
        var random = new Random(1);
        Supplier<Bbox> any = () -> Bbox.ofDegrees(
                random.nextInt(-6, 7) * 30,
                random.nextInt(-3, 1) * 30,
                random.nextInt(-6, 7) * 30,
                random.nextInt(4) * 30);
        for (int pair = 0; pair < 5_000; pair++) {
            Bbox asked = any.get();
            Bbox limit = any.get();
            for (int place = 0; place < 20; place++) {
                int lat = Degrees.toE7(random.nextDouble(-90, 90));
                int lon = Degrees.toE7(random.nextDouble(-180, 180));
                if (asked.contains(lat, lon) || !limit.contains(lat, lon)) {
                    assertThat(asked.within(limit).contains(lat, lon))
                            .as("%s within %s", asked, limit)
                            .isEqualTo(limit.contains(lat, lon));
                }
            }
        }
    }
}
