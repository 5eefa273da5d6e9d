package harborwatch.cli.cluster;

import static harborwatch.cli.cluster.ClusterLifeTest.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.client.HarborClient;
import harborwatch.node.config.ClusterFolder;
import harborwatch.services.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What a program sees that uses only {@code /v1/calls} and {@code /v1/emergencies}, on a real node with several shards. */
@Timeout(60)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class CallsTest {
    private final ClusterFolder folder = ClusterFolder.create(
            Files.createTempDirectory("calls"),
            List.of(ClusterFolder.Host.LOCAL),
            FreePorts.base(),
            Map.of("shards_per_node", "4"));
    private final LocalCluster cluster = new LocalCluster(folder, _ -> {});
    private final HarborClient client = cluster.connect();
    private int ships;
    private long seq;
    private String ship = "";
    private long startMs;

    CallsTest() throws IOException {}

    @BeforeAll
    void start() throws Exception {
        cluster.startAll();
        cluster.awaitReady();
    }

    @BeforeEach
    void takeANewShip() {
        ship = "mmsi:" + (240_000_000 + ++ships);
        startMs = System.currentTimeMillis();
    }

    @AfterAll
    void stop() throws IOException {
        client.close();
        cluster.close();
        folder.delete();
    }

    @Test
    void aCallIsListedUntilItsCraftHasATrackAndThenRaisesTheAlarmThere() throws Exception {
        assertThat(call("distress", 4_000)).isEqualTo("listed");
        assertThat(listed("unplaced")).hasSize(1);

        String track = sail(39);
        eventually(() -> listed("unplaced").isEmpty() && isInDistress(track));
        assertThat(listed("emergencies"))
                .extracting(call -> call.required("track").asString())
                .containsExactly(track);
        assertThat(call("distress", 4_000)).isEqualTo("placed");

        assertThat(call("cancelled", 0)).isEqualTo("over");
        assertThat(listed("emergencies")).isEmpty();
        eventually(() -> !isInDistress(track));
    }

    @Test
    void aCallFindsATrackByWhatItSendsThoughASupervisorHasRenamedIt() throws Exception {
        String track = sail(39);
        post("/v1/corrections", "{'action':'identify','track':'%s','identity':'mmsi:250000001'}".formatted(track));

        assertThat(call("distress", 1_000)).isEqualTo("placed");
        eventually(() -> isInDistress(track));
        assertThat(call("cancelled", 0)).isEqualTo("over");
        eventually(() -> !isInDistress(track));
    }

    @Test
    void aCallFindsAShipThatASupervisorHasRemoved() throws Exception {
        post("/v1/corrections", "{'action':'end','track':'%s'}".formatted(sail(39)));

        assertThat(call("distress", 0)).isEqualTo("placed");
        eventually(() -> listed("emergencies").size() == 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCancellationThatEitherOfTwoShipsMayHaveSentEndsNoAlarm(boolean areLive) throws Exception {
        sail(39);
        sail(41);
        if (areLive) {
            eventually(() -> {
                report(39, "");
                report(41, "");
                return get("/v1/tracks?bbox=%d,38,%d.9,42".formatted(ships, ships))
                                .required("features")
                                .size()
                        == 2;
            });
        }
        report(41, ",'emergency':'distress','signal_age_ms':5000");
        eventually(() -> listed("emergencies").size() == 1);

        assertThat(call("cancelled", 0)).isEqualTo("ambiguous");
        assertThat(listed("emergencies")).hasSize(1);
    }

    @Test
    void aCancellationEndsACallThatAnotherFeedStillOffersButNotANewOne() throws Exception {
        call("distress", 12_000);
        call("cancelled", 2_000);

        assertThat(call("distress", 12_000)).isEqualTo("over");
        assertThat(listed("unplaced")).isEmpty();
        assertThat(call("distress", 0)).isEqualTo("listed");
        assertThat(call("cancelled", 2_000)).isEqualTo("over");
        assertThat(listed("unplaced")).hasSize(1);
    }

    @Test
    void aListedCallIsANewEpisodeAfterACancellationButNotWhenItIsRepeated() throws Exception {
        var episodes = new ArrayList<Long>();
        int agoMs = 400;
        for (String word : List.of("distress", "distress", "cancelled", "distress")) {
            agoMs -= 100;
            call(word, agoMs);
            listed("unplaced")
                    .forEach(call -> episodes.add(call.required("episode").asLong()));
        }

        assertThat(episodes).hasSize(3).startsWith(episodes.getFirst(), episodes.getFirst());
        assertThat(episodes.getLast()).isNotIn(0L, episodes.getFirst());
    }

    @Test
    void aCancellationThatWaitedOutAnOutageEndsTheCallBeforeIt() throws Exception {
        String track = sail(39);
        call("distress", 60_000);
        eventually(() -> isInDistress(track));
        call("cancelled", 40_000);

        assertThat(listed("emergencies")).isEmpty();
        eventually(() -> !isInDistress(track));
    }

    @Test
    void theListIsTheSameInWhateverOrderTheWordsCome() throws Exception {
        var random = new Random(1);
        for (int craft = 0; craft < 15; craft++) {
            takeANewShip();
            var words = new ArrayList<Map.Entry<String, Integer>>();
            boolean cancels = false;
            for (int agoMs = 300_000; agoMs > 0; agoMs -= random.nextInt(2_000, 200_000)) {
                cancels = random.nextBoolean();
                words.add(Map.entry(cancels ? "cancelled" : "distress", agoMs));
            }
            Collections.shuffle(words, random);
            for (Map.Entry<String, Integer> word : words) {
                call(word.getKey(), word.getValue());
            }

            assertThat(listed("unplaced")).as("%s", words).hasSize(cancels ? 0 : 1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCancellationThatIsSavedAsAnObservationEndsAListedCall(boolean comesFirst) throws Exception {
        if (!comesFirst) {
            assertThat(call("distress", 9_000)).isEqualTo("listed");
        }
        report(39, ",'nav_status':'distress_cancelled'");

        eventually(() ->
                call("distress", 9_000).equals("over") && listed("unplaced").isEmpty());
        startMs = System.currentTimeMillis();
        assertThat(call("distress", 0)).isEqualTo("listed");
    }

    @Test
    void aSenderWithASlowClockCancelsItsOwnCall() throws Exception {
        post(entry("distress", startMs - 400_000, 0));
        post(entry("cancelled", startMs - 390_000, 0));

        assertThat(listed("unplaced")).isEmpty();
    }

    @Test
    void aNewCallFromASlowClockIsListedDespiteACancellation() throws Exception {
        call("cancelled", 10_000);

        assertThat(post(entry("distress", startMs - 60_000, 0).replace("dsc", "slow")))
                .isEqualTo("listed");
        assertThat(listed("unplaced")).hasSize(1);
    }

    @Test
    void aCallOfAnyAgeIsListed() throws Exception {
        assertThat(post(entry("epirb", startMs - 7_200_000, 7_200_000))).isEqualTo("listed");
        assertThat(listed("unplaced")).hasSize(1);
    }

    @Test
    void aCorrectionOfAnIdentityIsSafeToRepeat() throws Exception {
        String track = sail(12);
        var shown = new ArrayList<String>();
        for (String order :
                List.of("'identify','identity':'mmsi:250000002'", "'reset_identity'", "'identify','identity':null")) {
            for (int attempt = 0; attempt < 2; attempt++) {
                post("/v1/corrections", "{'track':'%s','action':%s}".formatted(track, order));
                shown.add(get("/v1/tracks/" + track).path("identity").asString(""));
            }
        }

        assertThat(shown).containsExactly("mmsi:250000002", "mmsi:250000002", ship, ship, "", "");
    }

    @Test
    void anUndoOfATrackThatWasNeverEndedIsAlwaysSettled() throws Exception {
        String undo = "{'action':'undo','track':'%s'}".formatted(sail(14));

        for (int attempt = 0; attempt < 20; attempt++) {
            assertThatThrownBy(() -> post("/v1/corrections", undo)).hasMessageContaining("nothing to undo");
        }
    }

    @Test
    void anIdentityInCapitalsIsTheSameAtEveryDoor() throws Exception {
        String form = ship;
        String track = sail(10);
        ship = form.toUpperCase(Locale.ROOT);
        report(10, "");
        post("/v1/names", "{'names':[{'identity':'%s','name':'ARGO'}]}".formatted(ship));
        post(
                "/v1/late-positions",
                "{'sensor':'sat','seq':1,'time':%d,'lat':1,'lon':1,'identity':'%s'}"
                        .formatted(startMs - 600_000, ship));

        assertThat(call("distress", 0)).isEqualTo("placed");
        assertThat(isInDistress(track)).isTrue();
        assertThat(get("/v1/tracks/" + track).path("name").asString()).isEqualTo("ARGO");
        assertThat(new String(client.get("/v1/observations?identity=" + ship), UTF_8))
                .contains("\"sensor\":\"sat\"", "\"seq\":" + (seq - 1) + ",")
                .doesNotContain(ship);
        assertThat(get("/v1/history?identity=a&identity=" + ship).toString()).contains(track);
    }

    @Test
    void aSendersUnknownKeysAreNamedAndItsDataIsSaved() throws IOException {
        String line = "{'sensor':'ais','seq':%d,'time':%d,'lat':2,'lon':2,'identity':'%s','emergancy':'sart'}"
                .formatted(seq++, startMs, ship);
        String many = IntStream.range(0, 100)
                .mapToObj(key -> "'%d\\u0007%s':0,".formatted(key, "x".repeat(50)))
                .collect(Collectors.joining());

        assertThat(post("/v1/observations?dry_run=true", line).toString())
                .isEqualTo("{\"saved\":1,\"refused\":[],\"unknown_keys\":[\"dry_run\",\"emergancy\"]}");
        assertThat(post("/v1/late-positions", line).path("unknown_keys"))
                .map(JsonNode::asString)
                .containsExactly("emergancy");
        assertThat(post("/v1/observations", "{" + many + line.substring(1)).path("unknown_keys"))
                .hasSize(20)
                .allMatch(key -> key.asString().length() == 40);
        assertThat(post(
                                "/v1/calls",
                                "{'test':true,'calls':[{'sensor':'dsc','identity':'%s','emergency':'sart','lta':1}]}"
                                        .formatted(ship))
                        .toString())
                .isEqualTo("{\"outcomes\":[\"placed\"],\"unknown_keys\":[\"test\",\"lta\"]}");
        assertThat(post("/v1/names", "{'names':[{'identity':'%s','name':'ARGO','call_sign':'SVQ'}]}".formatted(ship))
                        .path("unknown_keys"))
                .map(JsonNode::asString)
                .containsExactly("call_sign");
    }

    @Test
    void aParameterThatWouldBePassedOverIsRefused() {
        Map.of(
                        "/v1/observations?identiy=a",
                        "unknown parameter",
                        "/v1/tracks/1f?form=0",
                        "takes only from, to",
                        "/v1/emergencies?bbox=1,1,2,2",
                        "takes none",
                        "/v1/observations?sensor=a&sensor=b",
                        "sensor is given more than once")
                .forEach((path, words) ->
                        assertThatThrownBy(() -> client.get(path)).hasMessageContaining(words));
    }

    /** One that was made so long before the test began, by a true clock. */
    private String call(String emergency, int agoMs) throws IOException {
        long saidMs = startMs - agoMs;
        return post(entry(emergency, saidMs, System.currentTimeMillis() - saidMs));
    }

    private String entry(String emergency, long timeMs, long ageMs) {
        return "{'sensor':'dsc','identity':'%s','emergency':'%s','time':%d,'age_ms':%d}"
                .formatted(ship, emergency, timeMs, ageMs);
    }

    private List<JsonNode> listed(String list) throws IOException {
        return get("/v1/emergencies")
                .required(list)
                .valueStream()
                .filter(call -> call.path("identity").asString("").equals(ship))
                .toList();
    }

    /** Reports the ship at rest until it has a track there. Each ship has its own longitude. */
    private String sail(int lat) throws Exception {
        String box = "/v1/tracks?unconfirmed=true&bbox=%d,%d,%d.9,%d".formatted(ships, lat - 1, ships, lat + 1);
        eventually(() -> {
            report(lat, "");
            return !get(box).required("features").isEmpty();
        });
        return get(box).requiredAt("/features/0/properties/track").asString();
    }

    private void report(int lat, String more) throws IOException {
        post(
                "/v1/observations",
                "{'sensor':'ais','seq':%d,'time':%d,'lat':%d.1,'lon':%d.1,'err_m':10,'speed_mps':0,'identity':'%s'%s}"
                        .formatted(seq++, System.currentTimeMillis(), lat, ships, ship, more));
    }

    private boolean isInDistress(String track) throws IOException {
        return get("/v1/tracks/" + track).has("emergency");
    }

    private String post(String call) throws IOException {
        return post("/v1/calls", "{'calls':[" + call + "]}")
                .requiredAt("/outcomes/0")
                .asString();
    }

    private JsonNode post(String path, String body) throws IOException {
        return Json.MAPPER.readTree(client.post(path, body.replace('\'', '"').getBytes(UTF_8)));
    }

    private JsonNode get(String path) throws IOException {
        return Json.MAPPER.readTree(client.get(path));
    }
}
