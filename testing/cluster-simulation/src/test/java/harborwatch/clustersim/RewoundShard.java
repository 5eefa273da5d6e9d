package harborwatch.clustersim;

import static harborwatch.clustersim.Promise.require;

import harborwatch.clustersim.raft.Disk;
import harborwatch.stream.message.Message;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Every copy of one shard is wiped or put back to an old state, after it has exchanged tracks and cells with the others.
 * What it lost stays lost, but every promise must hold for what comes after.
 */
final class RewoundShard {
    private static final long OUTAGE_MS = 4_000;
    private static final long QUIET_MS = 7_000;

    private RewoundShard() {}

    enum Hardship {
        NONE,
        /** Tracks and reports are on their way to the shard as it loses its records. */
        TRANSFERS_UNDER_WAY,
        /** Other shards' word on who owns which cell does not come for some seconds. */
        SILENT_OWNER
    }

    static CommitRecord run(long seed) {
        return run(seed, Hardship.NONE);
    }

    static CommitRecord run(long seed, Hardship hardship) {
        var cluster = new SimulatedCluster(seed, seed % 3 == 0 ? 4 : 3, 4, 30);
        int shard = cluster.random.nextInt(cluster.shards);
        List<Host> holders =
                cluster.replicasOf(shard).stream().map(cluster::host).toList();
        cluster.hosts.forEach(Host::start);
        Faults moves = Faults.onlyCellMoves(cluster);
        var stream = new StreamClient(cluster, Set.of());

        cluster.scheduler.runFor(cluster.random.nextInt(3_000, 8_000));
        Disk old = seed % 4 == 0
                ? new Disk()
                : holders.stream()
                        .map(host -> host.disk(shard).copy())
                        .max(Comparator.comparingLong(disk -> disk.end().index()))
                        .orElseThrow();
        cluster.scheduler.runFor(cluster.random.nextInt(3_000, 10_000));
        cluster.sensors.stop();
        moves.endAll();
        if (hardship != Hardship.TRANSFERS_UNDER_WAY) {
            cluster.scheduler.runFor(3_000);
            for (int waitedMs = 0; hasUnconfirmedTransfers(cluster); waitedMs += 10) {
                require(waitedMs < QUIET_MS, Promise.RECOVERS, "the outboxes never empty");
                cluster.scheduler.runFor(10);
            }
        }

        cluster.invariants(shard).excuse();
        holders.forEach(host -> host.replaceDisk(shard, old));
        cluster.scheduler.runFor(OUTAGE_MS);
        cluster.record.rewind(shard, old.end().index() + 1);
        cluster.sensors.startAgain();
        stream.expectToLoseItsPlace();
        cluster.hosts.forEach(host -> host.run(process -> process.forgetLeader(shard)));
        holders.forEach(Host::start);
        if (hardship == Hardship.SILENT_OWNER) {
            cluster.isLost = message -> message instanceof Message.Claims claims && claims.shard() == shard;
            cluster.scheduler.after(8_000, () -> cluster.isLost = _ -> false);
        }
        moves = Faults.onlyCellMoves(cluster);

        cluster.scheduler.runFor(12_000);
        moves.endAll();
        cluster.scheduler.runFor(3_000);
        var appliedEarlier = Set.copyOf(cluster.record.applied);
        cluster.scheduler.runFor(5_000);
        cluster.sensors.stop();
        cluster.scheduler.runFor(QUIET_MS);

        cluster.sensors.checkAccounts();
        cluster.checkOwners();
        require(
                cluster.record.applied.stream()
                        .allMatch(id -> appliedEarlier.contains(id) || stream.applied.contains(id)),
                Promise.RECOVERS,
                "the stream stands still");
        for (Host host : cluster.hosts) {
            for (SimulatedShard log :
                    Objects.requireNonNull(host.process()).replicas.shards.values()) {
                require(
                        log.machine.snapshot().inTransit().size() < 5,
                        Promise.RECOVERS,
                        "an outbox is stuck in %s",
                        log);
            }
        }
        return cluster.record;
    }

    /** Coasting tracks cross edges even while no sensor sends. */
    private static boolean hasUnconfirmedTransfers(SimulatedCluster cluster) {
        return cluster.hosts.stream()
                .flatMap(host -> Objects.requireNonNull(host.process()).replicas.shards.values().stream())
                .anyMatch(log -> log.machine.report().outboxTransfers() > 0);
    }
}
