package harborwatch.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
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

    @Test
    void logsThatALoadHasMadeWriteTogetherGoBackToTheirOwnMoments() {
        var random = new SplittableRandom(1);
        List<CheckpointSchedule> logs = Stream.generate(() -> new CheckpointSchedule(
                        Duration.ofSeconds(30), () -> Duration.ofSeconds(second).toNanos(), random))
                .limit(60)
                .toList();
        long[] lastSeconds = new long[logs.size()];
        long[] byThirds = new long[3];
        for (second = 1; second < 150; second++) {
            for (int log = 0; log < logs.size(); log++) {
                if (logs.get(log).beginIfDue(Math.max(0, second - 40) * (5 << 20), 1L << 40)) {
                    logs.get(log).onWritten(second > 45 ? 50 << 20 : 0);
                    assertThat(second - lastSeconds[log]).isLessThanOrEqualTo(30);
                    lastSeconds[log] = second;
                    byThirds[(int) (second % 30 / 10)] += second >= 120 ? 1 : 0;
                }
            }
        }

        assertThat(LongStream.of(byThirds))
                .allSatisfy(count -> assertThat(count).isBetween(10L, 30L));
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
