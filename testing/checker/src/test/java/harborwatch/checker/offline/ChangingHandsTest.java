package harborwatch.checker.offline;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.checker.score.Score;
import harborwatch.simulator.scenario.Scenarios;
import java.util.IntSummaryStatistics;
import org.junit.jupiter.api.Test;

class ChangingHandsTest {
    private static final int SHIPS = 400;

    @Test
    void aHarborStaysLiveOnceThroughTakeoversAndMoves() {
        var handedOver = new IntSummaryStatistics();

        Score score = new OfflineRun(Scenarios.named("harbor", SHIPS).withSeed(1), new Partitioning(3, 9))
                .changingHandsEvery(15)
                .play(
                        100,
                        step -> step.handoffs()
                                .values()
                                .forEach(handoff ->
                                        handedOver.accept(handoff.tracks().size())))
                .score();

        assertThat(handedOver.getMax()).as("the tracks of a moved cell").isGreaterThan(SHIPS / 10);
        assertThat(score.longSpells()).isEmpty();
        assertThat(score.completeness()).isGreaterThan(0.97);
    }
}
