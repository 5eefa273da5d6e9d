package harborwatch.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.raft.LogEnd;
import harborwatch.raft.Mark;
import harborwatch.raft.Progress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProgressMarkTest {
    private static final Mark PROMISED = new Mark(new Progress(7, new LogEnd(6, 900)), List.of(1, 2));
    private static final int BYTES_WITH_TWO_MEMBERS = 32;

    @Test
    void itIsInItsFileAtOnceAndCountsOnlyIfWhole(@TempDir Path folder) throws IOException {
        var mark = new ProgressMark(folder.resolve("mark"));
        assertThat(mark.get()).isEmpty();
        mark.set(new Mark(new Progress(1, LogEnd.EMPTY), List.of(1, 2, 3, 4)));
        mark.set(PROMISED);
        byte[] bytes = Files.readAllBytes(folder.resolve("mark"));

        // Earlier versions wrote nothing after the checksum.
        for (int length : new int[] {bytes.length, BYTES_WITH_TWO_MEMBERS}) {
            Path copy = Files.write(folder.resolve("copy"), Arrays.copyOf(bytes, length));
            assertThat(new ProgressMark(copy).get()).contains(PROMISED);
        }
        for (int at = 0; at < BYTES_WITH_TWO_MEMBERS; at++) {
            byte[] damaged = bytes.clone();
            damaged[at] ^= 0x10;
            assertThat(new ProgressMark(Files.write(folder.resolve("copy"), damaged)).get())
                    .as("with byte %d flipped", at)
                    .isEmpty();
        }
    }
}
