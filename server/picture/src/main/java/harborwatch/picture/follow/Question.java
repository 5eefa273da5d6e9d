package harborwatch.picture.follow;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What one node's picture asks another's about a shard.
 *
 * @param area all that is wanted of a snapshot. 0.13.0 sends none, and answers as if there were none.
 */
record Question(Type type, int shard, long after, @Nullable Area area) {
    static final String CHANNEL = "picture";

    private static final int VERSION = 1;

    /** The ordinals are sent. */
    enum Type {
        /** The commits after a sequence, as soon as there are any; only the newest if the others are old. */
        NEWS,
        /** The log's entries after an index. */
        LOG,
        SNAPSHOT,
        /** Of any node: the commits after a sequence, if it has the first of them in memory. */
        KEPT,
        /** Of any node: its {@link Testimony}. */
        NEWEST
    }

    Question(Type type, int shard, long after) {
        this(type, shard, after, null);
    }

    ByteBuffer encode() {
        var out = new ByteWriter().putByte(VERSION).putByte(type.ordinal());
        out.putVarint(shard).putLong(after);
        if (area != null) {
            area.write(out);
        }
        return out.view();
    }

    static Question decode(ByteBuffer bytes) {
        var in = new ByteReader(bytes).expectVersion("a question about the picture", VERSION);
        return new Question(
                Type.values()[in.getByte()],
                in.getVarintAsInt(),
                in.getLong(),
                in.remaining() > 0 ? Area.read(in) : null);
    }
}
