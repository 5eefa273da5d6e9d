package harborwatch.checker.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import harborwatch.checker.live.Access;
import harborwatch.checker.live.Line;
import harborwatch.checker.promise.Breach;
import harborwatch.checker.score.IdScorer;
import harborwatch.checker.score.Score;
import harborwatch.client.HarborClient;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Faults that take a majority away, or all but one. */
final class Quorums {
    /** With one shard for each, three of the controller's nodes can be lost while every shard keeps its majority. */
    static final Layout SEVEN = new Layout(7, 1, Map.of("shards_per_node", "1"));

    static final Layout SEVEN_WITH_THREE_COPIES = new Layout(7, 1, Map.of("shards_per_node", "1", "copies", "3"));
    static final Layout THREE_SITES = new Layout(6, 3, Map.of("shards_per_node", "1", "copies", "3"));

    private static final Pattern SHARD_CHANGES_VOTERS = Pattern.compile("changing voters group=\\d");
    private static final long LED_WITHIN_MS = 10_000;
    private static final long CHANGE_DUE_MS = 60_000;
    private static final long SETTLED_MS = 40_000;
    private static final long UNSEEN_MS = 5_000;
    private static final long MINUTE_MS = 60_000;

    private Quorums() {}

    /** Most of the controller's nodes die. One of the others is then killed and started, with no controller to confirm its tokens. */
    static void loseController(Stage stage) throws IOException, InterruptedException {
        JsonNode cluster = stage.rig.cluster(1);
        Set<Integer> lost = Sets.combinations(nodesIn(cluster.at("/controller/replicas")), 3).stream()
                .filter(three -> cluster.path("shards")
                        .valueStream()
                        .noneMatch(shard -> nodesIn(shard.path("replicas")).containsAll(three)))
                .findFirst()
                .orElseThrow(() -> new Stage.Stuck("any three of the controller's nodes hold some shard"));
        List<Integer> left =
                stage.rig.nodes().stream().filter(node -> !lost.contains(node)).toList();
        String revoked = revokedToken(stage);

        stage.kill(List.copyOf(lost));
        stage.hold();
        requireService(stage, left, revoked);
        stage.outage(() -> {
            stage.kill(List.of(left.getFirst()));
            stage.restart(List.of(left.getFirst()));
            stage.awaitServing(left);
        });
        requireService(stage, left, revoked);
        stage.restart(List.copyOf(lost));
    }

    /** In turn, a node of each site is drained to its mate, and their site dies as the first shard's voters change. */
    static void loseSiteAmidChange(Stage stage) throws IOException, InterruptedException {
        for (int site = 1; site <= THREE_SITES.sites(); site++) {
            List<Integer> lost = List.of(site, site + THREE_SITES.sites());
            long[] lengths = logLengths(stage);
            var _ = stage.rig.order("/v1/nodes/" + site + "/drain");
            awaitInLogs(stage, lengths, SHARD_CHANGES_VOTERS);
            stage.rig.killAtOnce(lost);
            stage.kill(lost);
            int witness = site % THREE_SITES.sites() + 1;
            Thread.sleep(LED_WITHIN_MS);
            if (!stage.rig.isReady(witness)) {
                stage.fail("some shard has no worker without site " + site + ": " + stage.rig.cluster(witness));
            }
            stage.restart(lost);
            var _ = stage.rig.order("/v1/nodes/" + site + "/activate");
            while (stage.awaitChange(() -> stage.rig.cluster(witness).findValues("moving_to"), LED_WITHIN_MS)) {
                stage.note("copies are still moving");
            }
        }
    }

    /** All machines lose power, and one stays dead. The others' disks are current, so the vouch for them must cost no ship her id. */
    static void vouchAfterPowerCut(Stage stage) throws IOException, InterruptedException {
        Map<String, String> before = namedShips(stage);
        List<Integer> left = stage.rig.nodesBut(3);
        stage.outage(() -> {
            stage.kill(stage.rig.nodes());
            for (int node : stage.rig.nodes()) {
                stage.rig.reboot(node);
            }
            stage.abandon(3);
            for (int node : left) {
                stage.start(node);
            }
            for (int node : left) {
                vouchFor(stage, node);
            }
            stage.awaitServing(left);
        });
        stage.hold();
        Map<String, String> after = namedShips(stage);
        Set<String> ships = Sets.intersection(before.keySet(), after.keySet());
        List<String> changed = ships.stream()
                .filter(ship -> !after.getOrDefault(ship, "").equals(before.get(ship)))
                .toList();
        stage.note(changed.size() + " of " + ships.size() + " named ships have new ids");
        // The tracker itself merges a ship into another track now and then.
        if (ships.isEmpty() || 100 * changed.size() > ships.size()) {
            stage.fail("the vouch gave new ids to " + changed);
        }
    }

    /** Two nodes of three are down for a minute. Ships with no name that held their course must keep their ids. */
    static void loseMajorityForAMinute(Stage stage, int node) throws IOException, InterruptedException {
        List<Integer> lost = stage.rig.nodesBut(node);
        stage.sleepUntil(SETTLED_MS);
        stage.outage(() -> {
            stage.kill(lost);
            Thread.sleep(MINUTE_MS);
            stage.restart(lost);
        });
        Thread.sleep(IdScorer.JUDGED_AFTER_MS);
        stage.afterReport(report -> report.scores().stream().map(Score::ids).forEach(ids -> {
            stage.note(ids.toString());
            if (!ids.areWellKept()) {
                report.findings().add(Breach.IDS_LOST, ids::toString);
            }
        }));
    }

    /**
     * The first node is frozen, and so misses a shard's last commits, whose copies then all die. Its stream must hold back the tracks that
     * left that shard, while their new shards change workers. Every stream must still name the epoch that committed each update.
     */
    static void loseShardUnseen(Stage stage) throws IOException, InterruptedException {
        List<Integer> lost = stage.rig
                .cluster(1)
                .path("shards")
                .valueStream()
                .filter(shard -> !nodesIn(shard.path("replicas")).contains(1))
                .max(Comparator.comparingLong(shard -> shard.path("tracks").asLong(0)))
                .map(shard -> List.copyOf(nodesIn(shard.path("replicas"))))
                .orElseThrow(() -> new Stage.Stuck("the first node has a copy of every shard"));
        stage.outage(() -> {
            stage.hurt(1, "is frozen");
            stage.rig.setPaused(1, true);
            Thread.sleep(UNSEEN_MS);
            stage.kill(lost);
            stage.rig.setPaused(1, false);
            stage.hold();
            for (int node : stage.rig.nodesBut(1)) {
                if (!lost.contains(node)) {
                    stage.hurt(node, "is frozen, so that its workers move");
                    stage.rig.setPaused(node, true);
                    Thread.sleep(UNSEEN_MS / 2);
                    stage.rig.setPaused(node, false);
                }
            }
            stage.restart(lost);
            stage.awaitServing(stage.rig.nodes());
        });
    }

    private static void vouchFor(Stage stage, int node) throws IOException, InterruptedException {
        for (long endMs = stage.trial.elapsedMs() + CHANGE_DUE_MS; ; Thread.sleep(500)) {
            try {
                if (stage.rig
                                .cluster(node)
                                .path("nodes")
                                .valueStream()
                                .filter(one -> one.has("waiting"))
                                .count()
                        > 0) {
                    stage.note("node " + node + " is vouched for: " + stage.rig.order("/v1/nodes/" + node + "/vouch"));
                    return;
                }
            } catch (IOException notYet) {
                stage.note("node " + node + " cannot be vouched for yet");
            }
            if (stage.trial.elapsedMs() > endMs) {
                throw new Stage.Stuck("node " + node + " could not be vouched for");
            }
        }
    }

    /** The track of each, by her identity. */
    private static Map<String, String> namedShips(Stage stage) throws IOException {
        var ships = new HashMap<String, String>();
        try (HarborClient client = stage.rig.access().clientFrom(0)) {
            for (JsonNode track : json(client.get("/v1/tracks")).findValues("properties")) {
                if (track.path("identity").asString("").startsWith("mmsi:")) {
                    ships.put(
                            track.path("identity").asString(),
                            track.path("track").asString());
                }
            }
        }
        return ships;
    }

    private static String revokedToken(Stage stage) throws IOException {
        try (HarborClient admin = stage.rig.access().clientFrom(0)) {
            JsonNode issued =
                    json(admin.post("/v1/tokens", "{\"name\":\"gone\",\"role\":\"officer\"}".getBytes(UTF_8)));
            var _ = admin.delete("/v1/tokens/" + issued.path("id").asString());
            return issued.path("token").asString();
        }
    }

    /** Each of the nodes gives the picture and the alerts, and neither to the revoked token. */
    private static void requireService(Stage stage, List<Integer> nodes, String revoked) throws InterruptedException {
        Access access = stage.rig.access();
        for (int node : nodes) {
            for (String path : List.of("/v1/tracks", "/v1/alerts")) {
                String good = answer(access, node, path);
                String bad = answer(new Access(access.nodes(), revoked, access.tls()), node, path);
                if (!good.equals("status 200") || !bad.equals("status 401")) {
                    stage.fail("node %d answered %s with %s, and a revoked token with %s"
                            .formatted(node, path, good, bad));
                }
            }
        }
    }

    private static String answer(Access access, int node, String path) throws InterruptedException {
        try (var line = new Line(access, node - 1);
                InputStream body = line.open(path)) {
            body.readAllBytes();
            return "status 200";
        } catch (IOException declined) {
            return String.valueOf(declined.getMessage());
        }
    }

    private static long[] logLengths(Stage stage) {
        return stage.rig.nodes().stream()
                .mapToLong(node -> stage.rig.log(node).toFile().length())
                .toArray();
    }

    /** A change of voters lasts for one commit, which is too short to ask a node. */
    private static void awaitInLogs(Stage stage, long[] lengths, Pattern text)
            throws IOException, InterruptedException {
        for (long endMs = stage.trial.elapsedMs() + CHANGE_DUE_MS;
                stage.trial.elapsedMs() < endMs;
                Thread.sleep(0, 200_000)) {
            for (int node : stage.rig.nodes()) {
                try (InputStream log = Files.newInputStream(stage.rig.log(node))) {
                    log.skipNBytes(lengths[node - 1]);
                    if (text.matcher(new String(log.readAllBytes(), UTF_8)).find()) {
                        return;
                    }
                }
            }
        }
        throw new Stage.Stuck("no node logged \"" + text + "\"");
    }

    private static Set<Integer> nodesIn(JsonNode list) {
        return list.valueStream().map(JsonNode::asInt).collect(Collectors.toSet());
    }

    private static JsonNode json(byte[] bytes) {
        return JsonMapper.shared().readTree(bytes);
    }
}
