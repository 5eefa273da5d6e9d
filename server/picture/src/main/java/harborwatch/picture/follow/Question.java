package harborwatch.picture.follow;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.nio.ByteBuffer;

/** What one node's picture asks another's about a shard. */
record Question(Type type, int shard, long after) {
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

    ByteBuffer encode() {
        var out = new ByteWriter().putByte(VERSION).putByte(type.ordinal());
        return out.putVarint(shard).putLong(after).view();
    }

    static Question decode(ByteBuffer bytes) {
        var in = new ByteReader(bytes).expectVersion("a question about the picture", VERSION);
        return new Question(Type.values()[in.getByte()], in.getVarintAsInt(), in.getLong());
    }
}
