package harborwatch.clustersim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.clustersim.Mutant;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** It takes the same properties as {@link RaftSimulationTest}. */
class RewindSimulationTest {
    private static final long FIRST_SEED = Long.getLong("seed", 1);
    private static final long SEEDS = Long.getLong("seeds", 300);

    @Test
    void twoHistoriesAreNeverTakenForOne() {
        assertThatNoneBreaks(SEEDS, RewindSimulation::run);
    }

    @Test
    void norAfterManyElections() {
        assertThatNoneBreaks(SEEDS / 100, RewindSimulation::runWithManyElections);
    }

    private static void assertThatNoneBreaks(long seeds, LongConsumer simulation) {
        Map<Long, String> broken = new ConcurrentSkipListMap<>();
        LongStream.range(FIRST_SEED, FIRST_SEED + seeds).parallel().forEach(seed -> {
            try {
                simulation.accept(seed);
            } catch (AssertionError | RuntimeException failure) {
                broken.put(seed, failure.toString());
            }
        });

        assertThat(broken).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Eras     | random.nextLong(spread)        | 0
            Raft     | !vetting.lets(from, message)   | false
            VoteGate | all.histories()::isStray       | node -> false
            VoteGate | !isOfThisLog(mark.progress())  | false
            """)
    void findsAPlantedBug(String file, String right, String wrong, @TempDir Path folder) throws Exception {
        var mutant = new Mutant("raft/" + file + ".java", right, wrong, folder, RewindSimulation.class, "run");

        assertThat(LongStream.range(1, 1000)
                        .anyMatch(seed -> !mutant.failure(seed).isEmpty()))
                .isTrue();
    }
}
