package harborwatch.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class RehearsalTest {
    @Test
    void itsWorkersReallyTrackTheCoast() {
        assertThat(Rehearsal.run(() -> false)).isBetween(3600, 4400);
    }
}
