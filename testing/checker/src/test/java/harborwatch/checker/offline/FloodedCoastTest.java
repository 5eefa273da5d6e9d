package harborwatch.checker.offline;

import static harborwatch.checker.offline.OfflineRun.START_MS;
import static harborwatch.checker.offline.OfflineRun.STEP_MS;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.checker.score.PictureScorer;
import harborwatch.checker.score.Score;
import harborwatch.simulator.Simulation;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.scenario.Scenarios;
import harborwatch.simulator.scenario.Surge;
import harborwatch.testing.KnownBug;
import harborwatch.tracking.existence.DoubleOdds;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** For 30 s all sensors report thirty times as often, and all but two to six times the usual number of packets are refused. */
class FloodedCoastTest {
    private static final Surge SURGE = new Surge(20_000, 50_000, 30);
    private static final long NOTICED_MS = 1_000;
    private static final long END_MS = 62_000;

    @ParameterizedTest(name = "{1}")
    @CsvSource({"11, a departed ship's track on its neighbour's plots", "5, spare tracks in the harbor"})
    void noObjectIsLiveTwiceForLongAndFewAreInDoubt(long seed, String once) {
        Score score = play(seed, true);

        assertThat(score.spells()).as(once).noneMatch(spell -> spell.seconds() > 7);
        assertThat(score.completeness()).isGreaterThan(0.99);
    }

    /** Here the packets are lost before they reach the cluster. */
    @Test
    void aFalseFlightIsDoubtedWithNoOverloadToo() {
        assertThat(play(1, false).spells()).noneMatch(spell -> spell.seconds() > 8);
    }

    @KnownBug("fast-lossy-sensors-double-crowds")
    @Test
    void andSoAreSpareTracks() {
        assertThat(play(2, false).spellsOverPromise()).isZero();
    }

    private static Score play(long seed, boolean isTold) {
        Scenario calm = Scenarios.named("tessaly", 2_000).withSeed(seed);
        Scenario coast = calm.with(calm.sensors().with(SURGE));
        var simulation = new Simulation(coast, START_MS);
        var scorer = new PictureScorer(coast, START_MS);
        var trackers = new TrackerGroup(new Partitioning(4, 10), DoubleOdds.FITTED);
        var random = new SplittableRandom(seed);
        for (long ms = STEP_MS; ms <= END_MS; ms += STEP_MS) {
            long nowMs = START_MS + ms;
            boolean isOverloaded = ms - NOTICED_MS >= SURGE.fromMs() && ms - NOTICED_MS < SURGE.toMs();
            double takenShare = isOverloaded && ms < SURGE.toMs() ? (2 + 2.0 * (seed % 3)) / SURGE.times() : 1;
            if (isOverloaded && isTold) {
                trackers.noteOverload();
            }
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
