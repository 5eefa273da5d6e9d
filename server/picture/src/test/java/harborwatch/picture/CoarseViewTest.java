package harborwatch.picture;

import static harborwatch.picture.World.LAT;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Bbox;
import harborwatch.model.Degrees;
import harborwatch.model.ViewReader;
import harborwatch.picture.view.Layer;
import harborwatch.picture.view.ViewQuery;
import java.util.EnumSet;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CoarseViewTest {
    /** What a track can travel in 10 s. */
    private static final int MARGIN_E7 = 200_000;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aCoarseScreenShowsWhatAnExactOneDoesFromAFewOfItsUpdatesAlsoAfterAPause(long seed) {
        var cluster = new FakeCluster(seed, 4);
        cluster.world.tracksPerShard = 60;
        cluster.world.isCalm = true;
        cluster.world.keepsCourses = true;
        cluster.world.handsOver = false;
        Bbox box = around(cluster.world, 1_400_000);
        var exact = new Screen(cluster.node(1), new ViewQuery(box, true, true));
        var coarse = new Screen(cluster.node(1), new ViewQuery(box, EnumSet.allOf(Layer.class), true, false, true));

        for (int round = 0; round < 20; round++) {
            if (round == 10) {
                coarse.connection.isFull = true;
                cluster.run(8_000);
                coarse.connection.isFull = false;
            }
            cluster.run(1_300);
            cluster.world.isStill = true;
            cluster.run(400);
            assertAlike(coarse, exact, around(cluster.world, 1_400_000 - MARGIN_E7));
            cluster.world.isStill = false;
        }

        // One track in seven is in distress.
        assertThat(coarse.updates).isLessThan(exact.updates / 4);
    }

    private static void assertAlike(Screen coarse, Screen exact, Bbox inner) {
        Map<Long, ViewReader.Track> told =
                coarse.binary.tracks().stream().collect(Collectors.toMap(track -> track.id, track -> track));
        assertThat(exact.binary.tracks())
                .filteredOn(track -> inner.contains(track.latE7, track.lonE7))
                .isNotEmpty()
                .allSatisfy(truth -> assertThat(told).hasEntrySatisfying(truth.id, shown -> assertNear(shown, truth)));
    }

    private static void assertNear(ViewReader.Track shown, ViewReader.Track truth) {
        long ageMs = truth.time - shown.time;
        int latE7 = shown.latE7 + World.northE7(shown.northMps, ageMs);
        int lonE7 = shown.lonE7 + World.eastE7(shown.eastMps, ageMs);

        assertThat(ageMs).isBetween(0L, truth.inDistress ? 0L : 7_000L);
        assertThat(shown.flags).isEqualTo(truth.flags);
        assertThat(Degrees.metresBetween(latE7, lonE7, truth.latE7, truth.lonE7))
                .isLessThan(50);
        assertThat(Math.hypot(shown.eastMps - truth.eastMps, shown.northMps - truth.northMps))
                .isLessThan(5);
        assertThat(Math.abs(shown.altM - truth.altM)).isLessThan(50);
    }

    private static Bbox around(World world, int reach) {
        return new Bbox(world.centreLon - reach, LAT - reach, world.centreLon + reach, LAT + reach);
    }
}
