package harborwatch.checker.worlds;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.checker.worlds.Verdict.Symptom;
import harborwatch.simulator.small.Recipe;
import harborwatch.testing.KnownBug;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TakeoverWorldsTest {
    @KnownBug("takeover-changes-some-small-worlds")
    @Test
    void aWorldLooksTheSameAfterATakeover() {
        assertThat(LongStream.of(84, 113, 243, 393))
                .noneMatch(seed ->
                        new WorldRun(Recipe.of(seed), Variant.TAKEOVER).judge().shows(Symptom.DIFFERS));
    }
}
