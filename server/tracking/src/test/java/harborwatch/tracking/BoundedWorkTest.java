package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Track;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BoundedWorkTest {
    private final Desk desk = new Desk();

    @Test
    void aStuckSensorDoesNotHeapUpTracks() {
        desk.play(0, 10, _ -> IntStream.range(0, 500).forEach(_ -> desk.report("stuck", 0, 0)));

        assertThat(desk.picture.rows().size()).isLessThan(600);
        desk.assertAllApplied();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tracksThatAllEndAtOnceAreSpreadOverSteps(boolean isTakenOver) {
        IntStream.range(0, 50_000)
                .forEach(plot -> desk.report("radar", plot % 250 * 400, 400.0 * Math.floorDiv(plot, 250)));
        desk.step();
        assertThat(desk.picture.rows().size()).isEqualTo(50_000);
        if (isTakenOver) {
            desk.failOver(0);
        }
        var rows = new IntArrayList();
        desk.onlooker = step -> rows.add(step.changes().size());

        // No scan misses them, so they end after 75 s of silence.
        for (int step = 0; step < 18; step++) {
            desk.nowMs += 4_500;
            desk.step();
            assertThat(desk.liveRows()).isEmpty();
            assertThat(desk.unconfirmedRows()).isEmpty();
        }

        assertThat(rows.intStream().max().orElseThrow()).isLessThanOrEqualTo(20_000);
        assertThat(desk.picture.rows().size()).isZero();
    }

    @Test
    void aSearchAmongWildFlightsReadsLittle() {
        var clock = new AwakeClock();
        clock.advanceTo(Desk.START_MS);
        var tracks = new Tracks(clock);
        var random = new Random(18);
        for (int i = 0; i < 20_000; i++) {
            Track track = tracks.add();
            track.begin(Desk.START_MS - random.nextInt(12_000), clock.awakeMs());
            track.latE7 = random.nextInt(2_000_000);
            track.lonE7 = random.nextInt(2_000_000);
            track.eastMps = 250;
            tracks.index.follow(track);
        }

        for (double variance : new double[] {1, 1e4, 1e8}) {
            long before = tracks.index.work();
            var error = new Measurement().spread(variance, 0, variance);

            assertThat(tracks.index
                            .near(new Position().set(1_000_000, 1_000_000), Desk.START_MS, error, 4)
                            .toIntArray())
                    .isNotEmpty()
                    .doesNotHaveDuplicates();
            assertThat(tracks.index.work() - before).isLessThan(5_000);
        }
    }
}
