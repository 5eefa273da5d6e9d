package harborwatch.picture.updates;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.FormatException;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.shard.ShardConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A place in the update stream: a position in each shard's log. It is closed under dependencies, so whatever a
 * covered commit depends on is covered too. Beside a lost shard it can also cover most of some later commits: see {@link Bypass}.
 *
 * @param isWhole the stream was not narrowed, so a shard with no position was added later
 * @param logTime about when the stream was at this place, or 0 if unknown
 * @param joins for each shard that was silent when the stream began
 * @param ahead by shard, up to where all rows are covered but the {@code held} ones
 * @param held by track, its first version there that is not covered
 * @param adoptions these stand for more such tracks
 */
public record Cursor(
        boolean isWhole,
        SortedMap<Integer, LogPosition> positions,
        long logTime,
        SortedMap<Integer, Join> joins,
        SortedMap<Integer, Ahead> ahead,
        SortedMap<Long, Long> held,
        List<Adoption> adoptions) {
    /** Version 1 has no time, 2 no joins, and 3 nothing ahead. Version 4 has no adoptions. Clients may hold any through a stop for an upgrade. */
    private static final int VERSION = 5;

    /**
     * How a shard will join the stream.
     *
     * @param time the log time from which the shard's records belong to the stream
     * @param heardEpoch the newest whose worker said how far it had committed, or 0
     */
    public record Join(long time, long heardEpoch) {}

    /**
     * The tracks that a shard took from a sender, in its commits after one place and up to the sequence {@code last}.
     *
     * @param lostAfter how far the stream had come in the sender's log
     */
    public record Adoption(int shard, LogPosition after, long last, int sender, long lostAfter) {}

    /** A commit, and its epoch. */
    public record Ahead(LogPosition position, long epoch) {}

    public Cursor(boolean isWhole, SortedMap<Integer, LogPosition> positions, long logTime) {
        this(isWhole, positions, logTime, new TreeMap<>(), new TreeMap<>(), new TreeMap<>(), new ArrayList<>());
    }

    public Cursor(boolean isWhole, SortedMap<Integer, LogPosition> positions) {
        this(isWhole, positions, 0);
    }

    /** Safe in a URL as it is. */
    public String text() {
        var places = new PlaceCodec(true);
        var out = new ByteWriter()
                .putByte(VERSION)
                .putByte(isWhole ? 1 : 0)
                .putVarint(logTime)
                .putVarint(positions.size());
        positions.forEach((shard, position) -> places.write(isWhole ? out : out.putVarint(shard), position));
        out.putVarint(joins.size());
        joins.forEach((shard, join) -> out.putVarint(shard).putVarint(join.time));
        out.putVarint(ahead.size());
        ahead.forEach(
                (shard, at) -> places.write(out.putVarint(shard), at.position).putVarint(at.epoch));
        out.putVarint(held.size());
        held.forEach((track, first) -> out.putLong(track).putVarint(first));
        out.putVarint(adoptions.size());
        for (Adoption each : adoptions) {
            places.write(out.putVarint(each.shard), each.after).putVarint(each.last);
            out.putVarint(each.sender).putVarint(each.lostAfter);
        }
        joins.values().forEach(join -> out.putVarint(join.heardEpoch));
        return CursorText.of(out);
    }

    private boolean namesShards(int version) {
        return version < VERSION || !isWhole;
    }

    /** Throws {@link FormatException} for any text but a cursor's. */
    public static Cursor parse(String text) {
        ByteReader in = CursorText.content(text);
        int version = in.getVersion("the cursor", VERSION);
        var cursor = new Cursor(in.getByte() != 0, new TreeMap<>(), version == 1 ? 0 : in.getVarint());
        var places = new PlaceCodec(version == VERSION);
        for (int left = in.getCount(); left > 0; left--) {
            cursor.positions.put(
                    cursor.namesShards(version) ? readShard(in) : checked(cursor.positions.size()), places.read(in));
        }
        for (int left = version < 3 ? 0 : in.getCount(); left > 0; left--) {
            cursor.joins.put(in.getVarintAsInt(), new Join(in.getVarint(), 0));
        }
        for (int left = version < 4 ? 0 : in.getCount(); left > 0; left--) {
            cursor.ahead.put(readShard(in), new Ahead(places.read(in), in.getVarint()));
        }
        for (int left = version < 4 ? 0 : in.getCount(); left > 0; left--) {
            cursor.held.put(in.getLong(), in.getVarint());
        }
        for (int left = version < 5 ? 0 : in.getCount(); left > 0; left--) {
            cursor.adoptions.add(
                    new Adoption(readShard(in), places.read(in), in.getVarint(), readShard(in), in.getVarint()));
        }
        if (in.remaining() > 0) {
            cursor.joins.replaceAll((_, join) -> new Join(join.time, in.getVarint()));
        }
        return cursor;
    }

    private static int readShard(ByteReader in) {
        return checked(in.getVarintAsInt());
    }

    private static int checked(int shard) {
        if (shard < 0 || shard >= ShardConfig.MAX_SHARDS) {
            throw CursorText.notACursor();
        }
        return shard;
    }
}
