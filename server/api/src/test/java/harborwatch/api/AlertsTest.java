package harborwatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.api.alerts.AlertEndpoints;
import harborwatch.api.alerts.CallEndpoint;
import harborwatch.api.alerts.EmergencyEndpoint;
import harborwatch.api.alerts.Pauses;
import harborwatch.api.http.Access;
import harborwatch.model.Emergency;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCommand;
import harborwatch.model.alert.AlertDraft;
import harborwatch.model.alert.AlertOutcome;
import harborwatch.model.alert.AlertOutcome.Result;
import harborwatch.model.alert.Cause;
import harborwatch.model.alert.Place;
import harborwatch.model.alert.Priority;
import harborwatch.model.alert.Signal;
import harborwatch.picture.alerts.AlertCursor;
import harborwatch.picture.alerts.AlertLines;
import harborwatch.picture.alerts.AlertList;
import harborwatch.picture.alerts.AlertSource;
import harborwatch.picture.port.Subscriber;
import harborwatch.services.Json;
import harborwatch.services.alerts.ListedCalls;
import harborwatch.services.alerts.OldAlerts;
import harborwatch.services.fakes.FakeDisks;
import harborwatch.services.fakes.FakeNode;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The endpoints of alerts, with the test in the shards' place. */
final class AlertsTest {
    private static final String SHIP = "mmsi:240000123";
    private static final long NOW = 1_800_000_000_000L;

    private final List<Alert> stored = new CopyOnWriteArrayList<>();
    private final List<AlertCommand> commands = new CopyOnWriteArrayList<>();
    private final TestServer server;
    private volatile Result result = Result.DONE;
    private volatile long runningMs;
    private final Pauses pauses = new Pauses(() -> runningMs);

    AlertsTest() throws IOException {
        var source = new AlertSource() {
            @Override
            public CompletableFuture<AlertList> read(Predicate<Alert> isWanted) {
                return CompletableFuture.completedFuture(
                        new AlertList(stored.stream().filter(isWanted).toList(), List.of(4), List.of(), "c"));
            }

            @Override
            public void subscribe(AlertCursor after, AlertLines lines, Subscriber subscriber) {
                throw new AssertionError("no cursor here is valid");
            }
        };
        server = new TestServer(
                TestServer.ROOMY,
                new AlertEndpoints(
                        source,
                        new OldAlerts(new FakeNode(), Optional.empty(), FakeDisks.ofOneNode(new FakeNode())),
                        this::submit,
                        _ -> null,
                        () -> Instant.ofEpochMilli(NOW)),
                new EmergencyEndpoint(source, _ -> null),
                pauses,
                routes -> routes.post("/v1/corrections", Access.CORRECT, RoutingContext::end),
                new CallEndpoint(this::submit, "muted"::equals, () -> Instant.ofEpochMilli(NOW)));
    }

    @AfterEach
    void stop() {
        server.close();
    }

    @Test
    void theListIsByUrgencyAndHasClosedAlertsOnlyForASpan() {
        store(1, alert -> alert.priority = Priority.WARNING);
        store(2, alert -> alert.acknowledged = new Alert.Mark("desk", NOW));
        store(3, _ -> {});
        store(4, alert -> alert.closed = new Alert.Mark("desk", NOW + 100));

        assertThat(get("/v1/alerts").findValuesAsString("alert")).containsExactly("3", "2", "1");
        assertThat(get("/v1/alerts").required("missing_shards").toString()).isEqualTo("[4]");
        assertThat(get("/v1/alerts?from=" + (NOW + 100) + "&to=" + (NOW + 200)).findValuesAsString("alert"))
                .containsExactly("3", "4", "2", "1");
        assertThat(get("/v1/alerts?from=0&to=" + (NOW + 1)).findValuesAsString("alert"))
                .containsExactly("1");
        assertThat(List.of("/v1/alerts?from=1", "/v1/alerts?from=2&to=1", "/v1/alerts/stream?after=x"))
                .allMatch(path ->
                        server.send(server.request(path, TestServer.ADMIN)).statusCode() == 400);
    }

    @Test
    void aMomentWithTooManyAlertsForOneListIsListedInParts() {
        IntStream.rangeClosed(1, 50_001).forEach(id -> store(id, _ -> {}));
        String moment = "/v1/alerts?from=%d&to=%1$d".formatted(NOW + 60_000);

        assertThat(List.of(moment, moment + "&parts=2", moment + "&part=2"))
                .allMatch(path ->
                        server.send(server.request(path, TestServer.ADMIN)).statusCode() == 400);
        List<String> listed = Stream.of(1, 2)
                .flatMap(part -> Json.MAPPER
                        .readTree(server.send(server.request(moment + "&parts=2&part=" + part, TestServer.ADMIN))
                                .body())
                        .findValuesAsString("alert")
                        .stream())
                .toList();
        assertThat(listed.stream().distinct().count()).isEqualTo(listed.size()).isEqualTo(50_001);
    }

    @Test
    void anAlertIsSpeltAsTheInterfaceHasIt() {
        store(10, alert -> {
            alert.track = 0x7f;
            alert.place = new Place(391_000_000, -232_000_000, 10);
            alert.acknowledged = new Alert.Mark("desk", 5);
            alert.notes.add(new Alert.Note("desk", 6, "<b>\n"));
        });

        assertThat(get("/v1/alerts").at("/alerts/0")).isEqualTo(Json.MAPPER.readTree("""
                {"alert":"a","version":1,"on":"distress","priority":"emergency","emergency":"sart","track":"7f",
                "identity":"mmsi:240000123","raised":1800000000010,"changed":1800000000000,"lat":39.1,"lon":-23.2,"err_m":10,
                "active":true,"acknowledged":{"by":"desk","time":5},"notes":[{"by":"desk","time":6,"text":"<b>\\n"}],
                "closed":false,"shard":2}"""));
    }

    @Test
    void emergenciesAreTheCallsThatStillHold() {
        store(1, alert -> alert.track = 7);
        store(2, alert -> alert.track = 7);
        store(3, _ -> {});
        store(4, alert -> alert.isActive = false);
        store(5, alert -> alert.emergency = Emergency.NONE);
        store(6, alert -> alert.closed = new Alert.Mark("desk", NOW));

        JsonNode reply = get("/v1/emergencies");
        assertThat(reply.required("count").asInt()).isOne();
        assertThat(reply.required("emergencies").findValuesAsString("alert")).containsExactly("2");
        assertThat(reply.required("unplaced").findValuesAsString("alert")).containsExactly("3");
    }

    @ParameterizedTest
    @CsvSource({"officer, DONE, 200", "supervisor, ESCALATED, 409", "admin, STILL_ACTIVE, 409", "officer, UNKNOWN, 404"
    })
    void anActionIsSignedByItsTokenAndAnsweredAsItsShardDecides(String role, Result decided, int status) {
        store(10, _ -> {});
        result = decided;

        assertThat(post("/v1/alerts/a", token(role), "{'action':'close','version':2,'note':' ok '}")
                        .statusCode())
                .isEqualTo(status);
        assertThat(commands).containsExactly(new AlertCommand.Act(AlertCommand.Action.CLOSE, 10, 2, "desk", "ok"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'action':'acknowledge'}",
                "{'action':'acknowledge','version':'1'}",
                "{'action':'acknowledge','version':1.5}",
                "{'action':'acknowledge','version':1,'until':5}",
                "{'action':'acknowledge','version':1,'note':'\\u0000'}",
                "{'action':'shelve','version':1}",
                "{'action':'note','note':' '}"
            })
    void anOddActionDoesNothing(String body) {
        assertThat(post("/v1/alerts/a", TestServer.ADMIN, body).statusCode()).isEqualTo(400);
        assertThat(commands).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"sensor", "backup"})
    void onlyTheWatchHandlesAlerts(String role) {
        assertThat(post("/v1/alerts/a", token(role), "{'action':'acknowledge','version':1}")
                        .statusCode())
                .isEqualTo(403);
    }

    @Test
    void aCallIsDatedByItsTimeAndItsAgeHoweverOld() {
        result = Result.LISTED;
        HttpResponse<String> reply = calls("""
                {'sensor':'dsc','identity':'a','emergency':'distress'},
                {'sensor':'muted','identity':'a','emergency':'distress'},
                {'sensor':'dsc','identity':'a','emergency':'cancelled','time':1800000000000},
                {'sensor':'dsc','emergency':'sart','time':5,'age_ms':100,'lat':39.1,'lon':23.2,'err_m':10},
                {'sensor':'dsc','identity':'b','emergency':'mentioned','time':1900000000000,'age_ms':7,'text':'HELP'}""");

        assertThat(reply.body()).isEqualTo("{\"outcomes\":[\"listed\",\"muted\",\"listed\",\"listed\",\"listed\"]}");
        var place = new Place(391_000_000, 232_000_000, 10);
        assertThat(signals())
                .containsExactly(
                        new Signal(Signal.Type.CALL, Emergency.DISTRESS, "dsc", "a", NOW, NOW, null, null),
                        new Signal(Signal.Type.CANCELLATION, Emergency.NONE, "dsc", "a", NOW, NOW, null, null),
                        new Signal(Signal.Type.CALL, Emergency.SART, "dsc", null, 5, NOW - 100, place, null),
                        new Signal(
                                Signal.Type.MENTION,
                                Emergency.NONE,
                                "dsc",
                                "b",
                                1_900_000_000_000L,
                                NOW - 7,
                                null,
                                "HELP"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'identity':'a','emergency':'none'",
                "'identity':'a','emergency':'sart','age_ms':-1",
                "'identity':'a','emergency':'mentioned'",
                "'emergency':'sart'",
                "'emergency':'sart','lat':91,'lon':0",
                "'emergency':'sart','lat':1"
            })
    void anOddCallRaisesNothing(String fields) {
        assertThat(calls("{'sensor':'dsc'," + fields + "}").statusCode()).isEqualTo(400);
        assertThat(commands).isEmpty();
    }

    @Test
    void aCancellationWithNoTimeIsRefusedAndHoldsUpNoOtherEntry() {
        String undated = "{'sensor':'dsc','identity':'a','emergency':'cancelled','age_ms':0}";
        result = Result.OVER;

        assertThat(calls(undated).statusCode()).isEqualTo(400);
        assertThat(calls(undated + ",{'sensor':'dsc','identity':'b','emergency':'sart'},"
                                + "{'sensor':'dsc','identity':'c','emergency':'cancelled','time':5}")
                        .body())
                .isEqualTo("{\"outcomes\":[\"undated\",\"over\",\"over\"]}");
        assertThat(signals()).map(Signal::identity).containsExactly("b", "c");
    }

    @Test
    void aChangeThatMayHaveLainInAPausedNodeIsNotMade() {
        pauses.tick();
        runningMs = 9_000;
        assertThat(server.send(server.post("/v1/corrections", TestServer.ADMIN, "{}"))
                        .statusCode())
                .isEqualTo(503);

        runningMs = 11_000;
        assertThat(server.send(server.post("/v1/corrections", TestServer.ADMIN, "{}"))
                        .statusCode())
                .isEqualTo(200);
    }

    @Test
    void aCasualtyWhoseTrackHasEndedIsStillAnEmergency() {
        store(1, alert -> {
            alert.track = 7;
            alert.isActive = false;
            alert.isLost = true;
        });

        assertThat(get("/v1/emergencies").required("unplaced").findValuesAsString("alert"))
                .containsExactly("1");
    }

    @Test
    void oneSensorsFloodKeepsNoOtherCallOutOfTheEmergencies() {
        for (int id = 1; id <= 2_500; id++) {
            store(id, alert -> alert.sensor = alert.id == 0x500 ? "dsc" : "faulty");
        }

        JsonNode reply = get("/v1/emergencies");
        assertThat(reply.required("unplaced").findValuesAsString("alert"))
                .hasSize(1_000)
                .contains("500");
        assertThat(reply.required("omitted").asInt()).isEqualTo(1_500);
    }

    @Test
    void aSenderWithNoRoomIsToldToWaitAndOneOfAnotherNameIsForbidden() {
        String call = "{'sensor':'dsc','identity':'a','emergency':'sart'}";
        result = Result.FULL;

        assertThat(calls(call).statusCode()).isEqualTo(429);
        assertThat(post("/v1/calls", token("sensor"), "{'calls':[" + call + "]}")
                        .body())
                .contains("forbidden");
        assertThat(commands).hasSize(1);
    }

    @Test
    void anOfficersCallIsSignedWithTheTokensNameAndNoOther() {
        String officer = token("officer");
        String call = "{'calls':[{'emergency':'%s','lat':1,'lon':2%s}]}";
        result = Result.PLACED;

        assertThat(Stream.of(
                                call.formatted("distress", ",'track':'7f'"),
                                call.formatted("distress", ",'sensor':'dsc'"),
                                call.formatted("distress", ",'track':127"),
                                call.formatted("cancelled", ",'time':5"))
                        .map(body -> post("/v1/calls", officer, body).statusCode()))
                .containsExactly(200, 403, 400, 400);
        assertThat(post("/v1/calls", token("sensor"), call.formatted("distress", ""))
                        .body())
                .contains("needs sensor");
        assertThat(signals()).extracting(Signal::sensor).containsExactly("officer:desk");
        assertThat(((AlertCommand.Hear) commands.getFirst()).signal().track()).isEqualTo(0x7f);
    }

    @Test
    void theCallsThatAnEarlierReleaseListedLeaveTheControllerOnlyOnceTheyAreAlerts() {
        var registry = new FakeNode();
        registry.update("calls", Map.of(SHIP, "EPIRB 7 token north cape"), Set.of())
                .join();
        registry.update("cancellations", Map.of("uas:1", "NONE 8 token dsc"), Set.of())
                .join();
        var listed = new ListedCalls(registry, this::submit);
        result = Result.OVER;
        listed.moveSome();
        result = Result.FULL;
        listed.moveSome();
        assertThat(registry.table("calls")).hasSize(1);
        result = Result.LISTED;
        listed.moveSome();
        listed.moveSome();

        var call = new Signal(Signal.Type.CALL, Emergency.EPIRB, "north cape", SHIP, 7, 7, null, null);
        assertThat(signals())
                .containsExactly(
                        new Signal(Signal.Type.CANCELLATION, Emergency.NONE, "dsc", "uas:1", 8, 8, null, null),
                        call,
                        call);
    }

    private CompletableFuture<List<AlertOutcome>> submit(List<AlertCommand> some) {
        commands.addAll(some);
        var outcome = new AlertOutcome(result, stored.isEmpty() ? null : stored.getFirst());
        return CompletableFuture.completedFuture(some.stream().map(_ -> outcome).toList());
    }

    private List<Signal> signals() {
        return commands.stream()
                .map(command -> ((AlertCommand.Hear) command).signal())
                .toList();
    }

    private void store(long id, Consumer<AlertDraft> change) {
        var draft = new AlertDraft(id, Cause.DISTRESS, Priority.EMERGENCY, NOW + id, new Alert.Origin(2, 1, NOW));
        draft.emergency = Emergency.SART;
        draft.identity = SHIP;
        change.accept(draft);
        stored.add(draft.toAlert());
    }

    private String token(String role) {
        String sensors = role.equals("sensor") ? ",'sensors':['cape']" : "";
        String body = post("/v1/tokens", TestServer.ADMIN, "{'name':'desk','role':'" + role + "'" + sensors + "}")
                .body();
        return Json.MAPPER.readTree(body).required("token").asString();
    }

    private HttpResponse<String> calls(String entries) {
        return post("/v1/calls", TestServer.ADMIN, "{'calls':[" + entries + "]}");
    }

    private HttpResponse<String> post(String path, String token, String body) {
        return server.send(server.post(path, token, body.replace('\'', '"')));
    }

    private JsonNode get(String path) {
        return Json.MAPPER.readTree(
                server.send(server.request(path, TestServer.ADMIN)).body());
    }
}
