package harborwatch.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.raft.LogEnd;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SetAsideTest {
    private static final int GROUP = 0;

    @Test
    void aStoreStaysAsideWhileItIsDamagedAndComesBackOnceItIsSound(@TempDir Path path) throws IOException {
        try (var folder = new ReplicaFolder(path, GROUP)) {
            folder.open();
            folder.store().put(new byte[] {1}, new byte[] {42});
            folder.save(new Checkpoint(new LogEnd(3, 70), null, List.of(), 1, ByteBuffer.wrap(new byte[] {7})));
        }
        Files.move(path.resolve("store/CURRENT"), path.resolve("mislaid"));
        for (int start = 0; start < 2; start++) {
            try (var folder = new ReplicaFolder(path, GROUP)) {
                assertThat(folder.open()).isEmpty();
            }
        }
        Files.move(path.resolve("mislaid"), path.resolve("damaged/store/CURRENT"));

        try (var folder = new ReplicaFolder(path, GROUP)) {
            assertThat(folder.open().orElseThrow().state()).isEqualTo(ByteBuffer.wrap(new byte[] {7}));
            var values = new ArrayList<byte[]>();
            folder.store().scan(new byte[] {0}, new byte[] {2}, (_, value) -> values.add(value));
            assertThat(values).containsExactly(new byte[] {42});
        }
    }
}
