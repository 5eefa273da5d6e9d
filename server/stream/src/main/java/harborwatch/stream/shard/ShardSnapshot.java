package harborwatch.stream.shard;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.TrackRows;
import harborwatch.stream.commit.Position;
import harborwatch.stream.commit.ShardCounters;
import java.util.ArrayList;
import java.util.List;

/**
 * A shard's tracks as of one commit.
 *
 * @param tracks the tentative and live tracks that it owns
 * @param inTransit tracks that it has released, and does not yet know to have arrived
 * @param received by sender, the last letter that it has consumed. A sender's letters above this are still on the way.
 */
public record ShardSnapshot(
        int shard,
        Position position,
        long epoch,
        long logTime,
        ShardCounters dependencies,
        TrackRows tracks,
        List<InTransit> inTransit,
        ShardCounters received) {
    private static final int VERSION = 1;

    /** The tracks of one letter. */
    public record InTransit(int toShard, long letterNumber, TrackRows tracks) {}

    public void write(ByteWriter out) {
        out.putByte(VERSION).putVarint(shard).putLong(position.index()).putVarint(position.sequence());
        dependencies.write(out.putVarint(epoch).putLong(logTime));
        tracks.write(out);
        out.putVarint(inTransit.size());
        for (InTransit letter : inTransit) {
            letter.tracks().write(out.putVarint(letter.toShard()).putVarint(letter.letterNumber()));
        }
        received.write(out);
    }

    public static ShardSnapshot read(ByteReader in) {
        return new ShardSnapshot(
                in.expectVersion("a shard's snapshot", VERSION).getVarintAsInt(),
                new Position(in.getLong(), in.getVarint()),
                in.getVarint(),
                in.getLong(),
                ShardCounters.read(in),
                TrackRows.read(in),
                readInTransit(in),
                ShardCounters.read(in));
    }

    private static List<InTransit> readInTransit(ByteReader in) {
        var letters = new ArrayList<InTransit>();
        for (int left = in.getCount(); left > 0; left--) {
            letters.add(new InTransit(in.getVarintAsInt(), in.getVarint(), TrackRows.read(in)));
        }
        return letters;
    }
}
