package harborwatch.clustersim;

import static harborwatch.clustersim.Promise.require;

import harborwatch.clustersim.CommitRecord.ObservationId;
import harborwatch.clustersim.raft.Disk;
import harborwatch.history.gaps.Period;
import harborwatch.raft.Raft;
import harborwatch.stream.message.Message;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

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
        /** Other shards' word on who owns which cell does not come for some seconds. */
        SILENT_OWNER,
        /** Nothing from one other shard, or from any, comes for 15 s. For every other seed the operator vouches for the old disks. */
        SILENT_SHARD,
        /** The same, and its nodes are restarted while it waits. */
        RESTART_BESIDE_SILENT_SHARD,
        /** The shard's receipts are lost for its last second, so all that it took then comes again. */
        LOST_RECEIPTS,
        /** The sensors send all their reports again. */
        RESENDS
    }

    static CommitRecord run(long seed) {
        return run(seed, Hardship.NONE);
    }

    static CommitRecord run(long seed, Hardship hardship) {
        return run(clusterOf(seed), seed, hardship);
    }

    /** What the nodes' histories then name as missing. */
    static List<Period> outagesAfter(long seed, Hardship hardship) {
        SimulatedCluster cluster = clusterOf(seed);
        run(cluster, seed, hardship);
        var outages = new ArrayList<Period>();
        cluster.hosts.forEach(host -> host.run(process -> outages.addAll(process.history.outages())));
        return Period.union(outages.stream());
    }

    private static SimulatedCluster clusterOf(long seed) {
        return new SimulatedCluster(seed, seed % 3 == 0 ? 4 : 3, 4, 30);
    }

    private static CommitRecord run(SimulatedCluster cluster, long seed, Hardship hardship) {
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
        if (hardship == Hardship.LOST_RECEIPTS) {
            cluster.isLost = message -> message instanceof Message.Receipt receipt && receipt.fromShard() == shard;
            cluster.scheduler.runFor(1_000);
            cluster.isLost = _ -> false;
        }
        cluster.sensors.stop();
        moves.endAll();
        if (hardship == Hardship.RESENDS) {
            cluster.scheduler.runFor(3_000);
        }

        cluster.invariants(shard).excuse();
        holders.forEach(host -> host.replaceDisk(shard, old));
        boolean vouches =
                hardship == Hardship.SILENT_SHARD && seed % 2 == 1 && old.end().index() >= 0;
        if (vouches) {
            holders.forEach(host -> host.disk(shard).markAsDamaged());
        }
        cluster.scheduler.runFor(OUTAGE_MS);
        Set<ObservationId> lost = cluster.record.rewind(shard, old.end().index() + 1);
        // The logs must hold each report once, so they may list again what no log lists any more.
        cluster.record.mayBeListedAgain.addAll(lost);
        // A client may see that only if the sensor sends the report again, since nothing tells it from a new one.
        lost.retainAll(cluster.sensors.startAgain(hardship == Hardship.RESENDS));
        stream.mayBeListedAgain.addAll(lost);
        stream.expectToLoseItsPlace();
        cluster.hosts.forEach(host -> host.run(process -> process.forgetLeader(shard)));
        holders.forEach(Host::start);
        if (hardship == Hardship.SILENT_OWNER) {
            cluster.isLost = message -> message instanceof Message.Claims claims && claims.shard() == shard;
            cluster.scheduler.after(8_000, () -> cluster.isLost = _ -> false);
        }
        if (vouches) {
            holders.forEach(host -> host.run(process -> Objects.requireNonNull(process.replicas.shards.get(shard))
                    .replica
                    .driver
                    .tell(Raft::recoverUnsafely)));
        }
        if (hardship == Hardship.SILENT_SHARD || hardship == Hardship.RESTART_BESIDE_SILENT_SHARD) {
            int silent = (shard + cluster.random.nextInt(1, cluster.shards)) % cluster.shards;
            boolean allAreSilent = cluster.random.nextBoolean();
            cluster.isLost = message -> IntStream.range(0, cluster.shards)
                    .anyMatch(other ->
                            other != shard && (allAreSilent || other == silent) && isBetween(message, other, shard));
            if (hardship == Hardship.RESTART_BESIDE_SILENT_SHARD) {
                cluster.scheduler.runFor(6_000);
                holders.forEach(Host::kill);
                holders.forEach(Host::start);
            }
            cluster.scheduler.runFor(15_000);
            cluster.isLost = _ -> false;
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

    private static boolean isBetween(Message message, int from, int to) {
        return switch (message) {
            case Message.Claims claims -> claims.fromShard() == from && claims.shard() == to;
            case Message.Recall recall -> recall.fromShard() == from && recall.shard() == to;
            case Message.Delivery delivery -> delivery.fromShard() == from && delivery.shard() == to;
            default -> false;
        };
    }
}
