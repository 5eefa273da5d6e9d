package harborwatch.api.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NewcomersTest {
    private final Newcomers newcomers = new Newcomers();

    @Test
    void aSensorIsNewOnlyForAMomentAndNotAfterTheLongestWaitThatItCanBeAskedFor() {
        assertThat(newcomers.hear("r", 0)).isTrue();
        assertThat(newcomers.hear("r", 200)).isTrue();
        assertThat(newcomers.hear("r", 400)).isFalse();
        assertThat(newcomers.hear("r", 31_000)).isFalse();
        assertThat(newcomers.hear("r", 70_000)).isTrue();
    }
}
