package harborwatch.feeds.drone;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.feeds.Heard;
import harborwatch.feeds.decode.Units;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DroneClocksTest {
    private final DroneClocks clocks = new DroneClocks();

    @ParameterizedTest
    @ValueSource(ints = {2, 10, 1000})
    void aBacklogKeepsItsTimesHoweverLongItTakesToDrain(int rate) {
        for (long at = 1_000; at < 200_000; at += 1_000) {
            long comesMs = Math.max(at, 70_000 + at / rate);
            assertThat(timeOf(at, comesMs < 71_000 ? 0 : comesMs, comesMs)).isEqualTo(at);
        }
    }

    @Test
    void aSlowClockIsSoonFoundOutThoughItsReportsComeInBatches() {
        for (long at = 600_000; at < 660_000; at += 100) {
            long comesMs = Math.ceilDiv(at, 1_000) * 1_000;
            long timeMs = timeOf(at - 500_000, at < 601_000 ? 0 : comesMs, comesMs);
            assertThat(at < 606_000 || timeMs == comesMs).as("at %d", at).isTrue();
        }
    }

    private long timeOf(long statedMs, long earliestMs, long comesMs) {
        return clocks.timeOf("drone", statedMs % Units.HOUR, Heard.NOON + earliestMs, Heard.NOON + comesMs)
                - Heard.NOON;
    }
}
