package harborwatch.clustersim;

import static harborwatch.clustersim.CallLedger.DOUBLED;
import static harborwatch.clustersim.CallLedger.ENDED;
import static harborwatch.clustersim.CallLedger.HIDDEN;
import static harborwatch.clustersim.CallLedger.MOVED;
import static harborwatch.clustersim.CallLedger.REVIVED;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code -Dseed=N -Dseeds=1} replays one seed. A larger count searches further. */
final class CrowdedRescueTest {
    private static final long MOST_SEEDS_FOR_A_BUG = 60;

    /** A mistake, as a change to one piece of a class of the alerts. */
    enum PlantedBug {
        CLOSES_WHAT_LOOKS_ALIKE("Ending", "closedKeys.containsAll(called.made.keys())", "true", ENDED),
        CANCELS_AN_OFFICERS_CALL("Canceller", "if (called.isOfficers() &&", "if (false &&", ENDED),
        SHOWS_THE_FIRST_WORDS("Case", "before != null && gravity <= wordsGravity", "before != null", HIDDEN),
        JOINS_IN_SILENCE(
                "Calls",
                "current.alert.doubt = null;\n            current.soundAgain(nowMs);\n        }\n        return join",
                "}\n        return join",
                HIDDEN),
        FORGETS_THE_NAMED_TRACK("KeySearch", "one.sought == null ? 0 : one.sought.id", "0", MOVED),
        SEEKS_NO_TWIN("Watch", "casualties.unite(keySearch.twinsOf(one), fleet, nowMs);", "", DOUBLED),
        FORGETS_A_CLOSE(
                "Calls",
                "return Ruling.standing(resent);",
                "return resent.stands() ? Ruling.standing(resent) : raiser.raise(signal, call.track, call.source, fleet, nowMs);",
                REVIVED);

        private final String file;
        private final String right;
        private final String wrong;
        private final String broken;

        PlantedBug(String file, String right, String wrong, String broken) {
            this.file = file;
            this.right = right;
            this.wrong = wrong;
            this.broken = broken;
        }
    }

    static LongStream seeds() {
        long first = Long.getLong("seed", 1);
        return LongStream.range(first, first + Long.getLong("seeds", 20));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyCallStaysAsItWasMadeUntilItIsClosed(long seed) {
        CrowdedRescue.run(seed);
    }

    @Test
    void noneLapsesInALongCalm() {
        CrowdedRescue.runLong(1);
    }

    @ParameterizedTest
    @EnumSource
    void findsAPlantedBug(PlantedBug bug, @TempDir Path folder) throws Exception {
        var mutant =
                new Mutant("alerts/" + bug.file + ".java", bug.right, bug.wrong, folder, CrowdedRescue.class, "run");

        assertThat(LongStream.rangeClosed(1, MOST_SEEDS_FOR_A_BUG)
                        .mapToObj(mutant::failure)
                        .filter(failure -> !failure.isEmpty())
                        .findFirst())
                .hasValueSatisfying(failure -> assertThat(failure).startsWith(bug.broken));
    }
}
