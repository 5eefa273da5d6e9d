package harborwatch.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import com.sun.net.httpserver.HttpServer;
import harborwatch.api.cluster.ClusterStatus;
import harborwatch.client.HarborClient;
import harborwatch.node.config.ClusterFolder;
import harborwatch.services.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Seven real nodes lose three of the controller's five. Every route is then held to what the manual says of that. */
@Timeout(600)
final class WithoutControllerTest {
    /** What a route needs beyond its path: a query, a body, and its status if that is neither 200 nor the manual's 503, as for what does not exist. */
    private static final String SAMPLES = """
            POST /v1/observations         | | {'sensor':'cape','seq':1,'time':@NOW,'lat':39,'lon':23} |
            POST /v1/observations/saved   | | | 400
            GET /v1/observations          | ?from=@THEN&to=@NOW | |
            POST /v1/late-positions       | ?partial=true | {'sensor':'sat','seq':1,'time':@THEN,'lat':38,'lon':22,'identity':'mmsi:970000001'} |
            POST /v1/calls                | | {'calls':[{'identity':'mmsi:240000001','emergency':'distress'}]} |
            POST /v1/alerts               | | {'action':'acknowledge','versions':{'1':1}} |
            POST /v1/alerts/{id}          | | {'action':'acknowledge','version':1} | 404
            POST /v1/corrections          | | {'action':'identify','track':'1','identity':'mmsi:240000123'} | 404
            GET /v1/tracks/{id}           | | | 404
            GET /v1/ogc/collections/tracks/items/{id} | | | 404
            GET /v1/history               | ?bbox=22,38,24,40&from=@THEN&to=@NOW | |
            GET /v1/incident              | ?bbox=22,38,24,40&from=@THEN&to=@NOW | |
            POST /v1/passages             | ?from=@THEN&to=@NOW | @ZONE |
            GET /v1/search                | ?q=argo | |
            POST /v1/feeds                | | {'feed':'mast','sources':[{'source':'tcp://receiver:10110'}]} |
            POST /v1/sensors              | | {'sensor':'cape','action':'mute'} |
            POST /v1/names                | | {'names':[{'identity':'mmsi:240000123','name':'ARGO'}]} |
            POST /v1/zones                | | {'type':'FeatureCollection','features':[@ZONE]} |
            PUT /v1/zones/{zone}          | | @ZONE |
            POST /v1/zones/preview        | | @ZONE | 200
            PUT /v1/watchlists/{list}     | | {'name':'Detained','entries':[{'identity':'mmsi:240000123'}]} |
            POST /v1/sectors/{name}       | | {'corners':[[23,39],[24,39],[24,40]]} |
            POST /v1/sectors/{name}/holder | | {'action':'leave'} |
            POST /v1/tracks/{id}/notes    | | {'text':'Boarded'} | 404
            PUT /v1/holds/{id}            | | {'bbox':[23,39,24,40],'from':@THEN,'to':@NOW} | 409
            POST /v1/webhooks/{name}      | | {'url':'http://127.0.0.1:9'} |
            POST /v1/tokens               | | {'name':'n','role':'officer'} |
            POST /v1/sign-in              | | {} | 400
            PUT /v1/sign-in/provider      | | {} | 400
            POST /v1/backup               | | {'time':@NOW} |
            POST /v1/restore              | | {} | 400
            POST /v1/balancer             | | {'on':false} |
            POST /v1/cells/{cell}/move    | | {} | 400
            POST /v1/nodes/{id}/vouch     | | | 200
            GET /v1/backup/{item}         | | | 400
            """;

    private static final String ZONE =
            "{'type':'Feature','id':'1','geometry':{'type':'Point','coordinates':[23,39]},'properties':{'name':'Buoy','radius_m':500,'rules':[{'on':'enter'}]}}";

    @AutoClose
    private final HttpClient http = HttpClient.newHttpClient();

    private final List<String> posts = new CopyOnWriteArrayList<>();
    private final Map<String, List<String>> samples = SAMPLES.lines()
            .map(Splitter.on('|').trimResults()::splitToList)
            .collect(Collectors.toMap(List::getFirst, cells -> cells));

    @Test
    void whatTheManualDoesNotListGoesOn(@TempDir Path path) throws Exception {
        var folder = ClusterFolder.create(
                path,
                Collections.nCopies(7, ClusterFolder.Host.LOCAL),
                FreePorts.base(),
                Map.of("shards_per_node", "1"));
        var receiver =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    try (exchange) {
                        posts.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
                        exchange.sendResponseHeaders(204, -1);
                    }
                });
        receiver.start();
        try (var cluster = new LocalCluster(folder, _ -> {})) {
            cluster.startAll();
            cluster.awaitReady();
            try (HarborClient admin = cluster.connect()) {
                String url = "http://127.0.0.1:" + receiver.getAddress().getPort();
                admin.post("/v1/webhooks/pager", Json.MAPPER.writeValueAsBytes(Map.of("url", url)));
                Set<Integer> lost = threeToLose(new Admin(admin).status());
                for (int node : lost) {
                    cluster.process(node).destroyForcibly().waitFor();
                }
                int survivor = Collections.max(Sets.difference(Set.copyOf(folder.nodes()), lost));
                cluster.awaitReady();

                tryEveryRoute(admin, folder, survivor);

                assertThat(new String(admin.get("/v1/feeds"), UTF_8)).contains("/mast");
                while (!posts.toString().contains("240000001")
                        || !posts.toString().contains("970000001")) {
                    Thread.sleep(100);
                }
            }
        } finally {
            receiver.stop(0);
            folder.delete();
        }
    }

    /** Every shard keeps its majority. */
    private static Set<Integer> threeToLose(ClusterStatus status) {
        return Sets.combinations(Set.copyOf(status.controller().replicas()), 3).stream()
                .filter(three -> status.shards().stream()
                        .noneMatch(shard -> shard.replicas().containsAll(three)))
                .findFirst()
                .orElseThrow();
    }

    private void tryEveryRoute(HarborClient admin, ClusterFolder folder, int node) throws IOException {
        List<String> stopped = stoppedByTheManual();
        var wrong = new ConcurrentSkipListMap<String, String>();
        var replies = new ArrayList<CompletableFuture<?>>();
        for (var path : Json.MAPPER
                .readTree(admin.get("/v1/openapi.json"))
                .required("paths")
                .properties()) {
            for (String method : path.getValue().propertyNames()) {
                if (method.equals("parameters")) {
                    continue;
                }
                String route = method.toUpperCase(Locale.ROOT) + " " + path.getKey();
                List<String> sample = samples.getOrDefault(route, List.of(route, "", "", ""));
                boolean isStopped = stopped.stream().anyMatch(listed -> (route + "/").contains(listed + "/"));
                int expected = sample.get(3).isEmpty() ? (isStopped ? 503 : 200) : Integer.parseInt(sample.get(3));
                replies.add(send(folder, node, sample).thenAcceptAsync(reply -> {
                    // Some replies are endless.
                    try (InputStream body = reply.body()) {
                        if (reply.statusCode() != expected) {
                            wrong.put(route, reply.statusCode() + " " + new String(body.readNBytes(200), UTF_8));
                        }
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                }));
            }
        }
        replies.forEach(CompletableFuture::join);
        assertThat(wrong).isEmpty();
    }

    private CompletableFuture<HttpResponse<InputStream>> send(ClusterFolder folder, int node, List<String> sample)
            throws IOException {
        List<String> route = Splitter.on(' ').splitToList(sample.getFirst());
        String target = route.get(1).replaceAll("\\{\\w+}", "" + node) + filled(sample.get(1));
        return http.sendAsync(
                HttpRequest.newBuilder(URI.create(folder.config(node).self().url() + target))
                        .header(
                                "Authorization",
                                "Bearer "
                                        + Files.readString(folder.adminToken()).strip())
                        .method(route.get(0), HttpRequest.BodyPublishers.ofString(filled(sample.get(2))))
                        .build(),
                HttpResponse.BodyHandlers.ofInputStream());
    }

    private static String filled(String text) {
        long nowMs = System.currentTimeMillis();
        return text.replace("@ZONE", ZONE)
                .replace("@NOW", Long.toString(nowMs))
                .replace("@THEN", Long.toString(nowMs - 60_000))
                .replace('\'', '"');
    }

    private static List<String> stoppedByTheManual() throws IOException {
        String manual = Files.readString(Path.of("../docs/security.md"));
        String section = manual.substring(manual.indexOf("## Without the controller"), manual.indexOf("## Old disks"));
        return Pattern.compile("`((?:[A-Z]+ )?/v1/[^`]+)`")
                .matcher(section)
                .results()
                .map(found -> found.group(1))
                .toList();
    }
}
