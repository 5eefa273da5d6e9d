package harborwatch.clustersim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.clustersim.Mutant;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code -Dseed=N -Dseeds=1} replays one seed, and {@code -Dtrace=true} prints it. A larger count searches further. */
class RaftSimulationTest {
    private static final long FIRST_SEED = Long.getLong("seed", 1);
    private static final long SEEDS = Long.getLong("seeds", 400);
    private static final long MOST_SEEDS_FOR_A_BUG = 10_000;

    @Test
    void keepsRaftsGuaranteesUnderSeededFaults() {
        Map<Long, String> broken = new ConcurrentHashMap<>();
        RaftSimulation.Tally tally = LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
                .parallel()
                .mapToObj(seed -> {
                    try {
                        return RaftSimulation.run(seed);
                    } catch (AssertionError | RuntimeException failure) {
                        broken.put(seed, failure + " at " + failure.getStackTrace()[1]);
                        return RaftSimulation.Tally.NONE;
                    }
                })
                .reduce(RaftSimulation.Tally.NONE, RaftSimulation.Tally::plus);
        System.out.println(SEEDS + " seeds: " + tally);

        assertThat(broken).isEmpty();
        assertThat(List.of(tally.elections(), tally.changesOfMembers(), tally.copies(), tally.disksHarmed()))
                .allMatch(count -> count >= SEEDS || SEEDS < 100);
    }

    @ParameterizedTest
    @EnumSource
    void findsAPlantedBug(PlantedBug bug, @TempDir Path folder) throws Exception {
        Mutant mutant = bug.plant(folder);

        assertThat(LongStream.range(bug.firstSeed, bug.firstSeed + MOST_SEEDS_FOR_A_BUG)
                        .anyMatch(seed -> mutant.failure(seed).startsWith(bug.broken.name())))
                .isTrue();
    }

    /** In each, the log moves on while a blank replica, which was told of its old place, is still waiting. */
    @ParameterizedTest
    @ValueSource(longs = {1492, 5182, 6897, 200_728})
    void aBlankReplicaDoesNotWaitForNodesThatTheLogHasLeft(long seed) {
        assertThat(RaftSimulation.run(seed).commits()).isPositive();
    }

    @Test
    void aSeedReplaysExactly() {
        assertThat(RaftSimulation.run(FIRST_SEED))
                .isEqualTo(RaftSimulation.run(FIRST_SEED))
                .isNotEqualTo(RaftSimulation.run(FIRST_SEED + 1));
    }
}
