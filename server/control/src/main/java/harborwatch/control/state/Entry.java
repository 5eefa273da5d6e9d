package harborwatch.control.state;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;

/** A record of the controller's log. It counts only if it follows the very state that it was decided on. */
public record Entry(long follows, Change change) {
    private static final int VERSION = 1;

    public void write(ByteWriter out) {
        change.write(out.putByte(VERSION).putVarint(follows));
    }

    public static Entry read(ByteReader in) {
        return new Entry(in.expectVersion("a controller record", VERSION).getVarint(), Change.read(in));
    }
}
