package harborwatch.clustersim;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.stream.commit.Cargo;
import harborwatch.testing.KnownBug;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostMajorityTest {
    private final List<Integer> victims = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aShardThatFailsAsItHandsATrackOverHoldsUpNoOthersUpdates(long seed) {
        var cluster = new SimulatedCluster(seed, 10, 6, 60);
        cluster.hosts.forEach(Host::start);
        cluster.scheduler.runFor(3_000);
        cluster.onDelivery = delivery -> {
            if (victims.isEmpty()
                    && Cargo.decode(delivery.transfer().cargo()) instanceof Cargo.Tracks cargo
                    && cargo.handoff().tracks().size() > 0) {
                killMajority(cluster, delivery.fromShard(), delivery.transfer().toShard());
            }
        };
        for (int waited = 0; victims.isEmpty() && waited < 30_000; waited += 10) {
            cluster.scheduler.runFor(10);
        }

        var stream = new StreamClient(cluster, Set.of());
        cluster.scheduler.runFor(3_000);
        var committed = new HashMap<Integer, Long>();
        cluster.hosts.forEach(host -> host.run(process -> committed.putAll(process.applied)));
        cluster.scheduler.runFor(8_000);

        assertThat(victims).hasSize(3);
        assertThat(committed)
                .hasSize(6)
                .allSatisfy((shard, sequence) ->
                        assertThat(stream.sequenceIn(shard)).isGreaterThanOrEqualTo(sequence));
    }

    @Test
    @KnownBug("h4-shard-needs-its-own-majority")
    void newReportsAreSavedEverywhereWhileSevenNodesOfTenAreUp() {
        var cluster = new SimulatedCluster(1, 10, 6, 60);
        cluster.hosts.forEach(Host::start);
        cluster.scheduler.runFor(3_000);
        List<Integer> replicas = cluster.replicasOf(0);
        Stream.of(0, 2, 4).forEach(place -> cluster.host(replicas.get(place)).kill());
        cluster.scheduler.runFor(10_000);
        var sent = Set.copyOf(cluster.sensors.sentAtMs().keySet());
        cluster.scheduler.runFor(10_000);

        // A few are rightly refused for their dates. With two nodes down, this passes.
        assertThat(sent.stream().filter(cluster.record.applied::contains).count())
                .isGreaterThan(sent.size() * 95L / 100);
    }

    /** No other shard has both the first and the last of these replicas, so all others keep their majorities. */
    private void killMajority(SimulatedCluster cluster, int shard, int receiver) {
        List<Integer> replicas = cluster.replicasOf(shard);
        List<Integer> chosen = Stream.of(
                        workerOf(cluster, shard), replicas.getFirst(), replicas.getLast(), replicas.get(2))
                .distinct()
                .limit(3)
                .toList();
        if (!chosen.contains(workerOf(cluster, receiver))) {
            victims.addAll(chosen);
            cluster.scheduler.after(
                    0, () -> victims.forEach(node -> cluster.host(node).kill()));
        }
    }

    private static int workerOf(SimulatedCluster cluster, int shard) {
        return Objects.requireNonNull(cluster.host(1).process()).leader(shard).node();
    }
}
