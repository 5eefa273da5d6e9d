package harborwatch.cli.cluster;

import static harborwatch.cli.cluster.ClusterLifeTest.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.cli.Main;
import harborwatch.client.Alerts;
import harborwatch.client.Follower;
import harborwatch.client.HarborClient;
import harborwatch.feeds.ais.AisSentences;
import harborwatch.model.alert.PublishedAlert;
import harborwatch.node.config.ClusterFolder;
import harborwatch.services.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real feed, three real nodes and the Java client. */
@Timeout(300)
final class SharedAlertsTest {
    private static final int CALLER = 240_000_001;
    private static final int ASKER = 240_000_002;
    private static final int BEACON = 970_000_003;
    private static final int CALLER_IN_OUTAGE = 240_000_004;

    private final Path work;
    private final ClusterFolder folder;
    private final List<Process> feeds = new ArrayList<>();
    private final List<PublishedAlert> streamed = new CopyOnWriteArrayList<>();
    private String officer = "";

    SharedAlertsTest(@TempDir Path work) throws IOException {
        this.work = work;
        folder = create("cluster", 3);
    }

    @AfterEach
    void stopFeeds() throws IOException, InterruptedException {
        for (Process feed : feeds) {
            feed.destroyForcibly().waitFor();
        }
        folder.delete();
    }

    @Test
    void aFeedsCallsAndOneAcknowledgementOutliveAKillARestartOfAllNodesAndARestore() throws Exception {
        List<PublishedAlert> backedUp;
        try (var cluster = new LocalCluster(folder, _ -> {})) {
            cluster.startAll();
            cluster.awaitReady();
            officer =
                    run("token", "issue", "officer", "north-desk", data(folder)).strip();
            try (var client = new HarborClient(folder.urls(), officer);
                    Follower follower = follow(client.alerts())) {
                standTheWatch(cluster, client.alerts());
                assertThat(follower.done()).isNotDone();
                backedUp = callsIn(client.alerts().openBetween(0, System.currentTimeMillis()));
                eventually(() -> streamed.containsAll(backedUp));
            }
            run("backup", data(folder), work.resolve("backup").toString());
        }
        assertThat(backedUp).hasSize(4);
        streamed.stream()
                .collect(Collectors.groupingBy(
                        PublishedAlert::alert, Collectors.mapping(PublishedAlert::version, Collectors.toList())))
                .forEach((_, versions) -> assertThat(versions)
                        .startsWith(1L)
                        .isSorted()
                        .doesNotHaveDuplicates()
                        .hasSizeLessThan(8));

        ClusterFolder fresh = create("fresh", 1);
        try (var cluster = new LocalCluster(fresh, _ -> {})) {
            cluster.startAll();
            cluster.awaitReady();
            run("restore", data(fresh), work.resolve("backup").toString());
            try (HarborClient client = cluster.connect()) {
                assertThat(callsIn(client.alerts().openBetween(0, System.currentTimeMillis())))
                        .usingRecursiveFieldByFieldElementComparatorOnFields(
                                "identity", "emergency", "raised", "lat", "text", "acknowledged", "notes", "closedBy")
                        .containsExactlyInAnyOrderElementsOf(backedUp);
            }
        } finally {
            fresh.delete();
        }
    }

    private void standTheWatch(LocalCluster cluster, Alerts alerts) throws Exception {
        long lateMs = System.currentTimeMillis() - 16 * 60_000;
        Writer radio = startFeed();
        radio.write(text(CALLER, "MAYDAY MAYDAY SINKING") + text(ASKER, "DID YOU CALL MAYDAY?") + lateMs + " "
                + AisSentences.sentences(AisSentences.position(BEACON, lateMs, 39.1, 23.2, 0, 0), 'A', 0));
        radio.flush();
        eventually(() -> streamed.size() >= 3);
        PublishedAlert call = alertOf(CALLER, 1);
        assertThat(call.emergency() + " " + call.priority() + " " + call.lat()).isEqualTo("distress emergency null");
        assertThat(alertOf(ASKER, 2).priority() + " " + alertOf(ASKER, 2).text())
                .isEqualTo("warning DID YOU CALL MAYDAY?");
        assertThat(alertOf(BEACON, 3).emergency() + " " + alertOf(BEACON, 3).lat())
                .isEqualTo("sart 39.1");

        int worker = workerOf(call.shard());
        cluster.process(worker).destroyForcibly();
        eventually(() -> alerts.acknowledge(call, "calling her").acknowledged() != null);
        PublishedAlert acknowledged = alertOf(CALLER, 1 + worker % 3);
        assertThat(acknowledged.acknowledged())
                .extracting(PublishedAlert.Entry::by)
                .isEqualTo("north-desk");
        assertThat(acknowledged.notes()).extracting(PublishedAlert.Entry::text).containsExactly("calling her");
        assertThat(alertOf(CALLER, 1 + (worker + 1) % 3)).isEqualTo(acknowledged);
        cluster.process(worker).waitFor();
        cluster.start(worker);
        cluster.awaitReady();
        assertThat(alertOf(CALLER, worker)).isEqualTo(acknowledged);
        assertThat(alerts.close(alertOf(ASKER, 1), "only a question").closed()).isTrue();

        for (int node = 1; node <= 3; node++) {
            cluster.process(node).destroyForcibly().waitFor();
        }
        radio.write(text(CALLER_IN_OUTAGE, "MAYDAY FIRE"));
        radio.flush();
        eventually(() -> Files.exists(work.resolve("spool/calls.json")));
        feeds.getLast().destroyForcibly().waitFor();
        cluster.startAll();
        cluster.awaitReady();
        startFeed();
        eventually(() -> callsIn(alerts.open()).size() == 3);
        for (int node = 1; node <= 3; node++) {
            assertThat(alertOf(CALLER, node)).isEqualTo(acknowledged);
            assertThat(alertOf(CALLER_IN_OUTAGE, node).acknowledged()).isNull();
        }
        assertThatThrownBy(() -> alertOf(ASKER, 1)).hasMessageContaining("not listed");
    }

    private Follower follow(Alerts alerts) throws Exception {
        // The token reaches the other nodes within a second.
        eventually(() -> alerts.open().alerts().isEmpty());
        return alerts.follow(alerts.open().cursor(), batch -> streamed.addAll(callsIn(batch)));
    }

    /** On a slow machine, the radio is also quiet for long enough to have an alert of its own. */
    private static List<PublishedAlert> callsIn(Alerts.Batch batch) {
        return batch.alerts().stream()
                .filter(alert -> !alert.on().equals("sensor"))
                .toList();
    }

    /** From the first list of that node that lacks no shard. */
    private PublishedAlert alertOf(int mmsi, int node) throws Exception {
        var listed = new ArrayList<PublishedAlert>();
        List<URI> only = List.of(folder.urls().get(node - 1));
        try (var client = new HarborClient(only, officer)) {
            eventually(() -> {
                Alerts.Batch list = client.alerts().open();
                listed.clear();
                listed.addAll(list.alerts());
                return list.missingShards().isEmpty();
            });
        }
        return listed.stream()
                .filter(alert -> ("mmsi:" + mmsi).equals(alert.identity()))
                .findAny()
                .orElseThrow(() -> new AssertionError(mmsi + " is not listed among " + listed));
    }

    private int workerOf(int shard) throws IOException {
        try (var client = new HarborClient(folder.urls(), officer)) {
            return Json.MAPPER
                    .readTree(client.get("/v1/cluster"))
                    .requiredAt("/shards/" + shard + "/worker")
                    .asInt();
        }
    }

    private Writer startFeed() throws IOException {
        List<String> arguments = List.of("feed", data(folder), "--spool=" + work.resolve("spool"), "-");
        feeds.add(new ProcessBuilder(NodeProcess.commandLine(List.of(), arguments))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(work.resolve("feed.log").toFile()))
                .start());
        return feeds.getLast().outputWriter(UTF_8);
    }

    private ClusterFolder create(String name, int nodes) throws IOException {
        return ClusterFolder.create(
                work.resolve(name),
                Collections.nCopies(nodes, ClusterFolder.Host.LOCAL),
                FreePorts.base(),
                Map.of("shards_per_node", "2"));
    }

    private static String data(ClusterFolder cluster) {
        return "--data=" + cluster.path();
    }

    private static String text(int mmsi, String words) {
        return AisSentences.sentences(
                AisSentences.header(14, mmsi).append(0, 2).appendText(words, words.length()), 'A', 0);
    }

    private static String run(String... arguments) {
        var out = new StringWriter();
        assertThat(Main.commandLine().setOut(new PrintWriter(out, true)).execute(arguments))
                .isZero();
        return out.toString();
    }
}
