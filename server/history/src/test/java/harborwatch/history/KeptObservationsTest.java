package harborwatch.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import harborwatch.history.gaps.Gaps;
import harborwatch.history.gaps.Period;
import harborwatch.history.observations.CopiedObservations;
import harborwatch.history.observations.Cursor;
import harborwatch.history.observations.ObservationPage;
import harborwatch.history.observations.ObservationQuery;
import harborwatch.model.Bbox;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackedObservations;
import harborwatch.stream.segment.SegmentEncoder;
import harborwatch.testing.KnownBug;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What is saved stays until its turn to expire, and no reply claims a time that it lacks. */
final class KeptObservationsTest {
    private static final long START = 1_799_100_000_000L;
    private static final long NONE = Long.MIN_VALUE;
    /** Room for about a quarter of an hour. */
    private static final Retention TIGHT = new Retention(Duration.ofDays(7), 18_000);

    private OneNode node = new OneNode(Retention.DEFAULT);
    private long now = START;
    private long wrongByMs;
    /** By sequence number, or {@link #NONE} if the clocks were wrong. */
    private final LongArrayList times = new LongArrayList();

    @AfterEach
    void stop() {
        node.close();
    }

    @ParameterizedTest
    @CsvSource({
        "-3600, 10", "-600, 10", "-200, 70", "-40, 10", "-691200, 10", "-691200, 400",
        "100, 10", "600, 10", "3600, 70", "691200, 10", "691200, 400", "691200, 1500"
    })
    void theBudgetTakesTheOldestFirstWhateverTheClocksHaveDone(long stepS, int forS) {
        replaceNode(TIGHT);
        report(1_800);
        int usual = seqs(readAll()).size();
        wrongByMs = stepS * 1_000;
        report(forS);
        wrongByMs = 0;
        for (int round = 0; round < 90; round++) {
            report(20);
            if (round % 7 == 0) {
                node.shards.forEach(shard -> shard.restartFrom(shard.machine.checkpoint()));
            }
            ObservationPage page = readAll();
            assertThat(Sets.difference(rightlyDatedFrom(page.oldest()), seqs(page)))
                    .as("claimed, but absent")
                    .isEmpty();
            Set<Long> newest = LongStream.range(times.size() - usual / 2, times.size())
                    .filter(seq -> times.getLong((int) seq) != NONE)
                    .boxed()
                    .collect(Collectors.toSet());
            assertThat(Sets.difference(newest, seqs(page)))
                    .as("new, but absent")
                    .isEmpty();
            assertThat(node.history.bytes()).isLessThan(TIGHT.maxBytes() * 5 / 4);
        }
    }

    @Test
    void aShardThatIsWipedNamesAGapThoughNoOtherRemembersIt() {
        report(100);
        Map<Integer, Long> noted = node.history.workersTimes();
        node.history.consult(shard -> noted.getOrDefault(shard, Long.MAX_VALUE), CopiedObservations.NONE);
        wrongByMs = -3_600_000;
        report(5);
        wrongByMs = 0;
        report(100);
        node.shards.forEach(shard -> shard.restartFrom(shard.machine.checkpoint()));
        assertThat(node.history.outages()).isEmpty();

        long lastLost = now;
        node.shards.set(0, node.new Shard(0));
        report(100);
        for (int restarts = 0; restarts < 2; restarts++) {
            assertThat(Period.union(readAll().gaps().stream()))
                    .singleElement()
                    .matches(gap -> gap.encloses(new Period(START, lastLost - 1_000)) && gap.to() < lastLost + 2_000);
            node.shards.forEach(shard -> shard.restartFrom(shard.machine.checkpoint()));
        }
    }

    @Test
    void whatAFastClockDatedExpiresByAgeAndHidesNothingAfterwards() {
        replaceNode(new Retention(Duration.ofHours(1), Long.MAX_VALUE));
        wrongByMs = 86_400_000;
        report(5_400);
        wrongByMs = 0;
        report(70);
        assertThat(seqs(readAll())).containsAll(rightlyDatedFrom(0));
        assertThat(readAll().oldest()).isLessThanOrEqualTo(now - 70_000);

        report(4_600);
        assertThat(seqs(readAll())).isEqualTo(rightlyDatedFrom(readAll().oldest()));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aReplicaThatHasLostASegmentKnowsItAtItsStartAndAnswersNothingWithoutIt(int lost) {
        report(200);
        OneNode.Shard shard = node.shards.getFirst();
        byte[] checkpoint = shard.machine.checkpoint();
        shard.restartFrom(checkpoint);
        assertThat(shard.store.isDamaged).isFalse();

        List<byte[]> headers = shard.store.entries.keySet().stream()
                .filter(key -> key[0] == 0 && key[Long.BYTES] == 0)
                .toList();
        assertThat(headers).hasSize(3);
        shard.store
                .entries
                .keySet()
                .removeIf(key -> Arrays.mismatch(key, headers.get(lost)) < 0
                        || Arrays.mismatch(key, headers.get(lost)) == Long.BYTES);
        shard.restartFrom(checkpoint);

        assertThat(shard.store.isDamaged).isTrue();
        assertThatThrownBy(this::readAll).hasMessageContaining("no replica of shard 0");
    }

    @Test
    void aLaneThatGoesMissingLaterFailsAReadAndABackup() {
        report(100);
        OneNode.Shard shard = node.shards.getFirst();
        BackupItem first = node.backups.list().join().items().getFirst();
        shard.store.entries.keySet().removeIf(key -> key[0] == 0 && key[Long.BYTES] == 9);

        assertThatThrownBy(this::readAll).hasMessageContaining("no replica of shard 0");
        assertThatThrownBy(() -> node.backups.read(first, 0).join()).hasMessageContaining("no replica of shard 0");
        assertThat(shard.store.isDamaged).isTrue();
    }

    @Test
    void whatExpiredAfterTheCheckpointIsNoDamage() {
        replaceNode(TIGHT);
        report(1_200);
        OneNode.Shard shard = node.shards.getFirst();
        byte[] checkpoint = shard.machine.checkpoint();
        report(1_200);
        shard.restartFrom(checkpoint);
        shard.replay();

        ObservationPage page = readAll();
        assertThat(shard.store.isDamaged).isFalse();
        assertThat(seqs(page)).hasSizeGreaterThan(1_000).isEqualTo(rightlyDatedFrom(page.oldest()));
    }

    @Test
    void aRestoreKeepsSegmentsThatDifferOnlyInWhatTheyHold() {
        report(1);
        List<BackupItem> twins = node.backups.list().join().items();
        List<byte[]> contents = twins.stream().map(this::contentOf).toList();
        assertThat(contents).hasSize(2).extracting(content -> content.length).containsOnly(contents.getFirst().length);

        replaceNode(Retention.DEFAULT);
        node.commit(now);
        // Under one id, both go to one shard.
        contents.forEach(content ->
                node.backups.restore(twins.getFirst().id(), content, 0, 0).join());

        assertThat(seqs(readAll())).containsOnly(0L, 1L);
    }

    @Test
    void aRestoredClusterGivesAllThatItHasAndReportsEachGapAlsoToItsOwnBackup() {
        report(300);
        var hole = new Period(START + 100_000, START + 120_000);
        var trailHole = new Period(START + 60_000, START + 119_999);
        node.backups
                .restoreGaps(new Gaps(List.of(hole), List.of(trailHole)), now)
                .join();
        node.shards.forEach(shard -> shard.restartFrom(shard.machine.checkpoint()));

        ObservationPage page = readAll();
        assertThat(seqs(page)).hasSize(times.size());
        assertThat(page.oldest()).isEqualTo(hole.to() + 1);
        assertThat(page.gaps()).containsExactly(Period.before(START), hole);
        assertThat(node.backups.list().join().gaps()).isEqualTo(new Gaps(List.of(hole), List.of(trailHole)));
    }

    @Test
    void aRestoredClusterReportsTheTimeSinceItsBackup() {
        report(10);
        long backupMs = now;
        now += 50_000;
        node.commit(now);
        node.backups.restoreGaps(Gaps.NONE, backupMs).join();

        assertThat(readAll().gaps()).anyMatch(gap -> gap.encloses(new Period(backupMs + 1, now - 1)));
        assertThat(readAll().oldest()).isEqualTo(START);
    }

    @Test
    void aLaterVersionOfAnItemHoldsAllOfAnEarlierOneUnlessItsShardLostRecords() {
        OneNode.Shard shard = node.shards.getFirst();
        sail(10);
        byte[] checkpoint = shard.machine.checkpoint();
        List<byte[]> early = contentsOfFirstShard();
        sail(15);
        List<byte[]> backedUp = contentsOfFirstShard();

        shard.log.subList(10, 25).clear();
        shard.restartFrom(checkpoint);
        shard.encoder = new SegmentEncoder();
        sail(20);
        List<byte[]> rewound = contentsOfFirstShard();

        List<BackupItem> items = node.backups.list().join().items();
        for (boolean isSegment : new boolean[] {true, false}) {
            BackupItem item = isSegment ? items.getFirst() : items.getLast();
            int at = isSegment ? 0 : 1;
            List<byte[]> last = List.of(isSegment ? rewound.getFirst() : rewound.getLast());
            assertThat(ItemVersions.holdsAll(item, List.of(backedUp.get(at)), List.of(early.get(at))))
                    .isTrue();
            assertThat(ItemVersions.holdsAll(item, last, List.of(early.get(at))))
                    .isTrue();
            assertThat(ItemVersions.holdsAll(item, last, List.of(backedUp.get(at))))
                    .isFalse();
        }
    }

    private List<byte[]> contentsOfFirstShard() {
        return node.backups.list().join().items().stream().map(this::contentOf).toList();
    }

    private byte[] contentOf(BackupItem item) {
        return node.backups.read(item, 0).join();
    }

    /** One fast ship on the first shard. */
    private void sail(int seconds) {
        for (int second = 0; second < seconds; second++, now += 1_000) {
            observe(node.shards.getFirst());
            TrackRows rows = node.shards.getFirst().updates;
            int row = rows.add(5);
            rows.setHead(row, times.size(), Status.LIVE, Kind.VESSEL, TrackRows.FLAG_WAS_SHOWN);
            rows.setPosition(row, now, 390_000_000, 230_000_000 + 2_000 * times.size(), 5, Float.NaN);
            node.commit(now);
        }
    }

    @Test
    @KnownBug("rewound-shard-names-no-gap")
    void aShardWhoseCopiesAllGoBackNamesAGapThoughNoOtherRemembersIt() {
        report(100);
        Map<Integer, Long> noted = node.history.workersTimes();
        node.history.consult(shard -> noted.getOrDefault(shard, Long.MAX_VALUE), CopiedObservations.NONE);
        var old = List.copyOf(node.shards.getFirst().log);
        long firstLost = now;
        report(100);
        long lastLost = now - 1_000;

        node.shards.set(0, node.new Shard(0));
        node.shards.getFirst().log.addAll(old);
        node.shards.getFirst().replay();
        report(100);

        assertThat(readAll().gaps()).anyMatch(gap -> gap.encloses(new Period(firstLost, lastLost)));
    }

    /** One observation a second on each shard, whose segments last a minute. */
    private void report(int seconds) {
        for (int second = 0; second < seconds; second++, now += 1_000) {
            for (OneNode.Shard shard : node.shards) {
                if ((now - START) % 60_000 == 0) {
                    shard.encoder = new SegmentEncoder();
                }
                observe(shard);
            }
            node.commit(now + wrongByMs);
        }
    }

    private void observe(OneNode.Shard shard) {
        TrackedObservations batch = shard.observations;
        batch.rows().add("ais", times.size(), now + wrongByMs, 390_000_000, 230_000_000);
        batch.tracks().add(5);
        times.add(wrongByMs == 0 ? now : NONE);
    }

    private void replaceNode(Retention retention) {
        node.close();
        node = new OneNode(retention);
    }

    private ObservationPage readAll() {
        return node.history
                .observations(new ObservationQuery(
                        Cursor.before(0),
                        Cursor.before(2 * START),
                        LongSet.of(),
                        Identity.NONE,
                        "",
                        Bbox.WORLD,
                        50_000))
                .join();
    }

    private static Set<Long> seqs(ObservationPage page) {
        return Arrays.stream(page.found().rows().seq, 0, page.found().size())
                .boxed()
                .collect(Collectors.toSet());
    }

    private Set<Long> rightlyDatedFrom(long time) {
        return LongStream.range(0, times.size())
                .filter(seq -> times.getLong((int) seq) >= time)
                .boxed()
                .collect(Collectors.toSet());
    }
}
