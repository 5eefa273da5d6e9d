package harborwatch.api.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import harborwatch.model.ObservationLines;
import harborwatch.services.Json;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Finds each line's id, without reading the line. This runs for every line of a flood, so
 * it makes no objects. Where it is unsure of an id, it gives none.
 */
final class JsonSkimmer implements LineEnds.Listener {
    private static final int MOST_DIGITS = 18;
    private static final byte[] SENSOR = "\"sensor\"".getBytes(UTF_8);
    private static final byte[] SEQ = "\"seq\"".getBytes(UTF_8);

    private final byte[] bytes;
    private final Skim skim;
    private final @Nullable AreaSkimmer areas;
    private int line;
    private int at;
    private int lineEnd;
    private long seq;
    private int seqFrom;
    private int seqDigits;
    private boolean isSeqLast;
    // The bytes of the last line up to its seq, if they hold its sensor.
    private int headFrom;
    private int headLength;
    // The last name that was decoded, and where its quoted bytes lie.
    private @Nullable String sensor;
    private int sensorFrom;
    private int sensorLength;

    JsonSkimmer(byte[] bytes, Skim skim, int mostAreas) {
        this.bytes = bytes;
        this.skim = skim;
        areas = mostAreas == 0 ? null : new AreaSkimmer(bytes, skim.ids(), mostAreas);
    }

    @Override
    public void onLine(int from, int end, boolean hasSignOfDistress) {
        line++;
        lineEnd = end;
        boolean hasId = beginsLikeTheLast(from);
        if (!hasId) {
            headLength = 0;
            at = from;
            skipBlanks();
            if (at == end) {
                return;
            }
            hasId = findId();
            headLength = hasId && isSeqLast ? seqFrom - from : 0;
        }
        headFrom = from;
        skim.add(line, hasId ? sensor : null, seq, hasSignOfDistress);
        if (hasId && areas != null) {
            areas.addLine(from, end);
        }
    }

    /** Most lines differ from the one before only from the last digit of their seq on. */
    private boolean beginsLikeTheLast(int from) {
        int lastDigit = headLength + seqDigits - 1;
        if (headLength == 0 || from + lastDigit >= lineEnd) {
            return false;
        }
        int differsAt = Arrays.mismatch(bytes, from, from + lastDigit, bytes, headFrom, headFrom + lastDigit);
        byte digit = bytes[from + lastDigit];
        at = from + lastDigit + 1;
        if (differsAt < 0 && digit >= '0' && digit <= '9' && isAtEndOfValue()) {
            seq += digit - bytes[headFrom + lastDigit];
            return true;
        }
        at = from + headLength;
        return (differsAt < 0 || differsAt >= headLength) && readSeq() && isAtEndOfValue();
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
            return Json.MAPPER.readValue(bytes, from, to - from, String.class);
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
        seqDigits = end - seqFrom;
        return seqDigits > 0 && seqDigits <= MOST_DIGITS;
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
}
