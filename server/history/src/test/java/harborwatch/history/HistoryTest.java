package harborwatch.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Range;
import com.google.common.primitives.Ints;
import harborwatch.history.gaps.Period;
import harborwatch.history.observations.Cursor;
import harborwatch.history.observations.ObservationQuery;
import harborwatch.model.Bbox;
import harborwatch.model.Condition;
import harborwatch.model.Degrees;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.SearchText.Match;
import harborwatch.model.Sources;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryTest {
    /** The start of an era. */
    private static final long START = 1_799_100_000_000L;

    private final Map<Long, Long> versions = new HashMap<>();
    private final Set<Long> shown = new HashSet<>();
    private OneNode node = new OneNode(Retention.DEFAULT);
    private int second;
    private boolean marksShown = true;

    @AfterEach
    void stop() {
        node.close();
    }

    /** The search takes the only thread, so no reader ever begins its questions. */
    @Test
    void aReadThatNoThreadHasTimeForIsRefused() {
        try (var busy = new OneNode(Retention.DEFAULT, Optional.empty(), Executors.newSingleThreadExecutor())) {
            busy.commit(START);
            var read = busy.history.playback(Bbox.ofDegrees(-1, -1, 1, 1), List.of(), START, START, 1_000);

            assertThatThrownBy(() -> read.get(2, TimeUnit.MINUTES))
                    .hasCauseInstanceOf(IOException.class)
                    .hasRootCauseInstanceOf(RejectedExecutionException.class);
        }
    }

    @Test
    void aTrailCrossesShardsAndRunsFromTheStoreToTheNewestUpdate() {
        run(600, now -> {
            sail(now < 250 ? 0 : 1, 7, now);
            node.shards.get(0).released = now == 249 ? new long[] {7} : new long[0];
        });
        Chunk track = trail(7).orElseThrow().track();
        assertThat(track.version()).isEqualTo(600);
        assertThat(track.shard()).isEqualTo(1);
        assertThat(seconds(track))
                .startsWith(0, 3, 6)
                .endsWith(595, 598)
                .isSorted()
                .doesNotHaveDuplicates();
        // The new shard's first position, at 250 s, is too soon after the old one's last point.
        int[] times = seconds(track);
        assertThat(IntStream.range(1, times.length)
                        .filter(i -> times[i] - times[i - 1] != 3)
                        .map(i -> times[i]))
                .containsExactly(253);
        assertThat(track.points()).allSatisfy(point -> {
            assertThat(point.lonE6()).isEqualTo(23_000_000 + (point.time() - START) / 10);
            assertThat(point.speedMps()).isEqualTo(8.6);
            assertThat(point.altM()).isEqualTo(Point.NO_ALTITUDE);
        });
        assertThat(node.shards.get(1).store.entries).isNotEmpty();
    }

    @Test
    void pointsAreAsFarApartAtTheTurnOfAMinuteAsWithinIt() {
        run(1, now -> {});
        run(300, now -> {
            sail(0, 7, now);
            update(0, 8, Status.LIVE, now, 23, 0);
            if (now % 50 == 13) {
                node.shards.get(0).restartFrom(node.shards.get(0).machine.checkpoint());
            }
        });

        assertThat(seconds(trail(7).orElseThrow().track()))
                .containsExactly(IntStream.concat(IntStream.iterate(1, at -> at < 300, at -> at + 3), IntStream.of(300))
                        .toArray());
        assertThat(seconds(trail(8).orElseThrow().track()))
                .containsExactly(
                        IntStream.concat(IntStream.iterate(1, at -> at < 300, at -> at + 20), IntStream.of(300))
                                .toArray());
    }

    @Test
    void aReportCountsOnceWhileItsMinuteIsStoredAfterTimeHasSteppedBack() {
        node.commit(START + 3_600_000);
        run(
                1,
                now -> IntStream.range(0, 900)
                        .forEach(id -> node.shards.get(0).lineage.add(sail(0, id, now), "ais", id)));
        run(
                120,
                now -> assertThat(trail(7).orElseThrow().track().sensors())
                        .extracting(Contribution::reports)
                        .containsExactly(1));
    }

    @Test
    void aTrailDoesNotChangeWhenItsSilentTrackIsHandedOver() {
        run(10, now -> sail(0, 7, now));
        run(
                1,
                now -> node.shards
                        .get(0)
                        .revisions
                        .add(sail(0, 7, 9), START + 8_000, 39_000_000, 23_000_800, 86, 0, Float.NaN));
        List<Point> before = trail(7).orElseThrow().track().points();
        run(1, now -> handOver(1, 7, 9));

        assertThat(trail(7).orElseThrow().track().points()).isEqualTo(before);
    }

    @Test
    void aTrackThatGoesToAndFroKeepsItsLastPointAndGetsItsNextTwoSecondsLater() {
        run(12, now -> sail(0, 7, now));
        for (int shard : new int[] {1, 0, 1}) {
            run(1, now -> handOver(shard, 7, 11));
            assertThat(seconds(trail(7).orElseThrow().track())).containsExactly(0, 3, 6, 9, 11);
        }
        run(5, now -> sail(1, 7, now - 3));

        assertThat(seconds(trail(7).orElseThrow().track())).containsExactly(0, 3, 6, 9, 11, 13, 16);
        assertThat(playback(Bbox.WORLD, 0, 16, 1).shown().get(7L)).containsExactly(new Period(START, START + 16_000));
    }

    @Test
    void aMovingTracksPointsAreTwoSecondsApartAlsoWhereItChangesShard() {
        run(11, now -> sail(0, 7, now));
        run(1, now -> handOver(1, 7, 10));
        run(6, now -> sail(1, 7, now - 1));

        int[] times = seconds(trail(7).orElseThrow().track());
        assertThat(IntStream.range(1, times.length).map(i -> times[i] - times[i - 1]))
                .allMatch(gap -> gap >= 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {11, 59, 61})
    void aTrailKeepsItsPaceThroughAHandoffAndPlaybackHasEachOfItsPoints(int at) {
        run(80, now -> {
            // So fast that every second report is a point.
            double lon = 23 + now * 1e-3;
            update(now <= at ? 0 : 1, 7, Status.LIVE, now, lon, now == at + 1 ? TrackRows.FLAG_RESUMES_TRAIL : 0);
            if (now == at) {
                update(1, 7, Status.LIVE, now, lon, TrackRows.FLAG_HANDED_OVER);
            }
        });

        int[] even = IntStream.range(0, 40).map(each -> 2 * each).toArray();
        assertThat(seconds(trail(7).orElseThrow().track())).isEqualTo(even);
        for (long stepMs : new long[] {1, 1_000, 2_000}) {
            assertThat(seconds(playback(Bbox.WORLD, 0, 80, stepMs).tracks().getFirst()))
                    .isEqualTo(even);
        }
    }

    @Test
    void theNewestUpdateSaysWhenItsTrackWasHeardAndAnEarlierMomentClaimsNothing() {
        run(
                30,
                now -> Sources.set(
                        node.shards.get(0).updates, sail(0, 7, now), START + 3_000, START + now * 1_000L, now > 20));

        for (int wait : new int[] {0, 120}) {
            run(wait, _ -> {});
            TrackRows newest = trail(7).orElseThrow().track().last();
            assertThat(Sources.heardMs(newest, 0)).isEqualTo(START + 3_000);
            assertThat(Sources.seenMs(newest, 0)).isEqualTo(START + 29_000);
            assertThat(Sources.haveParted(newest, 0)).isTrue();
            TrackRows earlier =
                    playback(Bbox.WORLD, 0, 10, 1).tracks().getFirst().last();
            assertThat(Sources.heardMs(earlier, 0)).isEqualTo(Sources.NEVER);
            assertThat(Sources.haveParted(earlier, 0)).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"mmsi:240000123", "7f3a01c2"})
    void theNewestUpdateSaysWhatItsTrackProbablyContinues(String former) {
        boolean isIdentity = former.contains(":");
        long key = isIdentity ? Identity.keyOf(former) : TrackRows.parseId(former);
        run(30, now -> node.shards.get(0).updates.setFormerly(sail(0, 7, now), key, isIdentity));

        for (int wait : new int[] {0, 120}) {
            run(wait, _ -> {});
            assertThat(trail(7).orElseThrow().track().last().formerly(0)).isEqualTo(former);
        }
    }

    @Test
    void everyReadHasTheSameSpacedPointsThroughHandoffsSilencesLateReportsAndARestore() {
        var random = new Random(1);
        int[] shard = {0};
        run(400, now -> {
            switch (random.nextInt(8)) {
                case 0 -> sail(shard[0] ^= 1, 7, now);
                case 1 -> update(shard[0], 7, Status.LIVE, now, 23 + now * 1e-4, TrackRows.FLAG_COASTING);
                case 2 ->
                    node.shards
                            .get(shard[0])
                            .revisions
                            .add(
                                    sail(shard[0], 7, now),
                                    START + Math.max(0, now - random.nextInt(9)) * 1000L,
                                    Degrees.toE7(39),
                                    Degrees.toE7(23),
                                    8,
                                    0,
                                    Float.NaN);
                default -> sail(shard[0], 7, now);
            }
        });
        List<Point> whole = trail(7).orElseThrow().track().points();

        assertThat(IntStream.range(1, whole.size())
                        .mapToLong(i -> whole.get(i).time() - whole.get(i - 1).time()))
                .allMatch(gap -> gap >= 2_000 && gap <= 8_000);
        assertThat(playback(Bbox.WORLD, 0, 400, 1).tracks().getFirst().points()).isEqualTo(whole);
        for (long from = START; from < START + 370_000; from += 1_000) {
            var span = Range.closed(from, from + 25_000);
            assertThat(node.history
                            .trail(7, OptionalLong.of(from), OptionalLong.of(span.upperEndpoint()))
                            .join()
                            .orElseThrow()
                            .track()
                            .points())
                    .isEqualTo(whole.stream()
                            .filter(point -> span.contains(point.time()))
                            .toList());
        }
        try (OneNode old = node) {
            node = new OneNode(Retention.DEFAULT);
            node.commit(START + 3_600_000);
            old.copyTo(node);
        }
        assertThat(trail(7).orElseThrow().track().points()).isEqualTo(whole);
    }

    @ParameterizedTest
    @ValueSource(ints = {TrackRows.FLAG_HANDED_OVER, TrackRows.FLAG_COASTING})
    void aPointThatIsLeftOutDoesNotPutOffTheNextOfAShipAtRest(int flag) {
        int next = flag == TrackRows.FLAG_HANDED_OVER ? 1 : 0;
        run(2, now -> update(0, 7, Status.LIVE, now, 23, 0));
        run(1, now -> update(next, 7, Status.LIVE, 1, 23, flag));
        run(60, now -> {
            if (now % 10 == 0) {
                update(next, 7, Status.LIVE, now, 23, 0);
            }
        });

        assertThat(longestGap(trail(7).orElseThrow().track())).isLessThanOrEqualTo(20);
    }

    @Test
    void aTrailThatAnEarlierReleaseGaveStaysAsItWas() {
        OneNode.Shard shard = node.shards.get(0);
        shard.entry = ByteBuffer.wrap(new byte[] {4});
        run(11, now -> sail(0, 7, now));
        shard.entry = ByteBuffer.allocate(0);
        shard.restartFrom(shard.machine.checkpoint());
        run(170, now -> {});
        run(2, now -> sail(0, 7, now));

        assertThat(seconds(trail(7).orElseThrow().track())).containsExactly(0, 3, 6, 9, 10, 181);
    }

    @Test
    void reportsCountAlsoIfTheirTrackChangesShardBeforeItIsFirstShown() {
        for (int shard : new int[] {0, 1, 0}) {
            run(
                    1,
                    now -> node.shards
                            .get(shard)
                            .lineage
                            .add(update(shard, 7, Status.TENTATIVE, now, 23, 0), "radar", now));
            run(1, now -> node.shards.get(shard).released = new long[] {7});
        }
        run(1, now -> node.shards.get(1).lineage.add(sail(1, 7, now), "radar", now));

        for (int wait : new int[] {0, 120}) {
            run(wait, now -> {});
            assertThat(trail(7).orElseThrow().track().sensors())
                    .extracting(Contribution::reports)
                    .containsExactly(4);
            assertThat(playback(Bbox.WORLD, 0, 6, 1).shown().get(7L))
                    .containsExactly(new Period(START + 6_000, START + 6_000));
        }
    }

    @Test
    void aPlotThatWasNeverShownIsNotFoundThoughItChangedShardOrWasMerged() {
        OneNode.Shard shard = node.shards.get(0);
        run(1, now -> shard.lineage.add(update(0, 0xabcdef1, Status.TENTATIVE, now, 23, 0), "radar", now));
        run(1, now -> {
            shard.released = new long[] {0xabcdef1};
            int row = update(0, 0xabcdef2, Status.MERGED, now, 23, 0);
            shard.updates.setMergedInto(row, 9);
            shard.updates.setIdentity(row, Identity.mmsi(240_000_500), null);
        });
        Runnable check = () -> {
            assertThat(trail(0xabcdef1)).isEmpty();
            assertThat(departed("bcdef", Map.of(), 10)).isEmpty();
            assertThat(node.history
                            .tracksOf(List.of("mmsi:240000500"), OptionalLong.empty(), 10)
                            .join())
                    .isEmpty();
            assertThat(playback(Bbox.WORLD, 0, 200, 1).tracks()).isEmpty();
        };

        check.run();
        run(120, now -> {});
        check.run();
        try (OneNode old = node) {
            node = new OneNode(Retention.DEFAULT);
            node.commit(START + 3_600_000);
            old.copyTo(node);
        }
        check.run();
    }

    @Test
    void aSilentTrackCountsAllTheReportsOfOneThatIsMergedIntoIt() {
        OneNode.Shard shard = node.shards.get(0);
        run(1, now -> shard.lineage.add(sail(0, 7, now), "ais", now));
        run(200, now -> shard.lineage.add(sail(0, 8, now), "radar", now));
        run(1, now -> {
            shard.updates.setMergedInto(update(0, 8, Status.MERGED, 200, 23, 0), 7);
            sail(0, 7, 0);
        });

        assertThat(trail(7).orElseThrow().track().sensors())
                .extracting(Contribution::reports)
                .containsExactly(200, 1);
    }

    @Test
    void aTrailSaysWhatItLeavesOut() {
        run(1, now -> IntStream.rangeClosed(1, 102).forEach(id -> sail(0, id, now)));
        IntConsumer merge = id -> node.shards.get(0).updates.setMergedInto(update(0, id, Status.MERGED, 1, 23, 0), 1);
        run(1, _ -> IntStream.rangeClosed(2, 101).forEach(merge));
        assertThat(trail(1).orElseThrow().hasMore()).isFalse();
        run(1, _ -> merge.accept(102));
        assertThat(trail(1).orElseThrow().hasMore()).isTrue();
        assertThat(node.history
                        .trail(1, OptionalLong.of(0), OptionalLong.empty())
                        .join()
                        .orElseThrow()
                        .from())
                .isEqualTo(START - Duration.ofDays(1).toMillis());
    }

    @Test
    void theGapOfOverAThousandMergesEndsAtThePresent() {
        var first = node.shards.get(0).observations;
        first.rows().add("ais", 1, START, 390_000_000, 230_000_000);
        first.tracks().add(1);
        run(1, now -> IntStream.rangeClosed(1, 1_002).forEach(id -> sail(0, id, now)));
        run(
                1,
                _ -> IntStream.rangeClosed(2, 1_002)
                        .forEach(id ->
                                node.shards.get(0).updates.setMergedInto(update(0, id, Status.MERGED, 1, 23, 0), 1)));
        run(60, now -> sail(0, 1, now));
        var withNoEnd = new ObservationQuery(
                Cursor.before(0), Cursor.before(1L << 62), LongSet.of(1), Identity.NONE, "", Bbox.WORLD, 10);

        var page = node.history.observations(withNoEnd).join();

        assertThat(page.oldest()).isLessThanOrEqualTo(START);
        assertThat(page.gaps()).hasSize(2);
        assertThat(page.gaps().getLast().to()).isBetween(START + 60_000, START + 120_000);
    }

    @Test
    void aRestoredTrackKeepsItsNewestVersionWhicheverClustersClockStepsBack() {
        run(600, now -> IntStream.range(0, 12).forEach(id -> sail(0, id, now)));
        second = 100;
        run(100, now -> IntStream.range(0, 6).forEach(id -> sail(0, id, now)));
        try (OneNode old = node) {
            node = new OneNode(Retention.DEFAULT);
            node.commit(START + 3_600_000);
            old.copyTo(node);
        }

        for (long now : new long[] {START + 3_601_000, START + 3_000_000}) {
            node.commit(now);
            versions.forEach((id, version) ->
                    assertThat(trail(id).orElseThrow().track().version()).isEqualTo(version));
        }
    }

    /** Before 0.5.0 rows had no flag for having been shown, and a shard stored only the tracks that it had shown itself. */
    @ParameterizedTest
    @EnumSource(names = {"TENTATIVE", "LIVE"})
    void aTrackWhoseLastUpdatesAnOldReleaseDidNotStoreDoesNotGoBackInVersion(Status whenItLeft) {
        marksShown = false;
        run(3, now -> List.of(7, 8).forEach(id -> sail(0, id, now)));
        run(1, now -> node.shards.get(0).updates.markOnceLive(update(0, 7, whenItLeft, 2, 23, 0)));
        run(1, now -> update(1, 7, Status.TENTATIVE, 2, 23, 0));
        assertThat(versionById(7, OptionalLong.of(5))).isEmpty();
        run(1, now -> update(1, 7, Status.ENDED, 2, 23, 0));

        for (int wait : new int[] {0, 120}) {
            run(wait, now -> {});
            assertThat(versionById(7, OptionalLong.empty())).isEmpty();
            assertThat(versionById(8, OptionalLong.of(3)))
                    .as("a track that is still live")
                    .contains(3L);
            assertThat(playback(Bbox.WORLD, 0, 5, 1).tracks()).hasSize(2);
        }
        marksShown = true;
        run(1, now -> sail(0, 8, now));
        assertThat(versionById(8, OptionalLong.empty())).contains(4L);
    }

    @Test
    void theTrailOfAShipThatFallsSilentEndsWhereItWasLastReported() {
        run(12, now -> sail(0, 7, now));
        run(1, now -> update(0, 7, Status.LIVE, 11, 23.0011, TrackRows.FLAG_COASTING));
        run(1, now -> update(0, 7, Status.ENDED, 11, 23.0011, TrackRows.FLAG_COASTING));

        for (int wait : new int[] {0, 120}) {
            run(wait, now -> {});
            assertThat(seconds(trail(7).orElseThrow().track())).containsExactly(0, 3, 6, 9, 11);
        }
    }

    @Test
    void revisionsFillAGapAndReplaceThePointsNearThem() {
        run(51, now -> sail(0, 7, now));
        run(19, now -> {});
        run(2, now -> {
            int row = sail(0, 7, now);
            int unseen = update(0, 8, Status.TENTATIVE, 65, 24, TrackRows.FLAG_WAS_SHOWN);
            for (int at : new int[] {47, 55, 59, 63}) {
                for (int revised : new int[] {row, unseen}) {
                    node.shards.get(0).revisions.add(revised, START + at * 1000L, now * 10_000_000, 0, 0, 5, Float.NaN);
                }
            }
        });

        for (int wait : new int[] {0, 120}) {
            run(wait, now -> {});
            Chunk track = trail(7).orElseThrow().track();
            assertThat(seconds(track)).endsWith(42, 47, 50, 55, 59, 63, 70);
            assertThat(track.points())
                    .filteredOn(point -> point.latE6() == 71_000_000)
                    .hasSize(4);
            assertThat(seconds(trail(8).orElseThrow().track())).containsExactly(47, 55, 59, 63);
        }
    }

    @Test
    void aMinuteIsStoredOnlyAfterTheWatermarkAndTakesLateUpdatesUntilThen() {
        run(89, now -> {});
        run(1, now -> sail(0, 7, 59));
        assertThat(points(playback(Bbox.WORLD, 0, 60, 1_000))).isEqualTo(1);
        assertThat(node.shards.get(0).store.entries.keySet())
                .noneMatch(key -> Keys.era(key) == Keys.eraOfMinute(Minute.of(START)));
        run(30, now -> {});
        assertThat(node.shards.get(0).store.entries.keySet())
                .anyMatch(key -> Keys.era(key) == Keys.eraOfMinute(Minute.of(START)));
        assertThat(seconds(trail(7).orElseThrow().track())).containsExactly(59);
    }

    @Test
    void readersAndCheckpointsHaveTheCommitsThatWereHeldBack() {
        OneNode.Shard shard = node.shards.get(0);
        sail(0, 7, 0);
        node.commit(START);
        sail(0, 7, 1);
        node.commit(START + 25);
        assertThat(trail(7).orElseThrow().track().version()).isEqualTo(2);

        sail(0, 7, 2);
        node.commit(START + 50);
        shard.restartFrom(shard.machine.checkpoint());
        assertThat(trail(7).orElseThrow().track().version()).isEqualTo(3);
    }

    @Test
    void theEpochThatFollowsAVouchOutlivesACheckpointAndTheStore() {
        OneNode.Shard shard = node.shards.get(0);
        shard.epoch = 3_210_000_000_001L;
        run(1, now -> sail(0, 7, 0));
        shard.restartFrom(shard.machine.checkpoint());
        assertThat(trail(7).orElseThrow().track().epoch()).isEqualTo(shard.epoch);
        run(120, now -> {});
        assertThat(trail(7).orElseThrow().track().epoch()).isEqualTo(shard.epoch);
    }

    @Test
    void playbackHasAnEmergencyThatWasOverBeforeItsEnd() {
        run(300, now -> {
            int row = sail(0, 7, now);
            node.shards
                    .get(0)
                    .updates
                    .setCondition(
                            row,
                            Condition.with(
                                    Condition.NONE, now >= 70 && now < 190 ? Emergency.DISTRESS : Emergency.NONE));
        });

        assertThat(playback(Bbox.WORLD, 0, 300, 1_000).distress())
                .isEqualTo(Map.of(7L, List.of(new Distress(Emergency.DISTRESS, START + 70_000, START + 189_999))));
    }

    @Test
    void observationsLastAsLongAsWhatFullGrownTrailsLeaveThem() {
        var retention = new Retention(Duration.ofSeconds(1), 10_000);

        assertThat(retention.observationsLastMs(0, 0)).isEqualTo(1_000);
        assertThat(retention.observationsLastMs(100, 2)).isEqualTo(80);
        assertThat(retention.observationsLastMs(100, 50)).isEqualTo(25);
    }

    @Test
    void aShipAtAnchorIsThinnedAndPredictionsAreLeftOut() {
        run(60, now -> update(0, 7, Status.LIVE, now, 23, 0));
        run(60, now -> update(0, 7, Status.LIVE, now, 24, TrackRows.FLAG_COASTING));
        assertThat(seconds(trail(7).orElseThrow().track())).containsExactly(0, 20, 40, 59);
    }

    @Test
    void aTrailGoesOnWhileItsTrackIsUnconfirmed() {
        run(60, now -> update(0, 7, Status.TENTATIVE, now, 23, TrackRows.FLAG_UNCONFIRMED));
        run(60, now -> update(0, 7, Status.TENTATIVE, now, 24, 0));
        assertThat(seconds(trail(7).orElseThrow().track())).containsExactly(0, 20, 40, 59);
    }

    @Test
    void aSurvivorInheritsTheTrailsOfAChainOfMergesWithoutZigzag() {
        run(900, now -> {
            live(0, 1, now, 0, 200, 2);
            live(1, 2, now, 190, 500, 3);
            live(0, 3, now, 495, 900, 0);
        });
        Trail trail = trail(3).orElseThrow();
        assertThat(trail.mergedFrom()).containsExactly(2L, 1L);
        assertThat(seconds(trail.track())).startsWith(0).endsWith(899).doesNotContain(499);
        // Only where two trails meet is a point left out for coming a second after another.
        int[] times = seconds(trail.track());
        assertThat(IntStream.range(1, times.length).map(i -> times[i] - times[i - 1]))
                .allMatch(gap -> gap >= 2 && gap <= 4)
                .filteredOn(gap -> gap == 4)
                .hasSizeLessThanOrEqualTo(2);
        TrackRows first = trail(1).orElseThrow().track().last();
        assertThat(first.status(0)).isEqualTo(Status.MERGED);
        assertThat(first.mergedInto(0)).isEqualTo(2);
    }

    @Test
    void aTrackThatEndedLongAfterItsLastReportIsFoundHoursLaterButClutterIsNot() {
        run(30, now -> sail(0, 7, now));
        run(1, now -> update(0, 8, Status.TENTATIVE, now, 23, 0));
        run(600, now -> {});
        run(1, now -> List.of(7, 8).forEach(id -> update(0, id, Status.ENDED, 29, 23, 0)));
        run(3 * 3600, now -> {});
        Chunk track = trail(7).orElseThrow().track();
        assertThat(track.last().status(0)).isEqualTo(Status.ENDED);
        assertThat(seconds(track)).startsWith(0).endsWith(29);
        assertThat(trail(8)).isEmpty();
    }

    @Test
    void aTrackThatChangesShardWhileHiddenHasItsEnd() {
        run(3, now -> sail(0, 7, now));
        run(1, now -> update(0, 7, Status.TENTATIVE, 2, 23, 0));
        run(1, now -> update(1, 7, Status.TENTATIVE, 2, 23, 0));
        assertThat(trail(7).orElseThrow().track().version()).isEqualTo(5);
        run(1, now -> update(1, 7, Status.ENDED, 2, 23, 0));
        assertThat(trail(7).orElseThrow().track().version()).isEqualTo(6);
    }

    @Test
    void aVersionDoesNotGoBackWhileOneShardHasStoredItsMinuteAndAnotherHasNot() {
        run(1, now -> IntStream.range(0, 900).forEach(id -> sail(0, id, now)));
        run(1, now -> sail(1, 7, now));
        run(120, now -> assertThat(trail(7).orElseThrow().track().version()).isEqualTo(2));
    }

    @Test
    void aVersionDoesNotGoBackWhenOneShardHasDroppedItsPastAndAnotherHasNot() {
        replaceNode(new Retention(Duration.ofHours(1), Long.MAX_VALUE));
        run(1, now -> sail(0, 7, now));
        run(1, now -> update(1, 7, Status.ENDED, now, 23, 0));
        run(74 * 60, now -> {});
        OneNode.Shard ahead = node.shards.get(1);
        ahead.commit(START + 75 * 60_000);
        ahead.commit(START + 76 * 60_000);
        ahead.restartFrom(ahead.machine.checkpoint());

        assertThat(trail(7)).isEmpty();
    }

    @Test
    void anEndedTrackIsFoundByEachIdentityThatItHadAndItsPointsSayWhichItHadThen() {
        OneNode.Shard shard = node.shards.get(0);
        run(90, now -> {
            IntStream.range(100, 400).forEach(id -> sail(0, id, now));
            String identity = now < 30 ? "uas:one" : "mmsi:240000123";
            int row = sail(0, 7, now);
            if (now >= 10) {
                shard.updates.setIdentity(row, Identity.keyOf(identity), now < 30 ? identity : null);
            }
        });
        shard.restartFrom(shard.machine.checkpoint());
        run(1, now -> update(1, 7, Status.ENDED, 89, 23, 0));

        for (int wait : List.of(1, 3600)) {
            run(wait, now -> {});
            for (String identity : List.of("uas:one", "mmsi:240000123")) {
                assertThat(node.history
                                .tracksOf(List.of(identity), OptionalLong.empty(), 10)
                                .join())
                        .extracting(Chunk::id, Chunk::version)
                        .containsExactly(tuple(7L, 91L));
            }
            assertThat(node.history.tracksOf(List.of(), OptionalLong.of(7), 10).join())
                    .extracting(Chunk::version)
                    .containsExactly(91L);
            assertThat(node.history
                            .tracksOf(List.of("uas:other"), OptionalLong.empty(), 10)
                            .join())
                    .isEmpty();
            assertThat(trail(7).orElseThrow().track().points()).allSatisfy(point -> {
                long at = (point.time() - START) / 1000;
                assertThat(point.identity()).isEqualTo(at < 10 ? null : at < 30 ? "uas:one" : "mmsi:240000123");
            });
            assertThat(node.history
                            .playback(Bbox.WORLD, List.of("uas:one"), 0, START * 2, 1)
                            .join()
                            .tracks())
                    .singleElement()
                    .satisfies(track -> assertThat(seconds(track)).containsExactly(12, 15, 18, 21, 24, 27));
        }
    }

    @Test
    void tracksThatHaveEndedMatchAPartOfAnIdentityANameOrALabel() {
        for (Status status : List.of(Status.LIVE, Status.ENDED)) {
            run(
                    1,
                    now -> IntStream.range(0, 300).forEach(ship -> {
                        int row = update(ship % 2, 0xabcdef000L + ship, status, now, 23, 0);
                        node.shards.get(ship % 2).updates.setIdentity(row, Identity.mmsi(240_000_500 + ship), null);
                    }));
        }

        for (int wait : List.of(1, 3600)) {
            run(wait, now -> {});
            assertThat(departed("2400005", Map.of(), 1_000)).hasSize(100);
            assertThat(departed("24000", Map.of(), 1_000)).hasSize(300);
            assertThat(departed("0000511", Map.of(), 1_000)).containsExactly(0xabcdef00bL);
            assertThat(departed("cdef00b", Map.of(), 1_000)).containsExactly(0xabcdef00bL);
            assertThat(departed("star", Map.of("mmsi:240000501", Match.PART, "mmsi:240000502", Match.WHOLE), 1))
                    .containsExactly(0xabcdef002L);
        }
    }

    @Test
    void aSearchThatStopsEarlySaysHowFarBackItLooked() {
        run(
                1,
                now -> IntStream.range(0, 5)
                        .forEach(id -> update(0, id, Status.ENDED, now, 23, TrackRows.FLAG_WAS_SHOWN)));
        run(900, now -> {});
        assertThat(node.history.departed("x", Map.of(), 1).join().searchedFrom())
                .isZero();

        run(
                1,
                now -> IntStream.range(5, 20_005)
                        .forEach(id -> update(0, id, Status.ENDED, now, 23, TrackRows.FLAG_WAS_SHOWN)));
        run(200, now -> {});
        assertThat(node.history.departed("x", Map.of(), 1).join().searchedFrom())
                .isEqualTo(START + 900_000);
    }

    @Test
    void playbackHasWhatWasThereAtBothEndsOfTheSpan() {
        run(900, now -> {
            if (now % 360 == 0) {
                sail(0, 1, now);
            }
            if (now <= 500) {
                update(1, 2, now < 500 ? Status.LIVE : Status.ENDED, now, 23, 0);
            }
            if (now % 30 == 0) {
                sail(now / 30 % 2, 3, now);
            }
            if (now > 640) {
                sail(0, 4, now);
            }
        });

        assertThat(playback(Bbox.WORLD, 550, 620, 1_000).tracks())
                .extracting(Chunk::id, track -> Ints.asList(seconds(track)))
                .containsExactlyInAnyOrder(tuple(1L, List.of(360, 720)), tuple(3L, List.of(540, 570, 600, 630)));
    }

    @Test
    void aTrackThatLeavesAndComesBackWithinAMinuteStillHasItsEnd() {
        run(3, now -> {
            sail(now % 2, 7, now);
            node.shards.get(now % 2).released = now < 2 ? new long[] {7} : new long[0];
        });
        run(300, now -> {});
        run(1, now -> update(0, 7, Status.ENDED, 2, 23, 0));
        assertThat(trail(7).orElseThrow().track().last().status(0)).isEqualTo(Status.ENDED);
    }

    @Test
    void aTrackListsAllItsSensorsThroughARestartAndLongAfterItsEnd() {
        OneNode.Shard shard = node.shards.get(0);
        run(10, now -> {
            int row = sail(0, 7, now);
            shard.lineage.add(row, now < 3 ? "ais" : "radar", now);
            IntStream.range(0, 2).forEach(each -> shard.lineage.add(row, "camera-" + now + each, now));
        });
        shard.restartFrom(shard.machine.checkpoint());
        run(1, now -> node.shards.get(1).lineage.add(sail(1, 7, now), "radar", now));
        run(1, now -> update(1, 7, Status.ENDED, 10, 23, 0));
        run(2 * 3600, now -> {});

        assertThat(trail(7).orElseThrow().track().sensors())
                .hasSize(22)
                .startsWith(new Contribution("radar", 8, START + 10_000), new Contribution("ais", 3, START + 2_000));
    }

    @Test
    void aTrackListsTheSensorsThatFedItBeforeItWasShown() {
        OneNode.Shard shard = node.shards.get(0);
        run(2, now -> shard.lineage.add(update(0, 7, Status.TENTATIVE, 0, 23, 0), "ais", now));
        shard.restartFrom(shard.machine.checkpoint());
        run(100, now -> {});
        run(1, now -> sail(0, 7, now));

        assertThat(trail(7).orElseThrow().track().sensors()).containsExactly(new Contribution("ais", 2, START + 1_000));
    }

    @Test
    void playbackKeepsToTheBoxTheSpanAndTheStep() {
        run(
                400,
                now -> IntStream.range(0, 600)
                        .forEach(id -> update(id % 2, id, Status.LIVE, now, 179.9 - id * 0.5, 0)));
        Playback playback = playback(Bbox.ofDegrees(178.5, 30, -119, 40), 100, 380, 60_000);
        assertThat(playback.tracks()).extracting(Chunk::id).containsExactlyInAnyOrder(0L, 1L, 2L, 598L, 599L);
        assertThat(playback.tracks())
                .allSatisfy(track -> assertThat(seconds(track)).containsExactly(80, 100, 120, 180, 240, 300, 360, 399));
        assertThat(playback.newest()).isEqualTo(START + 399_000);
    }

    @Test
    void aLargePlaybackComesInPagesThatLoseAndRepeatNothing() {
        run(420, now -> IntStream.range(0, 2_000).forEach(id -> sail(id % 20 == 0 ? 1 : 0, id, now)));
        var pages = new ArrayList<Playback>();
        long pointsWithinPages = 0;
        for (long from = START; from <= START + 420_000; from = pages.getLast().coveredTo() + 1) {
            pages.add(node.history
                    .playback(Bbox.WORLD, List.of(), from, START + 420_000, 1_000)
                    .join());
            var span = Range.closed(from, pages.getLast().coveredTo());
            pointsWithinPages += pages.getLast().tracks().stream()
                    .flatMap(track -> track.points().stream())
                    .filter(point -> span.contains(point.time()))
                    .count();
        }
        assertThat(pages).hasSizeGreaterThan(1);
        assertThat(pointsWithinPages)
                .isEqualTo(2_000L * trail(0).orElseThrow().track().points().size());
    }

    @Test
    void aRestartFromAnyCheckpointWritesTheSameStore() {
        OneNode.Shard shard = node.shards.get(0);
        var checkpoints = new IdentityHashMap<byte[], Map<byte[], byte[]>>();
        run(300, now -> {
            IntStream.range(0, 500).forEach(id -> live(0, id, now, id % 100, 150 + id / 4, id + 1));
            if (now % 33 == 0) {
                checkpoints.put(shard.machine.checkpoint(), new TreeMap<>(shard.store.entries));
            }
        });
        List<String> expected = dump(shard.store);
        long expectedBytes = node.history.bytes();
        checkpoints.forEach((checkpoint, entriesThen) -> {
            for (boolean laterWritesSurvive : List.of(true, false)) {
                if (!laterWritesSurvive) {
                    shard.store.entries.clear();
                    shard.store.entries.putAll(entriesThen);
                }
                shard.restartFrom(checkpoint);
                shard.replay();
                assertThat(dump(shard.store)).isEqualTo(expected);
                assertThat(node.history.bytes()).isEqualTo(expectedBytes);
            }
        });
    }

    @Test
    void aReplicaThatIsBehindDoesNotAnswer() {
        byte[] early = node.shards.get(0).machine.checkpoint();
        run(5, now -> sail(0, 7, now));
        node.shards.get(0).restartFrom(early);
        assertThatThrownBy(() -> trail(7)).cause().isInstanceOf(IOException.class);
    }

    @Test
    void dropsWhatIsPastItsAge() {
        replaceNode(new Retention(Duration.ofHours(1), Long.MAX_VALUE));
        run(3 * 3600 + 1, now -> sail(0, 7, now));
        Playback all = playback(Bbox.WORLD, 0, second, 1_000);
        assertThat(all.oldest()).isEqualTo(START + Duration.ofHours(2).toMillis());
        assertThat(seconds(all.tracks().getFirst())).startsWith(2 * 3600);
    }

    @Test
    void theBudgetIsSharedSoThatAllShardsReachEquallyFarBack() {
        replaceNode(new Retention(Duration.ofDays(1), 300_000));
        run(4 * 3600 + 300, now -> IntStream.range(0, 10).forEach(id -> sail(id == 0 ? 1 : 0, id, now)));
        assertThat(node.shards.stream()
                        .mapToLong(shard -> shard.store.bytesOnDisk())
                        .sum())
                .isBetween(200_000L, 310_000L);
        Playback all = playback(Bbox.WORLD, 0, second, 1_000);
        assertThat(all.tracks())
                .hasSize(10)
                .allSatisfy(
                        track -> assertThat(track.points().getFirst().time()).isEqualTo(all.oldest()));
    }

    private List<Long> departed(String text, Map<String, Match> named, int limit) {
        return node.history.departed(text, named, limit).join().tracks().stream()
                .map(Chunk::id)
                .toList();
    }

    private void replaceNode(Retention retention) {
        node.close();
        node = new OneNode(retention);
    }

    /** Commits once a second. */
    private void run(int seconds, IntConsumer eachSecond) {
        for (int end = second + seconds; second < end; second++) {
            eachSecond.accept(second);
            node.commit(START + second * 1000L);
        }
    }

    private void live(int shard, long id, int now, int born, int mergedAt, long into) {
        if (now >= born && now < mergedAt) {
            sail(shard, id, now);
        } else if (now == mergedAt) {
            node.shards.get(shard).updates.setMergedInto(update(shard, id, Status.MERGED, now, 23, 0), into);
        }
    }

    /** East at a ten-thousandth of a degree a second. */
    private int sail(int shard, long id, int at) {
        return update(shard, id, Status.LIVE, at, 23 + at * 1e-4, 0);
    }

    private void handOver(int shard, long id, int at) {
        update(shard, id, Status.LIVE, at, 23 + at * 1e-4, TrackRows.FLAG_HANDED_OVER);
    }

    private int update(int shard, long id, Status status, int at, double lon, int flags) {
        TrackRows rows = node.shards.get(shard).updates;
        int row = rows.add(id);
        if (status == Status.LIVE) {
            shown.add(id);
        }
        flags |= marksShown && shown.contains(id) ? TrackRows.FLAG_WAS_SHOWN : 0;
        rows.setHead(row, versions.merge(id, 1L, Long::sum), status, Kind.VESSEL, flags);
        rows.setPosition(row, START + at * 1000L, Degrees.toE7(39), Degrees.toE7(lon), 5, Float.NaN);
        rows.setVelocity(row, 8.6f, 0);
        return row;
    }

    private Optional<Trail> trail(long id) {
        return node.history
                .trail(id, OptionalLong.empty(), OptionalLong.empty())
                .join();
    }

    private Optional<Long> versionById(long id, OptionalLong inPicture) {
        return node.history
                .currentTrail(
                        id,
                        OptionalLong.empty(),
                        OptionalLong.empty(),
                        () -> CompletableFuture.completedFuture(inPicture))
                .join()
                .map(trail -> trail.track().version());
    }

    private Playback playback(Bbox box, int fromSecond, int toSecond, long stepMs) {
        return node.history
                .playback(box, List.of(), START + fromSecond * 1000L, START + toSecond * 1000L, stepMs)
                .join();
    }

    private static int points(Playback playback) {
        return playback.tracks().stream()
                .mapToInt(track -> track.points().size())
                .sum();
    }

    private static int[] seconds(Chunk track) {
        return track.points().stream()
                .mapToInt(point -> (int) (point.time() - START) / 1000)
                .toArray();
    }

    private static int longestGap(Chunk track) {
        int[] times = seconds(track);
        return IntStream.range(1, times.length)
                .map(i -> times[i] - times[i - 1])
                .max()
                .orElseThrow();
    }

    private static List<String> dump(MemoryStore store) {
        return store.entries.entrySet().stream()
                .map(entry -> HexFormat.of().formatHex(entry.getKey()) + "=" + Arrays.hashCode(entry.getValue()))
                .toList();
    }
}
