package harborwatch.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The log files of releases up to 0.5.0. */
class RatisFilesTest extends LogFixture {
    /** As Ratis 3.3.0 encodes them: members 1, 2, 3; number 1; a note of a commit; number 2; a move from 3 to 4. */
    private static final String ENTRIES = """
            19080122150a050a013138020a050a013238020a050a01333802e99a0518
            26080110011a200a0800000000000000017210000000000000000000000000000000007880800405339ed1
            08080110022a02080127961b1a
            26080110031a200a0800000000000000027210000000000000000000000000000000007880800895896d0f
            3008011004222a0a050a013138020a050a013238020a050a0134380212050a0131380212050a0132380212050a013338026ed86d44
            """;

    @Test
    void aMoveThatWasUnderWayIsFinished() throws Exception {
        for (int node = 1; node <= 4; node++) {
            layOut(node);
            start(node, THREE);
        }
        written.addAll(List.of(1L, 2L));
        write(1, 100);
        assertThat(replica(leader()).status().members()).containsExactly(1, 2, 3, 4);

        setMembers(List.of(1, 2, 4));
        stop(3, 1, 2, 4);
        start(1, 2, 4);
        write(1, 100);

        awaitComplete(1, 2, 4);
        assertThat(replica(4).read(0, Integer.MAX_VALUE))
                .extracting(entry -> entry.bytes().getLong(0))
                .isEqualTo(written);
    }

    @Test
    void aFlippedBitInTheOpenFileIsNoTornTail() throws Exception {
        flipByte(layOut(1), 55);

        start(1);

        await("the reason", () -> replica(1).status().gate().contains("its log is damaged after entry 0"));
    }

    private Path layOut(int node) throws IOException {
        Path folder = Files.createDirectories(
                nodes.data(node).resolve("group_0/log/00000000-0000-0001-0000-000000000000/current"));
        Files.writeString(folder.resolve("raft-meta"), "term=1\nvotedFor=1\n");
        Path file = Files.writeString(folder.resolve("log_inprogress_0"), "RaftLog1", US_ASCII);
        return Files.write(file, HexFormat.of().parseHex(ENTRIES.replace("\n", "")), StandardOpenOption.APPEND);
    }
}
