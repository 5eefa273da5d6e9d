package harborwatch.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import harborwatch.api.http.ApiConfig;
import harborwatch.api.http.ApiServer;
import harborwatch.api.names.NameEndpoints;
import harborwatch.api.standards.CotEndpoints;
import harborwatch.api.standards.OgcEndpoints;
import harborwatch.control.registry.Registry;
import harborwatch.model.Bbox;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Name;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.Voyage;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertDraft;
import harborwatch.model.alert.Cause;
import harborwatch.model.alert.Priority;
import harborwatch.picture.alerts.AlertList;
import harborwatch.picture.view.TrackList;
import harborwatch.services.Json;
import harborwatch.services.access.Grant;
import harborwatch.services.access.Role;
import harborwatch.services.access.Tokens;
import harborwatch.services.fakes.FakeNode;
import harborwatch.services.names.NameDirectory;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.io.StringReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import javax.xml.xpath.XPathExpressionException;
import javax.xml.xpath.XPathFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.xml.sax.InputSource;
import tools.jackson.databind.JsonNode;

/** Names, OGC features and Cursor-on-Target, over a picture in which track N is MMSI N at N degrees east. */
@Timeout(60)
final class StandardsTest {
    private static final String ITEMS = "/v1/ogc/collections/tracks/items";
    private static final long START_MS = Instant.parse("2027-01-04T22:00:00Z").toEpochMilli();

    private final TestServer server = new TestServer(TestServer.ROOMY);
    private final FakeNode registry = server.node;
    private final Vertx vertx = Vertx.vertx();
    private final AtomicLong nowMs = new AtomicLong(START_MS);
    private final NameDirectory names = new NameDirectory(registry, () -> Instant.ofEpochMilli(nowMs.get()));
    private final Tokens tokens = new Tokens(Tokens.hash(TestServer.ADMIN), registry, registry);
    private final String origin;
    private volatile Emergency emergency = Emergency.NONE;
    private volatile List<Alert> emergencies = List.of();
    private volatile List<Integer> live = List.of(5, 3, 9, 1, 7);
    private volatile List<Integer> missingShards = List.of();

    StandardsTest() throws IOException {
        var config = new ApiConfig("127.0.0.1", 0, null, List::of, List.of(), TestServer.ROOMY);
        var endpoints = List.of(
                new NameEndpoints(names, tokens),
                new OgcEndpoints(this::tracks),
                new CotEndpoints(
                        this::tracks,
                        () -> CompletableFuture.completedFuture(new AlertList(emergencies, List.of(), List.of(), "")),
                        () -> Instant.ofEpochMilli(nowMs.get())));
        origin = "http://127.0.0.1:"
                + ApiServer.start(vertx, config, tokens, new PrometheusRegistry(), endpoints)
                        .port();
    }

    @AfterEach
    void stop() {
        server.close();
        vertx.close().await();
    }

    @Test
    void aNameAndACallsignHeardApartAreJoinedAndReachEveryNode() {
        postNames("{\"identity\":\"mmsi:000000003\",\"name\":\"SEA LARK\"}");
        postNames("{\"identity\":\"mmsi:000000003\",\"name\":null,\"callsign\":\"SV9\"}");

        assertThat(new NameDirectory(registry, () -> Instant.EPOCH).find(Identity.mmsi(3)))
                .isEqualTo(new Name("mmsi:000000003", "SEA LARK", "SV9"));
        assertThat(registry.hasReachedAll).isTrue();
    }

    @Test
    void aNameWhoseSenderHasGoneDoesNotUndoALaterOne() throws Exception {
        var cut = new CompletableFuture<Void>();
        registry.commit = cut;
        String body = "{\"names\":[" + entry("mmsi:000000003", "name", "OLD") + "]}";
        try (var socket =
                new Socket(InetAddress.getLoopbackAddress(), URI.create(origin).getPort())) {
            String post =
                    "POST /v1/names HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
                            .formatted(TestServer.ADMIN, body.length(), body);
            socket.getOutputStream().write(post.getBytes(UTF_8));
            while (cut.getNumberOfDependents() == 0) {
                Thread.sleep(5);
            }
            socket.shutdownOutput();
            assertThat(socket.getInputStream().readAllBytes()).isEmpty();
        }
        registry.commit = CompletableFuture.allOf();
        var config = new ApiConfig("127.0.0.1", 0, null, List::of, List.of(), TestServer.ROOMY);
        var elsewhere = new NameEndpoints(new NameDirectory(registry, () -> Instant.ofEpochMilli(nowMs.get())), tokens);
        int otherPort = ApiServer.start(vertx, config, tokens, new PrometheusRegistry(), List.of(elsewhere))
                .port();
        server.send(request("http://127.0.0.1:" + otherPort + "/v1/names")
                .POST(HttpRequest.BodyPublishers.ofString(body.replace("OLD", "NEW"))));

        cut.complete(null);
        postNames(entry("mmsi:000000005", "name", "NEXT IN LINE"));

        assertThat(names.find(Identity.mmsi(3))).isEqualTo(new Name("mmsi:000000003", "NEW", null));
    }

    @Test
    void aHullIsKeptBesideTheNameAndExported() {
        postNames("{\"identity\":\"mmsi:000000003\",\"ship_type\":70,\"length_m\":183,\"beam_m\":32}");
        postNames("{\"identity\":\"mmsi:000000003\",\"name\":\"SEA LARK\"}");

        assertThat(get(origin + ITEMS + "/3").path("properties").toString())
                .contains("SEA LARK", "\"ship_type\":70,\"length_m\":183,\"beam_m\":32");
    }

    @Test
    void featuresAnswerHeadAndCheckTheirParameters() {
        HttpRequest.Builder head = request(origin + ITEMS).method("HEAD", HttpRequest.BodyPublishers.noBody());

        assertThat(server.send(head).statusCode()).isEqualTo(200);
        assertThat(ids(get(origin + ITEMS + "?bbox=0,38,-10,4,40,10"))).containsExactly("1", "3");
        assertThat(ids(get(origin + ITEMS + "?bbox=0,38,100,4,40,200"))).isEmpty();
        assertThat(ids(get(origin + ITEMS + "?unconfirmed=true"))).isEmpty();
        assertThat(List.of(
                        "/v1/ogc?x=1",
                        ITEMS + "/3?limit=1",
                        ITEMS + "?bbox=0,38,a,4,40,b",
                        ITEMS + "?bbox=0,38,9,4,40,1",
                        ITEMS + "?f=html"))
                .allMatch(path -> server.send(request(origin + path)).statusCode() == 400);
    }

    @Test
    void aBadNameIsRefusedWithItsPlaceAndNothingIsSaved() {
        HttpResponse<String> reply =
                postNames("{\"identity\":\"a\",\"name\":\"A\"},{\"identity\":\"b\",\"name\":\"B\\n\"}");

        assertThat(reply.statusCode()).isEqualTo(400);
        assertThat(reply.body()).contains("names[1].name");
        assertThat(postNames("{\"identity\":\"a\",\"length_m\":" + "9".repeat(400) + "}")
                        .body())
                .contains("names[0].length_m");
        assertThat(registry.table("names")).isEmpty();
    }

    @Test
    void aFullDirectoryForgetsWhatWasHeardLongestAgo() {
        postNames("{\"identity\":\"old\",\"name\":\"OLD\"}");
        Map<String, String> newer = new HashMap<>();
        for (int ship = 0; ship < Registry.MAX_CHARS / 160; ship++) {
            newer.put("nuas:" + "0".repeat(40) + ship, "130000" + "N".repeat(64));
        }
        registry.update("names", newer, Set.of()).join();
        pass(Duration.ofDays(2));
        postNames("{\"identity\":\"new\",\"name\":\"NEW\"}");

        assertThat(names.find(Identity.keyOf("old"))).isNull();
        assertThat(names.find(Identity.keyOf("new"))).isNotNull();
        assertThat(registry.table("names").size()).isLessThan(newer.size());
    }

    @Test
    void aSensorCannotChangeANameThatAnotherKeepsSendingButAnAdminCan() {
        String north = sensorToken();
        String south = sensorToken();
        for (int day = 0; day < 5; day++) {
            postName(north, "mmsi:000000003", "SEA LARK");
            pass(Duration.ofDays(1));
        }

        JsonNode reply = postNames(south, entry("mmsi:000000003", "name", "FORGED") + "," + entry("b", "name", "B"));
        assertThat(reply.path("saved").asInt()).isOne();
        assertThat(reply.at("/refused/0/identity").asString()).isEqualTo("mmsi:000000003");
        assertThat(nameOf("mmsi:000000003")).isEqualTo("SEA LARK");
        assertThat(nameOf("b")).isEqualTo("B");

        assertThat(postName(south, "mmsi:000000003", "SEA LARK"))
                .as("the same name")
                .isTrue();
        assertThat(postName(north, "mmsi:000000003", "SEA LARK II")).isTrue();
        assertThat(postName(TestServer.ADMIN, "mmsi:000000003", "CORRECTED")).isTrue();
        assertThat(postName(north, "mmsi:000000003", "SEA LARK II")).isFalse();
        assertThat(nameOf("mmsi:000000003")).isEqualTo("CORRECTED");
    }

    @Test
    void aHoldEndsWithSilenceOrRevocationAndSoonestForAFlightsCallsign() {
        String north = sensorToken();
        String south = sensorToken();
        postName(north, "ship", "A");
        postNames(north, entry("icao:4ca123", "callsign", "OAL1"));
        String nextFlight = entry("icao:4ca123", "callsign", "OAL2");
        assertThat(postNames(south, nextFlight).path("refused")).hasSize(1);

        pass(Duration.ofHours(1));
        assertThat(postNames(south, nextFlight).path("refused")).isEmpty();
        assertThat(postName(south, "ship", "B")).isFalse();

        pass(Duration.ofHours(47));
        assertThat(postName(south, "ship", "B")).isTrue();
        assertThat(postName(north, "ship", "A")).isFalse();

        tokens.revoke(Objects.requireNonNull(tokens.withHash(Tokens.hash(south))))
                .join();
        assertThat(postName(north, "ship", "A")).isTrue();
    }

    @Test
    void aNameFromTheFirstReleaseIsShownAndHeldByNobody() {
        registry.update("names", Map.of("nship", "120822OLD"), Set.of()).join();
        assertThat(nameOf("ship")).isEqualTo("OLD");
        assertThat(postName(sensorToken(), "ship", "NEW")).isTrue();
    }

    @Test
    void aTokenThatFloodsTheDirectoryLosesItsOwnNames() {
        postName(sensorToken(), "ship", "SEA LARK");
        pass(Duration.ofHours(1));
        String flooder = sensorToken();
        postName(flooder, "first", "N".repeat(64));
        String value = Objects.requireNonNull(registry.table("names").get("nfirst"));
        Map<String, String> flood = new HashMap<>();
        for (int ship = 0; ship < Registry.MAX_CHARS / 160; ship++) {
            flood.put("nuas:" + "0".repeat(40) + ship, value);
        }
        registry.update("names", flood, Set.of()).join();

        postName(flooder, "last", "LAST");

        assertThat(registry.table("names").size()).isLessThan(flood.size());
        assertThat(nameOf("ship")).isEqualTo("SEA LARK");
    }

    @Test
    void linksLeadFromTheLandingPageToPagesOfOneSnapshot() {
        JsonNode collection =
                get(link(get(origin + "/v1/ogc"), "data")).path("collections").path(0);
        JsonNode first = get(link(collection, "items") + "?limit=2");
        live = List.of(2, 4);
        JsonNode second = get(link(first, "next"));
        JsonNode last = get(link(second, "next"));

        assertThat(collection.at("/extent/spatial/bbox/0")).hasToString("[1.0,39.0,9.0,39.0]");
        assertThat(List.of(ids(first), ids(second), ids(last)))
                .containsExactly(List.of("1", "3"), List.of("5", "7"), List.of("9"));
        assertThat(link(last, "next")).isEmpty();
        assertThat(first.at("/features/0/geometry/coordinates")).hasToString("[1.0,39.0]");
        assertThat(first.at("/features/0/properties/name").isNull()).isTrue();
    }

    @Test
    void pagingGoesOnWithoutRepeatsOnANodeThatLacksTheSnapshot() {
        String next = link(get(origin + ITEMS + "?limit=2"), "next");
        live = List.of(9, 2, 7, 3);

        assertThat(ids(get(next.replace("snapshot=", "snapshot=other")))).containsExactly("7", "9");
    }

    @Test
    void featuresAreSelectedByBoxTimeOrIdAndMistakesAreNamed() {
        assertThat(ids(get(origin + ITEMS + "?bbox=8,0,-9,2,60,9"))).containsExactly("1", "9");
        assertThat(ids(get(origin + ITEMS + "?datetime=2027-01-04T22:00:07Z/..")))
                .containsExactly("7", "9");
        assertThat(ids(get(origin + ITEMS + "?datetime=../2027-01-04T22:00:03.000000000123Z")))
                .containsExactly("1", "3");
        assertThat(get(origin + ITEMS + "/7").at("/properties/time").asString()).isEqualTo("2027-01-04T22:00:07.000Z");
        assertThat(server.send(request(origin + ITEMS + "/8")).statusCode()).isEqualTo(404);
        assertThat(get(origin + ITEMS + "?colour=red").path("error").asString()).contains("colour");
    }

    @Test
    void takIsToldOfChangesAndRemovalsAndAnUnchangedTrackNeverGoesStale() throws Exception {
        postNames("{\"identity\":\"mmsi:000000003\",\"name\":\"<A & \\\"B\\\">\"}");
        live = List.of(3, 5);
        try (Stream<String> lines = server.http
                .send(request(origin + "/v1/cot?interval_s=1").build(), HttpResponse.BodyHandlers.ofLines())
                .body()) {
            Iterator<String> events = lines.iterator();
            String first = events.next();
            assertThat(read(first, "concat(//@uid, ' ', //@type, ' ', //@lon, ' ', //@hae, ' ', //@callsign)"))
                    .isEqualTo("harbor-watch.3 a-u-S 3.0 9999999.0 <A & \"B\">");
            assertThat(read(events.next(), "//@uid")).isEqualTo("harbor-watch.5");

            missingShards = List.of(1);
            live = List.of(3);
            nowMs.addAndGet(25_000);
            assertThat(read(nextBesidesPings(events), "concat(//@uid, ' ', //@stale)"))
                    .isEqualTo("harbor-watch.3 2027-01-04T22:01:25.000Z");
            assertThat(read(events.next(), "//@type"))
                    .as("no removal while out of sight")
                    .isEqualTo("t-x-c-t");

            missingShards = List.of();
            assertThat(read(nextBesidesPings(events), "concat(//@type, ' ', //link/@uid)"))
                    .isEqualTo("t-x-d-d harbor-watch.5");
        }
    }

    @Test
    void takIsToldOfAnEmergencyAndOfItsEnd() throws Exception {
        live = List.of(3);
        emergency = Emergency.SART;
        try (Stream<String> lines = server.http
                .send(request(origin + "/v1/cot?interval_s=1").build(), HttpResponse.BodyHandlers.ofLines())
                .body()) {
            Iterator<String> events = lines.iterator();
            assertThat(read(events.next(), "//@type")).isEqualTo("a-u-S");
            assertThat(read(events.next(), "concat(//@uid, ' ', //@type, ' ', //link/@uid, ' ', //emergency/@type)"))
                    .isEqualTo("harbor-watch.3-9-1-1 b-a-o-tbl harbor-watch.3 911 Alert");

            emergency = Emergency.NONE;
            nowMs.addAndGet(25_000);
            assertThat(read(nextBesidesPings(events), "//@type")).isEqualTo("a-u-S");
            assertThat(read(events.next(), "concat(//@uid, ' ', //@type, ' ', //emergency/@cancel)"))
                    .isEqualTo("harbor-watch.3-9-1-1 b-a-o-can true");
        }
    }

    @Test
    void takKeepsTheAlarmOfACasualtyThatIsOutOfSightUntilItsAlertIsOver() throws Exception {
        var alert = new AlertDraft(1, Cause.DISTRESS, Priority.EMERGENCY, START_MS, new Alert.Origin(0, 1, START_MS));
        alert.track = 3;
        emergencies = List.of(alert.toAlert());
        live = List.of(3);
        emergency = Emergency.SART;
        try (Stream<String> lines = server.http
                .send(request(origin + "/v1/cot?interval_s=1").build(), HttpResponse.BodyHandlers.ofLines())
                .body()) {
            Iterator<String> events = lines.iterator();
            live = List.of();
            for (String type = ""; !type.equals("t-x-d-d"); type = read(events.next(), "//@type")) {
                assertThat(type).isNotEqualTo("b-a-o-can");
            }
            assertThat(read(nextBesidesPings(events), "//@type")).isEqualTo("b-a-o-tbl");

            emergencies = List.of();
            assertThat(Iterators.any(events, event -> event.contains("b-a-o-can")))
                    .isTrue();
        }
    }

    @Test
    void theCasualtiesOfAnEarlierConnectionAreCancelledAsTheirAlertsEnd() throws Exception {
        var alert = new AlertDraft(1, Cause.DISTRESS, Priority.EMERGENCY, START_MS, new Alert.Origin(0, 1, START_MS));
        alert.track = 3;
        emergencies = List.of(alert.toAlert());
        live = List.of();
        try (Stream<String> lines = server.http
                .send(
                        request(origin + "/v1/cot?interval_s=1&casualties=3,4").build(),
                        HttpResponse.BodyHandlers.ofLines())
                .body()) {
            Iterator<String> events = lines.limit(30).iterator();
            assertThat(events.next()).contains("harbor-watch.4-9-1-1", "b-a-o-can");
            assertThat(events.next()).contains("t-x-c-t");

            emergencies = List.of();
            assertThat(nextBesidesPings(events)).contains("harbor-watch.3-9-1-1", "b-a-o-can");
        }
    }

    @Test
    void aShipThatStatesNoVoyageLosesItsDestination() throws Exception {
        postNames("{\"identity\":\"mmsi:240000778\",\"name\":\"ARGO\",\"destination\":\"VOLOS\"}");
        postNames("{\"identity\":\"mmsi:240000778\",\"name\":\"ARGO\",\"destination\":null,\"no_voyage\":true}");

        assertThat(names.find(Identity.mmsi(240_000_778))).isEqualTo(new Name("mmsi:240000778", "ARGO", null));
    }

    private CompletableFuture<TrackList> tracks(Bbox box, boolean mayBePartial) {
        var rows = new TrackRows();
        List<@Nullable Name> found = new ArrayList<>();
        for (int id : live) {
            if (box.contains(390_000_000, id * 10_000_000)) {
                int row = rows.add(id);
                rows.setHead(row, 1, Status.LIVE, Kind.VESSEL, 0);
                rows.setPosition(row, START_MS + id * 1000L, 390_000_000, id * 10_000_000, 5, Float.NaN);
                rows.setIdentity(row, Identity.mmsi(id), null);
                rows.setCondition(row, Condition.with(Condition.NONE, emergency));
                found.add(names.find(Identity.mmsi(id)));
            }
        }
        int size = rows.size();
        return CompletableFuture.completedFuture(new TrackList(
                rows,
                new int[size],
                new long[size],
                found.toArray(new Name[0]),
                START_MS,
                mayBePartial ? missingShards : List.of()));
    }

    @Test
    void aNewDestinationKeepsTheRestOfTheVoyage() {
        postNames("{\"identity\":\"mmsi:240000777\",\"imo\":9074729,\"draught_m\":7.5,\"eta_day\":\"03-15\"}");
        postNames(entry("mmsi:240000777", "destination", "VOLOS"));

        assertThat(names.find(Identity.keyOf("mmsi:240000777")))
                .extracting(Name::voyage)
                .isEqualTo(new Voyage(9074729, 75, "03-15", "VOLOS"));
    }

    @Test
    void whatWasHeardEarlierReplacesNothing() {
        postNames(entry("mmsi:240000778", "name", "NEW"));
        postNames("{\"identity\":\"mmsi:240000778\",\"name\":\"OLD\",\"callsign\":\"SV1\",\"age_ms\":600000}");

        assertThat(names.find(Identity.keyOf("mmsi:240000778"))).isEqualTo(new Name("mmsi:240000778", "NEW", "SV1"));
    }

    private HttpResponse<String> postNames(String entries) {
        return server.send(request(origin + "/v1/names")
                .POST(HttpRequest.BodyPublishers.ofString("{\"names\":[" + entries + "]}")));
    }

    private JsonNode postNames(String token, String entries) {
        HttpRequest.Builder post = server.post("/", token, "{\"names\":[" + entries + "]}");
        return Json.MAPPER.readTree(
                server.send(post.uri(URI.create(origin + "/v1/names"))).body());
    }

    /** Whether it was saved. */
    private boolean postName(String token, String identity, String name) {
        return postNames(token, entry(identity, "name", name)).required("saved").asInt() == 1;
    }

    private static String entry(String identity, String part, String text) {
        return Json.MAPPER.writeValueAsString(Map.of("identity", identity, part, text));
    }

    private @Nullable String nameOf(String identity) {
        Name found = names.find(Identity.keyOf(identity));
        return found == null ? null : found.name();
    }

    private String sensorToken() {
        String token = Tokens.mint();
        tokens.add(new Grant(Tokens.hash(token), "receiver", Role.SENSOR, List.of("ais*"), 0))
                .join();
        return token;
    }

    private void pass(Duration time) {
        nowMs.addAndGet(time.toMillis());
    }

    private JsonNode get(String url) {
        return Json.MAPPER.readTree(server.send(request(url)).body());
    }

    private HttpRequest.Builder request(String url) {
        return server.request("/", TestServer.ADMIN).uri(URI.create(url));
    }

    private static String link(JsonNode document, String rel) {
        return document.path("links")
                .valueStream()
                .filter(link -> link.path("rel").asString().equals(rel))
                .map(link -> link.path("href").asString())
                .findFirst()
                .orElse("");
    }

    private static List<String> ids(JsonNode page) {
        return page.path("features")
                .valueStream()
                .map(feature -> feature.path("id").asString())
                .toList();
    }

    private static String nextBesidesPings(Iterator<String> events) {
        return Stream.generate(events::next)
                .filter(event -> !event.contains("t-x-c-t"))
                .findFirst()
                .orElseThrow();
    }

    private static String read(String event, String expression) throws XPathExpressionException {
        return XPathFactory.newInstance().newXPath().evaluate(expression, new InputSource(new StringReader(event)));
    }
}
