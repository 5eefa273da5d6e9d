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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class AddCommandTest {
    @Test
    void saysHowToShutOutTheKeyOfANodeThatIsReplaced(@TempDir Path folder) throws IOException {
        ClusterFolder.create(folder, List.of(new Host("north", "a")), 8400, Map.of());
        var out = new StringWriter();

        int status = Main.commandLine()
                .setOut(new PrintWriter(out))
                .execute("add", "--data", folder.toString(), "north", "--replaces", "1");

        assertThat(status).isZero();
        assertThat(out.toString()).contains("harbor-watch remove --data " + folder + " 1");
    }
}
