package harborwatch.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.history.archive.ArchiveSettings;
import harborwatch.model.FormatException;
import harborwatch.node.config.ClusterFolder.Host;
import harborwatch.services.access.Tokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NodeFileTest {
    private final ClusterFolder folder;

    NodeFileTest(@TempDir Path path) throws IOException {
        var hosts = List.of(Host.LOCAL, new Host("south.example", "b"), new Host("fd00::3", "c"));
        folder = ClusterFolder.create(path, hosts, 8400, Map.of("history_hours", "48"));
    }

    @Test
    void anArchiveKeepsAtLeastWhatTheNodesWereToldToKeep(@TempDir Path other) throws IOException {
        var settings = Map.of("history_hours", "2160", "archive", "file:///archive");
        ClusterFolder.create(other, List.of(ClusterFolder.Host.LOCAL), 8400, settings);

        ArchiveSettings archive =
                NodeFile.read(other.resolve("node-1.yaml")).archive().orElseThrow();

        assertThat(archive.observations()).isEqualTo(Duration.ofDays(90));
        assertThat(archive.trails()).isEqualTo(Duration.ofDays(365));
    }

    @Test
    void theOperatorsFolderNeedsNeitherTheArchivesKeysNorTheNodesFiles(@TempDir Path other) throws IOException {
        var settings = Map.of(
                "archive", "s3://bucket/coast",
                "https.certificate_file", "/on/the/node.pem",
                "https.key_file", "/on/the/node.key");
        var operators = ClusterFolder.create(other, List.of(ClusterFolder.Host.LOCAL), 8400, settings);

        assertThat(operators.urls()).map(Object::toString).containsExactly("https://127.0.0.1:8401");
        assertThat(operators.add(Host.LOCAL, 0)).isEqualTo(2);
        assertThatThrownBy(() -> NodeFile.read(operators.nodeFile(1))).hasMessageContaining("cannot read");
    }

    @Test
    void aSettingThatWouldBeOverwrittenIsRefused(@TempDir Path other) {
        for (String key : List.of("data", "pid_file", "listen.http")) {
            assertThatThrownBy(() -> ClusterFolder.create(other, List.of(Host.LOCAL), 8400, Map.of(key, "/mnt/ssd")))
                    .hasMessageContaining(key + " is written for each node");
        }
        assertThat(other).isEmptyDirectory();
    }

    @Test
    void aNewClustersFilesAreCompleteAndPrivate() throws IOException {
        NodeConfig config = folder.config(2);

        assertThat(folder.urls())
                .map(Object::toString)
                .containsExactly("http://127.0.0.1:8401", "https://south.example:8402", "https://[fd00::3]:8403");
        assertThat(config.data()).isEqualTo(folder.path().resolve("node-2"));
        assertThat(config.tuning().historyAge()).isEqualTo(Duration.ofDays(2));
        assertThat(config.servesInMinority()).isFalse();
        String token = Files.readString(folder.adminToken()).strip();
        assertThat(config.adminTokenSha256()).isEqualTo(Tokens.hash(token));
        assertThat(Files.readString(folder.nodeFile(2))).doesNotContain(token);
        for (Path secret :
                List.of(folder.nodeFile(2), folder.adminToken(), folder.path().resolve("ca.key"))) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(secret)))
                    .isEqualTo("rw-------");
        }
    }

    @Test
    void aClusterIsNeverOverwrittenAndAnIdNeverReused() throws IOException {
        assertThatThrownBy(() -> ClusterFolder.create(folder.path(), List.of(Host.LOCAL), 8400, Map.of()))
                .hasMessageContaining("already holds a cluster");

        folder.retire(List.of(3), List.of(1, 2));
        assertThat(folder.add(Host.LOCAL, 2)).isEqualTo(4);
        assertThat(folder.config(4).replaces()).isEqualTo(2);
        assertThat(folder.config(4).clusterId()).isEqualTo(folder.config(1).clusterId());
        assertThat(folder.config(4).tuning()).isEqualTo(folder.config(1).tuning());
    }

    @Test
    void aCrowdedNodeCommitsLessOften() throws IOException {
        assertThat(folder.config(1).tuning().tickMs()).isEqualTo(25);
        System.setProperty(NodeFile.CROWDED_PROPERTY, "true");
        try {
            assertThat(folder.config(1).tuning().tickMs()).isEqualTo(100);
        } finally {
            System.clearProperty(NodeFile.CROWDED_PROPERTY);
        }
    }

    @Test
    void aHostWithAPortIsNotTakenForAnIpv6Address() {
        assertThatThrownBy(() -> folder.add(new Host("cafe:8401", "a"), 0)).hasMessageContaining("without a port");
    }

    @Test
    void aFileSavedOnWindowsReadsTheSame() throws IOException {
        NodeConfig clean = folder.config(1);
        Path file = folder.nodeFile(1);
        Files.writeString(file, "\uFEFF# North\r\n\r\n" + Files.readString(file).replace("\n", "\r\n"));

        assertThat(folder.config(1)).isEqualTo(clean);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            history_hours.*        | history_hour: 48       | history_hour: is not a setting
            history_hours.*        | history_hours: 2 days  | history_hours: '2 days' is not a whole number
            history_hours.*        | map: {geojson: x.json} | map.geojson: cannot read
            history_hours.*        | https: {key_file: ca.pem} | https.certificate_file: is missing
            history_hours.*        | serve_in_minority: 1   | serve_in_minority: must be true or false
            history_hours.*        | id: 1                  | is not valid YAML near line
            data: .*               | ''                     | data: is missing
            http: .*               | http: 8401             | listen.http: '8401' is not host:port
            zone: b                | zone: [b]              | nodes[1].zone: must be a single value
            founders: 3            | founders: 4            | nodes: has no entry for node 4
            ^id: 1                 | id: 2                  | tls.certificate: is node 1's, but id is 2
            PRIVATE KEY-+\\s+....  | PRIVATE KEY-----       | tls.key: is not an elliptic-curve private key
            """)
    void anErrorNamesTheKey(String pattern, String replacement, String expected) throws IOException {
        Path file = folder.nodeFile(1);
        Files.writeString(file, Files.readString(file).replaceFirst(pattern, replacement));

        assertThatThrownBy(() -> NodeFile.read(file))
                .isInstanceOf(FormatException.class)
                .hasMessageStartingWith(file + ": " + expected);
    }
}
