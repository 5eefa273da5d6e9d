package harborwatch.checker.offline;

import static harborwatch.checker.offline.OfflineRun.START_MS;
import static harborwatch.checker.offline.OfflineRun.STEP_MS;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.checker.score.PictureScorer;
import harborwatch.checker.score.Score;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.simulator.Simulation;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.scenario.Scenarios;
import harborwatch.tracking.existence.DoubleOdds;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** In a storm all nodes stop for 15 s, as for an upgrade, and then refuse most of what is sent for 40 s, in waves. */
class RestartInAStormTest {
    private static final long DOWN_MS = 40_000;
    private static final long UP_MS = 55_000;
    private static final long CAUGHT_UP_MS = 95_000;
    private static final long WAVE_MS = 20_000;
    private static final long END_MS = 120_000;

    @Test
    void noObjectIsLiveTwiceForLong() {
        assertNoLongDoubles(12);
    }

    @Test
    void norIsOneBesideATrackThatGoesUnfed() {
        assertNoLongDoubles(8);
    }

    @Test
    void aShipsTrackThatHasPassedToADroneIsNotLiveBesideIt() {
        assertThat(play(16, false).spells()).noneMatch(spell -> spell.kind() == Kind.DRONE && spell.seconds() > 10);
    }

    /** An overloaded worker refuses all the plots of some water, here for 36 s. Boats leave their berths meanwhile. */
    @Test
    void whenClosedWaterReopensNoDoubleComesNearTheLimit() {
        Scenario coast = Scenarios.named("tessaly", 7_000).withSeed(2);
        var simulation = new Simulation(coast, START_MS);
        var scorer = new PictureScorer(coast, START_MS);
        var trackers = new TrackerGroup(new Partitioning(4, 12), DoubleOdds.FITTED);
        for (long ms = STEP_MS; ms <= 75_000; ms += STEP_MS) {
            long nowMs = START_MS + ms;
            boolean isClosed = ms >= 20_000 && ms < 56_000;
            if (ms >= 20_000 && ms < 66_000) {
                trackers.noteOverload();
            }
            simulation.advanceTo(
                    nowMs,
                    packet -> {
                        scorer.sent(packet);
                        IntStream.range(0, packet.rows().size())
                                .filter(row -> OfflineRun.isAdmitted(packet, row))
                                .filter(row -> !isClosed || packet.rows().identity[row] != Identity.NONE)
                                .forEach(row -> trackers.route(packet.rows(), row));
                    },
                    scorer::sample);
            trackers.step(nowMs, step -> scorer.published(step.changes(), step.lineage(), nowMs));
        }

        assertThat(scorer.score().spells()).noneMatch(spell -> spell.startMs() >= 56_000 && spell.seconds() >= 7);
    }

    /** Few storms show it, and the first that does ends the test. */
    private static void assertNoLongDoubles(long firstSeed) {
        LongStream.range(firstSeed, firstSeed + 5)
                .forEach(seed -> assertThat(play(seed, true).spells())
                        .as("seed %d", seed)
                        .noneMatch(spell -> spell.seconds() > 10));
    }

    private static Score play(long seed, boolean goesDown) {
        Scenario storm = Scenarios.named("tessaly-storm", 2_000).withSeed(seed);
        var simulation = new Simulation(storm, START_MS);
        var scorer = new PictureScorer(storm, START_MS);
        var trackers = new TrackerGroup(new Partitioning(4, 12), DoubleOdds.FITTED);
        var random = new SplittableRandom(seed);
        for (long ms = STEP_MS; ms <= END_MS; ms += STEP_MS) {
            long nowMs = START_MS + ms;
            if (goesDown && ms >= DOWN_MS && ms < UP_MS) {
                simulation.advanceTo(nowMs, _ -> {}, _ -> {});
                continue;
            }
            if (ms == UP_MS) {
                trackers.restartAll(nowMs);
            }
            boolean isOverloaded = ms >= UP_MS && ms < CAUGHT_UP_MS;
            if (isOverloaded) {
                trackers.noteOverload();
            }
            double takenShare = !isOverloaded ? 1 : (ms - UP_MS) % WAVE_MS < WAVE_MS / 3 ? 0.5 : 0.03;
            simulation.advanceTo(
                    nowMs,
                    packet -> {
                        if (random.nextDouble() < takenShare) {
                            scorer.sent(packet);
                            trackers.admit(packet);
                        }
                    },
                    scorer::sample);
            trackers.step(nowMs, step -> scorer.published(step.changes(), step.lineage(), nowMs));
        }
        return scorer.score();
    }
}
