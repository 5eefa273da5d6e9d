package harborwatch.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MarkFolderTest {
    @Test
    void aMarkOutlivesARestartButNotAReboot(@TempDir Path folder) throws IOException {
        Path mark = Files.writeString(folder.resolve("group_0"), "of a release that wrote no boot id");
        MarkFolder.open(folder, "first");
        MarkFolder.open(folder, "first");
        assertThat(mark).exists();

        MarkFolder.open(folder, "second");
        assertThat(mark).doesNotExist();
    }

    @Test
    void anotherUsersFolderIsRefused(@TempDir Path own) throws IOException {
        boolean isRoot = PrivateFolder.isOurs(Path.of("/"));
        Path foreign = isRoot ? Files.setAttribute(own, "unix:uid", 65_534) : Path.of("/");

        assertThatThrownBy(() -> MarkFolder.open(foreign, "first")).hasMessageContaining("belongs to another user");
    }
}
