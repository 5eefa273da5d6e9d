package harborwatch.checker.worlds;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.checker.worlds.Verdict.Symptom;
import harborwatch.simulator.small.Recipe;
import org.junit.jupiter.api.Test;

/** {@code harbor-watch worlds --worlds 300 --shrink 10} tells what has gone wrong. */
class SmallWorldsTest {
    private static final int THREADS = 2;

    @Test
    void fewWorldsBreakAnInvariant() {
        var survey = new Survey(1, 300, Recipe::of, Variant.PLAIN, THREADS);

        assertThat(survey.worldsThatShow(Symptom.CRASH)).as("%s", survey).isZero();
        assertThat(survey.brokenWorlds()).as("%s", survey).isLessThanOrEqualTo(140);
        // Showing every plot, and vouching for none, would keep the invariants too.
        assertThat(survey.liveShare()).as("%s", survey).isGreaterThan(0.9);
        assertThat(survey.surplusShare()).as("%s", survey).isLessThan(0.15);
    }
}
