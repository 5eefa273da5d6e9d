package harborwatch.picture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.model.Bbox;
import harborwatch.model.Cells;
import harborwatch.model.Identity;
import harborwatch.model.Name;
import harborwatch.model.SearchText;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import harborwatch.picture.port.PictureException;
import harborwatch.picture.view.Fate;
import harborwatch.picture.view.TrackList;
import harborwatch.picture.view.ViewQuery;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadTest {
    private FakeCluster cluster = new FakeCluster(1, 4);

    @Test
    void aReadOnAnyNodeIsNoOlderThanWhatWasPublishedAndMissesNoTrackInTransit() {
        for (int round = 0; round < 60; round++) {
            FakeCluster.Node node = cluster.node(1 + round % 4);
            node.stuck.add(round % 3);
            cluster.run(130);
            TrackRows before = cluster.world.newest.rows().copy();

            var read = new TrackTable();
            TrackRows rows = tracks(node, Bbox.WORLD).rows();
            IntStream.range(0, rows.size()).forEach(row -> read.put(rows, row));

            node.stuck.clear();
            for (int row = 0; row < before.size(); row++) {
                int found = read.rowOf(before.id(row));
                if (found != TrackTable.ABSENT) {
                    assertThat(read.rows().version(found)).isGreaterThanOrEqualTo(before.version(row));
                } else if (before.status(row) == Status.LIVE) {
                    assertThat(cluster.world.newest.rows().version(row)).isGreaterThan(before.version(row));
                }
            }
        }
    }

    @Test
    void aReadMissesNoTrackThatLeavesAShardWhichIsSlowToLoad() {
        for (int seed = 0; seed < 40; seed++) {
            cluster = new FakeCluster(seed, 4);
            cluster.world.isCalm = true;
            cluster.slowToLoad.add(0);
            List<Long> live = liveIds(cluster.world.newest.rows());
            var read = cluster.node(1).picture.tracks(Bbox.WORLD, false);
            cluster.run(1_400);
            cluster.node(1).stuck.add(1);
            cluster.run(200);
            cluster.slowToLoad.clear();

            assertThat(liveIds(cluster.await(read).rows())).as("seed %d", seed).containsAll(live);
        }
    }

    @Test
    void aReadMissesNoTrackThatIsOnItsWayWhenTimeLeaps() {
        cluster.world.isCalm = true;
        tracks(cluster.node(4), Bbox.WORLD);
        cluster.world.delivers = false;
        cluster.run(500);
        List<Long> live = liveIds(cluster.world.newest.rows());
        cluster.leapMs = 600_000;
        cluster.run(2_000);

        assertThat(liveIds(tracks(cluster.node(4), Bbox.WORLD).rows())).containsAll(live);
    }

    private static List<Long> liveIds(TrackRows rows) {
        return IntStream.range(0, rows.size())
                .filter(row -> rows.status(row) == Status.LIVE)
                .mapToObj(rows::id)
                .toList();
    }

    @Test
    void aReadFailsForAShardWithoutQuorumUnlessItMayBePartial() {
        tracks(cluster.node(1), Bbox.WORLD);
        cluster.world.shards.get(2).hasQuorum = false;
        Picture picture = cluster.node(1).picture;

        assertThatThrownBy(() -> cluster.await(picture.tracks(Bbox.WORLD, false)))
                .cause()
                .isInstanceOf(PictureException.class)
                .hasMessageContaining("[2]");
        TrackList partial = cluster.await(picture.tracks(Bbox.WORLD, true));
        assertThat(partial.missingShards()).containsExactly(2);
        assertThat(partial.shards()).isNotEmpty().doesNotContain(2);
    }

    @Test
    void aPartialReadLacksOnlyTracksOfTheMissingShardOrOnTheirWayThere() {
        cluster.world.isCalm = true;
        tracks(cluster.node(1), Bbox.WORLD);
        cluster.world.delivers = false;
        cluster.run(500);
        cluster.world.shards.get(2).hasQuorum = false;
        cluster.world.isStill = true;
        cluster.run(200);

        TrackRows read =
                cluster.await(cluster.node(1).picture.tracks(Bbox.WORLD, true)).rows();

        for (World.Shard receiver : cluster.world.shards) {
            assertThat(receiver.inbox).isNotEmpty();
            for (World.Handoff handoff : receiver.inbox) {
                boolean isListed = handoff.track().status(0) == Status.LIVE && handoff.from() != 2 && handoff.to() != 2;
                assertThat(liveIds(read).contains(handoff.track().id(0))).isEqualTo(isListed);
            }
        }
    }

    /** The question comes before the commits that bring the track, and those are still behind. */
    @Test
    void aTrackThatANodeFirstHearsOfAsItWakesIsNoOlderThanWhatWasCommitted() {
        FakeCluster.Node node = cluster.node(1);
        cluster.world.isCalm = true;
        var _ = new Screen(node, new ViewQuery(Bbox.WORLD, true, true));
        cluster.run(1_000);
        node.isFrozen = true;
        int born = cluster.world.newest.rows().size();
        cluster.world.tracksPerShard *= 3;
        cluster.run(1_000);
        TrackRows committed = cluster.world.newest.rows().copy();

        var fate = node.picture.fate(committed.id(born));
        IntStream.range(0, cluster.shardCount()).forEach(shard -> node.lags.put(shard, 30));
        IntStream.range(0, 10).forEach(_ -> node.tick());
        node.isFrozen = false;
        cluster.run(50);
        node.lags.clear();

        assertThat(cluster.await(fate).own().rows().version(0)).isGreaterThanOrEqualTo(committed.version(born));
    }

    @Test
    void aTrackOfAHealthyShardIsFoundAtOnceAndDatedByThatShard() {
        cluster.world.handsOver = false;
        cluster.settle();
        var _ = new Screen(cluster.node(1), new ViewQuery(Bbox.WORLD, true, true));
        cluster.run(1_000);
        cluster.world.shards.get(2).hasQuorum = false;
        cluster.run(40_000);
        long askedAtMs = cluster.nowMs;
        long id = liveIds(cluster.world.shards.get(0).tracks.rows()).getFirst();

        Fate fate = cluster.await(cluster.node(1).picture.fate(id));

        assertThat(fate.isOnScreen()).isTrue();
        assertThat(fate.own().logTime()).isGreaterThanOrEqualTo(askedAtMs);
        assertThat(cluster.nowMs - askedAtMs).isLessThan(1_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void inALargeClusterASmallBoxFollowsACellThatHasMovedTwiceUnknownToTheNode(boolean wasReadBefore) {
        cluster = new FakeCluster(1, 40);
        cluster.world.handsOver = false;
        cluster.world.tracksPerShard = 60;
        cluster.run(100);
        cluster.settle();
        var box = Bbox.ofDegrees(22.9, 38.9, 23.1, 39.1);
        Set<Integer> around = shardsReadFor(box);
        int[] far =
                IntStream.range(0, 40).filter(shard -> !around.contains(shard)).toArray();
        if (wasReadBefore) {
            tracks(cluster.node(1), box);
        }
        long cell = cluster.cells().cellAround(Cells.leafAt(World.LAT, cluster.world.centreLon));
        int first = cluster.cells().ownerOfWhole(cell);
        cluster.world.shards.get(first).ownership = cluster.cells().assign(cell, far[0]);
        cluster.world.shards.get(far[0]).ownership = cluster.cells().assign(cell, far[1]);
        cluster.world.shards.get(far[1]).ownership = cluster.cells().assign(cell, far[1]);

        assertThat(tracks(cluster.node(1), box).shards()).contains(far[1]).doesNotContain(far[2]);
    }

    @Test
    void inALargeClusterAnOpenViewFollowsACellThatMovesUnknownToTheNode() {
        cluster = new FakeCluster(1, 40);
        cluster.world.handsOver = false;
        cluster.world.tracksPerShard = 60;
        cluster.run(100);
        cluster.settle();
        var box = Bbox.ofDegrees(22.9, 38.9, 23.1, 39.1);
        Set<Integer> around = shardsReadFor(box);
        int[] far =
                IntStream.range(0, 40).filter(shard -> !around.contains(shard)).toArray();
        long cell = cluster.cells().cellAround(Cells.leafAt(World.LAT, cluster.world.centreLon));
        var screen = new Screen(cluster.node(1), new ViewQuery(box, true, true));
        cluster.run(5_000);
        World.Shard receiver = cluster.world.shards.get(far[0]);
        receiver.ownership = cluster.cells().assign(cell, far[1]);
        cluster.world.shards.get(far[1]).hasQuorum = false;
        cluster.slowToLoad.add(far[1]);

        cluster.world.shards.get(cluster.cells().ownerOfWhole(cell)).ownership =
                cluster.cells().assign(cell, far[0]);
        cluster.run(1_000);
        receiver.ownership = cluster.cells().assign(cell, far[0]);
        cluster.run(6_000);

        assertThat(screen.shown().keySet()).anyMatch(id -> receiver.tracks.rowOf(id) >= 0);
        assertThat(screen.frame.staleShards()).isEmpty();
    }

    @Test
    void inALargeClusterASmallBoxReadsOnlyTheShardsAroundIt() {
        cluster = new FakeCluster(1, 96);
        var box = Bbox.ofDegrees(22.99, 38.99, 23.01, 39.01);

        tracks(cluster.node(4), box);

        assertThat(cluster.node(4).askedAbout)
                .hasSizeBetween(2, 12)
                .contains(cluster.cells().ownerAt(box.southE7(), box.westE7()));
    }

    @Test
    void inALargeClusterASmallBoxHasNoOldTrackOfAShardThatTheCellMapLeavesOut() {
        cluster = new FakeCluster(1, 40);
        FakeCluster.Node node = cluster.node(1);
        tracks(node, Bbox.WORLD);
        var box = Bbox.ofDegrees(22.9, 38.9, 23.1, 39.1);
        Set<Integer> around = shardsReadFor(box);
        IntStream.range(0, 40).filter(shard -> !around.contains(shard)).forEach(node.stuck::add);
        cluster.run(50);
        var before = new TrackTable();
        before.apply(cluster.world.newest.rows());

        TrackRows rows = tracks(node, box).rows();

        assertThat(rows.size()).isPositive();
        for (int row = 0; row < rows.size(); row++) {
            int earlier = before.rowOf(rows.id(row));
            assertThat(rows.version(row))
                    .isGreaterThanOrEqualTo(earlier < 0 ? 0 : before.rows().version(earlier));
        }
    }

    @Test
    void searchPutsWholeMatchesBeforePrefixesBeforeParts() {
        cluster.settle();
        TrackRows rows = tracks(cluster.node(1), Bbox.WORLD).rows();
        List<String> names = List.of("Blue Star", "STARLIGHT", "star", "Moon");
        for (int i = 0; i < names.size(); i++) {
            cluster.name(rows.identity(i), new Name("", names.get(i), "SV" + i));
        }

        assertThat(search(" Star ", 9)).containsExactly(rows.id(2), rows.id(1), rows.id(0));
        assertThat(search("star", 1)).containsExactly(rows.id(2));
        assertThat(search("sv3", 9)).containsExactly(rows.id(3));
        assertThat(search(String.valueOf(240_000_000 + rows.id(5)), 9)).containsExactly(rows.id(5));
        assertThat(search(String.valueOf(Identity.text(rows.identity(6), null)), 9))
                .containsExactly(rows.id(6));
        assertThat(search(TrackRows.idText(rows.id(7)), 1)).containsExactly(rows.id(7));
    }

    @Test
    void unconfirmedTracksAreListedOnRequestAndAlwaysFoundBySearch() {
        cluster.world.tracksPerShard = 50;
        cluster.run(1_000);
        cluster.settle();
        TrackRows all = cluster.world.newest.rows();
        long[] unconfirmed = IntStream.range(0, all.size())
                .filter(all::isUnconfirmed)
                .mapToLong(all::id)
                .toArray();

        TrackRows live = tracks(cluster.node(1), Bbox.WORLD).rows();
        TrackRows both = cluster.await(cluster.node(1).picture.tracksWithUnconfirmed(Bbox.WORLD, false))
                .rows();

        assertThat(IntStream.range(0, live.size()).mapToObj(live::status)).containsOnly(Status.LIVE);
        assertThat(both.size()).isEqualTo(live.size() + unconfirmed.length);
        assertThat(search(TrackRows.idText(unconfirmed[0]), 1)).containsExactly(unconfirmed[0]);
    }

    @Test
    void likeReadsShareOneCopyAndThoseThatAreCancelledCostNothing() {
        cluster.settle();
        int size = tracks(cluster.node(1), Bbox.WORLD).size();
        Picture picture = cluster.node(1).picture;
        cluster.nanosPerName = 1;

        var reads = Stream.generate(() -> picture.tracks(Bbox.WORLD, false))
                .limit(100)
                .toList();
        IntStream.range(0, 100)
                .forEach(i -> picture.tracks(almostTheWorld(i), false).cancel(false));

        assertThat(reads)
                .allSatisfy(read -> assertThat(cluster.await(read).size()).isEqualTo(size));
        assertThat(cluster.busyNanos).isLessThan(5L * size);
    }

    @Test
    void costlyReadsLeaveTheThreadToTheViewsAndGiveWayToSmallOnes() {
        cluster.settle();
        int size = tracks(cluster.node(1), Bbox.WORLD).size();
        Picture picture = cluster.node(1).picture;
        cluster.nanosPerName = 10_000_000 / size;

        var reads = IntStream.range(0, 1_000)
                .mapToObj(i -> picture.tracks(almostTheWorld(i), false))
                .toList();
        var small = picture.tracks(Bbox.ofDegrees(22.99, 38.99, 23.01, 39.01), false);
        cluster.run(500);

        assertThat(small).isCompleted();
        assertThat(cluster.busyNanos).isBetween(100_000_000L, 400_000_000L);
        cluster.run(3_000);
        assertThat(reads).allMatch(CompletableFuture::isDone);
        assertThatThrownBy(reads.getFirst()::join).hasMessageContaining("more reads than time");
    }

    private static Bbox almostTheWorld(int which) {
        return Bbox.ofDegrees(-170 + which * 0.01, -80, 170, 80);
    }

    private static Set<Integer> shardsReadFor(Bbox box) {
        var empty = new FakeCluster(1, 40);
        empty.await(empty.node(4).picture.tracks(box, false));
        return empty.node(4).askedAbout;
    }

    private TrackList tracks(FakeCluster.Node node, Bbox box) {
        return cluster.await(node.picture.tracks(box, false));
    }

    private long[] search(String text, int limit) {
        TrackRows found = cluster.await(cluster.node(2).picture.tracksWithUnconfirmed(Bbox.WORLD, true))
                .search(new SearchText(text), limit)
                .rows();
        long[] ids = new long[found.size()];
        Arrays.setAll(ids, found::id);
        return ids;
    }
}
