package harborwatch.feeds.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import harborwatch.feeds.decode.Decoder;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.decode.Window;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.Supplier;

/** The base of formats with one message a line. Lines end in LF, CR or both; blank lines are passed over. */
public abstract class LineDecoder implements Decoder {
    protected static final int MAX_LINE_BYTES = 16 << 10;

    private static final int SHOWN_CHARS = 160;
    private static final Skip TOO_LONG = Skip.damaged("the line is longer than 16 KiB");

    protected final Decoding out;
    /** Describes the current line. */
    protected final Supplier<String> place = this::describeLine;

    private final Window window = new Window();
    private long lineNumber;
    private int lineLength;

    protected LineDecoder(Decoding out) {
        this.out = out;
    }

    /** Decodes {@code bytes[from, to)}, which is not empty and has no spaces at its ends. */
    protected abstract void onLine(byte[] bytes, int from, int to);

    /** True if a message begins at {@code at} with no line break before it. Only the bytes up to there have come. */
    protected boolean beginsMessage(byte[] bytes, int lineStart, int at) {
        return false;
    }

    /** True if these bytes of a line hold a whole message, which then need not wait for a line break on a quiet link. */
    protected boolean isWhole(byte[] bytes, int from, int to) {
        return false;
    }

    @Override
    public final void read(InputStream in) throws IOException {
        window.open(in);
        boolean afterReturn = false;
        while (window.require(1)) {
            if (afterReturn && window.at(0) == '\n') {
                window.advance(1);
                afterReturn = false;
                continue;
            }
            lineNumber++;
            measureLine();
            if (lineLength > MAX_LINE_BYTES) {
                discardLongLine();
            } else {
                trimAndDecode(window.bytes(), window.start(), window.start() + lineLength);
            }
            afterReturn = isLineEnded() && window.at(lineLength) == '\r';
            boolean hasBreak = isLineEnded() && isBreak(window.bytes()[window.start() + lineLength]);
            window.advance(lineLength + (hasBreak ? 1 : 0));
        }
        lineLength = 0;
    }

    /** False for a last line with no line break, which may have been cut short. */
    protected final boolean isLineEnded() {
        return lineLength < window.available();
    }

    protected final long lineNumber() {
        return lineNumber;
    }

    protected final void skip(Skip skip) {
        out.skip(skip, place);
    }

    /** Stops at the line's end, the stream's end, a pause after a whole message, or once over the limit. */
    private void measureLine() throws IOException {
        lineLength = 0;
        while (lineLength <= MAX_LINE_BYTES && window.require(lineLength + 1)) {
            byte[] bytes = window.bytes();
            int end = window.start() + window.available();
            int at = window.start() + lineLength;
            while (at < end && !isBreak(bytes[at]) && !beginsMessage(bytes, window.start(), at)) {
                at++;
            }
            lineLength = at - window.start();
            if (at < end || (isWhole(bytes, window.start(), end) && out.fallsQuiet())) {
                return;
            }
        }
    }

    private static boolean isBreak(byte character) {
        return character == '\n' || character == '\r';
    }

    private void discardLongLine() throws IOException {
        skip(TOO_LONG);
        while (lineLength > MAX_LINE_BYTES) {
            window.advance(lineLength);
            measureLine();
        }
    }

    private void trimAndDecode(byte[] bytes, int lineStart, int lineEnd) {
        boolean byteOrderMark = lineEnd - lineStart >= 3
                && bytes[lineStart] == (byte) 0xef
                && bytes[lineStart + 1] == (byte) 0xbb
                && bytes[lineStart + 2] == (byte) 0xbf;
        int from = byteOrderMark ? lineStart + 3 : lineStart;
        int to = lineEnd;
        // Tabs stay, since they may separate empty fields.
        while (from < to && bytes[from] == ' ') {
            from++;
        }
        while (from < to && bytes[to - 1] == ' ') {
            to--;
        }
        for (int at = from; at < to; at++) {
            if (bytes[at] != '\t' && bytes[at] != ' ') {
                onLine(bytes, from, to);
                return;
            }
        }
    }

    private String describeLine() {
        String text = new String(window.bytes(), window.start(), Math.min(lineLength, SHOWN_CHARS), UTF_8);
        String shown = Decoding.printable(text, SHOWN_CHARS);
        return "line " + lineNumber + (shown == null ? "" : ": " + shown);
    }
}
