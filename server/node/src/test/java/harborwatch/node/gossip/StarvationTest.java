package harborwatch.node.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.node.gossip.Starvation.State;
import org.junit.jupiter.api.Test;

final class StarvationTest {
    private long nowMs;
    private long waitedMs;
    private long usedMs;
    private double stretch = 1;
    private int timedTasks;
    private final Starvation starvation =
            new Starvation(new Starvation.Gauges(() -> nowMs, () -> waitedMs, () -> usedMs, () -> {
                timedTasks++;
                return stretch;
            }));

    @Test
    void aNodeThatWaitsForOtherProgramsIsStarvedUntilItsCoresHaveBeenFreeForTenSeconds() {
        stretch = 6;
        assertThat(pass(750, 0.6, 0.3)).isEqualTo(State.STARVED);
        assertThat(pass(60_000, 0, 0.1)).as("without workers").isEqualTo(State.STARVED);
        assertThat(timedTasks).isEqualTo(3 + 60);

        stretch = 1;
        assertThat(pass(9_000, 0, 0.1)).isEqualTo(State.STARVED);
        assertThat(pass(1_500, 0, 0.1)).isEqualTo(State.FED);
    }

    @Test
    void aNodeThatWaitsForItsOwnThreadsIsNotStarvedAndSpendsNothingOnFindingOut() {
        stretch = 6;
        assertThat(pass(10_000, 0.6, 0.95)).isEqualTo(State.FED);
        assertThat(pass(10_000, 0.05, 0.3)).isEqualTo(State.FED);
        assertThat(timedTasks).isZero();
    }

    @Test
    void norIsOneWhoseWorkersWaitForSomethingElse() {
        assertThat(pass(10_000, 0.6, 0.3)).isEqualTo(State.FED);
    }

    @Test
    void aHarmlessWaitIsSeldomLookedIntoButALongerOneAtOnce() {
        assertThat(pass(21_000, 0.3, 0.3)).isEqualTo(State.FED);
        assertThat(timedTasks).isEqualTo(6);

        stretch = 6;
        assertThat(pass(750, 0.6, 0.3)).isEqualTo(State.STARVED);
    }

    private State pass(long lengthMs, double waitingShare, double usedShare) {
        State state = State.FED;
        for (long ms = 0; ms < lengthMs; ms += Starvation.REVIEW_EVERY_MS) {
            nowMs += Starvation.REVIEW_EVERY_MS;
            waitedMs += Math.round(waitingShare * Starvation.REVIEW_EVERY_MS);
            usedMs += Math.round(usedShare * Starvation.REVIEW_EVERY_MS);
            state = starvation.review(false);
        }
        return state;
    }
}
