package harborwatch.history;

import static harborwatch.history.Twins.minute;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import harborwatch.history.archive.Archive;
import harborwatch.history.archive.ArchiveException;
import harborwatch.history.archive.ArchiveSettings;
import harborwatch.history.archive.Extent;
import harborwatch.history.archive.Inventory;
import harborwatch.history.archive.Kept;
import harborwatch.history.archive.Manifest;
import harborwatch.history.archive.ObjectStore;
import harborwatch.history.archive.OldManifests;
import harborwatch.history.archive.S3Server;
import harborwatch.history.archive.Series;
import harborwatch.history.archive.ShardArchiver;
import harborwatch.history.gaps.Period;
import harborwatch.history.observations.Cursor;
import harborwatch.history.observations.ObservationPage;
import harborwatch.history.observations.ObservationQuery;
import harborwatch.model.Bbox;
import harborwatch.model.Degrees;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.ObservationJson;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackedObservations;
import harborwatch.model.UntrackedReport;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertDraft;
import harborwatch.model.alert.Cause;
import harborwatch.model.alert.Priority;
import harborwatch.stream.segment.SegmentEncoder;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that has dropped its past into an archive must answer as one that has kept it. */
class ArchiveTest {
    private static final Duration MONTH = Duration.ofDays(30);
    private static final long ROOMY = 1L << 40;
    private static final long END = Long.MAX_VALUE / 4;
    private static final Bbox MIDDLE_ROW = Bbox.ofDegrees(22.9, 39.1, 23.1, 39.3);

    private Twins coast = new Twins(1, MONTH, MONTH, ROOMY);

    @AfterEach
    void stop() {
        coast.close();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void everyReadIsAsIfNothingHadBeenDropped(long seed) {
        use(new Twins(seed, MONTH, MONTH, ROOMY));
        coast.run(200);

        assertThat(coast.archived.history.bytes()).isLessThan(coast.whole.history.bytes() / 5);
        assertReadsAlike(new Random(seed), 60);
        assertThat(coast.archiver.report(coast.now).problem()).isNull();
    }

    @Test
    void itIsNeverFiveMinutesBehindAndCanBeReadWithNoCluster() {
        coast.run(6);
        for (int minute = 0; minute < 40; minute++) {
            var reader = new ArchiveReader(coast.store);
            coast.run(1);
            assertThat(coast.now - reader.through(Series.OBSERVATIONS)).isLessThan(300_000);
            assertThat(coast.now - reader.through(Series.TRAILS)).isLessThan(300_000);
        }

        var reader = new ArchiveReader(coast.store);
        ObservationQuery query = query(0, reader.through(Series.OBSERVATIONS) - 1, Bbox.WORLD);
        assertThat(lines(reader::observations, query)).isNotEmpty().isEqualTo(lines(coast.whole, query));
        assertThat(text(reader.playback(MIDDLE_ROW, List.of(), minute(5), minute(30), 1_000)))
                .isEqualTo(play(coast.whole, MIDDLE_ROW, List.of(), minute(5), minute(30)));
        assertThatThrownBy(() -> new ArchiveReader(new FlakyStore())).hasMessageContaining("no cluster has archived");
    }

    @ParameterizedTest
    @ValueSource(longs = {4, 5})
    void workersThatDieAtAnyStepLoseRepeatAndLeaveNothing(long seed) {
        use(new Twins(seed, MONTH, MONTH, ROOMY));
        dieAtRandom(seed);
        coast.run(200);
        coast.store.aroundChange = _ -> {};
        coast.run(3);

        assertReadsAlike(new Random(seed), 20);
        try (var calm = new Twins(seed, MONTH, MONTH, ROOMY)) {
            calm.run(203);
            assertThat(coast.store.objects.size()).isLessThanOrEqualTo(calm.store.objects.size());
        }
    }

    @Test
    void aFormerWorkerThatWakesAmidAnotherOnesCommitsHarmsNothing() {
        coast.run(5);
        ShardHistory shard = coast.archived.shards.getFirst().recorder;
        var rival = new ShardArchiver(0, "coast", new Archive(coast.store), coast.settings);
        for (int sleep = 0; sleep < 16; sleep++) {
            coast.store.isDown = true;
            coast.run(3);
            coast.store.isDown = false;
            var changes = new AtomicInteger(sleep);
            int minutes = 1 + sleep % 5;
            coast.store.aroundChange = _ -> {
                if (changes.getAndDecrement() == 0) {
                    coast.run(minutes);
                }
            };
            try {
                rival.advance(Objects.requireNonNull(shard.inventory()), 2, coast::holds);
            } catch (IllegalStateException e) {
                assertThat(e).hasMessageContaining("has dropped");
            }
            coast.store.aroundChange = _ -> {};
            coast.run(2);
        }
        coast.run(30);

        assertReadsAlike(new Random(7), 20);
    }

    @Test
    void aStoreThatHangsIsNoLongerInDoubtAfterAMinute() {
        coast.run(2);
        coast.store.isDown = true;
        coast.archived.history.tendArchive(coast, coast.now + 15_000);

        assertThat(coast.archiver.report(coast.now + 55_000).isInDoubt()).isTrue();
        assertThat(coast.archiver.report(coast.now + 75_000).isInDoubt()).isFalse();
    }

    @Test
    void whileTheStoreIsDownNothingIsDroppedAndRecentReadsGoOn() {
        coast.run(60);
        coast.store.isDown = true;
        coast.run(90);

        assertThat(coast.archiver.report(coast.now))
                .matches(report -> !report.isInDoubt())
                .extracting(Archiver.Report::problem)
                .asString()
                .contains("it is down");
        ObservationQuery recent = query(minute(58), END, Bbox.WORLD);
        assertThat(lines(coast.archived, recent)).isEqualTo(lines(coast.whole, recent));
        assertThatThrownBy(() -> lines(coast.archived, query(0, END, Bbox.WORLD)))
                .hasMessageContaining("it is down");
        History.Matches found = search(coast.archived, 3);
        assertThat(found.lacksArchive()).isTrue();
        assertThat(found.tracks()).isNotEmpty();

        coast.store.isDown = false;
        coast.run(3);
        assertThat(coast.archiver.report(coast.now)).matches(report -> !report.isInDoubt() && report.problem() == null);
        assertThat(coast.archived.history.bytes()).isLessThan(coast.whole.history.bytes() / 4);
        assertReadsAlike(new Random(8), 10);
    }

    @Test
    void whatAFullDiskDropsMeanwhileIsAGapThatEveryReadReports() {
        use(new Twins(9, MONTH, MONTH, 120_000));
        coast.run(60);
        coast.store.isDown = true;
        coast.run(120);
        coast.store.isDown = false;
        assertOnlyGapsAreMissing();
        coast.run(60);
        assertOnlyGapsAreMissing();

        Archiver.Report report = coast.archiver.report(coast.now);
        for (Kept kept : List.of(report.observations(), report.trails())) {
            assertThat(kept.gaps())
                    .singleElement()
                    .matches(gap -> gap.from() > minute(55) && gap.to() < minute(180) && gap.contains(minute(100)));
        }
        assertThat(coast.archived
                        .history
                        .playback(Bbox.WORLD, List.of(), minute(100), minute(101), 1_000)
                        .join()
                        .gaps())
                .anyMatch(gap -> gap.contains(minute(100)));
        assertThat(new ArchiveReader(coast.store)
                        .observations(query(0, END, Bbox.WORLD))
                        .gaps())
                .anyMatch(gap -> gap.contains(minute(100)));
    }

    @Test
    void aDamagedOrMissingObjectIsNamedAndNeverReadAsEmpty() {
        coast.run(8);
        Function<ArchiveReader, Object> readAll = reader -> List.of(
                lines(reader::observations, query(0, END, Bbox.WORLD)),
                text(reader.playback(Bbox.WORLD, List.of(), minute(0), minute(8), 1_000)));
        Object sound = readAll.apply(new ArchiveReader(coast.store));
        int named = 0;
        for (var object : Map.copyOf(coast.store.objects).entrySet()) {
            byte[] bytes = object.getValue();
            for (byte[] harmed : Arrays.asList(
                    flipped(bytes, 9),
                    flipped(bytes, bytes.length - 1),
                    Arrays.copyOf(bytes, bytes.length / 2),
                    new byte[0],
                    null)) {
                if (harmed != null || object.getKey().startsWith("shard")) {
                    coast.store.objects.compute(object.getKey(), (_, _) -> harmed);
                }
                try {
                    assertThat(readAll.apply(new ArchiveReader(coast.store))).isEqualTo(sound);
                } catch (ArchiveException e) {
                    assertThat(e).hasMessageContaining(object.getKey());
                    named++;
                }
            }
            coast.store.objects.put(object.getKey(), bytes);
        }
        assertThat(named).isGreaterThan(80);
    }

    @Test
    void aDamagedPackStopsNoUploadAndIsReported() {
        coast.run(29);
        String pack = coast.store.list("shard-1/trails/").stream()
                .filter(name -> name.contains("/7-"))
                .findAny()
                .orElseThrow();
        coast.store.objects.put(pack, new byte[3]);
        coast.run(60);

        Archiver.Report report = coast.archiver.report(coast.now);
        assertThat(report.damaged()).singleElement().asString().contains(pack);
        assertThat(report.trails().through()).isGreaterThan(minute(75));
        assertThat(play(coast.archived, Bbox.WORLD, List.of(), minute(45), minute(50)))
                .isEqualTo(play(coast.whole, Bbox.WORLD, List.of(), minute(45), minute(50)));
    }

    @Test
    void eachSeriesIsDeletedAtItsOwnAgeAndOnlyWhatIsHeldStays() {
        use(new Twins(10, Duration.ofHours(1), Duration.ofHours(2), ROOMY));
        var hold = new Extent(MIDDLE_ROW, new Period(minute(20), minute(40)));
        coast.holds = Optional.of(List.of(hold));
        dieAtRandom(10);
        coast.run(300);
        coast.store.aroundChange = _ -> {};
        coast.run(3);

        ObservationPage first =
                coast.archived.history.observations(query(0, END, Bbox.WORLD)).join();
        assertThat(first.oldest()).isBetween(minute(239), minute(243));
        ObservationQuery kept = query(first.oldest(), END, Bbox.WORLD);
        assertThat(lines(coast.archived, kept)).isEqualTo(lines(coast.whole, kept));
        assertThat(lines(coast.archived, query(0, minute(230), Bbox.WORLD)))
                .isNotEmpty()
                .isEqualTo(lines(coast.whole, query(minute(20), minute(40), MIDDLE_ROW)));
        for (Period span : List.of(hold.period(), new Period(minute(185), minute(200)))) {
            assertThat(play(coast.archived, MIDDLE_ROW, List.of(), span.from(), span.to()))
                    .isNotEmpty()
                    .isEqualTo(play(coast.whole, MIDDLE_ROW, List.of(), span.from(), span.to()));
        }
        assertThat(play(coast.archived, Bbox.ofDegrees(22.9, 38.9, 23.1, 39.1), List.of(), minute(20), minute(140)))
                .isEmpty();

        String firstDay = "/" + LocalDate.ofEpochDay(19_999) + "/";
        assertThat(coast.store.bytes(firstDay)).isPositive();
        coast.holds = Optional.of(List.of());
        coast.run(3);
        assertThat(coast.store.bytes(firstDay)).isZero();
    }

    @Test
    void nothingExpiresWhileTheHoldsAreUnknownNorUnderAWrongClock() {
        use(new Twins(11, Duration.ofHours(2), Duration.ofHours(2), ROOMY));
        coast.run(60);
        long year = Duration.ofDays(365).toMillis();
        coast.now += year;
        coast.run(10);
        coast.now -= year;
        coast.run(20);
        coast.holds = Optional.empty();
        coast.run(120);

        ObservationQuery early = query(0, minute(200), Bbox.WORLD);
        assertThat(lines(coast.archived, early)).isEqualTo(lines(coast.whole, early));
        assertThat(coast.archiver.report(coast.now).observations().gaps()).isEmpty();
        assertThat(coast.archiver.report(coast.now).trails().gaps()).isEmpty();

        coast.holds = Optional.of(List.of());
        coast.run(3);
        assertThat(coast.store.bytes("/2025-")).isZero();
        assertThat(coast.archiver.report(coast.now).observations().from()).isBetween(minute(85), minute(95));
    }

    @Test
    void whatWasRestoredFromABackupIsArchivedToo() {
        try (var earlier = new Twins(12, MONTH, MONTH, ROOMY)) {
            earlier.run(40);
            coast.now = minute(45);
            coast.lastTrack = earlier.lastTrack;
            coast.renumber();
            for (OneNode node : List.of(coast.whole, coast.archived)) {
                node.commit(coast.now);
                earlier.whole.copyTo(node);
            }
        }
        coast.run(80);

        assertThat(coast.archived.history.reach(coast.now).trailsFrom()).isGreaterThan(minute(90));
        assertReadsAlike(new Random(12), 40);
    }

    @Test
    void aWipedShardIsReadFromTheArchiveAndGoesOnWritingIt() {
        coast.run(30);
        long through = coast.archiver.report(coast.now).observations().through();
        coast.archived.shards.set(0, coast.archived.new Shard(0));

        for (int minutes : new int[] {2, 60}) {
            coast.run(minutes);
            assertAlike(node -> lines(node, query(0, through - 1, Bbox.WORLD)));
            assertAlike(node -> lines(node, query(minute(30) + 1, END, Bbox.WORLD)));
            assertAlike(node -> play(node, Bbox.WORLD, List.of(), minute(5), minute(20)));
        }
    }

    @Test
    void packsThatAreLostBeforeTheReplicasDropTheirItemsAreUploadedAgain() {
        coast.run(20);
        coast.store.objects.keySet().removeIf(name -> name.matches("shard.*/[3-9]-\\w+"));
        coast.run(40);

        assertThat(coast.archived.history.reach(coast.now).trailsFrom()).isGreaterThan(minute(20));
        assertReadsAlike(new Random(13), 10);
        assertThat(coast.archiver.report(coast.now).damaged()).isEmpty();
    }

    @Test
    void aStoreThatHasLostItsManifestsIsNotBegunAnewByARestartedNode() {
        coast.run(24);
        coast.store.objects.keySet().removeIf(name -> name.startsWith("manifests"));
        coast.run(20);
        assertThat(coast.archived.history.bytes()).isEqualTo(coast.whole.history.bytes());

        var restarted = new ShardArchiver(0, "coast", new Archive(coast.store), coast.settings);
        assertThatThrownBy(restarted::checkThatItIsNewIfEmpty).hasMessageContaining("now has none");
        coast.store.objects.clear();
        var told = new ShardArchiver(0, "coast", new Archive(coast.store, () -> 2, () -> "first"), coast.settings);
        assertThatThrownBy(told::checkThatItIsNewIfEmpty).hasMessageContaining("now has none");
    }

    @Test
    void aWorkerWithAShorterRetentionDeletesNothingAtOnce() {
        coast.run(40);
        var mistaken = new ArchiveSettings("memory", coast.store, Duration.ofMinutes(5), MONTH);
        Inventory inventory =
                Objects.requireNonNull(coast.archived.shards.getFirst().recorder.inventory());
        new ShardArchiver(0, "coast", new Archive(coast.store), mistaken).advance(inventory, 2, coast::holds);
        coast.archived.history.tendArchive(coast, coast.now + 20_000);

        assertThat(coast.archiver.report(coast.now).problem()).contains("other retentions");
        coast.run(5);
        assertAlike(node -> lines(node, query(0, END, Bbox.WORLD)));
    }

    @Test
    void closedAlertsOutliveTheirShardsCopies() {
        var draft = new AlertDraft(7, Cause.SENSOR, Priority.WARNING, minute(1), new Alert.Origin(0, 1, minute(2)));
        draft.closed = new Alert.Mark("north-desk", minute(2));
        coast.closed.add(draft.toAlert());
        coast.run(5);
        coast.closed.clear();
        coast.run(5);

        assertThat(coast.archiver.closedAlerts(new Period(minute(0), minute(1.5)), _ -> true, 10))
                .containsExactly(draft.toAlert());
        assertThat(new ArchiveReader(coast.store).closedAlerts(new Period(minute(3), minute(9)), _ -> true, 10))
                .isEmpty();
        assertThat(coast.store.list("shard-0/alerts/"))
                .as("a pack and a listing")
                .hasSize(2);
    }

    @Test
    void aSecondFoundingChangesNothingInTheFirstsArchive() {
        coast.run(5);
        Inventory inventory =
                Objects.requireNonNull(coast.archived.shards.getFirst().recorder.inventory());
        Map<String, byte[]> before = Map.copyOf(coast.store.objects);
        var ofSecond = new Archive(coast.store, () -> 0, () -> "second");

        assertThatThrownBy(() ->
                        new ShardArchiver(0, "coast", ofSecond, coast.settings).advance(inventory, 2, coast::holds))
                .hasMessageContaining("another founding");
        assertThatThrownBy(() -> ofSecond.read("coast", 1, all -> all)).hasMessageContaining("another founding");
        assertThat(coast.store.objects).isEqualTo(before);
        assertThat(new Archive(coast.store).<List<Manifest>>read("coast", 1, all -> all))
                .as("with no cluster")
                .extracting(Manifest::founding)
                .containsOnly("first");
    }

    @Test
    void anotherClustersArchiveAndAStoreThatOverwritesAreRefused() {
        coast.run(5);
        Inventory inventory =
                Objects.requireNonNull(coast.archived.shards.getFirst().recorder.inventory());
        Map<String, byte[]> before = Map.copyOf(coast.store.objects);
        assertThatThrownBy(() -> new ShardArchiver(0, "other", new Archive(coast.store), coast.settings)
                        .advance(inventory, 2, coast::holds))
                .hasMessageContaining("another cluster's");
        assertThatThrownBy(() -> new ShardArchiver(2, "other", new Archive(coast.store), coast.settings)
                        .advance(inventory, 3, coast::holds))
                .hasMessageContaining("another cluster's");
        assertThat(coast.store.objects).isEqualTo(before);

        var careless = new FlakyStore();
        careless.overwrites = true;
        assertThatThrownBy(() -> new ShardArchiver(0, "coast", new Archive(careless), coast.settings)
                        .advance(inventory, 2, coast::holds))
                .hasMessageContaining("If-None-Match");
    }

    @Test
    void aDayThatIsOverAnswersForAnEmptyBoxOrAnUnknownShipFromItsIndex() {
        coast.run(100);
        var reader = new ArchiveReader(coast.store);
        Bbox empty = Bbox.ofDegrees(22.99, 39.09, 23.01, 39.11);
        coast.store.reads.set(0);

        assertThat(reader.observations(query(0, minute(80), empty)).found().size())
                .isZero();
        assertThat(reader.playback(empty, List.of(), minute(0), minute(80), 1_000)
                        .tracks())
                .isEmpty();
        assertThat(reader.playback(Bbox.WORLD, List.of("mmsi:1"), minute(0), minute(80), 1_000)
                        .tracks())
                .isEmpty();
        assertThat(coast.store.reads)
                .as("two heads and three pages for each shard")
                .hasValue(10);
    }

    @Test
    void aSlowClockHidesNothingAndLeavesNoGap() {
        coast.run(60);
        coast.now -= 3 * 3_600_000;
        coast.run(5);
        assertAlike(node -> lines(node, query(minute(0), minute(60), Bbox.WORLD)));
        assertAlike(node -> play(node, Bbox.WORLD, List.of(), minute(5), minute(20)));
        coast.now += 3 * 3_600_000;
        coast.run(5);

        assertAlike(node ->
                node.history.observations(query(0, END, Bbox.WORLD)).join().gaps());
        assertThat(coast.archiver.report(coast.now).trails().gaps()).isEmpty();
    }

    @Test
    void aFalseGapThatAnEarlierReleaseNotedGoes() {
        coast.run(60);
        OldManifests.addGap(coast.store, new Period(minute(-120), minute(40)));
        assertThat(new ArchiveReader(coast.store)
                        .observations(query(0, END, Bbox.WORLD))
                        .oldest())
                .isGreaterThan(minute(40));
        coast.run(2);

        assertThat(new ArchiveReader(coast.store)
                        .observations(query(0, END, Bbox.WORLD))
                        .oldest())
                .isLessThan(minute(1));
    }

    @Test
    void anArchiveWithAFalseStallIsPlayedBack() {
        coast.run(60);
        OldManifests.addStall(coast.store, new Period(minute(-120), minute(60)));

        assertThat(text(new ArchiveReader(coast.store).playback(Bbox.WORLD, List.of(), minute(5), minute(20), 1_000)))
                .isEqualTo(play(coast.whole, Bbox.WORLD, List.of(), minute(5), minute(20)));
    }

    @Test
    void aHeldTrackIsFoundThoughItsEndHasExpired() {
        use(new Twins(10, Duration.ofHours(1), Duration.ofHours(3), ROOMY));
        coast.holds = Optional.of(List.of(new Extent(Bbox.WORLD, new Period(minute(1), minute(3)))));
        coast.run(290);

        List<Chunk> held = coast.archived
                .history
                .playback(Bbox.WORLD, List.of(), minute(1), minute(3), 1_000)
                .join()
                .tracks();
        assertThat(held).isNotEmpty().allSatisfy(track -> {
            List<Long> versions = Stream.of(coast.whole, coast.archived)
                    .map(node -> node.history
                            .trail(track.id(), OptionalLong.empty(), OptionalLong.empty())
                            .join()
                            .orElseThrow()
                            .track()
                            .version())
                    .toList();
            assertThat(versions).isSorted();
            assertThat(coast.archived
                            .history
                            .trail(track.id(), OptionalLong.of(minute(0)), OptionalLong.of(minute(3)))
                            .join())
                    .hasValueSatisfying(
                            trail -> assertThat(trail.track().points()).isNotEmpty());
            assertThat(coast.archived
                            .history
                            .tracksOf(List.of(String.valueOf(track.identity())), OptionalLong.empty(), 100)
                            .join())
                    .extracting(Chunk::id)
                    .contains(track.id());
        });
    }

    @Test
    void aHeldTrackIsStillMergedOnceThatHasExpired() {
        use(new Twins(10, Duration.ofHours(1), Duration.ofHours(3), ROOMY));
        coast.holds = Optional.of(List.of(new Extent(Bbox.WORLD, new Period(minute(1), minute(3)))));
        coast.run(290);

        for (long id = 1; id <= 4 * Twins.SHIPS; id++) {
            assertThat(statusOf(id, coast.archived)).isIn(Optional.empty(), statusOf(id, coast.whole));
        }
    }

    @Test
    void aMergeLongAfterAHoldIsKeptUntilItsRelease() {
        use(new Twins(10, Duration.ofHours(1), Duration.ofHours(3), ROOMY));
        coast.holds = Optional.of(List.of(new Extent(MIDDLE_ROW, new Period(minute(1), minute(3)))));
        long held = 9_001;
        long free = 9_002;
        coast.run(2);
        publish(0, held, 1, Status.LIVE, 39.2);
        publish(0, free, 1, Status.LIVE, 39.4);
        coast.run(160);
        publish(1, held, 2, Status.MERGED, 39.4);
        publish(1, free, 2, Status.MERGED, 39.4);
        coast.run(240);
        assertThat(statusOf(held, coast.archived)).contains(Status.MERGED);
        assertThat(statusOf(free, coast.archived)).isEmpty();

        coast.holds = Optional.of(List.of());
        coast.run(3);
        assertThat(statusOf(held, coast.archived)).isEmpty();
    }

    @Test
    void aLongLegIsFoundInAnOldPackBeforeAndAfterThatIsWrittenAnew() {
        for (int report = 1; report <= 2; report++) {
            coast.run(2);
            publish(0, 9_001, report, Status.LIVE, 41 + 0.25 * report);
            coast.archived.shards.getFirst().updates.setVelocity(0, 0, 230);
        }
        coast.run(60);
        OldManifests.indexTrailsAt(coast.store, Degrees.toE7(41.25), Degrees.toE7(23));

        for (boolean isOld : new boolean[] {true, false}) {
            assertThat(OldManifests.hasOldTrails(coast.store)).isEqualTo(isOld);
            assertThat(new ArchiveReader(coast.store)
                            .playback(
                                    Bbox.ofDegrees(22.99, 41.37, 23.01, 41.38), List.of(), minute(1), minute(6), 1_000)
                            .tracks())
                    .hasSize(1);
            coast.run(2);
        }
    }

    private void publish(int shard, long track, long version, Status status, double lat) {
        TrackRows updates = coast.archived.shards.get(shard).updates;
        int row = updates.add(track);
        updates.setHead(row, version, status, Kind.VESSEL, TrackRows.FLAG_WAS_SHOWN);
        updates.setPosition(row, coast.now, Degrees.toE7(lat), Degrees.toE7(23), 5, Float.NaN);
        if (status == Status.MERGED) {
            updates.setMergedInto(row, 1);
        }
    }

    private static Optional<Status> statusOf(long id, OneNode node) {
        return node.history
                .trail(id, OptionalLong.empty(), OptionalLong.empty())
                .join()
                .map(trail -> trail.track().last().status(0));
    }

    @Test
    void aLatePositionIsFoundAndHeldByItsOwnTime() {
        use(new Twins(10, Duration.ofHours(1), MONTH, ROOMY));
        coast.holds = Optional.of(List.of(new Extent(MIDDLE_ROW, new Period(minute(1), minute(3)))));
        coast.run(80);
        TrackedObservations late = coast.archived.shards.getFirst().observations;
        UntrackedReport.setLate(
                late.rows(),
                late.rows().add("satellite", 1, minute(2), Degrees.toE7(39.2), Degrees.toE7(23)),
                coast.now);
        late.tracks().add(999);

        for (int minutes : new int[] {1, 30, 50}) {
            coast.run(minutes);
            assertThat(lines(
                            coast.archived,
                            query(minute(1), minute(3), MIDDLE_ROW).latecomersUntil(coast.now)))
                    .singleElement()
                    .asString()
                    .contains("satellite");
        }
    }

    @Test
    void anEmptyMountPointOrAShardWithNoManifestIsNotReadAsEmpty() {
        coast.run(8);
        coast.store.objects.keySet().removeIf(name -> name.startsWith("manifests/1"));
        assertThatThrownBy(() -> new ArchiveReader(coast.store)).hasMessageContaining("now has none");
        assertThatThrownBy(() -> new Archive(new FlakyStore(), () -> 2, () -> "first").manifests(2))
                .hasMessageContaining("now has none");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatAShardHasLostWithItsDisksIsAGap(boolean isWiped) {
        coast.run(20);
        OneNode.Shard shard = coast.archived.shards.getFirst();
        byte[] checkpoint = shard.machine.checkpoint();
        coast.run(6);
        if (isWiped) {
            coast.archived.shards.set(0, coast.archived.new Shard(0));
        } else {
            shard.restartFrom(checkpoint);
            shard.log.subList((int) shard.sequence, shard.log.size()).clear();
            shard.encoder = new SegmentEncoder();
            shard.machine.onLeader(2);
        }
        coast.run(2);

        assertThat(coast.archived
                        .history
                        .observations(query(minute(27), END, Bbox.WORLD))
                        .join()
                        .gaps())
                .anyMatch(gap ->
                        gap.from() > minute(19) && gap.encloses(new Period(minute(isWiped ? 25.9 : 20.1), minute(26))));
    }

    @Test
    void aFastCraftIsFoundInEveryBoxOnItsWayHoweverFarApartItsPoints() {
        var random = new Random(14);
        var times = new TreeSet<Long>();
        LongToDoubleFunction lonAt = time -> (time - Twins.START) * 0.25 / 111_195;
        for (long next = coast.now; coast.now < minute(12); coast.now += 1_000) {
            if (coast.now >= next) {
                times.add(coast.now);
                next = coast.now + 2_000 + random.nextInt(58_000);
                int shard = random.nextInt(2);
                for (OneNode node : List.of(coast.whole, coast.archived)) {
                    TrackRows rows = node.shards.get(shard).updates;
                    int row = rows.add(999);
                    rows.setHead(row, times.size(), Status.LIVE, Kind.AIRCRAFT, TrackRows.FLAG_WAS_SHOWN);
                    rows.setPosition(row, coast.now, 0, Degrees.toE7(lonAt.applyAsDouble(coast.now)), 5, 3_000);
                    rows.setVelocity(row, 250, 0);
                }
            }
            coast.whole.commit(coast.now);
            coast.archived.commit(coast.now);
        }
        coast.run(40);

        for (long time = times.first() + 1_500; time < times.last(); time += 3_000) {
            Bbox box = Bbox.ofDegrees(lonAt.applyAsDouble(time - 400), -0.001, lonAt.applyAsDouble(time + 400), 0.001);
            for (OneNode node : List.of(coast.whole, coast.archived)) {
                assertThat(play(node, box, List.of(), time - 1_000, time + 1_000))
                        .as("at %d of %s", time, times)
                        .hasSize(1);
                assertThat(play(node, box, List.of(), time + 2_000, time + 90_000))
                        .isEmpty();
            }
        }
    }

    @Test
    void inABucketAHoldOutlastsRetentionUntilItIsReleased(@TempDir Path folder) throws Exception {
        try (var server = new S3Server(folder)) {
            ObjectStore bucket = ObjectStore.at(S3Server.BUCKET + "/coast", server.environment());
            use(new Twins(15, Duration.ofMinutes(10), Duration.ofMinutes(10), ROOMY, Optional.of(bucket)));
            coast.holds = Optional.of(List.of(new Extent(MIDDLE_ROW, new Period(minute(2), minute(5)))));
            coast.run(35);
            assertThat(lines(coast.archived, query(0, minute(12), Bbox.WORLD)))
                    .isNotEmpty()
                    .isEqualTo(lines(coast.whole, query(minute(2), minute(5), MIDDLE_ROW)));
            assertAlike(node -> play(node, MIDDLE_ROW, List.of(), minute(2), minute(5)));

            coast.holds = Optional.of(List.of());
            coast.run(3);
            assertThat(lines(coast.archived, query(0, minute(12), Bbox.WORLD))).isEmpty();
            assertThat(play(coast.archived, MIDDLE_ROW, List.of(), minute(2), minute(5)))
                    .isEmpty();
        }
    }

    @Test
    void aYoungArchiveSaysThatItReachesNoObservationYet() {
        coast.run(2);
        var reader = new ArchiveReader(coast.store);
        assertThat(lines(reader::observations, query(0, END, Bbox.WORLD))).isEmpty();
        assertThat(lines(coast.whole, query(0, reader.through(Series.OBSERVATIONS) - 1, Bbox.WORLD)))
                .isEmpty();
    }

    @Test
    void objectsThatArePutBackCountNothingTwice() {
        coast.run(10);
        Map<String, byte[]> copy =
                Map.copyOf(Maps.filterKeys(coast.store.objects, name -> name.startsWith("shard-0/trails")));
        coast.store.objects.keySet().removeAll(copy.keySet());
        new ShardArchiver(0, "coast", new Archive(coast.store), coast.settings)
                .advance(
                        Objects.requireNonNull(
                                coast.archived.shards.getFirst().recorder.inventory()),
                        2,
                        coast::holds);
        coast.store.objects.putAll(copy);
        coast.run(40);

        assertReadsAlike(new Random(16), 60);
    }

    @Test
    void whatHadExpiredBeforeARestoredBackupStaysAGap() {
        long oldest;
        try (var earlier = new Twins(17, MONTH, MONTH, ROOMY)) {
            earlier.run(50);
            oldest = earlier.archived.history.reach(earlier.now).observationsFrom();
            coast.now = minute(55);
            for (int idle = 0; idle < 8; idle++) {
                coast.now += 30_000;
                coast.archived.commit(coast.now);
                coast.archived.history.tendArchive(coast, coast.now);
            }
            for (BackupItem item : earlier.archived.backups.list().join().items()) {
                coast.archived
                        .backups
                        .restore(
                                item.id(),
                                earlier.archived.backups.read(item, 0).join(),
                                oldest,
                                earlier.now)
                        .join();
            }
        }
        coast.run(5);

        assertThat(coast.archived
                        .history
                        .observations(query(0, END, Bbox.WORLD))
                        .join()
                        .oldest())
                .isEqualTo(oldest);
        assertThat(new ArchiveReader(coast.store)
                        .observations(query(0, END, Bbox.WORLD))
                        .oldest())
                .isEqualTo(oldest);
    }

    @Test
    void aNewArchiveLetsNothingExpireAtOnce() {
        coast.run(12);
        var fresh = new ArchiveSettings("other", new FlakyStore(), Duration.ofSeconds(1), Duration.ofSeconds(1));
        var worker = new ShardArchiver(0, "coast", new Archive(fresh.store()), fresh);
        worker.advance(
                Objects.requireNonNull(coast.archived.shards.getFirst().recorder.inventory()), 1, coast::holds);

        assertThat(lines(new ArchiveReader(fresh.store())::observations, query(0, minute(1), Bbox.WORLD)))
                .isNotEmpty();
    }

    @Test
    void aDiskThatOtherFilesFillLosesOnlyWhatTheNodeKeptForTheArchive() {
        coast.store.isDown = true;
        coast.run(60);
        coast.roomOnDisk = 0;
        coast.run(2);

        assertThat(coast.archived.history.reach(coast.now).observationsFrom()).isBetween(minute(30), minute(52));
    }

    private void use(Twins other) {
        coast.close();
        coast = other;
    }

    /** By a hash, since deletions come on several threads. */
    private void dieAtRandom(long seed) {
        Multiset<String> calls = ConcurrentHashMultiset.create();
        coast.store.aroundChange = name -> {
            if (Inventory.Item.idOf(seed, name.hashCode(), calls.add(name, 1)) % 25 == 0) {
                throw new IllegalStateException("killed");
            }
        };
    }

    private void assertOnlyGapsAreMissing() {
        ObservationQuery all = query(0, END, Bbox.WORLD);
        ObservationPage page = coast.archived.history.observations(all).join();
        var missing = new ArrayList<>(lines(coast.whole, all));
        missing.removeAll(Set.copyOf(lines(coast.archived, all)));
        assertThat(missing)
                .isNotEmpty()
                .map(line -> Long.valueOf(line.replaceFirst(".*\"time\":(\\d+).*", "$1")))
                .allMatch(time -> time > minute(55)
                        && time < page.oldest()
                        && page.gaps().getLast().contains(time));
    }

    private void assertReadsAlike(Random random, int rounds) {
        assertAlike(node -> lines(node, query(0, END, Bbox.WORLD)));
        assertAlike(node -> node.history
                .observations(query(coast.now, END, Bbox.WORLD))
                .join()
                .gaps());
        assertAlike(node -> node.history
                .playback(Bbox.WORLD, List.of(), coast.now, coast.now, 1_000)
                .join()
                .gaps());
        for (long track = 1; track <= coast.lastTrack + 1; track += 1 + random.nextInt(120 / rounds)) {
            long id = track;
            assertAlike(node -> node.history
                    .trail(id, OptionalLong.of(0), OptionalLong.empty())
                    .join()
                    .map(trail -> text(trail.track())
                            + trail.track().version()
                            + trail.track().sensors()
                            + trail.mergedFrom()));
            assertAlike(node -> lines(node, query(0, END, Bbox.WORLD).with(LongSet.of(id), 700)));
        }
        for (int round = 0; round < rounds; round++) {
            int ship = random.nextInt(Twins.SHIPS);
            long from = random.nextLong(random.nextBoolean() ? Twins.START : coast.now - 2_400_000, coast.now);
            long to = from + random.nextInt(random.nextBoolean() ? 10_000 : 2_000_000);
            double west = 22.98 + 0.002 * random.nextInt(12);
            Bbox box = Bbox.ofDegrees(west, 38.9, west + 0.002 * random.nextInt(1, 12), 39.1 + 0.2 * random.nextInt(3));
            assertAlike(node -> play(node, box, List.of(), from, to));
            assertAlike(node -> play(node, Bbox.WORLD, List.of(Twins.identityOf(ship)), from, to));
            assertAlike(node -> lines(node, query(from, to, box)));
            assertAlike(node -> lines(
                    node,
                    new ObservationQuery(
                            Cursor.before(from),
                            Cursor.before(to),
                            LongSet.of(),
                            Identity.keyOf(Twins.identityOf(ship)),
                            "",
                            Bbox.WORLD,
                            50)));
            assertAlike(node ->
                    node.history.tracksOf(List.of(Twins.identityOf(ship)), OptionalLong.empty(), 100).join().stream()
                            .map(track -> List.of(track.id(), track.version()))
                            .collect(Collectors.toSet()));
        }
    }

    private void assertAlike(Function<OneNode, Object> read) {
        assertThat(read.apply(coast.archived)).isEqualTo(read.apply(coast.whole));
    }

    private static History.Matches search(OneNode node, int ship) {
        return node.history
                .tracksOf(new History.Search(Twins.identityOf(ship), new LinkedHashMap<>(), 20))
                .join();
    }

    private static byte[] flipped(byte[] bytes, int at) {
        byte[] copy = bytes.clone();
        copy[at] ^= 4;
        return copy;
    }

    private static ObservationQuery query(long from, long to, Bbox box) {
        return new ObservationQuery(
                Cursor.before(from), Cursor.before(to + 1), LongSet.of(), Identity.NONE, "", box, 700);
    }

    private static List<String> lines(OneNode node, ObservationQuery query) {
        return lines(next -> node.history.observations(next).join(), query);
    }

    private static List<String> lines(Function<ObservationQuery, ObservationPage> pages, ObservationQuery query) {
        var out = new ByteArrayOutputStream();
        for (Cursor after = query.after(); after.compareTo(query.through()) < 0; ) {
            ObservationPage page = pages.apply(query.between(after, query.through()));
            ObservationJson.write(page.found(), out);
            after = page.through();
        }
        return out.toString(StandardCharsets.UTF_8).lines().toList();
    }

    private static List<String> play(OneNode node, Bbox box, List<String> identities, long from, long to) {
        return text(node.history.playback(box, identities, from, to, 1_000).join());
    }

    private static List<String> text(Playback playback) {
        return playback.tracks().stream()
                .map(track -> text(track, playback))
                .sorted()
                .toList();
    }

    /** What a playback says of the time before its span depends on the track's shards, unless the screen needs it. */
    private static String text(Chunk track, Playback playback) {
        long from = playback.coveredFrom();
        List<Period> shown = playback.shown().getOrDefault(track.id(), List.of());
        boolean needsBefore = !shown.isEmpty() && shown.getFirst().from() == from;
        return text(track.with(
                        track.points().stream()
                                .filter(point -> needsBefore || point.time() >= from)
                                .toList(),
                        List.of()))
                + shown
                + Lists.transform(
                        playback.distress().getOrDefault(track.id(), List.of()),
                        spell -> new Period(Math.max(from, spell.from()), spell.to()))
                + Lists.transform(playback.wayOf(track).crossings(), Crossing::inside)
                + playback.wayOf(track).present();
    }

    private static String text(Chunk track) {
        return track.id() + " " + track.last().status(0)
                + track.points().stream()
                        .map(point -> point.time() - Twins.START + "@" + point.lonE6())
                        .toList();
    }
}
