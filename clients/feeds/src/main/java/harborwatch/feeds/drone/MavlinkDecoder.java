package harborwatch.feeds.drone;

import harborwatch.feeds.decode.Decoder;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.decode.Window;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * MAVLink 1 or 2 frames: bare, as vehicles send them, or each after its time in microseconds, as in a ground station's
 * telemetry log (.tlog).
 */
public final class MavlinkDecoder implements Decoder {
    private static final int TIME_BYTES = 8;
    private static final byte VERSION_1 = (byte) 0xfe;
    private static final byte VERSION_2 = (byte) 0xfd;
    private static final int SHORTEST_FRAME = 8;
    private static final int SIGNATURE_BYTES = 13;
    private static final Skip BAD_FRAME = Skip.damaged("a frame is cut short or its checksum is wrong");

    private final Decoding out;
    private final Window window = new Window();
    private final Supplier<String> place = window::describe;
    private final byte[] payload = new byte[256];
    private final MavlinkMessages messages;
    private boolean isLog;

    public MavlinkDecoder(Decoding out) {
        this.out = out;
        this.messages = new MavlinkMessages(out, payload, place);
    }

    /** True if a time between 2005 and 2040 and a frame's start mark follow. */
    public static boolean startsWithEntry(byte[] bytes, int from, int to) {
        return to - from > TIME_BYTES
                && bytes[from] == 0
                && (bytes[from + 1] & 0xfc) == 4
                && isStartMark(bytes[from + TIME_BYTES]);
    }

    /** True if a sound frame of a message that is read follows, perhaps after frames of other messages. */
    public static boolean startsWithFrames(byte[] bytes, int from, int to) {
        for (int at = from; at + SHORTEST_FRAME <= to && isStartMark(bytes[at]); at += length(bytes, at)) {
            if (startsWithFrame(bytes, at, to)) {
                return true;
            }
        }
        return false;
    }

    public static boolean startsWithFrame(byte[] bytes, int from, int to) {
        if (to - from < SHORTEST_FRAME || !isStartMark(bytes[from]) || length(bytes, from) > to - from) {
            return false;
        }
        MavlinkMessage message = message(bytes, from);
        int end = payloadAt(bytes, from) + (bytes[from + 1] & 0xff);
        return message != null
                && checksum(message.id, bytes, from + 1, end) == ((bytes[end] & 0xff) | (bytes[end + 1] & 0xff) << 8);
    }

    /** Where a last frame that is cut short begins, or {@code to}. */
    public static int endOfWholeFrames(byte[] bytes, int from, int to) {
        int at = from;
        while (at < to) {
            if (!isStartMark(bytes[at])) {
                at++;
            } else if (to - at < SHORTEST_FRAME || length(bytes, at) > to - at) {
                return at;
            } else {
                at += message(bytes, at) == null || startsWithFrame(bytes, at, to) ? length(bytes, at) : 1;
            }
        }
        return to;
    }

    /** The X.25 checksum of a frame of a message that is read, given all of it but its start mark and checksum. */
    public static int checksum(int message, byte[] bytes, int from, int to) {
        int seed = Objects.requireNonNull(MavlinkMessage.of(message)).seed;
        int sum = 0xffff;
        for (int at = from; at <= to; at++) {
            int mixed = ((at < to ? bytes[at] : seed) ^ sum) & 0xff;
            mixed = (mixed ^ (mixed << 4)) & 0xff;
            sum = (sum >> 8) ^ (mixed << 8) ^ (mixed << 3) ^ (mixed >> 4);
        }
        return sum;
    }

    @Override
    public void read(InputStream in) throws IOException {
        window.open(in);
        isLog = false;
        boolean lost = false;
        while (window.require(1)) {
            int length = readFrame(lost);
            if (length == 0 && !lost) {
                out.skip(BAD_FRAME, place);
            }
            lost = length == 0;
            window.advance(Math.max(1, length));
        }
    }

    /** Returns the frame's length with that of its time, or 0 if none starts here. */
    private int readFrame(boolean lost) throws IOException {
        int offset = window.at(0) == 0 ? TIME_BYTES : 0;
        if (!window.require(offset + SHORTEST_FRAME)) {
            return 0;
        }
        byte[] bytes = window.bytes();
        boolean logged = startsWithEntry(bytes, window.start(), window.start() + window.available());
        if (!logged && (isLog || !isStartMark(bytes[window.start()]))) {
            return 0;
        }
        int length = offset + length(bytes, window.start() + offset);
        if (!window.require(length)) {
            return 0;
        }
        int frame = window.start() + offset;
        MavlinkMessage message = message(bytes, frame);
        if (message == null) {
            // Its checksum cannot be tested, so a bare one is believed only between other frames.
            if (!logged && (lost || (window.available() > length && !isStartMark(bytes[frame + length])))) {
                return 0;
            }
            out.skip(MavlinkMessages.NO_POSITION, place);
            return length;
        }
        if (!startsWithFrame(bytes, frame, window.start() + length)) {
            return 0;
        }
        isLog = logged;
        // Version 2 leaves out the zeros at a payload's end.
        Arrays.fill(payload, (byte) 0);
        System.arraycopy(bytes, payloadAt(bytes, frame), payload, 0, bytes[frame + 1] & 0xff);
        int systemAt = frame + (bytes[frame] == VERSION_2 ? 5 : 3);
        long timeMs = logged ? ByteBuffer.wrap(bytes).getLong(window.start()) / 1000 : out.arrivalMs();
        messages.decode(message, logged ? "" : out.link(), bytes[systemAt] & 0xff, bytes[systemAt + 1] & 0xff, timeMs);
        return length;
    }

    private static boolean isStartMark(byte mark) {
        return mark == VERSION_1 || mark == VERSION_2;
    }

    private static int payloadAt(byte[] bytes, int frame) {
        return frame + (bytes[frame] == VERSION_2 ? 10 : 6);
    }

    private static int length(byte[] bytes, int frame) {
        boolean signed = bytes[frame] == VERSION_2 && (bytes[frame + 2] & 1) != 0;
        return payloadAt(bytes, frame) - frame + (bytes[frame + 1] & 0xff) + 2 + (signed ? SIGNATURE_BYTES : 0);
    }

    private static @Nullable MavlinkMessage message(byte[] bytes, int frame) {
        return MavlinkMessage.of(
                bytes[frame] == VERSION_1
                        ? bytes[frame + 5] & 0xff
                        : (bytes[frame + 7] & 0xff) | (bytes[frame + 8] & 0xff) << 8 | (bytes[frame + 9] & 0xff) << 16);
    }
}
