package harborwatch.storage.gate;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.storage.disk.ProgressMark;
import harborwatch.storage.disk.ReplicaFolder;
import harborwatch.stream.log.VoteGate.LogEnd;
import harborwatch.stream.log.VoteGate.Progress;
import harborwatch.stream.log.VoteGate.Trust;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One replica of three, whose peers are silent. */
final class LocalVoteGateTest {
    private static final Progress DISK = new Progress(2, new LogEnd(2, 9));
    private static final LocalVoteGate.Holdings HOLDINGS = new LocalVoteGate.Holdings(DISK, List.of(Set.of(1, 2, 3)));

    private final ProgressMark mark;
    private final LocalVoteGate gate;
    private boolean vouchAtNextClockReading;

    LocalVoteGateTest(@TempDir Path root) throws IOException {
        mark = new ProgressMark(root.resolve("mark"));
        var folder = new ReplicaFolder(root.resolve("replica"), new UUID(0, 0));
        gate = new LocalVoteGate(0, 1, List.of(1, 2, 3), folder, mark, (_, _) -> Map.of(), this::readClock);
    }

    @AfterEach
    void close() throws IOException {
        mark.close();
    }

    /** The gate reads the clock after it has looked for a word, and before the round ends. */
    @Test
    void aWordThatComesInTheMiddleOfARoundServesTheNext() throws IOException {
        gate.inspected(HOLDINGS);
        vouchAtNextClockReading = true;

        assertThat(gate.seekTarget()).isEmpty();
        assertThat(gate.seekTarget()).contains(DISK);
    }

    @Test
    void aDiskIsReportedAsCurrentOnlyWithTheMarksTermAndEntries() throws IOException {
        gate.inspected(HOLDINGS);
        assertThat(gate.report().trust()).isEqualTo(Trust.UNPROVEN);

        assertThat(trustWithMark(DISK)).isEqualTo(Trust.CURRENT);
        assertThat(trustWithMark(new Progress(3, DISK.end()))).isEqualTo(Trust.UNPROVEN);
        assertThat(trustWithMark(new Progress(2, new LogEnd(2, 10)))).isEqualTo(Trust.INCOMPLETE);
    }

    private Trust trustWithMark(Progress promised) throws IOException {
        mark.set(promised);
        gate.inspected(HOLDINGS);
        return gate.report().trust();
    }

    private long readClock() {
        if (vouchAtNextClockReading) {
            vouchAtNextClockReading = false;
            gate.vouch();
        }
        return 0;
    }
}
