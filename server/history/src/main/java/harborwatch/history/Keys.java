package harborwatch.history;

import java.nio.ByteBuffer;

/**
 * The layout of history in a store. Every key starts with its era, a quarter of an hour, so retention is one range
 * deletion and a finished era is never compacted with newer writes. Numbers are big-endian, so keys sort by them.
 *
 * <pre>
 * version, era, SIZE,   minute, generation       the bytes that this writing of the minute took; written last
 * version, era, BOUNDS, minute, block            the box around the block's points, and whether it has an emergency
 * version, era, BLOCK,  minute, block            the chunks of some neighbouring tracks
 * version, era, TRACK,  track, minute, block     the block that holds a track's chunk, and its version if it was restored
 * version, era, MERGE,  survivor, minute, track  (empty) a track was merged into the survivor
 * version, era, IDENTITY, identity key, track  (empty) the track had that identity
 * version, era, LEFT,   minute, track            the identity, if any, of a track that was off the screens at the minute's end
 * </pre>
 *
 * <p>An era's last minute also lists, as having left, the restored tracks that may have been on the screens at their backup.
 */
final class Keys {
    static final int VERSION = 1;
    static final int MINUTES_PER_ERA = 15;

    private static final int PREFIX_BYTES = 2 + Integer.BYTES;

    enum Table {
        SIZE,
        BOUNDS,
        BLOCK,
        TRACK,
        MERGE,
        IDENTITY,
        LEFT
    }

    private Keys() {}

    static int eraOfMinute(long minute) {
        return Math.clamp(minute / MINUTES_PER_ERA, 0, Integer.MAX_VALUE - 1);
    }

    /** With no fields and the first table, this is the start of an era. */
    static byte[] of(int era, Table table, long... fields) {
        ByteBuffer key = ByteBuffer.allocate(PREFIX_BYTES + fields.length * Long.BYTES);
        key.put((byte) VERSION).putInt(era).put((byte) table.ordinal());
        for (long field : fields) {
            key.putLong(field);
        }
        return key.array();
    }

    static byte[] startOf(int era) {
        return of(era, Table.SIZE);
    }

    static int era(byte[] key) {
        return ByteBuffer.wrap(key).getInt(1);
    }

    static long field(byte[] key, int index) {
        return ByteBuffer.wrap(key).getLong(PREFIX_BYTES + index * Long.BYTES);
    }
}
