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
}
