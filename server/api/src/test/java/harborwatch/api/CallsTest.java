package harborwatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.api.picture.CallEndpoint;
import harborwatch.api.picture.CallList;
import harborwatch.api.picture.EmergencyEndpoint;
import harborwatch.api.picture.ReportedCancellations;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Name;
import harborwatch.model.NavStatus;
import harborwatch.model.Observations;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.UnplacedCall;
import harborwatch.picture.view.TrackList;
import harborwatch.stream.gateway.Outcome;
import harborwatch.testing.KnownBug;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

final class CallsTest {
    private static final String SHIP = "mmsi:240000123";

    private final TrackRows picture = new TrackRows();
    private final List<Observations> saved = new CopyOnWriteArrayList<>();
    private final AtomicLong nowMs = new AtomicLong(1_800_000_000_000L);
    private final List<Integer> missingShards = new CopyOnWriteArrayList<>();
    private final ReportedCancellations ingest;
    private final TestServer server;

    CallsTest() throws IOException {
        InstantSource clock = () -> Instant.ofEpochMilli(nowMs.get());
        var list = new CallList(new FakeNode(), clock);
        ingest = new ReportedCancellations((_, rows, _, _) -> save(rows), list, clock);
        server = new TestServer(
                TestServer.ROOMY,
                new CallEndpoint((_, _) -> listOf(picture), this::save, list, "muted"::equals, clock),
                new EmergencyEndpoint(() -> listOf(new TrackRows()), list, _ -> null));
    }

    @AfterEach
    void stop() {
        server.close();
    }

    @Test
    void aCallIsListedUntilItsCraftHasATrackAndThenRaisesTheAlarmThere() {
        assertThat(call("dsc", "distress", 0)).isEqualTo("listed");
        assertThat(unplaced()).containsExactly(SHIP);
        assertThat(saved).isEmpty();

        int row = addTrack();
        assertThat(call("dsc", "distress", 4000)).isEqualTo("placed");
        assertThat(unplaced()).isEmpty();
        assertThat(saved.getFirst().latE7[0]).isEqualTo(391_000_000);
        assertThat(Condition.emergency(saved.getFirst().condition[0])).isEqualTo(Emergency.DISTRESS);

        picture.setCondition(row, saved.getFirst().condition[0]);
        assertThat(call("dsc", "cancelled", 0)).isEqualTo("over");
        assertThat(Condition.navStatus(saved.getLast().condition[0])).isEqualTo(NavStatus.DISTRESS_CANCELLED);
    }

    @Test
    void aCallFindsATrackByWhatItSendsThoughASupervisorHasRenamedOrRemovedIt() {
        int removed = addTrack();
        picture.setHead(removed, 1, Status.TENTATIVE, Kind.VESSEL, TrackRows.FLAG_SUPPRESSED);
        assertThat(call("dsc", "distress", 0)).isEqualTo("placed");

        int renamed = addTrack();
        picture.setPosition(renamed, nowMs.get(), 392_000_000, 230_000_000, 10, Float.NaN);
        picture.setHead(renamed, 1, Status.LIVE, Kind.VESSEL, TrackRows.FLAG_IDENTITY_CORRECTED);
        picture.setIdentity(renamed, Identity.mmsi(240_000_456), null);
        picture.setSentIdentity(renamed, Identity.keyOf(SHIP));
        nowMs.addAndGet(1_000);
        assertThat(call("dsc", "cancelled", 0)).isEqualTo("over");

        assertThat(saved.getLast().size()).isOne();
        assertThat(saved.getLast().latE7[0]).isEqualTo(392_000_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCancellationThatEitherOfTwoShipsMayHaveSentEndsNoAlarm(boolean isRenamed) {
        addTrack();
        int casualty = addFarCasualty();
        if (isRenamed) {
            picture.setHead(casualty, 1, Status.LIVE, Kind.VESSEL, TrackRows.FLAG_IDENTITY_CORRECTED);
            picture.setIdentity(casualty, Identity.mmsi(240_000_456), null);
        }

        assertThat(call("dsc", "cancelled", 0)).isEqualTo("ambiguous");
        assertThat(saved).isEmpty();
        assertThat(call("dsc", "distress", 5_000)).isEqualTo("placed");
    }

    @Test
    void aTrackThatOnlyACallHasStartedIsNoSecondShip() {
        addTrack();
        picture.setAlarm(addFarCasualty(), 0, true);

        assertThat(call("dsc", "cancelled", 0)).isEqualTo("over");
        assertThat(saved.getLast().size()).isEqualTo(2);
    }

    @Test
    void aCancellationEndsACallThatAnotherFeedStillOffersButNotANewOne() {
        call("north", "distress", 0);
        nowMs.addAndGet(10_000);
        call("south", "cancelled", 0);
        nowMs.addAndGet(2000);

        assertThat(call("north", "distress", 12_000)).isEqualTo("over");
        assertThat(unplaced()).isEmpty();
        assertThat(call("north", "distress", 0)).isEqualTo("listed");
        assertThat(call("south", "cancelled", 2000)).isEqualTo("over");
        assertThat(unplaced()).containsExactly(SHIP);

        nowMs.addAndGet(UnplacedCall.LIFE_MS + 1);
        assertThat(unplaced()).isEmpty();
    }

    @Test
    void aListedCallIsANewEpisodeAfterACancellationButNotWhenItIsRepeated() {
        var episodes = new ArrayList<Long>();
        for (String word : List.of("distress", "distress", "cancelled", "distress")) {
            nowMs.addAndGet(100);
            call("dsc", word, 0);
            json(server.send(server.request("/v1/emergencies", TestServer.ADMIN)))
                    .required("unplaced")
                    .forEach(call -> episodes.add(call.path("episode").asLong(0)));
        }

        assertThat(episodes).hasSize(3).startsWith(0L, 0L).last().isNotEqualTo(0L);
    }

    @Test
    void aCancellationThatWaitedOutAnOutageEndsTheCallBeforeIt() {
        int row = addTrack();
        call("dsc", "distress", 0);
        picture.setCondition(row, saved.getFirst().condition[0]);
        nowMs.addAndGet(60_000);
        call("dsc", "cancelled", 40_000);

        assertThat(Condition.navStatus(saved.getLast().condition[0])).isEqualTo(NavStatus.DISTRESS_CANCELLED);
        assertThat(saved.getLast().time[0]).isEqualTo(nowMs.get());
        assertThat(saved.getLast().signalTime(0)).isEqualTo(nowMs.get() - 40_000);
    }

    @Test
    void aCallThatWaitedAtAPausedNodeKeepsItsTimeButOneFromAWrongClockDoesNotLapse() {
        addTrack();
        long madeMs = nowMs.getAndAdd(50_000);

        assertThat(outcomes(entry(SHIP, "distress", madeMs, 100))).containsExactly("placed");
        assertThat(saved.getLast().signalTime(0)).isEqualTo(madeMs);
        assertThat(outcomes(entry(SHIP, "distress", madeMs - 3_600_000, 100))).containsExactly("placed");
        assertThat(saved.getLast().signalTime(0)).isEqualTo(nowMs.get() - 100);
    }

    @Test
    void aCancellationThatIsOfferedAgainReachesEachTrackOnceAndAgainIfAnAlarmRises() {
        String cancellation = entry(SHIP, "cancelled", nowMs.get(), 0);
        outcomes(cancellation);
        int row = addTrack();
        outcomes(cancellation);
        outcomes(cancellation);
        assertThat(saved).hasSize(1);

        picture.setCondition(row, Condition.with(Condition.NONE, Emergency.DISTRESS));
        outcomes(cancellation);
        outcomes(cancellation);
        assertThat(saved).hasSize(2);
    }

    @Test
    void theListIsTheSameInWhateverOrderTheWordsCome() {
        var random = new Random(1);
        var inDistress = new ArrayList<String>();
        for (int craft = 0; craft < 40; craft++) {
            String identity = "uas:" + craft;
            var words = new ArrayList<String>();
            boolean cancels = false;
            for (int ageMs = 300_000; ageMs > 0; ageMs -= random.nextBoolean() ? 1 : random.nextInt(1, 200_000)) {
                cancels = random.nextBoolean();
                words.add(entry(identity, cancels ? "cancelled" : "distress", nowMs.get() - ageMs, ageMs));
            }
            Collections.shuffle(words, random);
            int split = random.nextInt(words.size());
            outcomes(words.subList(0, split).toArray(String[]::new));
            words.subList(split, words.size()).forEach(this::outcomes);
            if (!cancels) {
                inDistress.add(identity);
            }
        }

        assertThat(unplaced()).containsExactlyInAnyOrderElementsOf(inDistress);
    }

    @Test
    void cancellationsTakeNoRoomFromCallsAndAFullTokenStillCancels() {
        for (String emergency : List.of("cancelled", "distress")) {
            for (int batch = 0; batch < 4; batch++) {
                assertThat(outcomes(IntStream.range(50 * batch, 50 * batch + 50)
                                .mapToObj(craft -> entry("uas:" + emergency + craft, emergency, nowMs.get(), 0))
                                .toArray(String[]::new)))
                        .containsOnly(emergency.equals("distress") ? "listed" : "over");
            }
        }
        nowMs.addAndGet(1_000);

        assertThat(post("dsc", "distress", 0).statusCode()).isEqualTo(429);
        assertThat(outcomes(
                        entry(SHIP, "distress", nowMs.get(), 0), entry("uas:distress7", "cancelled", nowMs.get(), 0)))
                .containsExactly("full", "over");
        assertThat(call("dsc", "distress", 0)).isEqualTo("listed");
        assertThat(unplaced()).hasSize(200).doesNotContain("uas:distress7");
    }

    @Test
    void aCancellationIsNotConfirmedWhileItsTrackMayBeOnAShardThatIsDown() {
        missingShards.add(3);
        assertThat(post("dsc", "cancelled", 0).statusCode()).isEqualTo(503);

        addTrack();
        assertThat(call("dsc", "cancelled", 0)).isEqualTo("over");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCancellationThatIsSavedAsAnObservationEndsAListedCall(boolean comesFirst) {
        if (!comesFirst) {
            assertThat(call("dsc", "distress", 9_000)).isEqualTo("listed");
        }
        var report = new Observations();
        int row = report.add("dsc", 1, nowMs.get(), 391_000_000, 230_000_000);
        report.setIdentity(row, SHIP);
        report.condition[row] = Condition.with(Condition.NONE, NavStatus.DISTRESS_CANCELLED);
        ingest.submit(1, report, 0, false).join();

        assertThat(unplaced()).isEmpty();
        assertThat(call("dsc", "distress", 9_000)).isEqualTo("over");
        assertThat(call("dsc", "distress", 0)).isEqualTo("listed");
    }

    @Test
    @KnownBug("slow-source-call-hidden")
    void aSenderWithASlowClockCancelsItsOwnCall() {
        outcomes(entry(SHIP, "distress", nowMs.get() - 400_000, 0));
        nowMs.addAndGet(10_000);
        outcomes(entry(SHIP, "cancelled", nowMs.get() - 400_000, 0));

        assertThat(unplaced()).isEmpty();
    }

    @Test
    void aMutedSensorAndAnOddCallRaiseNothing() {
        addTrack();

        assertThat(call("muted", "distress", 0)).isEqualTo("muted");
        assertThat(post("dsc", "none", 0).statusCode()).isEqualTo(400);
        assertThat(post("dsc", "distress", -1).statusCode()).isEqualTo(400);
        assertThat(saved).isEmpty();
    }

    private int addTrack() {
        int row = picture.add(7);
        picture.setHead(row, 1, Status.LIVE, Kind.VESSEL, 0);
        picture.setPosition(row, nowMs.get(), 391_000_000, 230_000_000, 10, Float.NaN);
        picture.setIdentity(row, Identity.keyOf(SHIP), null);
        return row;
    }

    private int addFarCasualty() {
        int row = addTrack();
        picture.setPosition(row, nowMs.get(), 393_000_000, 230_000_000, 10, Float.NaN);
        picture.setCondition(row, Condition.with(Condition.NONE, Emergency.DISTRESS));
        picture.setSentIdentity(row, Identity.keyOf(SHIP));
        return row;
    }

    private CompletableFuture<Outcome> save(Observations signals) {
        saved.add(signals);
        return CompletableFuture.completedFuture(new Outcome(List.of()));
    }

    private CompletableFuture<TrackList> listOf(TrackRows rows) {
        int size = rows.size();
        return CompletableFuture.completedFuture(new TrackList(
                rows, new int[size], new long[size], new Name[size], nowMs.get(), List.copyOf(missingShards)));
    }

    private HttpResponse<String> post(String sensor, String emergency, int ageMs) {
        String body = "{\"calls\":[{\"sensor\":\"%s\",\"identity\":\"%s\",\"emergency\":\"%s\",\"age_ms\":%d}]}"
                .formatted(sensor, SHIP, emergency, ageMs);
        return server.send(server.post("/v1/calls", TestServer.ADMIN, body));
    }

    private static String entry(String identity, String emergency, long timeMs, int ageMs) {
        return "{\"sensor\":\"dsc\",\"identity\":\"%s\",\"emergency\":\"%s\",\"time\":%d,\"age_ms\":%d}"
                .formatted(identity, emergency, timeMs, ageMs);
    }

    private List<String> outcomes(String... entries) {
        String body = "{\"calls\":[" + String.join(",", entries) + "]}";
        return json(server.send(server.post("/v1/calls", TestServer.ADMIN, body)))
                .required("outcomes")
                .valueStream()
                .map(JsonNode::asString)
                .toList();
    }

    private String call(String sensor, String emergency, int ageMs) {
        return json(post(sensor, emergency, ageMs))
                .required("outcomes")
                .required(0)
                .asString();
    }

    private List<String> unplaced() {
        return json(server.send(server.request("/v1/emergencies", TestServer.ADMIN)))
                .required("unplaced")
                .valueStream()
                .map(call -> call.required("identity").asString())
                .toList();
    }

    private static JsonNode json(HttpResponse<String> reply) {
        return JsonMapper.shared().readTree(reply.body());
    }
}
