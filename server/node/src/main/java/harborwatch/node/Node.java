package harborwatch.node;

import com.google.common.collect.Sets;
import harborwatch.api.monitoring.PromiseWatch;
import harborwatch.control.Controller;
import harborwatch.control.ControllerClient;
import harborwatch.control.Request;
import harborwatch.control.plan.GroupReport;
import harborwatch.control.plan.Heirs;
import harborwatch.control.state.ClusterState;
import harborwatch.control.state.StateCopy;
import harborwatch.control.topology.Placement;
import harborwatch.control.topology.Topology;
import harborwatch.model.Levels;
import harborwatch.model.OverloadedAreas;
import harborwatch.node.config.NodeConfig;
import harborwatch.node.config.NodeFile;
import harborwatch.node.gossip.Contact;
import harborwatch.node.gossip.ControllerLease;
import harborwatch.node.gossip.Gossip;
import harborwatch.node.gossip.Heartbeat.Condition;
import harborwatch.node.gossip.MajorityLease;
import harborwatch.node.gossip.Starvation;
import harborwatch.node.gossip.Witness;
import harborwatch.node.hosting.Forwarder;
import harborwatch.node.hosting.HeapBudget;
import harborwatch.node.hosting.HostedShards;
import harborwatch.node.hosting.Hosting;
import harborwatch.node.hosting.NodeMachines;
import harborwatch.node.hosting.RemoteWorkers;
import harborwatch.node.link.Address;
import harborwatch.node.link.Detours;
import harborwatch.node.link.PeerLinks;
import harborwatch.picture.alerts.AlertPicture;
import harborwatch.services.access.FoundingToken;
import harborwatch.services.names.NameDirectory;
import harborwatch.services.overflow.Overflow;
import harborwatch.services.zones.Editions;
import harborwatch.storage.LogServer;
import harborwatch.storage.Retention;
import harborwatch.storage.disk.PrivateFolder;
import harborwatch.stream.cluster.ClusterLevel;
import harborwatch.stream.cluster.Directory;
import harborwatch.stream.gateway.Router;
import harborwatch.stream.shard.ShardReport;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running node: makes its parts, joins them up, and stops them in order. */
public final class Node implements Closeable {
    private static final Logger log = LoggerFactory.getLogger(Node.class);
    private static final int DISK_READ_THREADS = 4;
    private static final long RECONCILE_WITHIN_MS = 100;
    private static final long RECONCILE_EVERY_MS = 1000;
    private static final long REFRESH_REPORTS_EVERY_MS = 500;
    private static final long NOTICE_SILENCE_EVERY_MS = 10_000;
    private static final long SERVE_UNINFORMED_AFTER_MS = 3000;

    private final NodeConfig config;
    private final PeerLinks links;
    private final Detours peers;
    private final StateCopy copy;
    private final StateKeeper stateKeeper;
    private final LevelKeeper levelKeeper;
    private final Gossip gossip;
    private final Heirs heirs = new Heirs();
    private final ControllerClient ownRequests;
    private final Contact contact;
    private final RulesLag rulesLag = new RulesLag();
    private final Provenance provenance;
    private final Membership membership;
    private final WarmUp warmUp;
    private final DataPath data;
    private final LogServer logs;
    private final Hosting hosting;
    private final HttpFront http;
    private final Timers timers;
    private final Timers reconciler;
    private final Runnable reconcileSoon;
    private final CompletableFuture<Void> mayServe = new CompletableFuture<>();
    private final CompletableFuture<Void> removed = new CompletableFuture<>();
    private CompletableFuture<Void> revoking = CompletableFuture.allOf();
    private volatile boolean displaced;
    private volatile boolean stopping;

    /** {@code onFatal} is told of a broken invariant, after which the process must not go on. */
    public Node(NodeConfig config, Consumer<Throwable> onFatal) throws IOException {
        this(config, Levels.OWN, onFatal);
    }

    /** One that can stand in for another release. */
    Node(NodeConfig config, Levels levels, Consumer<Throwable> onFatal) throws IOException {
        this.config = config;
        timers = new Timers(onFatal);
        reconciler = new Timers(onFatal);
        reconcileSoon = reconciler.onDemand(RECONCILE_WITHIN_MS, "reconcile", this::reconcile);
        // The port is taken first, so that a second start of a running node touches none of its files.
        links = new PeerLinks(config.credentials(), Address.parse(config.self().peers()));
        links.bind(config.listen().peers());
        warnIfOnlyOnLoopback(config);
        peers = new Detours(links, links::isConnected, Timers::monotonicMs);
        Files.writeString(config.pidFile(), ProcessHandle.current().pid() + "\n");
        PrivateFolder.open(config.data());

        Topology founding = Founding.proposal(config, Runtime.getRuntime().availableProcessors());
        var stateFile =
                new StateFile(config.data(), "node " + config.id() + " of cluster " + config.clusterId(), levels);
        ClusterState saved = open(stateFile);
        ClusterLevel level = stateFile.level();
        links.setLevel(level);
        // Before anything listens, or a removed node would be heard at each start.
        Membership.guard(links, saved);
        stateKeeper = new StateKeeper(stateFile, saved, Timers::monotonicMs);
        Path marks = LogServer.markFolder(config.clusterId(), config.id());
        Witness witness = StateKeeper.witnessIn(marks);
        copy = new StateCopy(saved, peers, ForkJoinPool.commonPool(), witness::beforeVersion);
        gossip = new Gossip(peers, links::nodes, copy, level, System::currentTimeMillis, Timers::monotonicMs);
        // A node joins and catches up on the strength of its certificate, and not of a token.
        ownRequests = new ControllerClient(peers, copy, this::controllerLeader, () -> true, new SecureRandom());
        ObjLongConsumer<Runnable> saver = reconciler.once("state-save");
        copy.saveWith(() ->
                CompletableFuture.runAsync(() -> stateKeeper.saveIfDue(copy.get()), task -> saver.accept(task, 0)));
        levelKeeper = new LevelKeeper(config.id(), level, ownRequests::submit);
        contact = new Contact(
                gossip,
                copy,
                new ControllerLease(peers, copy, witness, level, Timers::monotonicMs),
                new MajorityLease(peers, copy, witness, level, Timers::monotonicMs),
                ownRequests::sync,
                config.servesInMinority(),
                Timers::monotonicMs,
                ms -> CompletableFuture.delayedExecutor(ms, TimeUnit.MILLISECONDS));
        warmUp = new WarmUp(
                gossip::health, this::hasWorker, Timers::monotonicMs, Compilation.ofThisJvm(config.nodesOnThisHost()));
        var controller = new ControllerClient(
                peers, copy, this::controllerLeader, contact::mayAskForChanges, new SecureRandom());
        logs = startLogs(marks, onFatal);
        Set<Integer> groupsOnDisk = logs.groupsOnDisk();
        boolean hasData = saved.version() > 0 || !groupsOnDisk.isEmpty();
        provenance = new Provenance(config, hasData, Timers.monotonicMs());
        links.setOrigin(provenance.origin());
        membership = new Membership(config, links, copy, gossip, ownRequests, provenance, groupsOnDisk);

        var shards = new HostedShards(Executors.newFixedThreadPool(
                DISK_READ_THREADS,
                Thread.ofPlatform().name("log-read-", 1).daemon().factory()));
        InstantSource clock = () -> Instant.ofEpochMilli(gossip.clock().bestEstimateMs());
        var names = new NameDirectory(
                controller,
                clock,
                () -> gossip.lastReport(Topology.CONTROLLER)
                        .map(GroupReport::epoch)
                        .orElse(0L));
        names.repeats().keepIn(new SpoolFolder(config.data().resolve("name-repeats")));
        names.repeats()
                .shareWith(
                        peers, () -> Sets.filter(copy.get().topology().members().keySet(), gossip::isUp));
        data = DataPath.create(
                config,
                () -> provenance.origin().founding(),
                peers,
                gossip,
                controller,
                () -> copy.get().topology().members().keySet(),
                shards,
                forwarder(),
                names,
                new Editions(copy, names, clock));
        var workers = new RemoteWorkers(peers, gossip.directory(), shards);
        var metrics = new PrometheusRegistry();
        links.register(metrics);
        links.registerSites(metrics, gossip.directory()::siteOf);
        var heap = new HeapBudget(
                config.id(), Runtime.getRuntime().maxMemory(), gossip::lastReport, gossip::hasANodeWithAFullHeap);
        var machines = new NodeMachines(
                logs,
                new Controller.Context(
                        founding,
                        state -> Founding.policy(config, state),
                        copy,
                        gossip::health,
                        workers,
                        data.overflow()::gatherOn,
                        Timers::monotonicMs,
                        gossip.clock()::bestEstimateMs),
                new NodeMachines.ShardParts(
                        shards,
                        gossip,
                        data.network(),
                        data.picture(),
                        data.alerts(),
                        data.history(),
                        new PromiseWatch(metrics),
                        new QuarantineFolder(config.data(), metrics),
                        heap,
                        data.rules(),
                        data.oldAlerts()::mayDrop,
                        config.tuning().tickMs()));
        hosting = new Hosting(config.id(), logs, machines, shards, heap);
        ControllerClient.serve(peers, machines::decide);
        ClusterView.serveUnsafeRecovery(peers, logs::recoverUnsafely);
        startTimers(workers);
        http = new HttpFront(
                config,
                new ClusterView(peers, links::mismatch, copy, gossip, controller, workers),
                data,
                metrics,
                contact,
                new FoundingToken(config.id(), config.adminTokenSha256(), hasData, controller),
                provenance::isFromEarlierRelease,
                clock,
                warmUp);
    }

    /**
     * Serves clients, and returns only if the node is removed from the cluster.
     *
     * @param rehearsal gets the workers' code compiled: see {@link WarmUp#run}
     */
    public void serve(Consumer<BooleanSupplier> rehearsal) throws IOException {
        // A node that has been away first learns of new shards and revoked tokens. If it cannot, it can still say why.
        if (copy.get().topology().shardCount() > 0) {
            var _ = mayServe.completeOnTimeout(null, SERVE_UNINFORMED_AFTER_MS, TimeUnit.MILLISECONDS);
            warmUp.onReturning();
        }
        mayServe.join();
        failIfDisplaced();
        // The others count this node as up, and may already have left a job to it.
        http.startJobs();
        Consumer<BooleanSupplier> ofOpenPort = warmUp.rehearseShutPort(http::rehearse) ? _ -> {} : http::rehearse;
        http.open();
        log.info("serving node={} url={} version={}", config.id(), config.self().url(), Release.VERSION);
        var probe = new CommitProbe(this::commitOnEachShardHere, Timers::monotonicMs);
        Thread.ofPlatform().name("warm-up").daemon().start(() -> warmUp.run(ofOpenPort, rehearsal, probe));
        removed.join();
        failIfDisplaced();
        log.warn("removed node={}", config.id());
    }

    private void failIfDisplaced() throws IOException {
        if (displaced) {
            throw new IOException(
                    ("the cluster already has a node %1$d, with another key, so this file came from an old copy of the cluster's"
                                    + " folder. There, rename it to node-%1$d.yaml.removed and run add again. Start the new file with an"
                                    + " empty data folder")
                            .formatted(config.id()));
        }
    }

    /** Hands over the logs that this node leads, sends its clients to others, and stops. */
    @Override
    public void close() throws IOException {
        log.info("stopping node={}", config.id());
        stopping = true;
        beat();
        try (links;
                timers;
                var _ = data.history();
                logs;
                reconciler) {
            logs.handOver();
            http.close();
        }
        stateKeeper.save(copy.get());
    }

    private ClusterState open(StateFile file) throws IOException {
        try {
            return file.open().orElse(ClusterState.initial(Founding.untilDecided(config)));
        } catch (IOException refused) {
            links.close();
            throw refused;
        }
    }

    /** Debian and Ubuntu give a machine's own name the address 127.0.1.1. */
    private static void warnIfOnlyOnLoopback(NodeConfig config) {
        Address peers = config.listen().peers();
        if (!Address.parse(config.self().peers()).isLoopbackByName()
                && peers.resolve().getAddress().isLoopbackAddress()) {
            log.warn(
                    "listening-on-loopback host={} fix=\"if other machines must reach it, use 0.0.0.0 under listen\"",
                    peers.host());
        }
    }

    private LogServer startLogs(Path marks, Consumer<Throwable> onFatal) throws IOException {
        var settings = new LogServer.Settings(config.data().resolve("logs"), marks, Retention.DEFAULT);
        return LogServer.start(links, settings, new LogServer.Listener() {
            @Override
            public void onLeader(int group, int node, long term) {
                gossip.onElected(group, node, term);
            }

            @Override
            public boolean canServe() {
                // A cold node is the last choice. But once it has had to take a worker, a second takeover would only
                // add to the delay.
                boolean isTooCold = warmUp.isColdAmidLoad() && !hasWorker();
                return contact.canServe() && !gossip.isSlow() && !isTooCold && !rulesLag.isLong();
            }

            @Override
            public boolean allowsJointVoters() {
                return gossip.directory().level().get() >= Levels.FOURTH;
            }

            @Override
            public boolean isHeirOf(int group) {
                return heirs.isHeir(config.self().id(), group);
            }

            @Override
            public void onAppended(int follower, long tookMs) {
                gossip.onAppended(follower, tookMs);
            }

            @Override
            public void onFatal(int group, Throwable failure) {
                onFatal.accept(new IllegalStateException("the replica of group " + group + " failed", failure));
            }
        });
    }

    private Forwarder forwarder() {
        ObjLongConsumer<Runnable> timer = timers.once("forwarder");
        return new Forwarder(
                config.tuning().tickMs(),
                gossip.clock(),
                (task, delayMs) -> timer.accept(() -> links.inOneBurst(task), delayMs));
    }

    private void startTimers(RemoteWorkers workers) {
        timers.every(Gossip.BEAT_EVERY_MS, "heartbeat", this::beat);
        timers.every(
                Heirs.REVIEW_EVERY_MS, "heirs", () -> heirs.review(copy.get().topology(), gossip.health()));
        var starvation = new Starvation(ThisProcess.gauges(data.shards()::waitedMs));
        // Crowded nodes starve each other, and none would do better with another's work.
        if (!Boolean.getBoolean(NodeFile.CROWDED_PROPERTY)) {
            timers.every(Starvation.REVIEW_EVERY_MS, "starvation", () -> gossip.reviewCores(starvation));
        }
        data.router()
                .onPollWanted(
                        timers.onDemand(Router.POLL_INTERVAL_MS, "router", data.router()::poll),
                        timers.onDemand(Router.CALM_POLL_INTERVAL_MS, "router", data.router()::poll));
        gossip.directory().onNewLeader(timers.onDemand(0, "router", data.router()::poll));
        timers.every(data.picture()::pollIntervalMs, "picture", data.picture()::poll);
        DoubleSupplier usedShare = ThisProcess.usedShare(config.nodesOnThisHost());
        timers.every(
                REFRESH_REPORTS_EVERY_MS, "usage", () -> gossip.directory().noteUsedShare(usedShare.getAsDouble()));
        timers.every(AlertPicture.POLL_INTERVAL_MS, "alerts", data.alerts()::poll);
        timers.every(
                REFRESH_REPORTS_EVERY_MS,
                "reports",
                () -> data.shards().refresh(report -> {
                    workers.offer(report, Timers.monotonicMs());
                    ShardReport.Load load = report.load();
                    gossip.pace().onWorkerBusy(load == null ? 0 : load.busyFraction());
                    if (load != null && !load.overloaded().equals(OverloadedAreas.NONE)) {
                        gossip.pace().onWorkerOverloaded();
                    }
                }));
        timers.every(NOTICE_SILENCE_EVERY_MS, NOTICE_SILENCE_EVERY_MS, "notices", membership::noticeSilence);
        timers.every(RECONCILE_EVERY_MS, "reconcile-due", reconcileSoon);
        copy.listen((_, _) -> reconcileSoon.run());
    }

    private void beat() {
        gossip.pace().onLinks(links.areMostTight(), links::isNewlyTight);
        try (var _ = links.burst()) {
            peers.review(links.nodes(), gossip.neighbours());
            boolean standingBy = stopping || !warmUp.isDone();
            String blank = provenance.waiting();
            Condition condition =
                    blank.isEmpty() ? hosting.condition(standingBy) : Condition.STARTING.waitingFor(blank);
            gossip.describe(
                    condition.waiting().isEmpty() && data.overflow().isBehind()
                            ? condition.waitingFor(Overflow.BEHIND)
                            : condition);
            gossip.noteReadersLag(data.picture().readersLagMs());
            gossip.beat();
        }
        contact.review();
        ClusterState state = copy.get();
        long highestVersion = state.topology().members().keySet().stream()
                .filter(gossip::isUp)
                .flatMap(node -> gossip.current(node).stream())
                // Another history's version says nothing of this one's zones.
                .mapToLong(heartbeat -> copy.hasRival() ? 0 : heartbeat.stateVersion())
                .reduce(state.version(), Math::max);
        rulesLag.review(data.rules().get().version(), highestVersion, Timers.monotonicMs());
    }

    private void reconcile() {
        ClusterState state = copy.get();
        levelKeeper.step(state);
        membership.step(state);
        if (membership.isDisplaced(state) && !membership.isRemoved()) {
            displaced = true;
            mayServe.complete(null);
            removed.complete(null);
            return;
        }
        boolean informed = membership.isInformed();
        if (informed) {
            mayServe.complete(null);
        }
        if (revoking.isDone()) {
            revoking = CompletableFuture.allOf(stateKeeper.revocationsMissingFrom(state).stream()
                    .map(edit -> ownRequests.submit(new Request.EditTable(edit)))
                    .toArray(CompletableFuture[]::new));
        }
        stateKeeper.saveIfDue(state);
        boolean mayHost = membership.mayHost(state);
        if (state.version() == 0 && provenance.isFounding(links.origins())) {
            hosting.onFounding(provenance.isBeforeAnyShard(links.origins()));
        }
        if (mayHost) {
            hosting.startMissing(Founding.decided(state));
        }
        // Following deletes replicas, which a copy that only gossip has borne out may wrongly place elsewhere.
        if (informed
                && contact.isConfirmed()
                && state.version() > 0
                && state.version() == copy.get().version()) {
            hosting.follow(state.topology());
        }
        if (membership.isRemoved()) {
            mayServe.complete(null);
            removed.complete(null);
        }
        // These wait for heartbeats and for logs, which announce nothing.
        if (!informed
                || !mayHost
                || membership.isJoining(state)
                || !state.topology().groups().values().stream().allMatch(Placement::settled)) {
            reconcileSoon.run();
        }
    }

    private CompletableFuture<?> commitOnEachShardHere() {
        Directory directory = gossip.directory();
        return CompletableFuture.allOf(IntStream.range(0, directory.shardCount())
                .filter(shard -> directory.replicas(shard).contains(config.id()))
                .mapToObj(data.router()::barrier)
                .toArray(CompletableFuture[]::new));
    }

    private boolean hasWorker() {
        return data.shards().hasWorker();
    }

    private int controllerLeader() {
        return gossip.directory().leader(Topology.CONTROLLER).node();
    }
}
