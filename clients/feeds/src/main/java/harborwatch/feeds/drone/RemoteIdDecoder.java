package harborwatch.feeds.drone;

import static harborwatch.feeds.drone.RemoteIds.MESSAGE_BYTES;

import harborwatch.feeds.decode.Decoder;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.decode.Window;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.Supplier;

/** Remote ID as a receiver passes it on: its 25-byte messages, alone or in packs. The link tells their transmitter. */
public final class RemoteIdDecoder implements Decoder {
    private static final int PACK_HEADER = 3;
    private static final int PACK = 0xf;
    private static final int LAST_TYPE = 5;
    private static final int LAST_VERSION = 2;
    private static final Skip BAD_MESSAGE = Skip.damaged("a Remote ID message is cut short or of no known type");

    private final Decoding out;
    private final Window window = new Window();
    private final Supplier<String> place = window::describe;
    private final RemoteIds remoteIds;

    public RemoteIdDecoder(Decoding out) {
        this.out = out;
        this.remoteIds = new RemoteIds(out, place);
    }

    /** A single message has too little in it to be told from other data. */
    public static boolean startsWithPack(byte[] bytes, int from, int to) {
        int length = to - from < PACK_HEADER ? 0 : packLength(bytes, from);
        return length > 0 && length <= to - from;
    }

    /** The length of the message or the pack whose first three bytes are at {@code at}, or 0 if it is neither. */
    public static int length(byte[] bytes, int at) {
        boolean single = (bytes[at] & 0xff) >> 4 <= LAST_TYPE && (bytes[at] & 0xf) <= LAST_VERSION;
        return single ? MESSAGE_BYTES : packLength(bytes, at);
    }

    @Override
    public void read(InputStream in) throws IOException {
        window.open(in);
        boolean lost = false;
        while (window.require(1)) {
            int length = readMessages(lost);
            if (length == 0 && !lost) {
                out.skip(BAD_MESSAGE, place);
            }
            lost = length == 0;
            window.advance(Math.max(1, length));
        }
    }

    /** Returns their length, or 0 if none start here. After damage, only a pack shows where messages start. */
    private int readMessages(boolean lost) throws IOException {
        int length = window.require(PACK_HEADER) ? length(window.bytes(), window.start()) : 0;
        if (length == 0 || (lost && length == MESSAGE_BYTES) || !window.require(length)) {
            return 0;
        }
        int first = window.start() + length % MESSAGE_BYTES;
        remoteIds.onMessages(out.link(), window.bytes(), first, length / MESSAGE_BYTES, out.arrivalMs());
        return length;
    }

    private static int packLength(byte[] bytes, int at) {
        boolean isPack = (bytes[at] & 0xff) >> 4 == PACK
                && bytes[at + 1] == MESSAGE_BYTES
                && bytes[at + 2] >= 0
                && bytes[at + 2] <= RemoteIds.MAX_IN_PACK;
        return isPack ? PACK_HEADER + bytes[at + 2] * MESSAGE_BYTES : 0;
    }
}
