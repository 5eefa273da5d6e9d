package harborwatch.stream.shard;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.CellMap;
import harborwatch.model.TableRow;
import harborwatch.model.TrackRows;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.commit.ShardCounters;
import java.util.List;

/**
 * A shard's tracks and tables as of one commit.
 *
 * @param tracks the tentative and live tracks that it owns
 * @param inTransit tracks and rows that it has released, and does not yet know to have arrived
 * @param received by sender, the last transfer that it has consumed. A sender's transfers above this are still on the way.
 * @param ownership its own cell map
 * @param tables the rows of all its tables
 */
public record ShardSnapshot(
        int shard,
        LogPosition position,
        long epoch,
        long logTime,
        ShardCounters dependencies,
        TrackRows tracks,
        List<InTransit> inTransit,
        ShardCounters received,
        CellMap ownership,
        List<TableRow> tables) {
    private static final int VERSION = 3;

    /** The tracks and rows of one transfer. */
    public record InTransit(int toShard, long transferNumber, TrackRows tracks, List<TableRow> rows) {
        public InTransit(int toShard, long transferNumber, TrackRows tracks) {
            this(toShard, transferNumber, tracks, List.of());
        }
    }

    /** Of a shard whose tables are empty. */
    public ShardSnapshot(
            int shard,
            LogPosition position,
            long epoch,
            long logTime,
            ShardCounters dependencies,
            TrackRows tracks,
            List<InTransit> inTransit,
            ShardCounters received,
            CellMap ownership) {
        this(shard, position, epoch, logTime, dependencies, tracks, inTransit, received, ownership, List.of());
    }

    public void write(ByteWriter out) {
        out.putByte(VERSION).putVarint(shard).putLong(position.index()).putVarint(position.sequence());
        dependencies.write(out.putVarint(epoch).putLong(logTime));
        tracks.write(out);
        out.putVarint(inTransit.size());
        for (InTransit transfer : inTransit) {
            transfer.tracks().write(out.putVarint(transfer.toShard()).putVarint(transfer.transferNumber()));
            writeRows(out, transfer.rows());
        }
        received.write(out);
        ownership.write(out);
        writeRows(out, tables);
    }

    public static ShardSnapshot read(ByteReader in) {
        return new ShardSnapshot(
                in.expectVersion("a shard's snapshot", VERSION).getVarintAsInt(),
                new LogPosition(in.getLong(), in.getVarint()),
                in.getVarint(),
                in.getLong(),
                ShardCounters.read(in),
                TrackRows.read(in),
                in.getList(_ -> new InTransit(in.getVarintAsInt(), in.getVarint(), TrackRows.read(in), readRows(in))),
                ShardCounters.read(in),
                CellMap.read(in),
                readRows(in));
    }

    private static void writeRows(ByteWriter out, List<TableRow> rows) {
        out.putBlob(ByteWriter.bytesOf(body -> TableRow.write(body, rows)));
    }

    private static List<TableRow> readRows(ByteReader in) {
        return TableRow.read(new ByteReader(in.take(in.getCount())));
    }
}
