package harborwatch.stream.shard;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.CellMap;
import harborwatch.model.TrackRows;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.commit.ShardCounters;
import java.util.ArrayList;
import java.util.List;

/**
 * A shard's tracks as of one commit.
 *
 * @param tracks the tentative and live tracks that it owns
 * @param inTransit tracks that it has released, and does not yet know to have arrived
 * @param received by sender, the last transfer that it has consumed. A sender's transfers above this are still on the way.
 * @param ownership its own cell map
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
        CellMap ownership) {
    private static final int VERSION = 2;

    /** The tracks of one transfer. */
    public record InTransit(int toShard, long transferNumber, TrackRows tracks) {}

    public void write(ByteWriter out) {
        out.putByte(VERSION).putVarint(shard).putLong(position.index()).putVarint(position.sequence());
        dependencies.write(out.putVarint(epoch).putLong(logTime));
        tracks.write(out);
        out.putVarint(inTransit.size());
        for (InTransit transfer : inTransit) {
            transfer.tracks().write(out.putVarint(transfer.toShard()).putVarint(transfer.transferNumber()));
        }
        received.write(out);
        ownership.write(out);
    }

    public static ShardSnapshot read(ByteReader in) {
        return new ShardSnapshot(
                in.expectVersion("a shard's snapshot", VERSION).getVarintAsInt(),
                new LogPosition(in.getLong(), in.getVarint()),
                in.getVarint(),
                in.getLong(),
                ShardCounters.read(in),
                TrackRows.read(in),
                readInTransit(in),
                ShardCounters.read(in),
                CellMap.read(in));
    }

    private static List<InTransit> readInTransit(ByteReader in) {
        var transfers = new ArrayList<InTransit>();
        for (int left = in.getCount(); left > 0; left--) {
            transfers.add(new InTransit(in.getVarintAsInt(), in.getVarint(), TrackRows.read(in)));
        }
        return transfers;
    }
}
