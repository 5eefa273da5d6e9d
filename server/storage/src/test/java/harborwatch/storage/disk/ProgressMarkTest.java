package harborwatch.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.stream.log.VoteGate.LogEnd;
import harborwatch.stream.log.VoteGate.Progress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProgressMarkTest {
    private static final Progress PROMISED = new Progress(7, new LogEnd(6, 900));
    private static final int BYTES_WITH_TWO_MEMBERS = 32;

    @Test
    void itIsInItsFileAtOnceAndCountsOnlyIfWhole(@TempDir Path folder) throws IOException {
        byte[] bytes;
        try (ProgressMark mark = new ProgressMark(folder.resolve("mark"))) {
            assertThat(mark.get()).isEmpty();
            mark.raise(new Progress(1, LogEnd.EMPTY));
            mark.noteMembers(Set.of(1, 2, 3, 4));
            mark.noteMembers(Set.of(1, 2));
            mark.raise(PROMISED);
            mark.raise(new Progress(2, new LogEnd(2, 5)));
            bytes = Files.readAllBytes(folder.resolve("mark"));
        }

        // Earlier versions wrote nothing after the checksum.
        for (int length : new int[] {bytes.length, BYTES_WITH_TWO_MEMBERS}) {
            try (ProgressMark mark =
                    new ProgressMark(Files.write(folder.resolve("copy"), Arrays.copyOf(bytes, length)))) {
                assertThat(mark.get()).contains(PROMISED);
                assertThat(mark.members()).containsOnly(1, 2);
            }
        }
        for (int at = 0; at < BYTES_WITH_TWO_MEMBERS; at++) {
            byte[] damaged = bytes.clone();
            damaged[at] ^= 0x10;
            try (ProgressMark mark = new ProgressMark(Files.write(folder.resolve("copy"), damaged))) {
                assertThat(mark.get()).as("with byte %d flipped", at).isEmpty();
            }
        }
    }
}
