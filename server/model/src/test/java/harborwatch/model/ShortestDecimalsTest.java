package harborwatch.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ShortestDecimalsTest {
    @Test
    void floatsAndDegreesAreWrittenAsTheJdkWritesThem() {
        var random = new Random(1);
        var out = new JsonBytes();
        for (int round = 0; round < 200_000; round++) {
            int whole = random.nextInt() >> random.nextInt(Integer.SIZE);
            float value = whole / (float) Math.pow(10, random.nextInt(4));
            assertThat(new String(out.putFloat(value).put(' ').putDegrees(whole).take(), StandardCharsets.UTF_8))
                    .isEqualTo(value + " " + Degrees.fromE7(whole));
        }
    }
}
