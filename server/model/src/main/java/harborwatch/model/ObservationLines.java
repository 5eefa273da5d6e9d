package harborwatch.model;

import java.util.Arrays;

/**
 * Reads observations from JSON Lines that arrive in pieces of any size, in bounded memory. A bad line costs only
 * itself. Blank lines are skipped but counted, so line numbers match what an editor shows.
 */
public final class ObservationLines {
    public static final int MAX_LINE_BYTES = 16 << 10;

    private static final long ONES = 0x0101010101010101L;
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};

    /** Lines count from 1. The listener may clear the batch. */
    public interface Listener {
        /** The line is now the batch's last row. */
        void onObservation(long line);

        void onInvalid(long line, String detail);
    }

    private final Observations batch;
    private final Listener listener;
    private final ObservationReader reader;
    private long line;
    private String sensorOfInvalidLine = "";
    // The start of a line whose end has not come. Only its length is kept once it is over the limit.
    private byte[] pending = new byte[0];
    private long pendingLength;

    public ObservationLines(Observations into, Listener listener) {
        this(into, listener, new UnknownKeys());
    }

    public ObservationLines(Observations into, Listener listener, UnknownKeys unknown) {
        reader = new ObservationReader(unknown);
        this.batch = into;
        this.listener = listener;
    }

    /** Reads {@code bytes[from, to)}, which the caller may reuse afterwards. */
    public void feed(byte[] bytes, int from, int to) {
        int lastInPlace = Math.min(to, bytes.length - PlainJsonLine.PADDING) - 1;
        while (lastInPlace >= from && bytes[lastInPlace] != '\n') {
            lastInPlace--;
        }
        for (int start = from, end; start < to; start = end + 1) {
            // A plain line is read where it lies, which finds its end too.
            end = pendingLength == 0 && start < lastInPlace ? reader.scanPlain(bytes, start) - 1 : -1;
            if (end >= 0) {
                readLine(bytes, start, end - start, true);
                continue;
            }
            end = lineEnd(bytes, start, to);
            if (end < to && pendingLength == 0) {
                readLine(bytes, start, end - start, false);
            } else {
                keep(bytes, start, end);
                if (end < to) {
                    finish();
                }
            }
        }
    }

    /** Reads a last line that has no line break. */
    public void finish() {
        long length = pendingLength;
        pendingLength = 0;
        if (length > 0) {
            readLine(pending, 0, length, false);
        }
    }

    /** During {@link Listener#onInvalid}: the sensor that the line named before it went wrong, or else empty. */
    public String sensorOfInvalidLine() {
        return sensorOfInvalidLine;
    }

    /** The first line break, or {@code to}. It looks at eight bytes at a time. */
    private static int lineEnd(byte[] bytes, int from, int to) {
        int at = from;
        for (; at <= to - Long.BYTES; at += Long.BYTES) {
            long found = zerosIn(ByteWriter.longAt(bytes, at) ^ ('\n' * ONES));
            if (found != 0) {
                return at + (Long.bitCount((found - 1) & ~found) >>> 3);
            }
        }
        while (at < to && bytes[at] != '\n') {
            at++;
        }
        return at;
    }

    private static long zerosIn(long word) {
        return (word - ONES) & ~word & (ONES << 7);
    }

    private void keep(byte[] bytes, int from, int to) {
        long length = pendingLength + to - from;
        if (length <= MAX_LINE_BYTES) {
            if (length > pending.length) {
                pending = Arrays.copyOf(pending, (int) length * 2);
            }
            System.arraycopy(bytes, from, pending, (int) pendingLength, to - from);
        }
        pendingLength = length;
    }

    private void readLine(byte[] bytes, int from, long length, boolean isScanned) {
        line++;
        if (length > MAX_LINE_BYTES) {
            sensorOfInvalidLine = "";
            listener.onInvalid(line, "the line has " + length + " bytes; the limit is " + MAX_LINE_BYTES);
            return;
        }
        int to = from + (int) length;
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
            sensorOfInvalidLine = reader.sensor();
            listener.onInvalid(line, String.valueOf(e.getMessage()));
            return;
        }
        listener.onObservation(line);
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
