package harborwatch.services.zones;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import harborwatch.history.Chunk;
import harborwatch.history.Playback;
import harborwatch.history.Point;
import harborwatch.history.Way;
import harborwatch.history.gaps.Gaps;
import harborwatch.history.gaps.Period;
import harborwatch.model.Kind;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.services.Json;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PassagesTest {
    private static final Period ALWAYS = new Period(0, 1_000_000);

    @Test
    void aTrackCountsWhileItIsInsideAndSlow() {
        List<Point> slowing =
                List.of(at(0, -0.002, 10), at(20, -0.0005, 80), at(40, 0, 12), at(60, 0.0002, 9), at(80, 0.002, 5));

        assertThat(find(0, "\"radius_m\":100", slowing, ALWAYS))
                .singleElement()
                .matches(found ->
                        found.first().time() == 40_000 && found.lastMs() / 100 == 677 && found.leastMps() == 0.9);
        assertThat(find(0, "\"radius_m\":100", slowing.subList(0, 2), ALWAYS)).isEmpty();
    }

    @Test
    void oneThatPassesBetweenTwoPointsCountsByItsMeanSpeed() {
        List<Point> slow = List.of(at(0, -0.001, 50), at(180, 0.001, 50));

        assertThat(find(0, "\"radius_m\":20", slow, ALWAYS)).hasSize(1);
        assertThat(find(0, "", slow, ALWAYS)).hasSize(1);
        assertThat(find(180, "", List.of(at(0, 179.999, 50), at(180, -179.999, 50)), ALWAYS))
                .hasSize(1);
        assertThat(find(0, "", List.of(at(0, -0.001, 5), at(60, 0.001, 5)), ALWAYS))
                .as("too fast")
                .isEmpty();
        assertThat(findOn(0, "", 1.5, List.of(slow.subList(0, 1), slow.subList(1, 2)), ALWAYS))
                .as("it went round")
                .isEmpty();
    }

    @Test
    void aShipThatDidNotReportInTheSpanCountsByWhereItWasThen() {
        List<Point> anchored = List.of(at(0, 0.0001, 0), at(360, 0.0001, 0));
        assertThat(find(0, "\"radius_m\":100", anchored, new Period(100_000, 200_000)))
                .singleElement()
                .matches(found -> found.first().time() == 100_000);

        List<Point> crossing = List.of(at(0, -0.001, 6), at(360, 0.001, 6));
        assertThat(find(0, "", crossing, new Period(170_000, 190_000)))
                .singleElement()
                .matches(found -> Math.abs(found.first().time() - 180_000) < 200 && found.lastMs() < 180_200);
        assertThat(find(0, "", crossing, new Period(0, 170_000))).isEmpty();
        assertThat(find(0, "", crossing, new Period(190_000, 400_000))).isEmpty();
    }

    @Test
    void aPassageHasItsOwnTimesAndPlaceAndNotThoseOfAReport() {
        // The zone's edges are 0.0009 degrees from its line.
        List<Point> through = List.of(at(0, -0.003, 10), at(360, 0.001, 10));
        List<Point> stopping = List.of(at(0, -0.003, 10), at(270, 0, 10), at(360, 0.001, 10));
        for (List<Point> points : List.of(through, stopping)) {
            assertThat(find(0, "\"radius_m\":100", points, ALWAYS))
                    .extracting(
                            found -> found.first().time() / 1_000,
                            found -> Math.round(found.first().lonE6() / 10.0),
                            found -> found.lastMs() / 1_000)
                    .containsExactly(tuple(189L, -90L, 350L));
        }
    }

    @Test
    void oneThatHadLeftOnItsWayDoesNotCount() {
        List<Point> leaving = List.of(at(0, 0, 10), at(360, 0.004, 10));
        assertThat(find(0, "\"radius_m\":100", leaving, new Period(200_000, 300_000)))
                .isEmpty();
        assertThat(find(0, "\"radius_m\":100", leaving, new Period(50_000, 300_000)))
                .hasSize(1);
    }

    @Test
    void aClimbingCraftCountsByItsHeightWhereItCrossed() {
        List<List<Point>> climb = List.of(List.of(
                new Point(0, 0, -10_000, 1_000, 0, 100, null), new Point(20_000, 0, 10_000, 1_000, 0, 500, null)));
        assertThat(findOn(0, "\"max_alt_m\":350", 999, climb, ALWAYS)).hasSize(1);
        assertThat(findOn(0, "\"max_alt_m\":250", 999, climb, ALWAYS)).isEmpty();
        assertThat(findOn(0, "\"min_alt_m\":350", 999, climb, ALWAYS)).isEmpty();
    }

    @Test
    void aVesselPassesUnderAZoneThatBeginsAboveTheSea() {
        List<List<Point>> way = List.of(List.of(at(0, -0.001, 10), at(200, 0.001, 10)));
        assertThat(findOn(Kind.VESSEL, 0, "\"min_alt_m\":30", 999, way, ALWAYS)).isEmpty();
        assertThat(findOn(Kind.VESSEL, 0, "\"max_alt_m\":30", 999, way, ALWAYS)).hasSize(1);
        assertThat(findOn(Kind.UNKNOWN, 0, "\"min_alt_m\":30", 999, way, ALWAYS))
                .hasSize(1);
    }

    private static Point at(int second, double lon, int eastDmps) {
        return new Point(1_000L * second, 0, (int) Math.round(lon * 1e6), eastDmps, 0, Point.NO_ALTITUDE, null);
    }

    private static List<Passages.Passage> find(int lon, String properties, List<Point> points, Period span) {
        return findOn(lon, properties, 1.5, List.of(points), span);
    }

    private static List<Passages.Passage> findOn(
            int lon, String properties, double underMps, List<List<Point>> way, Period span) {
        return findOn(Kind.UNKNOWN, lon, properties, underMps, way, span);
    }

    private static List<Passages.Passage> findOn(
            Kind kind, int lon, String properties, double underMps, List<List<Point>> way, Period span) {
        String line = """
            {"type":"Feature","geometry":{"type":"LineString","coordinates":[[%1$s,-0.1],[%1$s,0.1]]},"properties":{%2$s}}""".formatted(lon, properties);
        var last = new TrackRows(1);
        last.setHead(last.add(7), 1, Status.LIVE, kind, 0);
        List<Way.Leg> legs = way.stream()
                .flatMap(run -> IntStream.range(1, run.size()).mapToObj(at -> {
                    var whole = new Period(run.get(at - 1).time(), run.get(at).time() - 1);
                    return new Way.Leg(run.get(at - 1), run.get(at), whole.intersection(span));
                }))
                .toList();
        var past = new Playback(
                Gaps.NONE.ofObservations(0),
                ALWAYS.to(),
                span.from(),
                span.to(),
                List.of(),
                List.of(new Chunk(0, 1, last, List.of(), List.of())),
                Map.of(7L, List.of(span)),
                Map.of(),
                Map.of(7L, Way.of(legs, List.of(), List.of())),
                Map.of(),
                Map.of());
        return new Passages(OrderJson.zone("cable", Json.MAPPER.readTree(line)).shape(), -1, underMps).in(past);
    }
}
