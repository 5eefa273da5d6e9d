package harborwatch.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.cli.Main;
import harborwatch.node.config.ClusterFolder;
import harborwatch.node.config.ClusterFolder.Host;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AddCommandTest {
    @ParameterizedTest
    @CsvSource({"north,NORTH,true", "north,spare,false", "127.0.0.1,127.0.0.1,false"})
    void warnsIfTheOldNodesKeyPassesForTheNewOne(String oldHost, String newHost, boolean warns, @TempDir Path folder)
            throws IOException {
        ClusterFolder.create(folder, List.of(new Host(oldHost, "a")), 8400, Map.of());
        var err = new StringWriter();

        int status = Main.commandLine()
                .setErr(new PrintWriter(err))
                .execute("add", "--data", folder.toString(), newHost, "--replaces", "1");

        assertThat(status).isZero();
        assertThat(err.toString().contains("still trust the key of node 1")).isEqualTo(warns);
    }
}
