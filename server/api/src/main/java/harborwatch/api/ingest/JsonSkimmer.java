package harborwatch.api.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import harborwatch.model.ObservationLines;
import harborwatch.model.Observations;
import harborwatch.model.UnknownKeys;
import java.util.Arrays;

/** Finds each line's id. A line that does not begin plainly with its sensor and its seq is read for that. */
final class JsonSkimmer implements LineEnds.Listener, ObservationLines.Listener {
    private static final byte[] BEFORE_SENSOR = "{ \"sensor\": \"".getBytes(UTF_8);
    private static final byte[] BEFORE_SEQ = "\", \"seq\": ".getBytes(UTF_8);
    private static final int MOST_DIGITS = 18;

    private final byte[] bytes;
    private final Skim skim;
    private final Observations lastRead = new Observations(1);
    private final ObservationLines reader = new ObservationLines(lastRead, this, new UnknownKeys());
    private int line;
    private boolean hasSignOfDistress;
    // The last plain line's sensor, and its bytes up to its seq.
    private String sensor = "";
    private int headFrom;
    private int headLength;

    JsonSkimmer(byte[] bytes, Skim skim) {
        this.bytes = bytes;
        this.skim = skim;
    }

    @Override
    public void onLine(int from, int end, boolean hasSign) {
        line++;
        boolean beginsAlike = headLength > 0
                && from + headLength < end
                && Arrays.equals(bytes, from, from + headLength, bytes, headFrom, headFrom + headLength);
        long seq = beginsAlike || readHead(from, end) ? numberAt(from + headLength, end) : -1;
        if (seq >= 0) {
            skim.add(line, sensor, seq, hasSign);
            return;
        }
        hasSignOfDistress = hasSign;
        lastRead.clear();
        reader.readLine(line, bytes, from, end);
    }

    @Override
    public void onObservation(int number) {
        skim.add(number, lastRead.sensor[0], lastRead.seq[0], hasSignOfDistress);
    }

    @Override
    public void onInvalid(int number, String named, String detail) {
        skim.add(number, null, 0, hasSignOfDistress);
    }

    private boolean readHead(int from, int end) {
        int name = after(BEFORE_SENSOR, from, end);
        int nameEnd = name;
        while (nameEnd < end && bytes[nameEnd] != '"' && bytes[nameEnd] != '\\') {
            nameEnd++;
        }
        int seq = after(BEFORE_SEQ, nameEnd, end);
        if (seq < end) {
            sensor = new String(bytes, name, nameEnd - name, UTF_8);
            headFrom = from;
            headLength = seq - from;
        }
        return seq < end;
    }

    /** Where the text ends, whose spaces may be left out. It gives {@code end} if the text is not there. */
    private int after(byte[] text, int from, int end) {
        int at = from;
        for (byte wanted : text) {
            if (at < end && bytes[at] == wanted) {
                at++;
            } else if (wanted != ' ') {
                return end;
            }
        }
        return at;
    }

    /** Negative unless it is only digits. */
    private long numberAt(int from, int end) {
        long number = 0;
        int at = from;
        for (; at < end && bytes[at] >= '0' && bytes[at] <= '9'; at++) {
            number = 10 * number + bytes[at] - '0';
        }
        return at > from && at - from <= MOST_DIGITS && at < end && bytes[at] == ',' ? number : -1;
    }
}
