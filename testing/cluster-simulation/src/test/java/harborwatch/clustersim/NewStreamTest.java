package harborwatch.clustersim;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.clustersim.CommitRecord.ObservationId;
import harborwatch.model.Lineage;
import harborwatch.model.UpdateFrame;
import harborwatch.picture.port.PictureException;
import harborwatch.picture.port.Subscriber;
import harborwatch.picture.updates.UpdateQuery;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream that begins while a shard has no majority, compared with one that was open on its worker's node. */
class NewStreamTest {
    private static final int SHARD = 0;

    @ParameterizedTest
    @CsvSource({"1,false", "2,false", "3,true", "4,true"})
    void itRepeatsNothingAndHasAllThatALivingWorkerHadYetToCommit(long seed, boolean workerDies) {
        var cluster = new SimulatedCluster(seed, 10, 6, 300);
        cluster.hosts.forEach(Host::start);
        cluster.scheduler.runFor(3_000);
        Host worker = cluster.host(
                Objects.requireNonNull(cluster.host(1).process()).leader(SHARD).node());
        List<Host> followers = cluster.replicasOf(SHARD).stream()
                .filter(node -> node != worker.node)
                .limit(3)
                .map(cluster::host)
                .toList();
        var old = new Listed(worker);
        cluster.scheduler.runFor(1_000);

        followers.forEach(Host::pause);
        if (workerDies) {
            worker.kill();
        }
        cluster.scheduler.runFor(200);
        Set<ObservationId> shown = Set.copyOf(old.ids);
        var fresh = new Listed(cluster.hosts.stream()
                .filter(host -> !cluster.replicasOf(SHARD).contains(host.node))
                .findFirst()
                .orElseThrow());
        cluster.scheduler.runFor(4_000);
        followers.forEach(Host::resume);
        cluster.sensors.stop();
        cluster.scheduler.runFor(8_000);

        assertThat(fresh.ids).isNotEmpty().doesNotContainAnyElementsOf(shown);
        assertThat(old.ids).allMatch(id -> shown.contains(id) || fresh.ids.contains(id));
    }

    /** The follower's copy completes a majority, and its last confirmations are lost. */
    @ParameterizedTest
    @CsvSource({"1,4", "2,4", "3,4", "4,10", "5,10", "6,10"})
    void itRepeatsNothingThatAFollowerShowedJustBeforeItWasCutOff(long seed, int nodes) {
        var cluster = new SimulatedCluster(seed, nodes, 6, 300);
        cluster.hosts.forEach(Host::start);
        cluster.scheduler.runFor(3_000);
        int worker =
                Objects.requireNonNull(cluster.host(1).process()).leader(SHARD).node();
        List<Integer> replicas = cluster.replicasOf(SHARD);
        List<Host> followers = replicas.stream()
                .filter(node -> node != worker)
                .map(cluster::host)
                .toList();
        followers.subList(0, followers.size() / 2).forEach(Host::kill);
        Host last = followers.getLast();
        cluster.wires.lay(last.node, worker, 30);
        var old = new Listed(last);
        cluster.scheduler.runFor(4_000);

        cluster.hosts.stream()
                .filter(host -> !host.equals(last))
                .forEach(host -> cluster.wires.cut(last.node, host.node));
        cluster.scheduler.runFor(300);
        cluster.hosts.stream()
                .filter(host -> !host.equals(last))
                .forEach(host -> cluster.wires.cut(host.node, last.node));
        cluster.scheduler.runFor(100);
        Set<ObservationId> shown = Set.copyOf(old.ids);
        old.isClosed = true;
        var fresh = new Listed(cluster.hosts.stream()
                .filter(host -> !replicas.contains(host.node))
                .findFirst()
                .orElseThrow());
        cluster.scheduler.runFor(4_000);
        cluster.wires.heal();
        cluster.scheduler.runFor(5_000);

        assertThat(shown).isNotEmpty();
        assertThat(fresh.ids).isNotEmpty().doesNotContainAnyElementsOf(shown);
    }

    /** The old worker is alive, and truly says that it had not committed its last records. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void itRepeatsNothingThatASuccessorShowedBeforeItPausedAndThenLedOn(long seed) {
        var cluster = new SimulatedCluster(seed, 4, 6, 300);
        cluster.hosts.forEach(Host::start);
        cluster.scheduler.runFor(3_000);
        int worker =
                Objects.requireNonNull(cluster.host(1).process()).leader(SHARD).node();
        List<Integer> replicas = cluster.replicasOf(SHARD);
        List<Host> followers = replicas.stream()
                .filter(node -> node != worker)
                .map(cluster::host)
                .toList();
        List<Listed> old = followers.stream().map(Listed::new).toList();
        cluster.scheduler.runFor(1_000);

        followers.forEach(host -> cluster.wires.cut(host.node, worker));
        cluster.scheduler.runFor(200);
        followers.forEach(host -> cluster.wires.cut(worker, host.node));
        cluster.scheduler.runFor(50);
        old.forEach(stream -> stream.ids.clear());
        // The successor's machine is slow, so the pause comes before its first record.
        List<SimulatedReplica> successors = followers.stream()
                .map(host -> Objects.requireNonNull(host.process())
                        .replicas
                        .find(SHARD)
                        .orElseThrow())
                .toList();
        long[] freeAtMs = {0};
        cluster.machineThread = (replica, task) -> {
            if (successors.contains(replica) && replica.driver.status().leads()) {
                freeAtMs[0] = Math.max(freeAtMs[0], cluster.scheduler.nowMs()) + 30;
                replica.after(freeAtMs[0] - cluster.scheduler.nowMs(), task);
            } else {
                task.run();
            }
        };
        for (int ms = 0; ms < 3_000 && old.stream().allMatch(stream -> stream.ids.isEmpty()); ms++) {
            cluster.scheduler.runFor(1);
        }
        followers.forEach(Host::pause);
        var shown = new HashSet<ObservationId>();
        old.forEach(stream -> shown.addAll(stream.ids));
        old.forEach(stream -> stream.isClosed = true);
        cluster.scheduler.runFor(500);
        var fresh = new Listed(cluster.hosts.stream()
                .filter(host -> !replicas.contains(host.node))
                .findFirst()
                .orElseThrow());
        cluster.scheduler.runFor(4_000);
        cluster.machineThread = (_, task) -> task.run();
        followers.forEach(Host::resume);
        cluster.wires.heal();
        cluster.scheduler.runFor(5_000);

        assertThat(shown).isNotEmpty();
        assertThat(fresh.ids).isNotEmpty().doesNotContainAnyElementsOf(shown);
    }

    /** The shard's reports that a stream from now has listed. */
    private static final class Listed implements Subscriber {
        final Set<ObservationId> ids = new HashSet<>();
        boolean isClosed;

        Listed(Host host) {
            host.run(process -> process.picture.subscribe(new UpdateQuery(true, true, new TreeSet<>(), null), this));
        }

        @Override
        public void send(List<byte[]> frames) {
            for (byte[] frame : frames) {
                var body = ByteBuffer.wrap(frame, Integer.BYTES, frame.length - Integer.BYTES);
                if (UpdateFrame.decode(body) instanceof UpdateFrame.Updates updates && updates.shard() == SHARD) {
                    Lineage lineage = updates.lineage();
                    for (int entry = 0; entry < lineage.size(); entry++) {
                        ids.add(new ObservationId(lineage.sensor(entry), lineage.seq(entry)));
                    }
                }
            }
        }

        @Override
        public long unsentBytes() {
            return 0;
        }

        @Override
        public boolean isClosed() {
            return isClosed;
        }

        @Override
        public void end(PictureException reason) {
            throw reason;
        }
    }
}
