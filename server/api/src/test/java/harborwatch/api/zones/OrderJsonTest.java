package harborwatch.api.zones;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.google.common.geometry.S2LatLng;
import com.google.common.geometry.S2Point;
import harborwatch.alerts.rules.Figure;
import harborwatch.alerts.rules.Globe;
import harborwatch.alerts.rules.Order.WatchList;
import harborwatch.alerts.rules.Order.Zone;
import harborwatch.alerts.rules.Rule;
import harborwatch.alerts.rules.Schedule;
import harborwatch.alerts.rules.Shape;
import harborwatch.api.http.Precondition;
import harborwatch.model.FormatException;
import harborwatch.model.Identity;
import harborwatch.model.Rfc3339;
import harborwatch.services.Json;
import harborwatch.services.fakes.FakeNode;
import harborwatch.services.zones.OrderJson;
import harborwatch.services.zones.Shelf;
import harborwatch.services.zones.UnknownKeys;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

final class OrderJsonTest {
    private static final String SQUARE = "[[[0,0],[1,0],[1,1],[0,1],[0,0]]]";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            Polygon    | [[[0,0],[1,1],[1,0],[0,1],[0,0]]]      | {}  | Self-intersection at [0.5
            Polygon    | [[[0,0],[1,0],[1,1],[0,1]]]            | {}  | closed rings
            Polygon    | [[[0,0],[1,0],[0,0]]]                  | {}  | 4 to
            Polygon    | [[[0,0],[120,0],[-120,0],[0,0]]]       | {}  | 6,600 km
            Polygon    | []                                     | {}  | rings
            MultiPoint | [[0,0]]                                | {}  | MultiPoint
            Point      | [0,91]        | {'radius_m':5}               | [0,91]
            Point      | ['0',9]       | {'radius_m':5}               | coordinates
            Point      | [0,0]         | {}                           | radius_m
            Point      | [0,0]         | {'radius_m':-5}              | radius_m
            Point      | [0,0]         | {'radius_m':'5'}             | radius_m
            LineString | [[0,0],[0,0]] | {}                           | not valid
            LineString | [[0,0],[1,1]] | {'rules':[{'on':'enter'}]}   | no radius_m
            LineString | [[0,0],[1,1]] | {'rules':{'on':'cross'}}     | rules must be a list
            LineString | [[0,0],[1,1]] | {'rules':[{'on':'distress'}]}                 | distress
            LineString | [[0,0],[1,1]] | {'rules':[{}]}                                | rules[0].on
            LineString | [[0,0],[1,1]] | {'rules':[{'on':'cross','afters':1}]}         | afters
            LineString | [[0,0],[1,1]] | {'rules':[{'on':'cross','cpa_m':1}]}          | cpa_m
            LineString | [[0,0],[1,1]] | {'rules':[{'on':'cross','after_s':-1}]}       | after_s
            LineString | [[0,0],[1,1]] | {'rules':[{'on':'cross','kinds':['ship']}]}   | ship
            LineString | [[0,0],[1,1]] | {'rules':[{'on':'cross','except':['2400']}]}  | mmsi:
            LineString | [[0,0],[1,1]] | {'rules':[{'on':'cross','except':['imo:9074729']}]}   | MMSI
            LineString | [[0,0],[1,1]] | {'rules':[{'on':'cross','except':['mmsi:2400001']}]}  | nine digits
            LineString | [[0,0],[1,1]] | {'rules':[{'on':'cross','except':['uas:a, uas:b']}]}  | one identity
            LineString | [[0,0],[1,1]] | {'rules':[{'on':'cross','except':['mmsi:243000006 mmsi:243000007']}]} | one identity
            LineString | [[0,0],[1,1]] | {'rules':[{'on':'cross','priority':'high'}]}  | high
            LineString | [[0,0],[1,1]] | {'schedule':{'from':'25:00'}}                 | from
            LineString | [[0,0],[1,1]] | {'schedule':{'time_zone':'Mars'}}             | time_zone
            LineString | [[0,0],[1,1]] | {'min_alt_m':9,'max_alt_m':1}                 | min_alt_m
            """)
    void whatIsWrongIsNamed(String type, String coordinates, String properties, String named) {
        assertThatThrownBy(() -> zone(type, coordinates, properties))
                .isInstanceOf(FormatException.class)
                .hasMessageContaining(named);
    }

    @Test
    void slipsThatAreAlreadyStoredBarNoChangeButNewOnesDo() {
        String list = "{'entries':[%s{'identity':'mmsi:24'},{'identity':'icao:4CA123'},{'identity':'ICAO:4ca123'}]}";
        JsonNode former = json(list.formatted(""));
        JsonNode longer = json(list.formatted("{'identity':'240000777'},"));
        OrderJson.checkWatchList("w", longer, former);
        assertThat(longer).isEqualTo(json(list.formatted("{'identity':'mmsi:240000777'},")));
        for (String wrong : List.of("{'identity':'mmsi:25'},", "{'identity':'icao:4ca123'},")) {
            assertThatThrownBy(() -> OrderJson.checkWatchList("w", json(list.formatted(wrong)), former))
                    .isInstanceOf(FormatException.class);
        }

        JsonNode zone = feature("Polygon", SQUARE, "{'rules':[{'on':'enter','except':['mmsi:24']}]}");
        assertThat(OrderJson.zone("z", zone, zone.deepCopy()).rules()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Callsign:SVAB2", "mmis:240000557", "hex:4CA123"})
    void aKindOfIdentityThatNoFeedReportsIsRefusedUnlessItIsStored(String identity) {
        JsonNode list = json("{'entries':[{'identity':'%s'}]}".formatted(identity));
        String excepting = "{'rules':[{'on':'enter','except':['%s']}]}".formatted(identity);

        assertThatThrownBy(() -> OrderJson.checkWatchList("w", list, json("{}")))
                .hasMessageContainingAll(identity, "double quotes");
        assertThatThrownBy(() -> zone("Polygon", SQUARE, excepting)).hasMessageContaining("double quotes");
        OrderJson.checkWatchList("w", list, list.deepCopy());
        assertThat(OrderJson.storedWatchList("w", list).byIdentity()).containsOnlyKeys(Identity.keyOf(identity));
    }

    @Test
    void anImoNumberWithAWrongCheckDigitIsRefusedUnlessItIsInQuotes() {
        String list = "{'entries':[{'identity':'%s'}]}";
        assertThatThrownBy(() -> OrderJson.checkWatchList("w", json(list.formatted("IMO 9074728")), json("{}")))
                .hasMessageContainingAll("9074728", "check digit");

        JsonNode quoted = json(list.formatted("\\'imo:9074728\\'"));
        OrderJson.checkWatchList("w", quoted, json("{}"));
        assertThat(OrderJson.storedWatchList("w", quoted).byIdentity()).containsOnlyKeys(9074728L);
    }

    @Test
    void everyKeyOfAZoneThatHasNoEffectIsFound() {
        JsonNode collection = json("""
                {'type':'FeatureCollection','name':'layer','rules':[],'features':[
                 {'type':'Feature','radius_m':5,'bbox':[],'geometry':{'type':'Point','radius':5},'properties':null},
                 {'id':'a','properties':{'name':'A','rules':[],'Rules':[],'no_tracks':true,'owner':null}}]}""");

        assertThat(UnknownKeys.in(collection))
                .containsExactly("geometry.radius", "properties.Rules", "properties.no_tracks", "radius_m", "rules");
        assertThat(UnknownKeys.in(feature("Polygon", SQUARE, "{'rule':[]}"))).containsExactly("properties.rule");
    }

    @Test
    void aRuleKeepsItsKeyHoweverItIsSpeltAndTwoEqualOnesDiffer() {
        List<Rule> before = zone("Polygon", SQUARE, "{'rules':[{'on':'dwell','after_s':5,'kinds':['drone','vessel']}]}")
                .rules();
        String same = "{'kinds':['vessel','drone'],'after_s':5.0,'on':'dwell','except':null}";
        List<Rule> after = zone(
                        "Polygon", SQUARE, "{'name':'x','rules':[{'on':'dwell','after_s':6},%s,%1$s]}".formatted(same))
                .rules();

        assertThat(after.get(1).key()).isEqualTo(before.getFirst().key());
        assertThat(after).extracting(Rule::key).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @CsvSource({
        "MMSI:240000123, mmsi:240000123",
        "'mmsi: 240 000 123 ', mmsi:240000123",
        "240000123, mmsi:240000123",
        "icao:4CA123, icao:4ca123",
        "IMO 9074729, imo:9074729",
        "UAS: Ab1, uas:Ab1",
        "CoT:Ab1, cot:Ab1",
        "\\\"tag:Ab1\\\", tag:Ab1"
    })
    void aTypedIdentityIsStoredAndMatchedInItsOneForm(String typed, String form) {
        String value = Shelf.WATCH_LISTS.pack("w", json("{'entries':[{'identity':'%s'}]}".formatted(typed)), null, 1);

        assertThat(Shelf.jsonOf(value)).asString(StandardCharsets.UTF_8).contains('"' + form + '"');
        assertThat(((WatchList) Shelf.orderOf("list/w", value)).byIdentity())
                .containsOnlyKeys(form.startsWith("imo:") ? 9074729 : Identity.keyOf(form));
    }

    @Test
    void aListThatAnEarlierReleaseStoredAsTypedHoldsAsFarAsItCan() {
        WatchList list = OrderJson.storedWatchList(
                "w",
                json("{'entries':[{'identity':'mmsi:24'},{'identity':'icao:4CA123'},{'identity':'ICAO:4ca123'}]}"));

        assertThat(list.byIdentity()).containsKey(Identity.keyOf("icao:4ca123"));
    }

    @Test
    void aRuleKeepsItsKeyWhileOnlyItsExceptionsChange() {
        String first = packed("{'on':'enter'},{'on':'exit'}", null);
        String second = packed("{'on':'exit'},{'on':'enter','except':['uas:1']}", first);
        String third = packed("{'on':'enter'},{'on':'enter','except':['uas:1']},{'on':'exit','after_s':1}", second);

        assertThat(keysIn(second)).isEqualTo(keysIn(first).reversed());
        assertThat(keysIn(third))
                .doesNotHaveDuplicates()
                .doesNotContain(keysIn(first).getLast());
        assertThat(keysIn(third).get(1)).isEqualTo(keysIn(first).getFirst());
    }

    @ParameterizedTest
    @ValueSource(strings = {".", "..", "a\ud83d", "a\u0085"})
    void anIdThatCouldNotBeKeptOrDeletedIsRefused(String id) {
        assertThatThrownBy(() -> Shelf.checkNew(id)).isInstanceOf(FormatException.class);
    }

    @Test
    void aStarThatWouldTakeLongToCheckIsRefusedAndACircleAsDetailedIsNot() {
        assertThatThrownBy(() -> star(0.01)).hasMessageContaining("simplify");
        assertThat(star(1).shape().hasArea()).isTrue();
    }

    @Test
    void anEarlierReleaseCanReadAZoneWhoseRulesKeptTheirKeys() throws IOException {
        String first = packed("{'on':'enter'}", null);
        String edited = Shelf.stamped(packed("{'on':'enter','except':['mmsi:240000999']}", first));

        try (var asBefore = new InflaterInputStream(
                new ByteArrayInputStream(Base64.getDecoder().decode(edited)))) {
            assertThat(asBefore.readAllBytes())
                    .asString(StandardCharsets.UTF_8)
                    .contains("mmsi:240000999")
                    .endsWith("}");
        }
        assertThat(keysIn(edited)).isEqualTo(keysIn(first));
    }

    @Test
    void aZoneThatIsPutAgainIsANewRowWithTheSameTagAndRules() {
        String first = Shelf.stamped(packed("{'on':'enter'}", null));
        String again = Shelf.stamped(packed("{'on':'enter'}", first));

        assertThat(again).isNotEqualTo(first);
        assertThat(Precondition.tagOf(again, Shelf::unstamped)).isEqualTo(Precondition.tagOf(first, Shelf::unstamped));
        assertThat(keysIn(again)).isEqualTo(keysIn(first));
        var registry = new FakeNode();
        registry.update("orders", Map.of("zone/z", first), Set.of()).join();
        new Precondition(null, "*", Shelf::unstamped)
                .update(registry, "orders", Map.of("zone/z", again), Set.of())
                .join();
        assertThat(registry.table("orders")).containsEntry("zone/z", again);
    }

    private static Zone star(double innerDegrees) {
        String ring = IntStream.rangeClosed(0, 20_000)
                .mapToObj(at -> new S2LatLng(around(at % 2 == 0 ? 1 : innerDegrees, at % 20_000 / 20_000.0)))
                .map(corner -> "[" + corner.lngDegrees() + "," + corner.latDegrees() + "]")
                .collect(Collectors.joining(",", "[[", "]]"));
        return zone("Polygon", ring, "{}");
    }

    private static String packed(String rules, @Nullable String former) {
        return Shelf.ZONES.pack("z", feature("Polygon", SQUARE, "{'rules':[" + rules + "]}"), former, 1);
    }

    private static List<Long> keysIn(String value) {
        return Shelf.orderOf("zone/z", value).rules().stream().map(Rule::key).toList();
    }

    @Test
    void edgesTakeTheShorterWayRoundTheEarth() {
        Shape pacific = zone("Polygon", "[[[179,-1],[-179,-1],[-179,1],[179,1],[179,-1]]]", "null")
                .shape();
        Shape arctic =
                zone("Polygon", "[[[0,80],[120,80],[-120,80],[0,80]]]", "{}").shape();

        assertThat(pacific.depthM(Globe.at(0, -179.5))).isCloseTo(55_660, within(5.0));
        assertThat(pacific.depthM(Globe.at(0, 178))).isCloseTo(-111_319, within(5.0));
        assertThat(pacific.depthM(Globe.at(0, 0))).isNegative();
        assertThat(arctic.depthM(Globe.at(90, 0))).isPositive();
        assertThat(arctic.depthM(Globe.at(84, 60))).isNegative();
    }

    @Test
    void aNightBelongsToTheDayOnWhichItBeginsByTheLocalClock() {
        Schedule nights = zone("Polygon", SQUARE, """
                {'rules':[{'on':'enter'}],'schedule':{'days':['fri'],'from':'22:00','to':'6:00','time_zone':'Europe/Athens'}}""").rules().getFirst().schedule();

        assertThat(Stream.of("08T03:00", "08T19:59", "08T20:00", "09T03:59", "09T04:00", "09T21:00")
                        .filter(time -> nights.holdsAt(Rfc3339.toMillis("2027-01-" + time + ":00Z"))))
                .containsExactly("08T20:00", "09T03:59");
    }

    @Test
    void everyEdgeCountsOnceWhateverTheNumberOfVertices() {
        for (int vertices = 4; vertices < 40; vertices++) {
            var ring = new ArrayList<S2Point>();
            for (int vertex = 0; vertex <= vertices; vertex++) {
                ring.add(around(1, (double) (vertex % vertices) / vertices));
            }
            var shape = new Shape(List.of(Figure.polygon(List.of(ring))), 0, 0, 0, 1);
            for (double turn = 0.001; turn < 1; turn += 0.005) {
                assertThat(shape.depthM(around(0.5, turn))).isPositive();
                assertThat(shape.depthM(around(1.5, turn))).isNegative();
                assertThat(shape.crossings(around(0.5, turn), around(1.5, turn)))
                        .isOne();
            }
        }
    }

    private static S2Point around(double degrees, double turn) {
        return Globe.at(degrees * Math.sin(2 * Math.PI * turn), degrees * Math.cos(2 * Math.PI * turn));
    }

    static Zone zone(String type, String coordinates, String properties) {
        return OrderJson.zone("z", feature(type, coordinates, properties));
    }

    private static JsonNode feature(String type, String coordinates, String properties) {
        return json("{'type':'Feature','geometry':{'type':'%s','coordinates':%s},'properties':%s}"
                .formatted(type, coordinates, properties));
    }

    private static JsonNode json(String text) {
        return Json.MAPPER.readTree(text.replace('\'', '"'));
    }
}
