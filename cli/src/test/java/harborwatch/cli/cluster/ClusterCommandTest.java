package harborwatch.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import harborwatch.cli.Main;
import harborwatch.node.config.ClusterFolder;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
final class ClusterCommandTest {
    /** Too few nodes are asked for, so that a setting which passes meets the next refusal, and no node starts. */
    @ParameterizedTest
    @CsvSource({
        "history_hours=720, to change history_hours",
        "tick_ms=50, to change tick_ms",
        "map.attribution=Theirs, to change map.attribution",
        "history_hours=48, has 2 nodes",
        "map.attribution=Ours, has 2 nodes"
    })
    void aSettingThatTheFolderLacksIsRefused(String setting, String refusal, @TempDir Path path) throws IOException {
        var hosts = List.of(ClusterFolder.Host.LOCAL, ClusterFolder.Host.LOCAL);
        ClusterFolder.create(path, hosts, 8400, Map.of("history_hours", "48", "map.attribution", "Ours"));
        var errors = new StringWriter();

        Main.commandLine()
                .setErr(new PrintWriter(errors, true))
                .execute("cluster", "--nodes", "1", "--data", path.toString(), "--set", setting);

        assertThat(errors.toString()).contains(refusal);
    }

    @ParameterizedTest
    @CsvSource({
        "admin.token, admin.token is missing",
        "admin.token ca.key, admin.token is missing",
        "admin.token node-1.yaml, already holds a cluster"
    })
    void aFolderThatLacksSomeFilesKeepsTheOthers(String missing, String refusal, @TempDir Path path)
            throws IOException {
        var folder = ClusterFolder.create(path, List.of(ClusterFolder.Host.LOCAL), 8400, Map.of());
        String authority = Files.readString(folder.authorityCertificate());
        for (String name : Splitter.on(' ').split(missing)) {
            Files.delete(path.resolve(name));
        }
        var errors = new StringWriter();

        Main.commandLine().setErr(new PrintWriter(errors, true)).execute("cluster", "--data", path.toString());

        assertThat(errors.toString()).contains(refusal);
        assertThat(folder.authorityCertificate()).hasContent(authority);
    }
}
