package harborwatch.picture.alerts;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.stream.commit.LogPosition;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What a node asks a replica about a shard's alerts. The answer is a {@link Stretch}.
 *
 * @param after null asks for the whole table, as changes that build it
 * @param enough the answer waits a little for a change, unless the log has reached this sequence
 */
record Inquiry(int shard, @Nullable LogPosition after, long enough) {
    static final String CHANNEL = "alerts";

    private static final int VERSION = 1;

    ByteBuffer encode() {
        var out = new ByteWriter().putByte(VERSION).putVarint(shard).putByte(after == null ? 0 : 1);
        if (after != null) {
            Change.write(out, after);
        }
        return out.putLong(enough).view();
    }

    static Inquiry decode(ByteBuffer bytes) {
        var in = new ByteReader(bytes).expectVersion("a question about alerts", VERSION);
        return new Inquiry(in.getVarintAsInt(), in.getByte() == 0 ? null : Change.readPosition(in), in.getLong());
    }
}
