package harborwatch.feeds.decode;

import java.io.IOException;
import java.io.InputStream;
import java.util.HexFormat;

/** The next bytes of a stream, in a fixed buffer. It waits for no more input than its caller asks for. */
public final class Window {
    /** The most that {@link #require} can give. */
    public static final int MAX_BYTES = 1 << 16;

    private static final int SHOWN_BYTES = 24;

    private final byte[] bytes = new byte[2 * MAX_BYTES];
    private InputStream in = InputStream.nullInputStream();
    private int start;
    private int end;
    private long bytesBeforeBuffer;

    public void open(InputStream stream) {
        in = stream;
        start = 0;
        end = 0;
        bytesBeforeBuffer = 0;
    }

    /** Reads until {@code count} bytes are there; false if the stream ends first. This can move {@link #start}. */
    public boolean require(int count) throws IOException {
        while (end - start < count) {
            if (start >= MAX_BYTES) {
                System.arraycopy(bytes, start, bytes, 0, end - start);
                bytesBeforeBuffer += start;
                end -= start;
                start = 0;
            }
            int read = in.read(bytes, end, bytes.length - end);
            if (read <= 0) {
                return false;
            }
            end += read;
        }
        return true;
    }

    public byte[] bytes() {
        return bytes;
    }

    public int start() {
        return start;
    }

    public int available() {
        return end - start;
    }

    /** The byte at an offset from the start, unsigned. */
    public int at(int offset) {
        return bytes[start + offset] & 0xff;
    }

    public void advance(int count) {
        start += count;
    }

    /** The position in the stream and the first bytes there. */
    public String describe() {
        return "byte " + (bytesBeforeBuffer + start) + ": "
                + HexFormat.of().formatHex(bytes, start, Math.min(end, start + SHOWN_BYTES));
    }
}
