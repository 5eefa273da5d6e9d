package harborwatch.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolFolderTest {
    @Test
    void itHasTheNewestOfEachAuditEventUntilThatIsRemoved(@TempDir Path data) {
        var folder = new SpoolFolder(data.resolve("unsaved-deeds"));
        assertThat(folder.some(9)).isEmpty();
        folder.put("1-a", "asked");
        folder.put("1-a", "answered");
        folder.put("2-b", "asked");
        assertThat(folder.some(1)).hasSize(1);
        folder.remove("2-b");
        assertThat(folder.some(9)).isEqualTo(Map.of("1-a", "answered"));
    }

    @Test
    void aDamagedFileIsPassedOver(@TempDir Path data) throws IOException {
        var folder = new SpoolFolder(data);
        List.of("changed", "cut", "sound").forEach(id -> folder.put(id, "asked"));
        Path changed = data.resolve("changed.deed");
        Files.writeString(changed, Files.readString(changed).replace("asked", "asker"));
        Files.writeString(data.resolve("cut.deed"), "0");

        assertThat(folder.some(9)).containsOnlyKeys("sound");
    }
}
