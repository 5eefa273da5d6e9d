package harborwatch.picture;

import static harborwatch.picture.World.LAT;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Bbox;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.picture.view.TrackList;
import harborwatch.picture.view.ViewQuery;
import harborwatch.testing.KnownBug;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Nodes that mirror only what their readers watch, while tracks cross its edges and change shards. */
class AreaViewTest {
    private static final int SHARDS = 4;
    private static final int SQUARE = 1 << 20;

    private FakeCluster cluster = new FakeCluster(1, SHARDS);

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void screensAndReadsAreExactAsTheAreaGrowsAndShrinks(long seed) {
        cluster = new FakeCluster(seed, SHARDS);
        cluster.world.tracksPerShard = 60;
        cluster.world.stepE7 = 400_000;
        cluster.world.movesOnArrival = true;
        cluster.snapshotTakesMs = seed % 3 * 200;
        var random = new Random(seed);
        var screens = new ArrayList<Screen>();
        FakeCluster.Node node = cluster.node(seed % 2 == 0 ? 1 : 4);
        for (int step = 0; step < 14; step++) {
            cluster.node(1 + random.nextInt(3)).lags.put(random.nextInt(SHARDS), random.nextInt(12));
            Map<Long, Long> committed = versions(cluster.world.newest.rows());
            var screen = new Screen(node, new ViewQuery(anySquare(random), true, random.nextBoolean()));
            screens.add(screen);
            cluster.run(random.nextInt(200, 700));
            screen.shown()
                    .forEach((id, version) ->
                            assertThat(version).isGreaterThanOrEqualTo(committed.getOrDefault(id, 0L)));
            if (screens.size() > 2) {
                screens.remove(random.nextInt(screens.size())).connection.close();
            }
            cluster.run(random.nextBoolean() ? 0 : random.nextInt(8_000));
            cluster.world.isStill = true;
            // A track that is wrongly in transit shows for 5 s, and one that is wrongly missing does not.
            cluster.run(random.nextBoolean() ? 1_500 : 7_000);
            screens.forEach(each -> each.assertShows(cluster.world));
            assertReadsExactly(node, screen.box());
            cluster.world.isStill = false;
            cluster.run(random.nextInt(500));
        }
    }

    @Test
    void anOpenScreenGoesOnWhileANewAreaWaitsForItsSnapshot() {
        cluster.world.tracksPerShard = 60;
        var open = new Screen(cluster.node(1), new ViewQuery(square(0, 0), true, true));
        cluster.run(1_000);
        cluster.slowToLoad.add(2);

        var fresh = new Screen(cluster.node(1), new ViewQuery(square(-1, -1), true, true));
        cluster.run(2_500);
        cluster.settle();

        open.assertShows(cluster.world);
        assertThat(open.frame.staleShards()).isEmpty();
        assertThat(fresh.frame.staleShards()).containsExactly(2);
        cluster.slowToLoad.clear();
        cluster.run(1_000);
        fresh.assertShows(cluster.world);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aSnapshotThatIsOlderThanTheTailFillsANewAreaAtTheFirstAttempt(long seed) {
        cluster = new FakeCluster(seed, SHARDS);
        cluster.world.tracksPerShard = 60;
        cluster.world.stepE7 = 400_000;
        cluster.world.movesOnArrival = true;
        var open = new Screen(cluster.node(4), new ViewQuery(square(0, 0), true, true));
        cluster.run(1_000);
        cluster.snapshotTakesMs = 1_800;

        var fresh = new Screen(cluster.node(4), new ViewQuery(square(0, 1), true, true));
        cluster.run(2_200);
        assertThat(fresh.frame.staleShards()).isEmpty();
        cluster.settle();

        open.assertShows(cluster.world);
        fresh.assertShows(cluster.world);
        assertReadsExactly(cluster.node(4), square(0, 1));
    }

    @Test
    @KnownBug("snapshot-over-ten-seconds-never-loads")
    void aSnapshotThatTakesElevenSecondsFillsItsAreaInTheEnd() {
        cluster.graceMs = 10_000;
        var _ = new Screen(cluster.node(4), new ViewQuery(square(0, 0), true, true));
        cluster.run(1_000);
        cluster.slowToLoad.add(2);
        var fresh = new Screen(cluster.node(4), new ViewQuery(square(0, 1), true, true));
        cluster.run(2_500);

        cluster.snapshotTakesMs = 11_000;
        cluster.slowToLoad.clear();
        cluster.run(40_000);

        assertThat(fresh.frame.staleShards()).isEmpty();
    }

    @Test
    void anOpenScreenWaitsForNothingInBulkEvenAfterItHasMissedSomeNews() {
        var open = new Screen(cluster.node(4), new ViewQuery(square(0, 0), true, true));
        cluster.run(1_000);
        cluster.node(4).isBulkStuck = true;

        cluster.run(1_000);
        cluster.node(4).isFrozen = true;
        cluster.run(2_500);
        cluster.node(4).isFrozen = false;
        cluster.run(500);
        cluster.settle();

        open.assertShows(cluster.world);
    }

    @Test
    void aSnapshotBringsOnlyTheAreaThatIsRead() {
        cluster.world.tracksPerShard = 1_000;
        cluster.world.handsOver = false;
        cluster.run(100);
        cluster.settle();
        FakeCluster.Node node = cluster.node(4);

        assertReadsExactly(node, square(0, 0));
        long forOneSquare = node.answeredBytes;
        assertReadsExactly(node, Bbox.WORLD);

        assertThat(forOneSquare).isLessThan(node.answeredBytes / 6);
    }

    @Test
    void aTrackThatWasLookedUpIsSeenToEndThoughNoScreenWatchesIt() {
        cluster.world.tracksPerShard = 3;
        cluster.run(100);
        long id = cluster.world.shards.getFirst().tracks.rows().id(0);
        cluster.world.isCalm = true;
        assertThat(cluster.await(cluster.node(4).picture.fate(id)).own().size()).isOne();

        cluster.world.isCalm = false;
        while (!statusOf(id).isFinal()) {
            cluster.run(25);
        }

        assertThat(cluster.await(cluster.node(4).picture.fate(id)).last()).isEqualTo(statusOf(id));
    }

    @Test
    void aFloodOfSearchesTakesFewSnapshotsOfALargeShard() {
        cluster = new FakeCluster(1, 1);
        cluster.world.tracksPerShard = 50_000;
        cluster.run(25);
        cluster.world.isStill = true;
        var searches = new ArrayList<CompletableFuture<TrackList>>();

        for (int search = 0; search < 25; search++) {
            searches.add(cluster.node(1 + search % 4).picture.matching("240001" + search, 3));
            cluster.run(20);
        }

        assertThat(searches).allMatch(search -> cluster.await(search).size() == 3);
        assertThat(cluster.node(1).snapshotsExamined).isLessThan(15);
    }

    @Test
    void searchesThatAreDroppedBeforeTheirTurnCostNothing() {
        cluster.settle();
        var typed = new ArrayList<CompletableFuture<TrackList>>();
        for (int key = 0; key < 20; key++) {
            typed.add(cluster.node(4).picture.matching("no such ship " + key, 3));
        }
        cluster.run(1);

        typed.subList(0, 19).forEach(search -> search.cancel(false));

        assertThat(cluster.await(typed.getLast()).missingShards()).isEmpty();
        assertThat(cluster.node(4).barriers).hasSizeLessThan(10 * SHARDS);
    }

    @Test
    void aSearchFindsEveryTrackThoughTheyChangeShardsMeanwhile() {
        cluster.world.isCalm = true;
        cluster.world.tracksPerShard = 2;
        cluster.run(500);
        TrackRows rows = cluster.world.newest.rows().copy();
        for (int search = 0; search < 200; search++) {
            int row = search % rows.size();
            TrackList found =
                    cluster.await(cluster.node(4).picture.matching("mmsi:" + (240_000_000 + rows.id(row)), 1));
            assertThat(found.size()).isEqualTo(rows.isOnScreen(row) ? 1 : 0);
        }
    }

    private Status statusOf(long id) {
        return cluster.world.newest.rows().status(cluster.world.newest.rowOf(id));
    }

    private void assertReadsExactly(FakeCluster.Node node, Bbox box) {
        TrackList read = cluster.await(node.picture.tracks(box, false));
        TrackRows all = cluster.world.newest.rows();
        var expected = new TrackRows();
        for (int row = 0; row < all.size(); row++) {
            if (all.status(row) == Status.LIVE && box.contains(all.latE7(row), all.lonE7(row))) {
                expected.add(all, row);
            }
        }
        assertThat(versions(read.rows())).isEqualTo(versions(expected));
    }

    private Bbox anySquare(Random random) {
        return square(random.nextInt(-1, 2), random.nextInt(-1, 2));
    }

    /** It ends where the mirror does, which is the hardest case. */
    private Bbox square(int north, int east) {
        int south = (LAT / SQUARE + north) * SQUARE;
        int west = (cluster.world.centreLon / SQUARE + east) * SQUARE;
        return new Bbox(west, south, west + SQUARE - 1, south + SQUARE - 1);
    }

    private static Map<Long, Long> versions(TrackRows rows) {
        var versions = new HashMap<Long, Long>();
        for (int row = 0; row < rows.size(); row++) {
            versions.put(rows.id(row), rows.version(row));
        }
        return versions;
    }
}
