package harborwatch.node;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.control.ControllerClient;
import harborwatch.control.plan.Placer;
import harborwatch.control.state.ClusterState;
import harborwatch.control.state.StateCopy;
import harborwatch.control.topology.Member;
import harborwatch.model.Levels;
import harborwatch.node.gossip.Gossip;
import harborwatch.node.hosting.HostedShards;
import harborwatch.node.hosting.RemoteWorkers;
import harborwatch.node.link.Detours;
import harborwatch.stream.cluster.ClusterLevel;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ClusterViewTest {
    private static final List<Member> MEMBERS =
            Stream.of(1, 2, 3).map(id -> new Member(id, "", "", "")).toList();

    private final FakeNetwork network = new FakeNetwork((_, _) -> true);
    private final Set<Set<Integer>> stalled = new HashSet<>();
    private final List<ClusterView> nodes = Stream.of(1, 2, 3).map(this::start).toList();
    private long nowMs;

    @Test
    void aNodeThatHearsAWorkerButCanGetNoDataToItIsNotReady() {
        nodes.getFirst().gossip().onElected(0, 1, 1);
        stalled.add(Set.of(1, 3));
        pass();
        assertThat(nodes)
                .as("node 2 stands in")
                .allMatch(node -> node.whyAWorkerIsOutOfReach().isEmpty());

        stalled.add(Set.of(2, 3));
        pass();
        assertThat(nodes.getLast().isUp(1)).isTrue();
        assertThat(nodes.getLast().whyAWorkerIsOutOfReach()).get().asString().startsWith("node 1 ");
        assertThat(nodes.get(1).whyAWorkerIsOutOfReach()).isEmpty();
    }

    private void pass() {
        for (int beat = 0; beat < 10; beat++) {
            nowMs += Gossip.BEAT_EVERY_MS;
            for (ClusterView node : nodes) {
                node.peers().review(others(node.self()), others(node.self()));
                node.gossip().beat();
            }
        }
    }

    private ClusterView start(int id) {
        var peers = new Detours(network.peersOf(id), node -> !stalled.contains(Set.of(id, node)), () -> nowMs);
        var copy = new StateCopy(
                ClusterState.initial(Placer.found(MEMBERS, 9, new Placer.Policy(1, 5, 60_000))), peers, Runnable::run);
        var gossip =
                new Gossip(peers, () -> others(id), copy, ClusterLevel.unsaved(Levels.OWN), () -> nowMs, () -> nowMs);
        var workers = new RemoteWorkers(peers, gossip.directory(), new HostedShards(Runnable::run));
        return new ClusterView(
                peers,
                _ -> Optional.empty(),
                copy,
                gossip,
                new ControllerClient(peers, copy, () -> 1, () -> true, new Random(1)),
                workers);
    }

    private static Set<Integer> others(int id) {
        return Set.of(id % 3 + 1, (id + 1) % 3 + 1);
    }
}
