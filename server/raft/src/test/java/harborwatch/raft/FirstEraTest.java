package harborwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class FirstEraTest {
    @Test
    void aLogThatBeginsDuringAnUpgradeKeepsToTheClock() {
        long nowMs = 1_800_000_000_000L;
        long controllersTerm = Eras.termAfterRestart(1, Eras.at(nowMs - 60_000));

        long first = Eras.draw(controllersTerm, LogEnd.EMPTY, nowMs, new Random(1));

        assertThat(Eras.ageOf(first)).isBetween(Eras.at(nowMs), Eras.at(nowMs + 1_000));
    }
}
