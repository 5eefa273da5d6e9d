package harborwatch.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.node.config.ClusterFolder;
import harborwatch.node.config.ClusterFolder.Host;
import harborwatch.node.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class NodeProcessTest {
    @Test
    void onlyNodesOfTheSameHostCrowdEachOther(@TempDir Path path) throws IOException {
        var hosts = List.of(Host.LOCAL, Host.LOCAL, Host.LOCAL, new Host("127.0.0.2", Host.DEFAULT_ZONE));
        var folder = ClusterFolder.create(path, hosts, 8400, Map.of());
        NodeConfig sharing = folder.config(1);

        assertThat(NodeProcess.isCrowded(sharing, 2)).isTrue();
        assertThat(NodeProcess.isCrowded(sharing, 3)).isFalse();
        assertThat(NodeProcess.isCrowded(folder.config(4), 1)).isFalse();
    }
}
