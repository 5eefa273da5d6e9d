package harborwatch.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class RehearsalTest {
    @Test
    void itsWorkersReallyTrackTheCoastAndItsReadersSeeIt() {
        Rehearsal.Result result = Rehearsal.run(() -> false);

        assertThat(result.liveTracks()).isBetween(3600, 4400);
        assertThat(result.bytesToScreens()).isGreaterThan(5_000_000);
        assertThat(result.bytesToStreams()).isGreaterThan(100_000_000);
    }
}
