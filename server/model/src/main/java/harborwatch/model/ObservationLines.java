package harborwatch.model;

import java.util.Arrays;

/**
 * Reads observations from JSON Lines. A bad line costs only itself. Blank lines are skipped but counted, so line numbers match what
 * an editor shows.
 */
public final class ObservationLines {
    public static final int MAX_LINE_BYTES = 16 << 10;

    private static final long ONES = 0x0101010101010101L;
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};

    /** Lines count from 1. */
    public interface Listener {
        /** The line is now the batch's last row. */
        void onObservation(int line);

        /** {@code sensor} is the one that the line named before it went wrong, or else empty. */
        void onInvalid(int line, String sensor, String detail);
    }

    private final Observations batch;
    private final Listener listener;
    private final ObservationReader reader;

    public ObservationLines(Observations into, Listener listener, UnknownKeys unknown) {
        reader = new ObservationReader(unknown);
        this.batch = into;
        this.listener = listener;
    }

    /** The last line needs no line break. */
    public void readAll(byte[] bytes) {
        int lastInPlace = bytes.length - PlainJsonLine.PADDING - 1;
        while (lastInPlace >= 0 && bytes[lastInPlace] != '\n') {
            lastInPlace--;
        }
        for (int line = 1, from = 0; from < bytes.length; line++) {
            // A plain line is read where it lies, which finds its end too.
            int next = from < lastInPlace ? reader.scanPlain(bytes, from) : PlainJsonLine.NOT_PLAIN;
            boolean isScanned = next != PlainJsonLine.NOT_PLAIN;
            int end = isScanned ? next - 1 : lineEnd(bytes, from);
            readLine(line, bytes, from, end, isScanned);
            from = end + 1;
        }
    }

    /** The one in {@code bytes[from, to)}, which is without its line break. */
    public void readLine(int line, byte[] bytes, int from, int to) {
        readLine(line, bytes, from, to, false);
    }

    private void readLine(int line, byte[] bytes, int from, int to, boolean isScanned) {
        if (to - from > MAX_LINE_BYTES) {
            listener.onInvalid(line, "", "the line has " + (to - from) + " bytes; the limit is " + MAX_LINE_BYTES);
            return;
        }
        int start = skipBlanks(bytes, from, to);
        if (start == to) {
            return;
        }
        try {
            if (isScanned) {
                reader.addScanned(batch);
            } else {
                reader.read(bytes, start, to, batch);
            }
        } catch (FormatException e) {
            listener.onInvalid(line, reader.sensor(), String.valueOf(e.getMessage()));
            return;
        }
        listener.onObservation(line);
    }

    /** The first line break, or the end. It looks at eight bytes at a time. */
    private static int lineEnd(byte[] bytes, int from) {
        int at = from;
        for (; at <= bytes.length - Long.BYTES; at += Long.BYTES) {
            long word = ByteWriter.longAt(bytes, at) ^ ('\n' * ONES);
            if (((word - ONES) & ~word & (ONES << 7)) != 0) {
                break;
            }
        }
        while (at < bytes.length && bytes[at] != '\n') {
            at++;
        }
        return at;
    }

    private static int skipBlanks(byte[] bytes, int from, int to) {
        if (from < to && bytes[from] == '{') {
            return from;
        }
        int marked = Math.min(to, from + BYTE_ORDER_MARK.length);
        int start = Arrays.equals(bytes, from, marked, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length) ? marked : from;
        while (start < to && (bytes[start] == ' ' || bytes[start] == '\t' || bytes[start] == '\r')) {
            start++;
        }
        return start;
    }
}
