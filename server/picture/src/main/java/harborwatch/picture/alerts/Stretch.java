package harborwatch.picture.alerts;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.stream.commit.LogPosition;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * All that a shard's log does to alerts between some place and {@code end}.
 *
 * @param isGone the replica's log does not go on from that place, so there is nothing else
 */
record Stretch(boolean isGone, List<Change> changes, LogPosition end) {
    static final Stretch GONE = new Stretch(true, List.of(), LogPosition.START);

    private static final int VERSION = 1;

    Stretch(List<Change> changes, LogPosition end) {
        this(false, changes, end);
    }

    ByteBuffer encode() {
        var out = new ByteWriter().putByte(VERSION).putByte(isGone ? 1 : 0).putVarint(changes.size());
        changes.forEach(change -> change.write(out));
        Change.write(out, end);
        return out.view();
    }

    static Stretch decode(ByteBuffer bytes) {
        var in = new ByteReader(bytes).expectVersion("a stretch of alerts", VERSION);
        return new Stretch(in.getByte() != 0, Change.readList(in, () -> Change.read(in)), Change.readPosition(in));
    }
}
