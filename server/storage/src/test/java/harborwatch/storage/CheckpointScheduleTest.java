package harborwatch.storage;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointScheduleTest {
    private long second;

    @ParameterizedTest(name = "{0} MiB a second with {1} MiB to spare: every {2} s")
    @CsvSource({"0,50000,30", "2,50000,16", "20,50000,10", "2,100,2", "2,-5,1"})
    void comesSoonerForABusyLogAndASmallDisk(long mibPerSecond, long spareMib, int every) {
        var schedule = new CheckpointSchedule(
                Duration.ofSeconds(30), () -> Duration.ofSeconds(second).toNanos(), new SplittableRandom(1));
        int count = 0;
        for (second = 1; second <= 480; second++) {
            count += schedule.beginIfDue((second * mibPerSecond) << 20, spareMib << 20) ? 1 : 0;
        }
        assertThat(count).isBetween(480 / every, 480 / every + 1);
    }

    @Test
    @KnownBug("pause-as-checkpoints-come-together")
    void logsThatStartTogetherSpreadTheirCheckpointsOverTheInterval() {
        var random = new SplittableRandom(1);
        List<CheckpointSchedule> logs = Stream.generate(() -> new CheckpointSchedule(
                        Duration.ofSeconds(30), () -> Duration.ofSeconds(second).toNanos(), random))
                .limit(12)
                .toList();
        long inFirstThird = 0;
        for (second = 1; second <= 10; second++) {
            inFirstThird +=
                    logs.stream().filter(log -> log.beginIfDue(0, 1L << 40)).count();
        }

        assertThat(inFirstThird).isLessThanOrEqualTo(8);
    }

    @ParameterizedTest(name = "{0} MiB at 4 MiB of log a second: every {1} s")
    @CsvSource({"1,10", "10,20", "100,30"})
    void aLargeOneWaitsUntilItSparesMoreLog(long checkpointMib, int every) {
        var schedule = new CheckpointSchedule(
                Duration.ofSeconds(30), () -> Duration.ofSeconds(second).toNanos(), new SplittableRandom(1));
        schedule.onWritten(checkpointMib << 20);
        int count = 0;
        for (second = 1; second <= 480; second++) {
            count += schedule.beginIfDue((second * 4) << 20, 50L << 30) ? 1 : 0;
        }
        assertThat(count).isBetween(480 / every, 480 / every + 1);
    }
}
