package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SensorMixTest {
    private static final int MIXES = 400;

    /** Kept in place of the mix, whose trackers take megabytes. */
    private record Outcome(String mix, int longestDoubleS, double shownShare) {}

    /** The mixes that still break the promise mostly have a sensor that is 100 m off and does not say so. */
    @Test
    void fewMixesOfSensorsShowAnObjectTwice() {
        List<Outcome> mixes = LongStream.range(5_000, 5_000 + MIXES)
                .mapToObj(seed -> new SensorMix(seed).play())
                .map(mix -> new Outcome(mix.toString(), mix.longestDoubleS, mix.shownShare))
                .toList();

        assertThat(mixes.stream().filter(mix -> mix.longestDoubleS > 10)).hasSizeLessThan(MIXES / 50);
        assertThat(mixes.stream().mapToDouble(mix -> mix.shownShare).sum()).isGreaterThan(0.97 * MIXES);
    }
}
