package harborwatch.stream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TickTest {
    private final Tick tick = new Tick(25);

    @Test
    void aLastingLoadStretchesItToTwiceAtMostUntilTheLoadHasGone() {
        assertThat(after(60, 20_000)).isEqualTo(25);
        assertThat(after(60, 40_000)).isEqualTo(40);
        assertThat(after(60, 300_000)).isEqualTo(50);
        assertThat(after(60, 1_000)).isEqualTo(25);
    }

    @Test
    void aShortSurgeLeavesItAlone() {
        assertThat(after(3, 70_000)).isEqualTo(25);
    }

    @Test
    void slowCommitsStretchItUpToTheIdleTick() {
        for (int commit = 0; commit < 100; commit++) {
            tick.noteCommit(60);
        }
        assertThat(after(60, 70_000)).isEqualTo(90);

        for (int commit = 0; commit < 100; commit++) {
            tick.noteCommit(5_000);
        }
        assertThat(tick.lengthMs()).isEqualTo(Tick.IDLE_MS);
    }

    private long after(int seconds, int rowsPerSecond) {
        for (long leftMs = 1000L * seconds; leftMs > 0; leftMs -= tick.lengthMs()) {
            tick.noteRecord((int) (rowsPerSecond * tick.lengthMs() / 1000), tick.lengthMs());
        }
        return tick.lengthMs();
    }
}
