package harborwatch.clustersim;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.clustersim.RewoundShard.Hardship;
import harborwatch.stream.commit.Summary;
import harborwatch.testing.KnownBug;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** {@code -Dseed=N -Dseeds=1} replays one seed; a larger {@code -Dseeds} searches further. */
class ClusterSimulationTest {
    private static final long FIRST_SEED = Long.getLong("seed", 1);
    private static final long SEEDS = Long.getLong("seeds", 200);

    private record Run(
            long seed,
            String brokenPromise,
            int applied,
            int handoffs,
            int cellMoves,
            int changesOfMembers,
            int rowsMovedEachWay) {}

    @Test
    void keepsEveryPromiseUnderSeededFaults() {
        List<Run> runs = LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
                .parallel()
                .mapToObj(seed -> run(seed, SimulatedCluster::runSmall))
                .toList();

        assertThat(runs.stream().filter(run -> !run.brokenPromise().isEmpty())).isEmpty();
        assertThat(runs).allMatch(run -> run.applied() > 500);
        assertThat(runs.stream().mapToLong(Run::handoffs).sum()).isGreaterThan(SEEDS);
        assertThat(runs.stream().mapToLong(Run::cellMoves).sum()).isGreaterThan(SEEDS);
        assertThat(runs.stream().mapToLong(Run::rowsMovedEachWay).sum()).isGreaterThan(SEEDS);
        assertThat(runs.stream().mapToLong(Run::changesOfMembers).sum()).isGreaterThanOrEqualTo(SEEDS < 20 ? 0 : SEEDS);
    }

    @Test
    void nodesThatMirrorOnlyTheirReadersAreasGiveNothingOldAndLeaveNothingOut() {
        assertThat(LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS / 5)
                        .parallel()
                        .map(seed -> SimulatedCluster.runWithALocalOfficer(seed).tracksThatChangedSquares())
                        .sum())
                .isGreaterThanOrEqualTo(SEEDS / 5);
    }

    @Test
    void noAttemptSavesAReportThatHasExpired() {
        assertThat(LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS / 5)
                        .parallel()
                        .map(SimulatedCluster::runWithDeadlines)
                        .sum())
                .isGreaterThanOrEqualTo(SEEDS / 5 * 20);
    }

    @Test
    void recoversFromARewoundShard() {
        assertThat(LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS / 5)
                        .parallel()
                        .mapToObj(seed -> run(seed, RewoundShard::run))
                        .filter(run -> !run.brokenPromise().isEmpty()))
                .isEmpty();
    }

    @Test
    void appliesNothingTwiceThoughACellsOwnerIsSilentAfterARewind() {
        assertThat(brokenAfterRewinds(Hardship.SILENT_OWNER)).isEmpty();
    }

    @Test
    void waitsForASilentShardAfterARewind() {
        assertThat(brokenAfterRewinds(Hardship.SILENT_SHARD)).isEmpty();
    }

    @Test
    void goesOnWaitingThoughItsNodesAreRestarted() {
        assertThat(brokenAfterRewinds(Hardship.RESTART_BESIDE_SILENT_SHARD)).isEmpty();
    }

    @Test
    void repeatsNothingThatWasOnItsWayToARewoundShard() {
        assertThat(brokenAfterRewinds(Hardship.LOST_RECEIPTS)).isEmpty();
    }

    @Test
    void takesAResentReportForARepeatIfAnotherShardHasItAfterARewind() {
        assertThat(brokenAfterRewinds(Hardship.RESENDS)).isEmpty();
    }

    /** These once failed. A change to the simulation shifts what a seed does, so their cause has a test of its own. */
    @Test
    void answersInTimeBesideABlockedLink() {
        assertThat(run(3458, SimulatedCluster::runSmall).brokenPromise()).isEmpty();
        assertThat(run(5837, SimulatedCluster::runSmall).brokenPromise()).isEmpty();
    }

    @Test
    void keepsEveryPromiseWhenStandbysGoBySummaries() {
        assertThat(LongStream.range(FIRST_SEED, FIRST_SEED + Math.ceilDiv(SEEDS, 100))
                        .parallel()
                        .mapToObj(seed -> new SimulatedCluster(seed, 3, 3, 800).run())
                        .map(record -> List.of(
                                record.commitsWithSummaries(Summary.Kind.TRACKS),
                                record.commitsWithSummaries(Summary.Kind.TRAILS))))
                .allMatch(commits -> commits.getFirst() > 0 && commits.getLast() > 2);
    }

    /** About one seed in four shows it, and any change shifts which. */
    @Test
    @KnownBug("queue-after-a-fault-is-called-overload")
    void aSmallCoastIsNeverToldOfAnOverload() {
        assertThat(LongStream.range(7, 47)
                        .mapToObj(seed -> run(seed, _ -> new SimulatedCluster(seed, 3, 3, 800).run())
                                .brokenPromise())
                        .filter(broken -> broken.contains("was OVERLOAD"))
                        .findFirst())
                .isEmpty();
    }

    @Test
    void aSeedReplaysByteForByte() {
        assertThat(SimulatedCluster.runSmall(FIRST_SEED).digest())
                .isEqualTo(SimulatedCluster.runSmall(FIRST_SEED).digest())
                .isNotEqualTo(SimulatedCluster.runSmall(FIRST_SEED + 1).digest());
    }

    @Test
    void keepsEveryPromiseOnTwoHundredNodes() {
        assertThat(new SimulatedCluster(FIRST_SEED, 200, 200, 300).run().handoffs())
                .isPositive();
    }

    private static List<String> brokenAfterRewinds(Hardship hardship) {
        return LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS / 5)
                .parallel()
                .mapToObj(seed -> run(seed, any -> RewoundShard.run(any, hardship)))
                .filter(run -> !run.brokenPromise().isEmpty())
                .map(run -> run.seed() + ": " + run.brokenPromise())
                .toList();
    }

    private static Run run(long seed, LongFunction<CommitRecord> simulation) {
        try {
            CommitRecord record = simulation.apply(seed);
            return new Run(
                    seed,
                    "",
                    record.applied.size(),
                    record.handoffs(),
                    record.cellMoves(),
                    record.changesOfMembers,
                    Math.min(
                            record.tables.rodeWithCells, Math.min(record.tables.rodeWithTracks, record.tables.posted)));
        } catch (AssertionError | RuntimeException broken) {
            return new Run(seed, broken + " at " + broken.getStackTrace()[0], 0, 0, 0, 0, 0);
        }
    }
}
