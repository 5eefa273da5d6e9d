package harborwatch.picture.updates;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.FormatException;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.shard.ShardConfig;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.CRC32;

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
        out.putInt(checksum(out.view()));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
    }

    /** Throws {@link FormatException} for any text but a cursor's. */
    public static Cursor parse(String text) {
        var whole = new ByteReader(decode(text));
        if (whole.remaining() <= Integer.BYTES) {
            throw notACursor();
        }
        ByteBuffer content = whole.take(whole.remaining() - Integer.BYTES);
        if (whole.getInt() != checksum(content.duplicate())) {
            throw notACursor();
        }
        var in = new ByteReader(content);
        int version = in.getVersion("the cursor", VERSION);
        var cursor = new Cursor(in.getByte() != 0, new TreeMap<>(), version == 1 ? 0 : in.getVarint());
        for (int left = in.getCount(); left > 0; left--) {
            int shard = in.getVarintAsInt();
            long sequence = in.getVarint();
            long index = sequence + in.getSignedVarint();
            if (shard < 0 || shard >= ShardConfig.MAX_SHARDS || sequence < 0 || index < LogPosition.START.index()) {
                throw notACursor();
            }
            cursor.positions.put(shard, new LogPosition(index, sequence));
        }
        for (int left = version < VERSION ? 0 : in.getCount(); left > 0; left--) {
            cursor.joinTimes.put(in.getVarintAsInt(), in.getVarint());
        }
        return cursor;
    }

    private static byte[] decode(String text) {
        try {
            return Base64.getUrlDecoder().decode(text);
        } catch (IllegalArgumentException e) {
            throw notACursor();
        }
    }

    private static int checksum(ByteBuffer bytes) {
        var crc = new CRC32();
        crc.update(bytes);
        return (int) crc.getValue();
    }

    private static FormatException notACursor() {
        return new FormatException("after is not a cursor; pass the text of a cursor line, whole and unchanged");
    }
}
