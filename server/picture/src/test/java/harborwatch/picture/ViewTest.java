package harborwatch.picture;

import static harborwatch.picture.World.LAT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harborwatch.model.Bbox;
import harborwatch.model.Cells;
import harborwatch.model.Identity;
import harborwatch.model.Name;
import harborwatch.model.OverloadedAreas;
import harborwatch.model.Thinning;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import harborwatch.model.ViewReader;
import harborwatch.picture.port.PictureException.Reason;
import harborwatch.picture.view.Layer;
import harborwatch.picture.view.ViewQuery;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ViewTest {
    private static final ViewQuery EVERYTHING = new ViewQuery(Bbox.WORLD, true, true);

    private FakeCluster cluster = new FakeCluster(1, 4);

    static LongStream seeds() {
        return LongStream.range(0, 10);
    }

    @Test
    void aNewScreenHasAQuietShipsNewNameAndAnOpenOneGetsItWithTheNextVersion() {
        cluster.world.isCalm = true;
        cluster.world.handsOver = false;
        var open = new Screen(cluster.node(1), EVERYTHING);
        cluster.settle();
        TrackRows rows = cluster.world.newest.rows();
        for (int row = 0; row < rows.size(); row++) {
            cluster.name(rows.identity(row), new Name("", "NEW", null));
        }
        cluster.run(1_500);

        var fresh = new Screen(cluster.node(1), EVERYTHING);
        cluster.run(500);
        assertThat(fresh.binary.tracks()).isNotEmpty().allMatch(track -> track.name.equals("NEW"));

        List<Long> named = List.copyOf(open.shown().keySet());
        cluster.world.isStill = false;
        cluster.run(1_500);
        assertThat(open.binary.tracks())
                .filteredOn(track -> named.contains(track.id))
                .isNotEmpty()
                .allMatch(track -> track.name.equals("NEW"));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyScreenEndsUpWithExactlyItsTracksThroughHandoffsLagAndPauses(long seed) {
        cluster = new FakeCluster(seed, 4);
        cluster.world.tracksPerShard = 50;
        var random = new Random(seed);
        var screens = new ArrayList<Screen>();
        for (int step = 0; step < 12; step++) {
            int reach = random.nextInt(900_000, World.REACH);
            int lon = cluster.world.centreLon;
            var box = step % 4 == 0 ? Bbox.WORLD : new Bbox(lon - reach, LAT - reach, lon + reach, LAT + reach);
            FakeCluster.Node node = cluster.node(1 + random.nextInt(4));
            Set<Layer> layers = EnumSet.range(
                    Layer.LIVE, random.nextBoolean() ? Layer.PLOTS : step % 2 == 0 ? Layer.UNCONFIRMED : Layer.LIVE);
            screens.add(new Screen(node, new ViewQuery(box, layers, random.nextBoolean())));
            screens.get(random.nextInt(screens.size())).connection.pause();
            node.stuck.add(random.nextInt(4));
            cluster.run(random.nextInt(2_000));
            node.stuck.clear();
            screens.get(random.nextInt(screens.size())).connection.resume();
        }
        screens.forEach(screen -> screen.connection.resume());
        cluster.settle();

        screens.forEach(screen -> screen.assertShows(cluster.world));
    }

    @Test
    void aQuietScreenAmongManyHearsFromItsNodeEveryQuarterOfASecond() {
        cluster.settle();
        var query = new ViewQuery(new Bbox(0, 0, 1, 1), false, true);
        List<Screen> screens = Stream.generate(() -> new Screen(cluster.node(1), query))
                .limit(875)
                .toList();
        cluster.run(2_000);

        for (int quarter = 0; quarter < 20; quarter++) {
            int before = screens.getFirst().connection.writes;
            cluster.run(250);
            assertThat(screens.getFirst().connection.writes).isGreaterThan(before);
        }
    }

    @Test
    void aBoxMayCrossTheAntimeridian() {
        cluster.world.centreLon = 1_799_900_000;
        cluster.world.tracksPerShard = 60;
        var screen = new Screen(cluster.node(1), new ViewQuery(Bbox.ofDegrees(179.9, 38, -179.9, 40), false, true));
        cluster.run(3_000);
        cluster.settle();

        screen.assertShows(cluster.world);
        assertThat(screen.binary.tracks()).anyMatch(track -> track.lonE7 < 0).anyMatch(track -> track.lonE7 > 0);
    }

    @Test
    void theBinaryViewCarriesEachFieldAndNamesThatComeLater() {
        var screen = new Screen(cluster.node(1), EVERYTHING);
        cluster.run(1_000);
        for (int id = 0; id < 1_000; id++) {
            cluster.name(Identity.mmsi(240_000_000 + id), new Name("", "Ἀργώ " + id, "SV" + id));
        }
        cluster.run(4_000);
        cluster.settle();

        TrackRows rows = cluster.world.newest.rows();
        screen.assertShows(cluster.world);
        for (ViewReader.Track track : screen.binary.tracks()) {
            int row = cluster.world.newest.rowOf(track.id);
            assertThat(List.of(track.identity, track.name, track.callsign))
                    .containsExactly("mmsi:" + (240_000_000 + track.id), "Ἀργώ " + track.id, "SV" + track.id);
            assertThat(track.shard).isEqualTo(cluster.world.owners.get(track.id));
            assertThat(track.time).isEqualTo(rows.time(row));
            assertThat(track.flags).isEqualTo(rows.flags(row));
            assertThat(track.latE7).isCloseTo(rows.latE7(row), within(8));
            assertThat(track.lonE7).isCloseTo(rows.lonE7(row), within(8));
            assertThat(track.eastMps).isCloseTo(rows.eastMps(row), within(0.03f));
            assertThat(track.northMps).isCloseTo(rows.northMps(row), within(0.03f));
            assertThat(track.errM).isCloseTo(rows.errM(row), Percentage.withPercentage(3));
            assertThat(track.altM).isCloseTo(rows.altM(row), within(0.5f));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClientThatStopsReadingHoldsBoundedMemoryAndThenGetsThePresent(boolean binary) {
        cluster.world.tracksPerShard = 300;
        var screen = new Screen(cluster.node(1), new ViewQuery(Bbox.WORLD, true, binary));
        cluster.run(500);

        screen.connection.pause();
        cluster.run(2_000);
        int writes = screen.connection.writes;
        cluster.run(7_000);
        assertThat(screen.connection.writes).isEqualTo(writes);
        screen.connection.resume();
        cluster.settle();

        screen.assertShows(cluster.world);
    }

    @Test
    void aScreenThatChangesToALaggingNodeNeverGoesBackward() {
        var before = new Screen(cluster.node(1), EVERYTHING);
        new Screen(cluster.node(2), EVERYTHING).connection.pause();
        cluster.run(1_000);
        cluster.node(2).stuck.addAll(List.of(0, 1));
        cluster.run(300);
        before.connection.close();

        var after = new Screen(cluster.node(2), EVERYTHING);
        while (!after.frame.hasPicture()) {
            cluster.run(1);
        }

        assertThat(after.shown())
                .isNotEmpty()
                .allSatisfy((id, version) ->
                        assertThat(version).isGreaterThanOrEqualTo(before.versions.getOrDefault(id, 0L)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aShardWithoutQuorumIsMarkedStaleAndWithheldFromNewScreens(boolean binary) {
        cluster.world.tracksPerShard = 40;
        var query = new ViewQuery(Bbox.WORLD, true, binary);
        var old = new Screen(cluster.node(1), query);
        cluster.run(1_000);
        long lostAt = cluster.nowMs;
        World.Shard lost = cluster.world.shards.get(2);
        lost.hasQuorum = false;
        cluster.world.handsOver = false;
        var fresh = new Screen(cluster.node(1), query);
        cluster.run(7_000);

        assertThat(old.frame.staleShards()).containsExactly(2);
        assertThat(old.frame.logTime()).isCloseTo(lostAt, within(100L));
        assertThat(old.frame.staleAreas().isEmpty()).isNotEqualTo(binary);
        assertThat(old.shown()).containsKey(lost.tracks.rows().id(0));
        assertThat(fresh.frame.staleShards()).containsExactly(2);
        assertThat(fresh.frame.logTime()).isCloseTo(lostAt, within(100L));
        assertThat(fresh.versions.keySet()).isNotEmpty().allMatch(id -> lost.tracks.rowOf(id) == TrackTable.ABSENT);

        cluster.world.isStill = true;
        lost.hasQuorum = true;
        cluster.settle();

        assertThat(old.frame.staleShards()).isEmpty();
        old.assertShows(cluster.world);
        fresh.assertShows(cluster.world);
    }

    /** A full record takes one look-up of a name, so those count the records that were encoded. */
    @Test
    void aCrowdThatArrivesBesideADeadShardSharesItsBarriersAndItsRecords() {
        cluster.world.tracksPerShard = 40;
        var first = new Screen(cluster.node(1), EVERYTHING);
        cluster.run(1_000);
        first.connection.close();
        cluster.world.shards.get(2).hasQuorum = false;
        cluster.world.handsOver = false;
        cluster.node(1).barriers.clear();
        List<Screen> crowd = Stream.generate(() -> new Screen(cluster.node(1), new ViewQuery(Bbox.WORLD, true, false)))
                .limit(50)
                .toList();
        cluster.run(2_500);
        assertThat(cluster.node(1).barriers).hasSizeLessThan(10);

        int versionsBefore = crowd.getFirst().updates;
        cluster.nanosPerName = 1;
        cluster.run(500);
        assertThat(cluster.busyNanos).isPositive().isEqualTo(crowd.getFirst().updates - versionsBefore);

        cluster.world.shards.get(2).hasQuorum = true;
        cluster.run(4_000);
        cluster.settle();
        crowd.forEach(screen -> screen.assertShows(cluster.world));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void screensThatBeginWithoutAShardAreWholeOnceItReturns(long seed) {
        cluster = new FakeCluster(seed, 4);
        cluster.world.tracksPerShard = 60;
        var old = new Screen(cluster.node(1), EVERYTHING);
        cluster.run(1_000);
        World.Shard lost = cluster.world.shards.get(2);
        lost.hasQuorum = false;
        int lon = cluster.world.centreLon;
        var box = new Bbox(lon - 1_200_000, LAT - 1_200_000, lon + 1_200_000, LAT + 1_200_000);
        var fresh = new Screen(cluster.node(1), new ViewQuery(box, true, true));
        cluster.run(4_000);
        assertThat(fresh.binary.tracks()).isNotEmpty().noneMatch(track -> track.shard == 2);

        lost.hasQuorum = true;
        cluster.run(4_500);
        cluster.settle();
        old.assertShows(cluster.world);
        fresh.assertShows(cluster.world);
    }

    @Test
    void aNodeThatIsCutOffEndsItsViewsAndIsRightAgainAfterALongAbsence() {
        var before = new Screen(cluster.node(3), EVERYTHING);
        cluster.run(1_000);
        cluster.node(3).isCutOff = true;
        cluster.run(1_800);
        assertThat(before.connection.endedFor).isEqualTo(Reason.UNAVAILABLE);

        cluster.run(20_000);
        cluster.node(3).isCutOff = false;
        var after = new Screen(cluster.node(3), EVERYTHING);
        cluster.run(1_000);
        cluster.settle();

        after.assertShows(cluster.world);
    }

    @Test
    void aViewThatOutlastsALongFreezeOfItsNodeRepeatsNothing() {
        cluster.settle();
        var screen = new Screen(cluster.node(3), new ViewQuery(Bbox.WORLD, true, false));
        cluster.run(1_000);

        cluster.node(3).isFrozen = true;
        cluster.run(70_000);
        cluster.node(3).isFrozen = false;
        cluster.settle();

        screen.assertShows(cluster.world);
    }

    @Test
    void aLargeViewTakesEightFramesASecondAndUnderSeventeenBytesATrackInEach() {
        cluster.world.handsOver = false;
        cluster.world.isCalm = true;
        cluster.world.tracksPerShard = 3_000;
        var screen = new Screen(cluster.node(1), EVERYTHING);
        cluster.run(1_000);
        long before = screen.bytes;
        int framesBefore = screen.framesWithTracks;
        cluster.run(2_000);

        assertThat(screen.shown()).hasSize(12_000);
        assertThat(screen.framesWithTracks - framesBefore).isEqualTo(16);
        assertThat((screen.bytes - before) / 16.0 / 12_000).isBetween(10.0, 17.0);
    }

    @Test
    void viewsSayWhereTheirBoxIsThinnedOrClosedAndWhenThatEnds() {
        Bbox box = Bbox.ofDegrees(20, 38, 25, 41);
        var asking = new Screen(cluster.node(1), new ViewQuery(box, Set.of(Layer.LIVE), true, true, false));
        var older = new Screen(cluster.node(1), new ViewQuery(box, false, true));
        var json = new StringBuilder();
        cluster.node(1)
                .picture
                .subscribe(
                        new ViewQuery(box, false, false),
                        new FakeSubscriber(bytes -> json.append(new String(bytes, UTF_8))));
        IntFunction<Integer> areaAt = lon -> Thinning.areaOf(Cells.leafAt(390_000_000, lon * 10_000_000));
        cluster.overloadedInShard0 =
                new OverloadedAreas(List.of(areaAt.apply(21), areaAt.apply(60)), List.of(areaAt.apply(23)));
        cluster.run(2_500);

        assertThat(asking.binary.overloadedAreas())
                .map(area -> List.of(area[0], Math.round(area[2] / 1e7f)))
                .containsExactly(List.of(1, 21), List.of(2, 23));
        assertThat(older.binary.overloadedAreas()).isEmpty();
        String corners = "\"corners\":\\[(\\[2[0-9.]+,3[0-9.]+],?){4}]}";
        assertThat(json)
                .containsOnlyOnce("overload")
                .containsPattern("\"overload\":\\[\\{\"state\":\"thinned\"," + corners + ",\\{\"state\":\"closed\","
                        + corners + "]}\n");

        cluster.overloadedInShard0 = OverloadedAreas.NONE;
        cluster.run(1_500);
        assertThat(asking.binary.overloadedAreas()).isEmpty();
        assertThat(json).containsOnlyOnce("\"overload\":[]}");
    }
}
