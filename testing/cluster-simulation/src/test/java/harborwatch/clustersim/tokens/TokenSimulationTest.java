package harborwatch.clustersim.tokens;

import static harborwatch.clustersim.tokens.TokenSimulation.MOST_NODES_SUFFICE;
import static harborwatch.clustersim.tokens.TokenSimulation.REVOCATION_IS_FINAL;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.clustersim.Mutant;
import harborwatch.clustersim.tokens.TokenSimulation.Tally;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code -Dseed=N -Dseeds=1} replays one seed. A larger count searches further. */
class TokenSimulationTest {
    private static final long FIRST_SEED = Long.getLong("seed", 1);
    private static final long SEEDS = Long.getLong("seeds", 80);
    private static final long MOST_SEEDS_FOR_A_BUG = 300;

    /** A mistake, as a change to one piece of a class in {@code node.gossip}. */
    enum PlantedBug {
        TRUSTS_ANY_FILE("Witness", "return version >= leastVersion;", "return true;", REVOCATION_IS_FINAL),
        LEAVES_THE_MARK_LOW("Witness", "Math.max(leastVersion, newestVersion)", "leastVersion", REVOCATION_IS_FINAL),
        IGNORES_THE_MARK("Witness", "mark.orElse(UNKNOWN)", "UNKNOWN", MOST_NODES_SUFFICE),
        TAKES_A_MINORITYS_WORD(
                "MajorityLease",
                "topology.members().size() / 2)",
                "topology.members().size() / 2 - 1)",
                REVOCATION_IS_FINAL),
        TRUSTS_HEARTBEATS_ALONE("Contact", " && controllersLease.leftMs() > 0", "", REVOCATION_IS_FINAL),
        HOLDS_THE_CONTROLLERS_LEASE_TOO_LONG(
                "ControllerLease", "askedAtMs + LASTS_MS", "askedAtMs + 2 * LASTS_MS", REVOCATION_IS_FINAL),
        OVERLOOKS_A_CHANGE_OF_TOKENS("ControllerLease", "tokensVersion = state.version();", "", REVOCATION_IS_FINAL),
        NEED_NOT_CATCH_UP("Poll", " && answer.version <= copy.get().version()", "", REVOCATION_IS_FINAL),
        HOLDS_THE_LEASE_TOO_LONG(
                "MajorityLease",
                "endsAtMs = sinceMs + LASTS_MS",
                "endsAtMs = sinceMs + 3 * LASTS_MS",
                REVOCATION_IS_FINAL),
        CONFIRMS_WHAT_MOST_NODES_LACK("Contact", "requireHalf(silent);", "", REVOCATION_IS_FINAL),
        SEEKS_THE_LEASE_LATE("Contact", "SEEK_LEASE_AFTER_MS = 600", "SEEK_LEASE_AFTER_MS = 1500", MOST_NODES_SUFFICE);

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

    @Test
    void aRevocationIsFinalAndMostNodesServeWithoutTheController() {
        Map<Long, String> broken = new ConcurrentSkipListMap<>();
        Tally tally = LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
                .parallel()
                .mapToObj(seed -> {
                    try {
                        return TokenSimulation.run(seed);
                    } catch (AssertionError failure) {
                        broken.put(seed, String.valueOf(failure.getMessage()));
                        return new Tally(0, 0);
                    }
                })
                .reduce(new Tally(0, 0), Tally::plus);
        System.out.println(SEEDS + " seeds: " + tally);

        assertThat(broken).isEmpty();
        assertThat(SEEDS < 50 || (tally.confirmed() > SEEDS && tally.unconfirmed() > 0))
                .isTrue();
    }

    /** In each, a node was kept in touch by heartbeats that had been held up, or waited for a fetch that was lost. */
    @ParameterizedTest
    @ValueSource(longs = {1339, 1586, 1657, 1715, 3565, 7701495})
    void aRevocationOutwaitsOldHeartbeats(long seed) {
        assertThat(TokenSimulation.run(seed).confirmed()).isPositive();
    }

    @ParameterizedTest
    @EnumSource
    void findsAPlantedBug(PlantedBug bug, @TempDir Path folder) throws Exception {
        var mutant = new Mutant(
                "node/gossip/" + bug.file + ".java", bug.right, bug.wrong, folder, TokenSimulation.class, "run");

        assertThat(LongStream.rangeClosed(1, MOST_SEEDS_FOR_A_BUG)
                        .anyMatch(seed -> mutant.failure(seed).startsWith(bug.broken)))
                .isTrue();
    }
}
