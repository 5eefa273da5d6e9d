package harborwatch.checker.score;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import harborwatch.checker.score.Sample.Shown;
import harborwatch.model.Kind;
import harborwatch.simulator.world.Grid;
import harborwatch.simulator.world.Plane.Point;
import harborwatch.simulator.world.Truth;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ships 0, 1 and 2 lie 200 m apart. A track is written "feeder@metres", and -1 feeds one of clutter. */
class SampleTest {
    private static final int SHIPS = 3;
    private static final int LEFT = 2 + SHIPS;

    @ParameterizedTest
    @CsvSource({"0@100 1@0 2@400", "0@-100 1@0 2@200", "0@200 1@0 2@400", "0@100 1@300 2@500"})
    void misplacedTracksAreNoDoubleWhileEachShipHasOne(String tracks) {
        assertThat(doubled(tracks, 10)).isEmpty();
        assertThat(doubled(tracks, 3)).isEmpty();
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "a clone on her, 0@0 0@10 1@200",
        "a clone far off, 0@0 0@100 1@200",
        "both of hers astray and a visitor on her, 0@100 0@-100 1@0",
        "a visitor whose ship has another, 0@100 1@0 1@200",
        "a visitor whose ship has one of clutter, 0@100 1@0 -1@200",
        "a visitor whose ship has a neighbour's second, 0@100 1@0 2@200 2@400",
        "clutter on her and her own astray, 0@100 -1@0",
        "clutter beside her own, 0@0 -1@10",
        "clutter beside a visitor, 1@0 -1@10",
        "the track of a ship that has left, 0@100 " + LEFT + "@0"
    })
    void aTrackTooManyIsADouble(String flaw, String tracks) {
        assertThat(doubled(tracks, 10)).as(flaw).contains(0);
        assertThat(doubled(tracks, 3)).as(flaw).contains(0);
    }

    /** Every way to lay four tracks of the three ships on them, beside them and between them. */
    @Test
    void aShipWithTwoTracksIsDoubledHoweverTheOthersAreMisplaced() {
        List<Integer> places = List.of(0, 10, 100, 200, 300, 400);
        for (List<Integer> at : Lists.cartesianProduct(places, places, places, places)) {
            String tracks = "0@%d 0@%d 1@%d 2@%d".formatted(at.toArray());

            assertThat(doubled(tracks, 10)).as(tracks).contains(0);
            if (at.stream().anyMatch(metres -> metres <= 10)) {
                assertThat(doubled(tracks, 3)).as(tracks).isNotEmpty();
            }
        }
    }

    private static int[] doubled(String tracks, int reportsOfEach) {
        var shown = new ArrayList<Shown>();
        for (String written : tracks.split(" ", -1)) {
            int[] numbers = Arrays.stream(written.split("@", -1))
                    .mapToInt(Integer::parseInt)
                    .toArray();
            var track = new SeenTrack(shown.size() + 1);
            IntStream.range(0, reportsOfEach).forEach(_ -> track.addReportOf(numbers[0], false));
            shown.add(new Shown(track, new Point(numbers[1], 0)));
        }
        Kind[] kinds = {Kind.VESSEL, Kind.VESSEL, Kind.VESSEL};
        float[] zeros = new float[SHIPS];
        var truth = new Truth(
                0, new int[] {0, 1, 2}, new float[] {0, 200, 400}, zeros, zeros, zeros, kinds, new boolean[SHIPS]);
        return new Sample(truth, shown, new Grid(10_000))
                .doubledSlots().stream().toArray();
    }
}
