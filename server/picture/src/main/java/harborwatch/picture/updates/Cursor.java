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
 * covered commit depends on is covered too. Beside a lost shard it can also cover most of some later commits: see {@link Bypass}.
 *
 * @param isWhole the stream was not narrowed, so a shard with no position was added later
 * @param logTime about when the stream was at this place, or 0 if unknown
 * @param joinTimes for each shard that was silent when the stream began, the log time from which its commits belong to the stream
 * @param ahead by shard, up to where all rows are covered but the {@code held} ones
 * @param held by track, its first version there that is not covered
 */
public record Cursor(
        boolean isWhole,
        SortedMap<Integer, LogPosition> positions,
        long logTime,
        SortedMap<Integer, Long> joinTimes,
        SortedMap<Integer, Ahead> ahead,
        SortedMap<Long, Long> held) {
    /** Version 1 has no time, version 2 no join times, and version 3 nothing ahead. */
    private static final int VERSION = 4;

    private static final int USUAL_VERSION = 3;

    /** A commit, and its epoch. */
    public record Ahead(LogPosition position, long epoch) {}

    public Cursor(boolean isWhole, SortedMap<Integer, LogPosition> positions, long logTime) {
        this(isWhole, positions, logTime, new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
    }

    public Cursor(boolean isWhole, SortedMap<Integer, LogPosition> positions) {
        this(isWhole, positions, 0);
    }

    /** Safe in a URL as it is. */
    public String text() {
        var out = new ByteWriter()
                .putByte(ahead.isEmpty() ? USUAL_VERSION : VERSION)
                .putByte(isWhole ? 1 : 0)
                .putVarint(logTime)
                .putVarint(positions.size());
        positions.forEach((shard, position) -> write(out.putVarint(shard), position));
        out.putVarint(joinTimes.size());
        joinTimes.forEach((shard, time) -> out.putVarint(shard).putVarint(time));
        if (!ahead.isEmpty()) {
            out.putVarint(ahead.size());
            ahead.forEach(
                    (shard, at) -> write(out.putVarint(shard), at.position).putVarint(at.epoch));
            out.putVarint(held.size());
            held.forEach((track, version) -> out.putLong(track).putVarint(version));
        }
        return CursorText.of(out);
    }

    private static ByteWriter write(ByteWriter out, LogPosition position) {
        return out.putVarint(position.sequence()).putSignedVarint(position.index() - position.sequence());
    }

    /** Throws {@link FormatException} for any text but a cursor's. */
    public static Cursor parse(String text) {
        ByteReader in = CursorText.content(text);
        int version = in.getVersion("the cursor", VERSION);
        var cursor = new Cursor(in.getByte() != 0, new TreeMap<>(), version == 1 ? 0 : in.getVarint());
        for (int left = in.getCount(); left > 0; left--) {
            cursor.positions.put(readShard(in), readPosition(in));
        }
        for (int left = version < 3 ? 0 : in.getCount(); left > 0; left--) {
            cursor.joinTimes.put(in.getVarintAsInt(), in.getVarint());
        }
        for (int left = version < 4 ? 0 : in.getCount(); left > 0; left--) {
            cursor.ahead.put(readShard(in), new Ahead(readPosition(in), in.getVarint()));
        }
        for (int left = version < 4 ? 0 : in.getCount(); left > 0; left--) {
            cursor.held.put(in.getLong(), in.getVarint());
        }
        return cursor;
    }

    private static int readShard(ByteReader in) {
        int shard = in.getVarintAsInt();
        if (shard < 0 || shard >= ShardConfig.MAX_SHARDS) {
            throw CursorText.notACursor();
        }
        return shard;
    }

    private static LogPosition readPosition(ByteReader in) {
        long sequence = in.getVarint();
        long index = sequence + in.getSignedVarint();
        if (sequence < 0 || index < LogPosition.START.index()) {
            throw CursorText.notACursor();
        }
        return new LogPosition(index, sequence);
    }
}
