package harborwatch.checker.worlds;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.checker.worlds.Verdict.Symptom;
import harborwatch.simulator.small.Recipe;
import harborwatch.testing.KnownBug;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TakeoverWorldsTest {
    @ParameterizedTest
    @CsvSource({
        "113,craft-2 receiver-0 wrong-velocity",
        "393,craft-0 late-relay receiver-0 relay speed-changes wrong-velocity",
        "5404,craft-0 craft-2 lost-fixes receiver-0 receiver-1 shared-identity speed-changes"
    })
    void aTakeoverNeitherTrustsAFalseVelocityAgainNorDoubtsANamesake(long seed, String names) {
        Verdict verdict = new WorldRun(Recipe.only(seed, Set.of(names.split(" "))), Variant.TAKEOVER).judge();

        assertThat(verdict.shows(Symptom.DIFFERS)).as("%s", verdict).isFalse();
    }

    @Test
    void aBoatThatHasLeftItsRadarsCoverIsLiveWithOrWithoutATakeover() {
        Set<String> names = Set.of(
                "craft-0", "craft-2", "radar-0", "receiver-0", "shared-identity", "short-range", "speed-changes");

        assertThat(new WorldRun(Recipe.only(5_306, names), Variant.TAKEOVER)
                        .judge()
                        .breaches())
                .isEmpty();
    }

    @Test
    void aWorldLooksTheSameAfterATakeover() {
        assertThat(LongStream.of(84, 113, 243, 393, 5_380, 5_510, 5_569, 5_633, 5_694))
                .noneMatch(seed ->
                        new WorldRun(Recipe.of(seed), Variant.TAKEOVER).judge().shows(Symptom.DIFFERS));
    }

    @KnownBug("takeover-changes-some-small-worlds")
    @Test
    void soDoesOneInWhichACallIsClose() {
        assertThat(LongStream.of(5_005, 5_129, 5_306, 5_309, 5_380, 5_487, 5_816, 5_926))
                .noneMatch(seed ->
                        new WorldRun(Recipe.of(seed), Variant.TAKEOVER).judge().shows(Symptom.DIFFERS));
    }
}
