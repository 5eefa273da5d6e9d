package harborwatch.node;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.control.registry.Tables;
import harborwatch.control.state.ClusterState;
import harborwatch.control.state.Upgrade;
import harborwatch.control.topology.Topology;
import harborwatch.node.config.ClusterFolder;
import harborwatch.node.config.ClusterFolder.Host;
import harborwatch.node.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FoundingTest {
    private final Path path;

    FoundingTest(@TempDir Path path) {
        this.path = path;
    }

    @Test
    void shardsFollowTheCoresThatANodeHasToItself() throws IOException {
        NodeConfig alone = founder(separate(3), Map.of());
        assertThat(IntStream.of(1, 2, 4, 8, 256)
                        .map(cores -> Founding.proposal(alone, cores).shardCount()))
                .containsExactly(6, 6, 6, 18, 24);

        NodeConfig sharing = founder(List.of(Host.LOCAL, Host.LOCAL, Host.LOCAL), Map.of());
        assertThat(Founding.proposal(sharing, 16).shardCount()).isEqualTo(6);
        assertThat(Founding.proposal(sharing, 32).shardCount()).isEqualTo(12);
    }

    @Test
    void theOperatorsNumberHoldsOnAnyMachine() throws IOException {
        NodeConfig config = founder(separate(3), Map.of("shards_per_node", 3));
        Topology founded = Founding.proposal(config, 64);

        assertThat(founded.shardCount()).isEqualTo(9);
        assertThat(Founding.untilDecided(config)).isEqualTo(founded);
    }

    /** Readers that share the stream by shard would miss the new ones. */
    @Test
    void aClusterKeepsItsNumberOnOtherMachines() throws IOException {
        NodeConfig config = founder(separate(3), Map.of());

        assertThat(Founding.policy(config, Upgrade.founded(Founding.proposal(config, 2)))
                        .shardsPerNode())
                .isEqualTo(2);
        assertThat(Founding.policy(config, Upgrade.founded(Founding.proposal(config, 8)))
                        .shardsPerNode())
                .isEqualTo(6);
    }

    @Test
    void theSpareShardsOfAnEarlierReleaseAreOrdinaryOnesAndNoMoreAreFounded() throws IOException {
        NodeConfig config = founder(separate(3), Map.of("spare_shards_per_node", 2));
        Topology founded = Founding.proposal(config, 4);
        var earlier = new ClusterState(1, founded, Map.of(Tables.LAYOUT, Map.of("spares", "6")));

        assertThat(founded.shardCount()).isEqualTo(6);
        assertThat(Founding.policy(config, Upgrade.founded(founded)).shardsPerNode())
                .isEqualTo(2);
        assertThat(Founding.policy(config, earlier).shardsPerNode()).isEqualTo(4);
    }

    @Test
    void unlikeFoundersStartOnlyTheControllerAndAgreeOnItsPlace() throws IOException {
        NodeConfig config = founder(separate(11), Map.of());
        Topology started = Founding.decided(ClusterState.initial(Founding.untilDecided(config)));

        assertThat(started.groups()).containsOnlyKeys(Topology.CONTROLLER);
        assertThat(Founding.proposal(config, 16).placement(Topology.CONTROLLER))
                .isEqualTo(started.placement(Topology.CONTROLLER));
    }

    private static List<Host> separate(int hosts) {
        return IntStream.range(0, hosts)
                .mapToObj(index -> new Host("host" + index, "zone" + index % 3))
                .toList();
    }

    private NodeConfig founder(List<Host> hosts, Map<String, ?> settings) throws IOException {
        return ClusterFolder.create(Files.createTempDirectory(path, "cluster"), hosts, 8400, settings)
                .config(1);
    }
}
