package harborwatch.stream.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TickTest {
    @ParameterizedTest(name = "cut at {0}, {1} busy")
    @CsvSource({"1000, 0.1, 1025", "1010, 0.5, 1025", "1022, 0.5, 1050", "1000, 0.7, 1050", "1030, 0.7, 1050"})
    void theNextRecordIsOnTheBeatAndOnlyABusyWorkerLeavesOneOut(long cutAtMs, double busy, long nextAtMs) {
        assertThat(cutAtMs + Tick.msToNext(cutAtMs, 25, busy)).isEqualTo(nextAtMs);
    }

    @ParameterizedTest
    @CsvSource({"0.3, 400", "0.8, 200"})
    void soDoesAnIdleOneOnABusyNode(double usedShare, int steps) {
        var rig = new LoadRig(1);
        rig.slowness = 0.01;
        rig.shard.usedShare = usedShare;
        rig.feed(100, 0, 1).at(2_000);

        rig.run(10_000);

        assertThat(rig.steps).isBetween(steps * 9 / 10, steps + 5);
    }
}
