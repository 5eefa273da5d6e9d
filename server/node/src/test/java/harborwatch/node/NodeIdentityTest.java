package harborwatch.node;

import static harborwatch.node.LocalNodes.await;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Levels;
import harborwatch.node.config.ClusterFolder;
import harborwatch.node.config.ClusterFolder.Host;
import harborwatch.node.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Whole nodes in this process, on real disks and links: a cluster is founded once, and an id has one holder. */
@Timeout(180)
final class NodeIdentityTest {
    private static final String FOUNDED = "the cluster has been founded";

    private final Path path;
    private final ClusterFolder folder;
    private final LocalNodes nodes;

    NodeIdentityTest(@TempDir Path path) throws IOException {
        this.path = path;
        nodes = new LocalNodes(path);
        folder = nodes.folder;
    }

    @AfterEach
    void stop() throws IOException {
        nodes.close();
        assertThat(nodes.fatal).isEmpty();
    }

    @Test
    void foundersThatReturnWithEmptyDisksWaitForANodeThatHasData() throws Exception {
        nodes.growToThree();
        nodes.stopAll();
        nodes.wipe(1);
        nodes.wipe(2);

        nodes.start(1);
        nodes.start(2);
        await(() -> nodes.ask(1, "/v1/cluster").contains(FOUNDED));
        assertThat(nodes.post(1)).isEqualTo(503);
        assertThat(folder.config(1).data().resolve("logs/group_-1")).doesNotExist();

        nodes.start(3);
        await(() -> Files.exists(folder.config(1).data().resolve("logs/group_-1")));
        assertThat(nodes.post(1)).isEqualTo(503);
    }

    /** The founder's disk took its note with it, and it is given the file that it was first installed with. */
    @Test
    void twoFoundingsRefuseEachOtherByName() throws Exception {
        String firstFile = Files.readString(folder.nodeFile(1));
        nodes.growToThree();
        nodes.stopAll();
        nodes.wipe(1);
        Files.deleteIfExists(folder.path().resolve("node-1.yaml.founded"));
        Files.writeString(folder.nodeFile(1), firstFile);
        nodes.start(1);
        await(() -> nodes.post(1) == 200);

        nodes.start(2);
        nodes.start(3);
        await(() -> nodes.ask(2, "/v1/cluster").contains("its data is from founding") && nodes.post(2) == 200);
        assertThat(nodes.ask(1, "/v1/cluster"))
                .doesNotContain(folder.config(2).self().url());
    }

    @Test
    void aNodeThatWasGivenAnothersIdStopsAndSaysWhyEvenWhileTheHolderIsDown() throws Exception {
        var backup = new ClusterFolder(Files.createDirectory(path.resolve("backup")));
        assertThat(folder.add(Host.LOCAL, 0)).isEqualTo(2);
        for (String name : List.of("node-1.yaml", "node-2.yaml", "ca.pem", "ca.key")) {
            Files.copy(folder.path().resolve(name), backup.path().resolve(name));
        }
        nodes.growToThree();
        nodes.stop(3);

        // At the very same address, so that only its key tells it apart.
        NodeConfig second = backup.config(backup.add(Host.LOCAL, 0));
        assertThat(second.self()).isEqualTo(folder.config(3).self());
        assertThat(nodes.start(second, Levels.OWN))
                .failsWithin(Duration.ofSeconds(60))
                .withThrowableThat()
                .withMessageContaining("already has a node 3");
        assertThat(second.data().resolve("logs/group_-1")).doesNotExist();
    }
}
