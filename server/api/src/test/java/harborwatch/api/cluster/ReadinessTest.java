package harborwatch.api.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.control.Cluster;
import harborwatch.control.plan.GroupReport;
import harborwatch.control.plan.Placer;
import harborwatch.control.state.ClusterState;
import harborwatch.control.state.Upgrade;
import harborwatch.control.topology.Member;
import harborwatch.control.topology.Topology;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class ReadinessTest {
    @Test
    void aNodeIsNotReadyWhileAShardHasNoRoom() {
        assertThat(ClusterStatus.whyNotReady(oneNode(true))).isEmpty();
        assertThat(ClusterStatus.whyNotReady(oneNode(false)))
                .hasValue("shard 0 has no room on its disks; node 1 is waiting: its disk is nearly full");
    }

    /** Such a node still saves distress, and a Service never falls back on pods that fail their probe. */
    @Test
    void theKubernetesServiceKeepsAPodWhoseDiskIsNearlyFull() throws IOException {
        assertThat(Files.readString(Path.of("../../packaging/statefulset.yaml")))
                .containsPattern("readinessProbe:\\s+httpGet: \\{path: '/readyz\\?node=true'");
        assertThat(ClusterStatus.whyNotJoined(oneNode(false))).isEmpty();
    }

    private static Cluster oneNode(boolean hasRoom) {
        Topology topology = Placer.found(List.of(new Member(1, "", "", "")), 9, new Placer.Policy(1, 3, 1000));
        var report = new GroupReport(0, 1, 1, List.of(1), List.of(), 0, 0, 0, 0).withTrouble(hasRoom, List.of());
        return (Cluster) Proxy.newProxyInstance(
                Cluster.class.getClassLoader(),
                new Class<?>[] {Cluster.class},
                (_, method, _) -> switch (method.getName()) {
                    case "self" -> 1;
                    case "topology" -> topology;
                    case "upgrade" -> new Upgrade(ClusterState.initial(topology));
                    case "isUp", "isLed" -> true;
                    case "isStandingBy" -> false;
                    case "clockOffsetMs" -> 0L;
                    case "lastReport" -> Optional.of(report);
                    case "waiting" -> Optional.of("its disk is nearly full").filter(_ -> !hasRoom);
                    default -> Optional.empty();
                });
    }
}
