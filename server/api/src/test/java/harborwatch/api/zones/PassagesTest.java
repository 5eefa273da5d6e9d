package harborwatch.api.zones;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.api.http.Replies;
import harborwatch.history.Chunk;
import harborwatch.history.Playback;
import harborwatch.history.Point;
import harborwatch.history.gaps.Gaps;
import harborwatch.history.gaps.Period;
import harborwatch.model.TrackRows;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PassagesTest {
    private static final Period ALWAYS = new Period(0, 1_000_000);

    @Test
    void aTrackCountsWhileItIsInsideAndSlow() {
        List<Point> slowing =
                List.of(at(0, -0.002, 10), at(20, -0.0005, 80), at(40, 0, 12), at(60, 0.0002, 9), at(80, 0.002, 5));

        assertThat(find(0, "\"radius_m\":100", slowing, ALWAYS))
                .singleElement()
                .matches(
                        found -> found.first().time() == 40_000 && found.lastMs() == 60_000 && found.leastMps() == 0.9);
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
        assertThat(find(0, "", slow, new Period(0, 50_000), new Period(150_000, 200_000)))
                .as("it went round")
                .isEmpty();
    }

    private static Point at(int second, double lon, int eastDmps) {
        return new Point(1_000L * second, 0, (int) Math.round(lon * 1e6), eastDmps, 0, Point.NO_ALTITUDE, null);
    }

    private static List<Passages.Passage> find(int lon, String properties, List<Point> points, Period... shown) {
        String line = """
            {"type":"Feature","geometry":{"type":"LineString","coordinates":[[%1$s,-0.1],[%1$s,0.1]]},"properties":{%2$s}}""".formatted(lon, properties);
        var last = new TrackRows(1);
        last.add(7);
        var past = new Playback(
                Gaps.NONE.ofObservations(0),
                ALWAYS.to(),
                0,
                ALWAYS.to(),
                List.of(),
                List.of(new Chunk(0, 1, last, points, List.of())),
                Map.of(7L, List.of(shown)),
                Map.of(),
                Map.of(),
                Map.of());
        return new Passages(OrderJson.zone("cable", Replies.JSON.readTree(line)).shape(), -1, 1.5).in(past);
    }
}
