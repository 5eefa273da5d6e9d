package harborwatch.feeds.recording;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.feeds.Heard;
import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.model.ObservationJson;
import harborwatch.model.Observations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TimelineTest {
    @Test
    void aShuffledFileLargerThanOneRunComesOutInOrderWithEachIdOnce(@TempDir Path folder) throws IOException {
        int distinct = 200_000;
        var random = new SplittableRandom(5);
        var shuffled = new Observations();
        LongStream.concat(
                        LongStream.range(0, distinct).map(n -> n * 7919 % distinct), random.longs(100_000, 0, distinct))
                .forEach(seq -> shuffled.add("s" + seq % 3, seq, Heard.NOON + seq * 5, 1, 1));
        Path file = folder.resolve("lines.jsonl.gz");
        try (var out = new GZIPOutputStream(Files.newOutputStream(file))) {
            ObservationJson.write(shuffled, out);
        }

        var sorted = new Observations();
        try (Timeline timeline = Timeline.of(new Recording(file, null, DecodeOptions.NONE), _ -> {})) {
            while (timeline.hasNext()) {
                timeline.next(sorted);
            }
            assertThat(timeline.repeats()).isEqualTo(100_000);
        }
        assertThat(Arrays.copyOf(sorted.seq, sorted.size()))
                .isEqualTo(LongStream.range(0, distinct).toArray());
    }

    @Test
    void aFileOfNothingButDamageIsAnErrorThatNamesTheCause(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("lines"), "{\"sensor\":\"a\",\"seq\":1,\"time\":1,\"lat\":2}\n");

        assertThatThrownBy(() -> Timeline.of(new Recording(file, null, DecodeOptions.NONE), _ -> {}))
                .hasMessageContainingAll("no observations", "line 1", "lon is missing");
    }
}
