package harborwatch.stream.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.api.Test;

class SieveTest {
    @Test
    void ofTwoItemsThatFailOnlyTogetherOneIsGivenUp() {
        BitSet sound = Sieve.soundOf(20_000, tried -> !(tried.get(7) && tried.get(15_000)));

        assertThat(sound.cardinality()).isEqualTo(19_999);
        assertThat(sound.get(15_000)).isFalse();
    }

    @Test
    void anItemThatFailsAloneAndAPairAreBothFound() {
        BitSet sound = Sieve.soundOf(20_000, tried -> !tried.get(300) && !(tried.get(7) && tried.get(15_000)));

        assertThat(sound.cardinality()).isEqualTo(19_998);
        assertThat(sound.get(300) || sound.get(15_000)).isFalse();
    }
}
