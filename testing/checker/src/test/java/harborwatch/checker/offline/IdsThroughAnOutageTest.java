package harborwatch.checker.offline;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.checker.score.Score;
import harborwatch.simulator.scenario.Scenarios;
import harborwatch.testing.KnownBug;
import org.junit.jupiter.api.Test;

/** The trackers stop for a minute, and then get what the feeds have held. Cells of 4 km put many ships near an edge. */
class IdsThroughAnOutageTest {
    @Test
    void namelessShipsThatHoldTheirCourseKeepTheirIds() {
        Score score = new OfflineRun(Scenarios.named("tessaly", 3_000).withSeed(41), new Partitioning(4, 11))
                .play(45)
                .stop(60, true)
                .play(32)
                .score();

        Score.Ids ids = score.ids();
        assertThat(ids.steady()).isGreaterThan(200);
        // Any change of the tracker draws the few hard cases anew, so these leave room beside the 97% and 0.1% of many
        // runs.
        assertThat(ids.kept()).as(ids::toString).isGreaterThan(ids.steady() * 93 / 100);
        assertThat(ids.passed()).as(ids::toString).isLessThan(ids.followed() * 5 / 1_000);
        assertThat(score.spellsOverPromise()).isZero();
    }

    @KnownBug("steady-ships-lose-ids-in-an-outage")
    @Test
    void nineteenInTwentyDoSoWithNoBacklog() {
        var run = new OfflineRun(Scenarios.named("tessaly", 3_000).withSeed(51), new Partitioning(4, 11));

        assertThat(run.play(45).stop(60, false).play(32).score().ids()).matches(Score.Ids::areWellKept);
    }
}
