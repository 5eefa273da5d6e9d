package harborwatch.stream.commit;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Observations;
import harborwatch.stream.commit.IdSet.Group;
import harborwatch.stream.commit.IdSet.Match;
import java.util.Collections;
import java.util.HashMap;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class IdSetTest {
    private static final Group GROUP = new Group(1, 7, "radar");

    @Test
    void agreesWithAPlainMapThroughMergesAndEncoding() {
        var random = new Random(1);
        var plain = new HashMap<Long, Integer>();
        var committed = new IdSet();
        for (int record = 0; record < 200; record++) {
            var ids = new IdSet();
            for (int row = 0; row < 100; row++) {
                long seq = random.nextBoolean() ? 100L * record + row : random.nextInt(25_000);
                int fingerprint = 1 + random.nextInt(2);
                Integer saved = plain.putIfAbsent(seq, fingerprint);
                assertThat(ids.find(GROUP, seq, fingerprint, new IdSet[] {committed}))
                        .isEqualTo(saved == null ? Match.NEW : saved == fingerprint ? Match.REPEAT : Match.REUSED);
                if (saved == null) {
                    ids.add(GROUP, seq, fingerprint);
                }
            }
            committed.addAll(IdSet.read(new ByteReader(encoded(ids))));
            assertThat(committed.highestSeqs().applyAsLong("radar")).isEqualTo(Collections.max(plain.keySet()));
            assertThat(committed.highestSeqs().applyAsLong("other")).isNegative();
        }
    }

    @Test
    void arraysThatAreUsedAgainKeepNoOldIdsAndSpareASnapshot() {
        var committed = new IdSet();
        Consumer<Consumer<IdSet>> snapshot = committed.snapshot();
        snapshot.accept(_ -> {});
        for (long slice = 0; slice < 40; slice++) {
            var group = new Group(1, slice, "radar");
            var record = new IdSet();
            record.add(group, 100 * slice, (int) slice + 1);
            committed.addAll(record);
            committed.expire(8_192 * slice, 8_192 * (slice + 1));
            assertThat(committed.find(group, 100 * slice, (int) slice + 1)).isEqualTo(Match.REPEAT);
            assertThat(new IdSet().addGroup(committed, group)).isOne();
            snapshot = slice == 20 ? committed.snapshot() : snapshot;
        }
        snapshot.accept(ids ->
                assertThat(ids.find(new Group(1, 18, "radar"), 1_800, 19)).isEqualTo(Match.REPEAT));
    }

    @Test
    void idsDoNotMultiplyAsACellGoesToAndFro() {
        IdSet[] shards = {new IdSet(), new IdSet()};
        shards[0].add(GROUP, 5, 1);
        shards[1].add(GROUP, 5, 2);
        for (int move = 0; move < 20; move++) {
            var record = new IdSet();
            record.addUnknown(shards[move % 2], new IdSet[] {shards[1 - move % 2]});
            shards[1 - move % 2].addAll(record);
        }
        assertThat(new IdSet().addGroup(shards[0], GROUP)).isEqualTo(2);
        assertThat(shards[0].find(GROUP, 5, 1)).isEqualTo(Match.REPEAT);
        assertThat(shards[0].find(GROUP, 5, 2)).isEqualTo(Match.REPEAT);
    }

    @Test
    void anIdOfAnEarlierReleaseMatchesAnyReport() {
        var old = new ByteWriter().putVarint(1).putLong(1).putVarint(7).putString("radar");
        old.putVarint(2).putVarint(3).putLong(0b10).putVarint(0).putLong(1L << 63);
        IdSet ids = IdSet.read(new ByteReader(encoded(IdSet.read(new ByteReader(old.toBytes())))));

        assertThat(ids.find(GROUP, 193, 99)).isEqualTo(Match.REPEAT);
        assertThat(ids.find(GROUP, 63, 98)).isEqualTo(Match.REPEAT);
        assertThat(ids.find(GROUP, 192, 99)).isEqualTo(Match.NEW);
    }

    @Test
    void aShortFingerprintOfAnEarlierReleaseStillTellsARepeatFromAnotherReport() {
        var reports = new Observations();
        reports.add("radar", 1, 7 * 8_192 + 5, 391_000_000, 232_000_000);
        reports.add("radar", 1, 7 * 8_192 + 5, 391_000_001, 232_000_000);
        var old =
                new ByteWriter().putVarint(2).putLong(2).putLong(1).putVarint(7).putString("radar");
        old.putVarint(1).putVarint(0).putLong(0b10).putInts(new int[] {1711218693}, 1);

        IdSet ids = IdSet.read(new ByteReader(encoded(IdSet.read(new ByteReader(old.toBytes())))));

        assertThat(ids.find(GROUP, 1, IdSet.fingerprint(reports, 0))).isEqualTo(Match.REPEAT);
        assertThat(ids.find(GROUP, 1, IdSet.fingerprint(reports, 1))).isEqualTo(Match.REUSED);
    }

    private static byte[] encoded(IdSet ids) {
        var out = new ByteWriter();
        ids.write(out);
        return out.toBytes();
    }
}
