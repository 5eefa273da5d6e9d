package harborwatch.api.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import harborwatch.api.http.Replies;
import harborwatch.model.ObservationLines;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Finds each line's id and signs of distress, without reading the line. This runs for every line of a flood, so
 * it makes no objects. Where it is unsure of an id, it gives none.
 */
final class JsonSkimmer {
    private static final int MOST_DIGITS = 18;
    private static final byte[] SENSOR = "\"sensor\"".getBytes(UTF_8);
    private static final byte[] SEQ = "\"seq\"".getBytes(UTF_8);

    private final byte[] bytes;
    private int at;
    private int lineEnd;
    private long seq;
    private int seqFrom;
    private boolean isSeqLast;
    // The bytes of an earlier line up to its seq, if they hold its sensor.
    private int headFrom;
    private int headLength;
    // The last name that was decoded, and where its quoted bytes lie.
    private @Nullable String sensor;
    private int sensorFrom;
    private int sensorLength;

    JsonSkimmer(byte[] bytes) {
        this.bytes = bytes;
    }

    /** Adds to {@code starts} where each line begins, the blank ones too. */
    void skimInto(Skim skim, IntList starts, int mostAreas) {
        var areas = new AreaSkimmer(bytes, skim.ids(), mostAreas);
        for (int from = 0; from < bytes.length; from = lineEnd + 1) {
            starts.add(from);
            boolean hasSign = findEndAndSign(from);
            if (beginsLikeTheLast(from)) {
                skim.add(starts.size(), sensor, seq, hasSign);
                areas.addLine(from, lineEnd);
                continue;
            }
            headLength = 0;
            at = from;
            skipBlanks();
            if (at < lineEnd) {
                boolean hasId = findId();
                headFrom = from;
                headLength = hasId && isSeqLast ? seqFrom - from : 0;
                skim.add(starts.size(), hasId ? sensor : null, seq, hasSign);
                if (hasId) {
                    areas.addLine(from, lineEnd);
                }
            }
        }
    }

    /** Most lines differ from the one before only from the digits of their seq on. */
    private boolean beginsLikeTheLast(int from) {
        at = from + headLength;
        return headLength > 0
                && at < lineEnd
                && Arrays.mismatch(bytes, from, at, bytes, headFrom, headFrom + headLength) < 0
                && readSeq()
                && isAtEndOfValue();
    }

    /** Goes through the line's fields until it has passed both. */
    private boolean findId() {
        boolean hasSensor = false;
        boolean hasSeq = false;
        for (char opening = '{'; !hasSensor || !hasSeq; opening = ',') {
            if (!pass(opening)) {
                return false;
            }
            boolean isRead;
            if (pass(SENSOR)) {
                hasSensor = true;
                isSeqLast = false;
                isRead = pass(':') && readSensor();
            } else if (pass(SEQ)) {
                hasSeq = true;
                isSeqLast = true;
                isRead = pass(':') && readSeq();
            } else {
                isRead = passString() && pass(':') && passValue();
            }
            if (!isRead) {
                return false;
            }
            skipBlanks();
        }
        return isAtEndOfValue();
    }

    /** Else the number goes on, as in 1e3. */
    private boolean isAtEndOfValue() {
        return at < lineEnd && (bytes[at] == ',' || bytes[at] == '}');
    }

    private boolean readSensor() {
        if (sensor != null && pass(bytes, sensorFrom, sensorLength)) {
            return true;
        }
        sensorFrom = at;
        sensor = passString() ? decode(sensorFrom, at) : null;
        sensorLength = at - sensorFrom;
        return sensor != null;
    }

    private @Nullable String decode(int from, int to) {
        if (ObservationLines.find(bytes, from, to, '\\', '\\') == to) {
            return new String(bytes, from + 1, to - from - 2, UTF_8);
        }
        try {
            return Replies.JSON.readValue(bytes, from, to - from, String.class);
        } catch (JacksonException _) {
            return null;
        }
    }

    private boolean readSeq() {
        byte[] text = bytes;
        long number = 0;
        int end = at;
        for (; end < lineEnd && text[end] >= '0' && text[end] <= '9'; end++) {
            number = 10 * number + text[end] - '0';
        }
        seq = number;
        seqFrom = at;
        at = end;
        return end > seqFrom && end - seqFrom <= MOST_DIGITS;
    }

    /** False for an object or an array, which may have fields of the same names. */
    private boolean passValue() {
        if (passString()) {
            return true;
        }
        boolean isFlat = at < lineEnd && bytes[at] != '{' && bytes[at] != '[';
        at = ObservationLines.find(bytes, Math.min(at, lineEnd), lineEnd, ',', '}');
        return isFlat;
    }

    private boolean passString() {
        if (at >= lineEnd || bytes[at] != '"') {
            return false;
        }
        for (int from = at + 1; from < lineEnd; from = at + 2) {
            at = ObservationLines.find(bytes, from, lineEnd, '"', '\\');
            if (at < lineEnd && bytes[at] == '"') {
                at++;
                return true;
            }
        }
        return false;
    }

    /** And the blanks around it. */
    private boolean pass(char mark) {
        skipBlanks();
        if (at >= lineEnd || bytes[at] != mark) {
            return false;
        }
        at++;
        skipBlanks();
        return true;
    }

    private boolean pass(byte[] text) {
        return pass(text, 0, text.length);
    }

    private boolean pass(byte[] text, int from, int length) {
        if (at + length > lineEnd) {
            return false;
        }
        for (int i = length - 1; i >= 0; i--) {
            if (bytes[at + i] != text[from + i]) {
                return false;
            }
        }
        at += length;
        return true;
    }

    private void skipBlanks() {
        while (at < lineEnd && (bytes[at] == ' ' || bytes[at] == '\t' || bytes[at] == '\r')) {
            at++;
        }
    }

    /** Finds where the line ends, and in the same pass whether it has a sign of distress. */
    private boolean findEndAndSign(int from) {
        boolean hasSign = false;
        for (int next = from; ; next = lineEnd + 1) {
            lineEnd = ObservationLines.find(bytes, next, bytes.length, '\n', 'y', '\\');
            if (lineEnd == bytes.length || bytes[lineEnd] == '\n') {
                return hasSign;
            }
            hasSign = hasSign || isSignOfDistress(lineEnd);
        }
    }

    /**
     * A line of distress has an emergency, a beacon's identity, or an escape that could hide either. Both fields' names end in
     * a byte that lines seldom have.
     */
    private boolean isSignOfDistress(int sign) {
        if (bytes[sign] == '\\') {
            return has(sign, "\\u00") && sign + 4 < bytes.length && bytes[sign + 4] >= '3' && bytes[sign + 4] <= '7';
        }
        if (sign == 0 || !has(sign, "y\"")) {
            return false;
        }
        int value = sign + 2;
        while (value < bytes.length && (bytes[value] == ':' || (bytes[value] <= ' ' && bytes[value] != '\n'))) {
            value++;
        }
        return bytes[sign - 1] == 'c'
                ? has(value, "\"") && !has(value, "\"none\"")
                : has(value + 6, "97") && has(value, "\"mmsi:");
    }

    private boolean has(int from, String text) {
        int length = text.length();
        if (from + length > bytes.length) {
            return false;
        }
        for (int i = 0; i < length; i++) {
            if (bytes[from + i] != text.charAt(i)) {
                return false;
            }
        }
        return true;
    }
}
