package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SensorMixTest {
    private static final int MIXES = 400;

    /** The mixes that still break the promise mostly have a sensor that is 100 m off and does not say so. */
    @Test
    void fewMixesOfSensorsShowAnObjectTwice() {
        List<SensorMix> mixes = LongStream.range(5_000, 5_000 + MIXES)
                .mapToObj(seed -> new SensorMix(seed).play())
                .toList();

        assertThat(mixes.stream().filter(mix -> mix.longestDoubleS > 10)).hasSizeLessThan(MIXES / 50);
        assertThat(mixes.stream().mapToDouble(mix -> mix.shownShare).sum()).isGreaterThan(0.97 * MIXES);
    }
}
