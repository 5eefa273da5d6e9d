package harborwatch.storage;

import static harborwatch.raft.Room.AMPLE;
import static harborwatch.raft.Room.NEARLY_FULL;
import static harborwatch.raft.Room.SHORT;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LogCutterTest {
    private static final int FILE_BYTES = 4 << 20;
    private static final Retention TEN_SECONDS = new Retention(Duration.ofSeconds(10), 6L * FILE_BYTES, Duration.ZERO);
    private static final List<Long> ONE_FILE = List.of(0L);

    private final LogCutter cutter = new LogCutter(TEN_SECONDS, FILE_BYTES, new TreeMap<>());

    @Test
    void onlySecondsInWhichTheLogGrewAgeIt() {
        for (long second = 0; second < 100; second++) {
            assertThat(cutter.lastExpired(Math.min(second, 9), ONE_FILE, AMPLE)).isEqualTo(-1);
        }
        assertThat(cutter.lastExpired(10, ONE_FILE, AMPLE)).isEqualTo(0);
        assertThat(cutter.lastExpired(11, ONE_FILE, AMPLE)).isEqualTo(1);
    }

    @Test
    void aRestartKeepsTheCountButNotTheOutage() {
        TreeMap<Long, Instant> files = new TreeMap<>();
        for (long file = 0; file < 20; file++) {
            files.put(100 * file, Instant.ofEpochSecond(file < 18 ? file : 3600 + file));
        }
        assertThat(new LogCutter(TEN_SECONDS, FILE_BYTES, files).lastExpired(2000, ONE_FILE, AMPLE))
                .isEqualTo(1199);
    }

    @Test
    void filesAreLargeOnlyIfTheDiskAndTheLogAre() {
        assertThat(Retention.DEFAULT.fileBytes(100L << 30)).isEqualTo(16 << 20);
        assertThat(Retention.DEFAULT.fileBytes(200 << 20)).isEqualTo(FILE_BYTES);
        assertThat(TEN_SECONDS.fileBytes(100L << 30)).isEqualTo(FILE_BYTES);
    }

    @Test
    void theByteCapAndAFullDiskCutWholeFilesSooner() {
        assertThat(cutter.lastExpired(75, List.of(0L, 10L, 20L, 30L, 40L, 50L, 60L, 70L), AMPLE))
                .isEqualTo(19);
        assertThat(cutter.lastExpired(75, List.of(40L, 50L, 60L, 70L), SHORT)).isEqualTo(49);
        assertThat(cutter.lastExpired(75, List.of(40L, 50L, 60L, 70L), NEARLY_FULL))
                .isEqualTo(69);
    }
}
