package harborwatch.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import harborwatch.cli.UserError;
import harborwatch.cli.feed.FeedRun;
import harborwatch.cli.feed.FormatOptions;
import harborwatch.client.Format;
import harborwatch.client.HarborClient;
import harborwatch.client.RefusedException;
import harborwatch.feeds.recording.IncidentZip;
import harborwatch.feeds.recording.Timeline;
import harborwatch.node.config.ClusterFolder;
import harborwatch.simulator.Broadcast;
import harborwatch.simulator.Roster;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.scenario.Scenarios;
import harborwatch.simulator.world.Chart;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "demo",
        description = {
            "Starts a local cluster and the simulator, and prints the map's address.",
            "Its data is deleted when it stops."
        },
        footer = {
            "",
            "Examples:",
            "  harbor-watch demo --objects 10000",
            "  harbor-watch demo harbor.nmea",
            "  harbor-watch demo incident.zip"
        })
final class DemoCommand implements Callable<Integer> {
    private static final int NODES = 3;
    private static final int OBJECTS_PER_CORE = 1500;
    private static final int CORES_FOR_WHOLE_COAST = 16;
    private static final int FEWEST_OBJECTS = 100;
    private static final String HISTORY_GIB = "1";
    private static final String CHART = "coast.geojson";

    @Option(
            names = "--objects",
            paramLabel = "N",
            description = "Default: what suits this machine, here ${DEFAULT-VALUE}.")
    private int objects = objectsFor(Runtime.getRuntime().availableProcessors());

    @Parameters(
            paramLabel = "FILE",
            arity = "0..1",
            description = "A recording or an exported incident, to replay as an exercise in place of the simulator.")
    private @Nullable Path file;

    @Mixin
    private FormatOptions format = new FormatOptions();

    @Mixin
    private FoundingOptions founding = new FoundingOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (objects < FEWEST_OBJECTS) {
            throw new UserError("--objects must be " + FEWEST_OBJECTS + " or more");
        }
        Path path = Files.createTempDirectory("harbor-watch-demo-");
        var cluster = new LocalCluster(new ClusterFolder(path), System.err::println);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> discard(cluster, path)));
        return file == null ? simulate(cluster, path) : replay(file, cluster, path);
    }

    private int simulate(LocalCluster cluster, Path path) throws IOException, InterruptedException {
        Scenario coast = Scenarios.named("tessaly", objects);
        Files.writeString(path.resolve(CHART), Chart.geoJson(coast));
        start(cluster, path, Map.of("history_gib", HISTORY_GIB, "map.geojson", CHART));
        System.err.printf("Simulating %,d objects. Stop with Ctrl-C.%n", objects);
        try (HarborClient client = cluster.connect()) {
            Roster.announce(coast, client);
            client.post("/v1/zones", Chart.zones(coast).getBytes(UTF_8));
        }
        try (HarborClient client = cluster.connect();
                var sender = client.sender(Format.BINARY);
                var broadcast = new Broadcast(List.of(coast), sender, InstantSource.system())) {
            Throwable failure = broadcast.failure().join();
            throw new UserError("the simulator was turned away: " + failure.getMessage(), failure);
        }
    }

    private int replay(Path recording, LocalCluster cluster, Path path) throws IOException, InterruptedException {
        try (Timeline timeline = format.timeline(recording)) {
            if (!timeline.hasNext()) {
                throw new UserError(recording + " holds no position reports");
            }
            start(cluster, path, Map.of("history_gib", HISTORY_GIB, "exercise", "true"));
            try (HarborClient client = cluster.connect()) {
                Optional<IncidentZip> incident = IncidentZip.at(recording);
                if (incident.isPresent()) {
                    loadZones(incident.get(), client);
                }
                FeedRun.replay(client, path.resolve("feed"), "demo", timeline);
            }
        }
        System.err.println("The replay is over; the map can still play it back. Stop with Ctrl-C.");
        Thread.currentThread().join();
        return 0;
    }

    private static void loadZones(IncidentZip incident, HarborClient client) throws IOException {
        Optional<byte[]> zones = incident.zones();
        try {
            if (zones.isEmpty()) {
                System.err.println(
                        "An earlier release exported this incident, so it has no zones. Import them under Areas.");
            } else {
                client.post("/v1/zones", zones.get());
            }
        } catch (RefusedException e) {
            System.err.println("The incident's zones were not loaded: " + e.getMessage());
        }
    }

    private void start(LocalCluster cluster, Path path, Map<String, String> settings)
            throws IOException, InterruptedException {
        ClusterFolder folder = founding.create(path, Collections.nCopies(NODES, ClusterFolder.LOOPBACK), settings);
        System.err.println("Starting " + NODES + " nodes in " + path);
        cluster.startAll();
        cluster.awaitReady();
        String token = Files.readString(folder.adminToken()).strip();
        System.out.println("Open the map: " + folder.urls().getFirst() + "/#token=" + token);
    }

    private static int objectsFor(int cores) {
        return cores >= CORES_FOR_WHOLE_COAST ? Scenarios.TESSALY_OBJECTS : cores * OBJECTS_PER_CORE;
    }

    private static void discard(LocalCluster cluster, Path path) {
        cluster.close();
        try {
            new ClusterFolder(path).delete();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
