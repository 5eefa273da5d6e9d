package harborwatch.picture.updates;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.FormatException;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.shard.ShardConfig;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A place in the update stream: a position in each shard's log. It is closed under dependencies, so whatever a
 * covered commit depends on is covered too.
 *
 * @param isWhole the stream was not narrowed, so a shard with no position was added later
 * @param logTime about when the stream was at this place, or 0 if unknown
 * @param joinTimes for each shard that was silent when the stream began, the log time from which its commits belong to the stream
 */
public record Cursor(
        boolean isWhole, SortedMap<Integer, LogPosition> positions, long logTime, SortedMap<Integer, Long> joinTimes) {
    /** Version 1 has no time, and version 2 no join times. */
    private static final int VERSION = 3;

    public Cursor(boolean isWhole, SortedMap<Integer, LogPosition> positions, long logTime) {
        this(isWhole, positions, logTime, new TreeMap<>());
    }

    public Cursor(boolean isWhole, SortedMap<Integer, LogPosition> positions) {
        this(isWhole, positions, 0);
    }

    /** Safe in a URL as it is. */
    public String text() {
        var out = new ByteWriter()
                .putByte(VERSION)
                .putByte(isWhole ? 1 : 0)
                .putVarint(logTime)
                .putVarint(positions.size());
        positions.forEach((shard, position) -> out.putVarint(shard)
                .putVarint(position.sequence())
                .putSignedVarint(position.index() - position.sequence()));
        out.putVarint(joinTimes.size());
        joinTimes.forEach((shard, time) -> out.putVarint(shard).putVarint(time));
        return CursorText.of(out);
    }

    /** Throws {@link FormatException} for any text but a cursor's. */
    public static Cursor parse(String text) {
        ByteReader in = CursorText.content(text);
        int version = in.getVersion("the cursor", VERSION);
        var cursor = new Cursor(in.getByte() != 0, new TreeMap<>(), version == 1 ? 0 : in.getVarint());
        for (int left = in.getCount(); left > 0; left--) {
            int shard = in.getVarintAsInt();
            long sequence = in.getVarint();
            long index = sequence + in.getSignedVarint();
            if (shard < 0 || shard >= ShardConfig.MAX_SHARDS || sequence < 0 || index < LogPosition.START.index()) {
                throw CursorText.notACursor();
            }
            cursor.positions.put(shard, new LogPosition(index, sequence));
        }
        for (int left = version < VERSION ? 0 : in.getCount(); left > 0; left--) {
            cursor.joinTimes.put(in.getVarintAsInt(), in.getVarint());
        }
        return cursor;
    }
}
