package harborwatch.node;

import harborwatch.control.registry.Registry;
import harborwatch.history.Archiver;
import harborwatch.history.Backups;
import harborwatch.history.History;
import harborwatch.history.Retention;
import harborwatch.history.archive.ObjectStore;
import harborwatch.model.AwakeTime;
import harborwatch.model.SpareTime;
import harborwatch.node.config.NodeConfig;
import harborwatch.node.gossip.Gossip;
import harborwatch.node.hosting.Forwarder;
import harborwatch.node.hosting.HostedShards;
import harborwatch.node.hosting.StreamNetwork;
import harborwatch.picture.Picture;
import harborwatch.picture.alerts.AlertPicture;
import harborwatch.picture.port.PictureContext;
import harborwatch.services.alerts.OldAlerts;
import harborwatch.services.holds.ArchiveKeeper;
import harborwatch.services.holds.CasualtyRecords;
import harborwatch.services.names.NameDirectory;
import harborwatch.services.overflow.Outages;
import harborwatch.services.overflow.Overflow;
import harborwatch.services.zones.Editions;
import harborwatch.storage.disk.DiskRoom;
import harborwatch.storage.disk.DiskSpace;
import harborwatch.stream.cluster.Directory;
import harborwatch.stream.cluster.Peers;
import harborwatch.stream.gateway.Router;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The parts that an observation passes on one node: router, network, shards, then picture and history. */
record DataPath(
        Directory directory,
        StreamNetwork network,
        HostedShards shards,
        Picture picture,
        AlertPicture alerts,
        History history,
        Overflow overflow,
        OldAlerts oldAlerts,
        Backups backups,
        NameDirectory names,
        Editions rules) {
    private static final long LEAST_OVERFLOW_BYTES = 256 << 20;

    static DataPath create(
            NodeConfig config,
            Supplier<String> founding,
            Peers peers,
            Gossip gossip,
            Registry registry,
            Supplier<Set<Integer>> members,
            HostedShards shards,
            Forwarder forwarder,
            NameDirectory names,
            Editions rules)
            throws IOException {
        Directory directory = gossip.directory();
        long firstRequestId = new SecureRandom().nextLong(1L << 60);
        var network = new StreamNetwork(peers, shards, gossip, forwarder, System::nanoTime, firstRequestId);
        Router router = network.router();
        var context = new PictureContext(
                shards,
                peers,
                directory,
                router::barrier,
                names,
                System::nanoTime,
                gossip.clock()::bestEstimateMs,
                SpareTime::waitedNanos,
                AwakeTime.ofProcess()::nowMs,
                ThisProcess::usedMs);
        var picture = new Picture(context, thread("updates"), thread("views"));
        var alerts = new AlertPicture(context, thread("alerts"));
        Executor later = CompletableFuture.delayedExecutor(Picture.NEW_NAME_MS, TimeUnit.MILLISECONDS);
        names.watch(identities -> later.execute(() -> shards.onRenamed(identities)));
        // History takes up to 1.4 times its budget, and a disk that it had filled would refuse observations for days.
        var disk = new DiskRoom(DiskSpace.at(config.data()));
        long mostForHistory = disk.totalBytes() / 5 * 3;
        // Other files may have much of the disk. What is dropped is freed only later, so this goes by a ratio.
        LongSupplier mostUnarchived = () -> Math.min(mostForHistory, 4 * disk.easyBytes());
        // What has expired in the archive must not stay here.
        Duration age = Stream.concat(
                        Stream.of(config.tuning().historyAge()),
                        config.archive().stream()
                                .flatMap(archive -> Stream.of(archive.observations(), archive.trails())))
                .min(Comparator.naturalOrder())
                .orElseThrow();
        var retention = new Retention(age, Math.min(config.tuning().historyBytes(), mostForHistory));
        var history = new History(
                peers,
                directory,
                router::barrier,
                retention,
                config.archive()
                        .map(archive -> new Archiver(
                                archive,
                                config.clusterId(),
                                founding,
                                mostUnarchived,
                                () -> ArchiveKeeper.shardsBegun(registry, archive.url()))));
        var backups = new Backups(history, peers, directory, shards);
        var overflow = new Overflow(
                registry,
                ObjectStore.in(config.data().resolve("overflow")),
                peers,
                new Overflow.Members(members, gossip::isUp),
                Math.max(LEAST_OVERFLOW_BYTES, retention.maxBytes() / 10));
        history.consult(new Outages(registry)::ranAt, new CasualtyRecords(registry, overflow));
        return new DataPath(
                directory,
                network,
                shards,
                picture,
                alerts,
                history,
                overflow,
                new OldAlerts(registry, history.archiver(), overflow),
                backups,
                names,
                rules);
    }

    Router router() {
        return network.router();
    }

    long readersLagMs() {
        return picture.latenessMs() + picture.readersLagMs();
    }

    private static Executor thread(String name) {
        return Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name(name).daemon().factory());
    }
}
