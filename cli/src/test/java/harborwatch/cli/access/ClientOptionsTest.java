package harborwatch.cli.access;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.node.config.ClusterFolder;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

final class ClientOptionsTest {
    private final ClusterFolder drill;
    private final Map<String, String> ofReal;

    ClientOptionsTest(@TempDir Path path) throws IOException {
        drill = ClusterFolder.create(path.resolve("drill"), List.of(ClusterFolder.Host.LOCAL), 8500, Map.of());
        ofReal = Map.of(
                "HARBOR_WATCH_URL", "https://north:8401,https://south:8402",
                "HARBOR_WATCH_TOKEN", "real",
                "HARBOR_WATCH_CA",
                        Files.writeString(path.resolve("real.pem"), "real").toString());
    }

    @Test
    void aFolderThatIsNamedWinsOverAnotherClusterInTheEnvironment() throws IOException {
        ClientOptions options = options(ofReal, "--data", drill.path().toString());

        assertThat(options.nodes()).containsExactly(URI.create("http://127.0.0.1:8501"));
        assertThat(options.token()).isEqualTo(drill.readAdminToken());
        assertThat(options.identity())
                .isEqualTo(options(Map.of(), "--data", drill.path().toString()).identity());
    }

    @Test
    void aClustersIdentityOutlastsTheRemovalOfANode() throws IOException {
        ClientOptions options = options(Map.of(), "--data", drill.path().toString());
        String identity = options.identity();
        String authority = options.authorityText().orElseThrow();

        drill.retire(List.of(drill.add(ClusterFolder.Host.LOCAL, 0)), List.of(1));

        assertThat(options.authorityText().orElseThrow()).isNotEqualTo(authority);
        assertThat(options.identity()).isEqualTo(identity);
    }

    @Test
    void theEnvironmentGivesWhatNoOptionDoes() throws IOException {
        assertThat(options(ofReal).nodes()).map(URI::getHost).containsExactly("north", "south");
        assertThat(options(ofReal, "--url", "https://west:8403").token()).isEqualTo("real");
        assertThat(options(
                                Map.of("HARBOR_WATCH_TOKEN", "an officer's"),
                                "--data",
                                drill.path().toString())
                        .token())
                .isEqualTo("an officer's");
    }

    private static ClientOptions options(Map<String, String> environment, String... arguments) {
        return CommandLine.populateCommand(new ClientOptions(environment), arguments);
    }
}
