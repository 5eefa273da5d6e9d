package harborwatch.picture.view;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Bbox;
import harborwatch.model.ByteWriter;
import harborwatch.model.CellMap;
import harborwatch.model.Kind;
import harborwatch.model.Levels;
import harborwatch.model.Lineage;
import harborwatch.model.Names;
import harborwatch.model.Revisions;
import harborwatch.model.Status;
import harborwatch.model.TableChanges;
import harborwatch.model.TrackRows;
import harborwatch.picture.follow.Area;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.IdSet;
import harborwatch.stream.commit.Ledger;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.commit.Relays;
import harborwatch.stream.commit.ShardCounters;
import harborwatch.stream.shard.ShardSnapshot;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class TileTableTest {
    private static final long START = 1_800_000_000_000L;
    private static final long TRACK = 7;

    private final TileTable table = new TileTable(Names.NONE);

    TileTableTest() {
        table.confineTo(Area.WORLD);
    }

    @Test
    void aShardThatWasAwayDoesNotBringBackATrackThatItHadSentAndThatHasEnded() {
        table.load(snapshotWithATransfer(START));
        assertThat(table.find(TRACK)).isNotNull();
        table.apply(endOnTheReceiver());
        for (int second = 0; second <= 60; second++) {
            table.sweep(START + second * 1_000L);
        }

        table.load(snapshotWithATransfer(START + 60_000));

        assertThat(table.find(TRACK)).isNull();
    }

    @Test
    void aBoxNeedsTheShardsOfItsOwnTracksAsTheyAreNow() {
        var around = new Bbox(220_000_000, 380_000_000, 240_000_000, 400_000_000);
        var partOfItsTile = new Bbox(229_999_990, 389_999_990, 230_000_010, 390_000_010);
        var restOfItsTile = new Bbox(230_000_010, 390_000_010, 230_000_020, 390_000_020);
        table.load(snapshotWithATransfer(START));
        assertThat(table.shardsOfTracksIn(around)).containsExactly(0, 1);
        assertThat(table.shardsOfTracksIn(partOfItsTile)).containsExactly(0, 1);
        assertThat(table.shardsOfTracksIn(restOfItsTile)).isEmpty();

        table.apply(endOnTheReceiver());

        assertThat(table.shardsOfTracksIn(around)).isEmpty();
    }

    private static ShardSnapshot snapshotWithATransfer(long logTime) {
        return new ShardSnapshot(
                0,
                new LogPosition(1, 1),
                1,
                logTime,
                ShardCounters.ZERO,
                new TrackRows(),
                List.of(new ShardSnapshot.InTransit(1, 1, row(5, Status.LIVE))),
                ShardCounters.ZERO,
                new CellMap(9, 2));
    }

    private static Commit endOnTheReceiver() {
        ShardCounters received = ShardCounters.ZERO.raise(0, 1);
        var ledger = new Ledger(
                0,
                new IdSet(),
                List.of(),
                received,
                ShardCounters.ZERO,
                null,
                new byte[0],
                null,
                Relays.NONE,
                false,
                Levels.FIRST,
                List.of(),
                0,
                false);
        ByteBuffer none = ByteBuffer.allocate(0);
        var draft = new Commit.Draft(
                1,
                0,
                1,
                START,
                received,
                row(7, Status.ENDED),
                new long[0],
                new Lineage(),
                none,
                new Revisions(),
                none,
                ledger,
                TableChanges.NONE);
        return Objects.requireNonNull(Commit.accept(1, new LogPosition(0, 0), 1, 1, draft.toEntry(new ByteWriter())));
    }

    private static TrackRows row(long version, Status status) {
        var rows = new TrackRows();
        rows.setHead(rows.add(TRACK), version, status, Kind.VESSEL, 0);
        rows.setPosition(0, START, 390_000_000, 230_000_000, 5, Float.NaN);
        return rows;
    }
}
