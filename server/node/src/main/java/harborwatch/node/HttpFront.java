package harborwatch.node;

import harborwatch.api.access.SignInEndpoints;
import harborwatch.api.access.TokenEndpoints;
import harborwatch.api.alerts.AlertEndpoints;
import harborwatch.api.alerts.AlertMetrics;
import harborwatch.api.alerts.CallEndpoint;
import harborwatch.api.alerts.EmergencyEndpoint;
import harborwatch.api.alerts.NoteEndpoints;
import harborwatch.api.alerts.Pauses;
import harborwatch.api.alerts.SectorEndpoints;
import harborwatch.api.alerts.WebhookEndpoints;
import harborwatch.api.audit.AuditLog;
import harborwatch.api.cluster.AdminEndpoints;
import harborwatch.api.cluster.CertificateEndpoint;
import harborwatch.api.cluster.ClusterEndpoints;
import harborwatch.api.cluster.ClusterMetrics;
import harborwatch.api.cluster.ClusterStatus;
import harborwatch.api.cluster.MapEndpoints;
import harborwatch.api.corrections.CorrectionEndpoint;
import harborwatch.api.history.BackupEndpoints;
import harborwatch.api.history.HistoryEndpoints;
import harborwatch.api.history.HoldEndpoints;
import harborwatch.api.history.IncidentEndpoint;
import harborwatch.api.history.ObservationEndpoints;
import harborwatch.api.history.StorageEndpoint;
import harborwatch.api.http.ApiConfig;
import harborwatch.api.http.ApiServer;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Limits;
import harborwatch.api.ingest.IngestEndpoints;
import harborwatch.api.ingest.IngestRehearsal;
import harborwatch.api.ingest.LatePositionEndpoint;
import harborwatch.api.ingest.RecentBearings;
import harborwatch.api.monitoring.MonitoringEndpoints;
import harborwatch.api.names.NameEndpoints;
import harborwatch.api.picture.PictureEndpoints;
import harborwatch.api.picture.SearchEndpoint;
import harborwatch.api.sensors.FeedEndpoints;
import harborwatch.api.sensors.LastKnownEndpoint;
import harborwatch.api.sensors.SensorEndpoints;
import harborwatch.api.standards.CotEndpoints;
import harborwatch.api.standards.OgcEndpoints;
import harborwatch.api.zones.PassageEndpoint;
import harborwatch.api.zones.PreviewEndpoint;
import harborwatch.api.zones.ZoneEndpoints;
import harborwatch.control.topology.Member;
import harborwatch.control.topology.Standing;
import harborwatch.control.topology.Topology;
import harborwatch.history.Archiver;
import harborwatch.history.History;
import harborwatch.model.alert.Alert;
import harborwatch.node.config.NodeConfig;
import harborwatch.node.gossip.Contact;
import harborwatch.node.link.Address;
import harborwatch.services.access.FoundingToken;
import harborwatch.services.access.NodeAliases;
import harborwatch.services.access.Tokens;
import harborwatch.services.alerts.AlertBackup;
import harborwatch.services.alerts.ListedCalls;
import harborwatch.services.alerts.OldAlerts;
import harborwatch.services.audit.AuditStore;
import harborwatch.services.holds.ArchiveAlarm;
import harborwatch.services.holds.ArchiveKeeper;
import harborwatch.services.holds.CasualtyRecords;
import harborwatch.services.holds.Holds;
import harborwatch.services.incidents.Closures;
import harborwatch.services.overflow.Outages;
import harborwatch.services.overflow.Overflow;
import harborwatch.services.sensors.FeedBoard;
import harborwatch.services.sensors.LastKnown;
import harborwatch.services.sensors.SensorAlarm;
import harborwatch.services.sensors.SensorLedger;
import harborwatch.services.signin.SessionReview;
import harborwatch.services.signin.Sessions;
import harborwatch.services.webhooks.WebhookSender;
import harborwatch.storage.disk.DiskSpace;
import harborwatch.stream.cluster.Directory;
import harborwatch.stream.gateway.AlertDesk;
import harborwatch.stream.message.Message.Submit;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node's client port, with every endpoint on it. */
final class HttpFront implements AutoCloseable {
    private static final long RECORD_AGAIN_AFTER_MS = 100;

    private final Vertx vertx = Vertx.vertx(new VertxOptions()
            .setPreferNativeTransport(true)
            // Its cache of files would need a writable temporary folder.
            .setFileSystemOptions(
                    new FileSystemOptions().setClassPathResolvingEnabled(false).setFileCachingEnabled(false))
            .setEventLoopPoolSize(Math.max(ApiServer.EVENT_LOOPS, VertxOptions.DEFAULT_EVENT_LOOP_POOL_SIZE)));
    private final PrometheusRegistry metrics;
    private final Limits limits;
    private final NodeConfig config;
    private final ClusterView cluster;
    private final FoundingToken foundingToken;
    private final Tokens tokens;
    private final SessionReview sessionReview;
    private final AuditLog auditLog;
    private final Directory directory;
    private final SensorEndpoints sensors;
    private final ListedCalls listedCalls;
    private final Pauses pauses = new Pauses(Timers::monotonicMs);

    /** Not an event loop's, whose busy spells would pass for pauses. */
    private final ScheduledExecutorService ticker = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("pauses").daemon().factory());

    private final ClientPortTls tls;
    private final WebhookSender webhooks;
    private final ArchiveKeeper archive;
    private final History history;
    private final Overflow overflow;
    private final OldAlerts oldAlerts;
    private final InstantSource clock;
    private final List<Endpoints> endpoints;
    private volatile @Nullable ApiServer server;

    HttpFront(
            NodeConfig config,
            ClusterView cluster,
            DataPath data,
            PrometheusRegistry metrics,
            Contact contact,
            FoundingToken foundingToken,
            BooleanSupplier ranBefore070,
            InstantSource clock,
            WarmUp warmUp)
            throws IOException {
        this.metrics = metrics;
        Runtime runtime = Runtime.getRuntime();
        limits = Limits.forNode(runtime.maxMemory(), CoreShare.ofThisProcess(config.nodesOnThisHost()));
        this.config = config;
        this.cluster = cluster;
        this.foundingToken = foundingToken;
        tls = new ClientPortTls(config, vertx, InstantSource.system());
        tls.measureIn(metrics);
        tokens = new Tokens(foundingToken, contact, clock);

        var sessions = new Sessions(cluster.controller(), tokens, clock);
        sessionReview = new SessionReview(
                sessions, tokens, new SpoolFolder(config.data().resolve("unsaved-sessions")), clock, metrics);
        var ledger = new SensorLedger(limits.sensors(), clock);
        Supplier<List<Integer>> nodeIds =
                () -> List.copyOf(cluster.topology().members().keySet());
        var bearings = new RecentBearings(cluster.peers(), nodeIds, clock);
        var lastKnown = new LastKnown(cluster.controller(), clock);
        var feeds = new FeedBoard(cluster.controller(), clock);
        sensors = new SensorEndpoints(
                ledger,
                feeds,
                cluster.peers(),
                cluster.controller(),
                nodeIds,
                data.shards()::sensorEstimates,
                data.router().alerts(),
                metrics);
        NodeConfig.Chart chart = config.chart();
        AlertDesk desk = data.router().alerts();
        listedCalls = new ListedCalls(cluster.controller(), desk);
        DiskSpace disk = DiskSpace.at(config.data());
        this.clock = clock;
        history = data.history();
        overflow = data.overflow();
        oldAlerts = data.oldAlerts();
        webhooks = new WebhookSender(
                data.alerts(), oldAlerts, cluster.controller(), data.names(), cluster.peers(), nodeIds, clock);
        webhooks.measureIn(metrics);
        archive = new ArchiveKeeper(
                data.history(),
                data.alerts(),
                new ArchiveAlarm(cluster.self(), cluster::isUp, cluster.controller(), desk),
                cluster.controller(),
                new CasualtyRecords(cluster.controller(), overflow),
                () -> cluster.upgrade().level(),
                clock);
        directory = data.directory();
        var auditEvents = new AuditStore(
                cluster.controller(),
                data.history().archiver().map(Archiver::auditEvents),
                overflow,
                archive::holds,
                clock);
        auditLog = new AuditLog(auditEvents, new SpoolFolder(config.data().resolve("unsaved-deeds")), clock);
        var notes = new NoteEndpoints(
                cluster.controller(),
                track -> data.history().trail(track, OptionalLong.empty(), OptionalLong.empty()),
                clock);
        var sectors = new SectorEndpoints(cluster.controller(), tokens, clock);
        Supplier<Optional<String>> whyUnfit = () -> ClusterStatus.whyNotJoined(cluster)
                .or(tls::whyNotReady)
                .or(warmUp::whyNotReady)
                .or(contact::whyNotReady)
                .or(cluster::whyAWorkerIsOutOfReach);
        endpoints = List.of(
                new IngestEndpoints(
                        data.router()::submit,
                        desk,
                        data.router()::savedAmong,
                        data.router()::needsAreas,
                        ThisProcess.crowding(),
                        ledger,
                        bearings,
                        limits,
                        clock,
                        metrics),
                bearings,
                new LatePositionEndpoint(
                        batch -> data.router().submit(Submit.UNKNOWN_SENDER, batch),
                        data.history()::observations,
                        data.router()::cells,
                        lastKnown,
                        desk,
                        ledger::isMuted,
                        clock),
                new LastKnownEndpoint(lastKnown, data.picture()::tracksWithUnconfirmed, data.names()),
                new PictureEndpoints(data.picture()),
                new SearchEndpoint(data.picture(), data.history()::tracksOf, data.names()),
                new StorageEndpoint(
                        cluster.self(),
                        disk::totalBytes,
                        disk::freeBytes,
                        data.history(),
                        cluster.controller(),
                        clock,
                        metrics),
                new BackupEndpoints(
                        config.clusterId(),
                        ranBefore070,
                        data.backups(),
                        new AlertBackup(data.alerts(), desk),
                        data.oldAlerts(),
                        overflow,
                        cluster::state,
                        cluster.controller(),
                        tokens,
                        clock),
                new ObservationEndpoints(data.history()),
                new HoldEndpoints(
                        new Holds(cluster.controller()), history.archiver().isPresent(), clock),
                new HistoryEndpoints(data.history(), data.picture(), data.names(), cluster.controller()),
                sensors,
                new FeedEndpoints(
                        feeds, cluster.peers(), nodeIds, () -> cluster.upgrade().level(), metrics),
                new CorrectionEndpoint(
                        data.picture(), order -> data.router().submit(Submit.UNKNOWN_SENDER, order), notes),
                new AlertEndpoints(data.alerts(), oldAlerts, desk, data.names(), clock),
                new WebhookEndpoints(cluster.controller(), clock),
                new ZoneEndpoints(cluster.controller(), data.rules(), desk),
                new IncidentEndpoint(
                        data.history(),
                        data.alerts(),
                        oldAlerts,
                        data.names(),
                        auditEvents,
                        cluster.controller(),
                        data.rules(),
                        config.chart().isExercise(),
                        clock),
                new PassageEndpoint(data.history(), data.names()),
                sectors,
                notes,
                new PreviewEndpoint(data.history(), data.names(), clock),
                new EmergencyEndpoint(data.alerts(), data.names()),
                new CallEndpoint(desk, ledger::isMuted, clock),
                new NameEndpoints(data.names(), tokens),
                new OgcEndpoints(data.picture()::tracksWithUnconfirmed),
                new CotEndpoints(
                        data.picture()::tracksWithUnconfirmed,
                        () -> data.alerts().read(Alert::isStandingEmergency),
                        clock),
                new ClusterEndpoints(cluster, clock),
                new CertificateEndpoint(cluster.peers(), nodeIds, tls::expiry),
                new AdminEndpoints(cluster),
                new MapEndpoints(chart.geojson(), chart.tiles(), chart.attribution(), chart.isExercise()),
                new TokenEndpoints(tokens, clock, cluster::knowsTime),
                new SignInEndpoints(sessions, sectors::leaveAll),
                auditLog,
                pauses,
                new MonitoringEndpoints(
                        metrics, () -> ClusterStatus.whyNotReady(cluster).or(whyUnfit), whyUnfit, data::readersLagMs));
        ClusterMetrics.register(metrics, cluster);
        AlertMetrics.register(metrics, data.alerts(), clock);
    }

    void open() throws IOException {
        Address address = config.listen().http();
        List<String> tileOrigins = config.chart().tiles().stream()
                .map(tiles -> tiles.replaceFirst("(//[^/]+)/.*", "$1"))
                .toList();
        var aliases = new NodeAliases(cluster.controller());
        var api = new ApiConfig(
                address.host(),
                address.port(),
                tls.keys(),
                () -> nodeUrls(false),
                () -> Stream.concat(nodeUrls(true).stream(), aliases.urls().stream())
                        .toList(),
                tileOrigins,
                limits);
        ApiServer started = ApiServer.start(vertx, api, tokens, metrics, endpoints);
        server = started;
        vertx.setPeriodic(
                ClientPortTls.REVIEW_EVERY_MS,
                _ -> vertx.executeBlocking(tls::review).onSuccess(renewed -> renewed.ifPresent(started::useKeys)));
        vertx.setPeriodic(ClientPortTls.REVIEW_EVERY_MS, _ -> {
            var _ = aliases.announce(config.id(), config.self().url(), tls.names());
        });
    }

    /** Those that need no client, such as sending to webhooks. */
    void startJobs() {
        vertx.setPeriodic(SensorAlarm.WATCH_MS, _ -> sensors.watch(lowerNodesUp()));
        var _ = ticker.scheduleWithFixedDelay(pauses::tick, 0, Pauses.TICK_MS, TimeUnit.MILLISECONDS);
        vertx.setPeriodic(ListedCalls.TRY_EVERY_MS, _ -> listedCalls.moveSome());
        vertx.setPeriodic(WebhookSender.SEND_EVERY_MS, _ -> {
            var _ = webhooks.send(lowerNodesUp());
        });
        vertx.setPeriodic(SessionReview.EVERY_MS, _ -> {
            var _ = sessionReview.run(lowerNodesUp());
        });
        vertx.setPeriodic(ArchiveKeeper.REVIEW_EVERY_MS, _ -> archive.review(lowerNodesUp() == 0));
        vertx.setPeriodic(ArchiveKeeper.REVIEW_EVERY_MS, _ -> {
            var _ = oldAlerts.review(clock.millis());
        });
        vertx.setPeriodic(1, Overflow.TEND_EVERY_MS, _ -> {
            var _ = overflow.tend();
        });
        var outages = new Outages(cluster.controller());
        vertx.setPeriodic(Outages.REVIEW_EVERY_MS, _ -> outages.review(history));
        var closures = new Closures(cluster.controller());
        vertx.setPeriodic(
                Closures.REVIEW_EVERY_MS,
                _ -> closures.review(
                        IntStream.range(0, lowerNodesUp() == 0 ? directory.shardCount() : 0)
                                .mapToObj(shard ->
                                        directory.overloadedAreas(shard).closed())
                                .toList(),
                        clock.millis()));
        archive.start();
        auditLog.start();
        vertx.setPeriodic(AuditLog.TIDY_EVERY_MS, _ -> {
            if (lowerNodesUp() == 0) {
                var _ = auditLog.tidy();
            }
        });
        recordFoundingToken();
    }

    /** See {@link IngestRehearsal}. */
    void rehearse(BooleanSupplier cutShort) {
        IngestRehearsal.run(vertx, cutShort);
    }

    /** Until the controller has it. */
    private void recordFoundingToken() {
        CompletableFuture<Void> recorded = tokens.freshness().isCurrent()
                ? foundingToken.record()
                : CompletableFuture.failedFuture(new IOException("this node's copy may be old"));
        var _ = recorded.exceptionally(_ -> {
            vertx.setTimer(RECORD_AGAIN_AFTER_MS, _ -> recordFoundingToken());
            return null;
        });
    }

    private long lowerNodesUp() {
        return cluster.topology().members().keySet().stream()
                .filter(node -> node < cluster.self() && cluster.isUp(node))
                .count();
    }

    @Override
    public void close() {
        Optional.ofNullable(server).ifPresent(ApiServer::shedClients);
        sessionReview.close();
        archive.close();
        ticker.shutdownNow();
        vertx.close().await();
    }

    private List<String> nodeUrls(boolean areRemoved) {
        Topology topology = cluster.topology();
        return Stream.concat(config.nodes().stream(), topology.members().values().stream())
                .filter(member -> topology.is(member.id(), Standing.REMOVED) == areRemoved)
                .map(Member::url)
                .distinct()
                .toList();
    }
}
