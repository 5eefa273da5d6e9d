package harborwatch.storage;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.storage.raft.RaftSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogCutterTest {
    private final LogCutter cutter =
            new LogCutter(new Retention(Duration.ofSeconds(3), 2L * RaftSettings.SEGMENT_BYTES, Duration.ZERO));

    @Test
    void onlySecondsInWhichTheLogGrewAgeIt() {
        for (long index : new long[] {10, 20, 20, 20, 20, 20, 30}) {
            assertThat(cutter.lastExpired(index, List.of(0L))).isEqualTo(-1);
        }
        assertThat(cutter.lastExpired(40, List.of(0L))).isEqualTo(10);
        assertThat(cutter.lastExpired(50, List.of(0L))).isEqualTo(20);
    }

    @Test
    void theByteCapCutsWholeFilesSooner() {
        assertThat(cutter.lastExpired(35, List.of(0L, 10L, 20L, 30L))).isEqualTo(19);
    }
}
