package harborwatch.checker.worlds;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import harborwatch.checker.worlds.Verdict.Symptom;
import harborwatch.simulator.small.Recipe;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code harbor-watch worlds --worlds 300 --shrink 10} tells what has gone wrong. */
class SmallWorldsTest {
    private static final int THREADS = 2;

    @Test
    void fewWorldsBreakAnInvariant() {
        var survey = new Survey(1, 300, Recipe::of, Variant.PLAIN, THREADS);

        assertThat(survey.worldsThatShow(Symptom.CRASH)).as("%s", survey).isZero();
        assertThat(survey.brokenWorlds()).as("%s", survey).isLessThanOrEqualTo(16);
        // Showing every plot, and vouching for none, would keep the invariants too.
        assertThat(survey.liveShare()).as("%s", survey).isGreaterThan(0.96);
        assertThat(survey.surplusShare()).as("%s", survey).isLessThan(0.055);
        for (Failure failure : survey.failures(1, EnumSet.allOf(Symptom.class))) {
            Recipe least = failure.recipe();
            assertThat(least.names())
                    .allMatch(
                            name -> !new WorldRun(
                                            Recipe.only(least.seed(), Sets.difference(least.names(), Set.of(name))),
                                            Variant.PLAIN)
                                    .judge()
                                    .shows(failure.breach().symptom()),
                            "needed for " + failure);
        }
    }

    @Test
    void aTakeoverLeavesANamelessAircraftThatTurnsLive() {
        Recipe recipe = Recipe.only(605, Set.of("craft-0", "radar-0", "radar-2", "round-errors", "turns"));

        assertThat(new WorldRun(recipe, Variant.TAKEOVER).judge().shows(Symptom.DIFFERS))
                .isFalse();
    }

    /** Other tiles, other steps, or more tracks in the round of reviews can each tip a close call. */
    @ParameterizedTest
    @CsvSource({"LATER,0", "RENAMED,0", "STRANGERS,0", "MOVED,1", "CLUSTER,3"})
    void whatShouldMakeNoDifferenceMakesNextToNone(Variant variant, int mostThatDiffer) {
        var survey = new Survey(1, 40, Recipe::of, variant, THREADS);

        assertThat(survey.worldsThatShow(Symptom.CRASH)).as("%s", survey).isZero();
        assertThat(survey.worldsThatShow(Symptom.DIFFERS)).as("%s", survey).isLessThanOrEqualTo(mostThatDiffer);
    }

    @ParameterizedTest
    @CsvSource({"64", "466"})
    void aTakeoverLeavesANamelessAircraftAsItWas(long seed) {
        assertThat(new WorldRun(Recipe.of(seed), Variant.TAKEOVER).judge().shows(Symptom.DIFFERS))
                .isFalse();
    }

    @Test
    void leavingOutOneCraftChangesNoReportOfAnother() {
        var whole = new WorldRun(Recipe.without(1, List.of("merged-plots")), Variant.PLAIN);
        var less = new WorldRun(Recipe.without(1, List.of("merged-plots", "craft-0")), Variant.PLAIN);

        assertThat(placesOf("craft-1", less)).isNotEmpty().isEqualTo(placesOf("craft-1", whole));
        assertThat(placesOf("craft-0", less)).isEmpty();
    }

    private static List<Integer> placesOf(String craft, WorldRun run) {
        return run.world().sightings().stream()
                .filter(one -> one.body() != null && one.body().name().equals(craft))
                .map(one -> run.world().rows().latE7[one.row()])
                .toList();
    }
}
