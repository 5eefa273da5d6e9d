package harborwatch.api.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import harborwatch.model.ObservationFormat;
import harborwatch.model.ObservationLines;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** JSON Lines. */
final class JsonBody implements Body, ObservationLines.Listener {
    /**
     * A line of distress has one of these: an emergency, a beacon's identity, or either hidden by spaces or escapes. Each begins
     * with a byte that other lines seldom have.
     */
    private static final Pattern SIGN_OF_DISTRESS = Pattern.compile(
            "y(?<=ncy)\"\\s*:\\s*\"(?!none\")|y\"\\s*:\\s*\"mmsi:97[024]|y\"[\\s:]{8}|\\\\u00(3[0-9aA]|[4-7])");

    private static final int BEFORE_A_SIGN = 2;
    private static final int LONGEST_SIGN = 20;

    private static final int SHORT_LINE_BYTES = 120;
    private static final byte[] BLANK_LINE = {'\n'};

    private final byte[] bytes;
    private final Observations batch = new Observations(0);
    private final IntList lineOfRow = new IntArrayList();
    private final List<Refusal> refused = new ArrayList<>();
    private final ObservationLines lines = new ObservationLines(batch, this);

    JsonBody(byte[] bytes) {
        this.bytes = bytes;
    }

    @Override
    public int length() {
        return bytes.length;
    }

    @Override
    public Submission read() {
        batch.reserve(Math.min(bytes.length / SHORT_LINE_BYTES, ObservationFormat.MAX_PER_REQUEST));
        lines.feed(bytes, 0, bytes.length);
        lines.finish();
        return new Submission(batch, lineOfRow, refused);
    }

    @Override
    public @Nullable Submission readDistress() {
        var signs = new BitSet();
        for (int at = find(0, 'y', '\\'); at < bytes.length; at = find(at + 1, 'y', '\\')) {
            int from = Math.max(0, at - BEFORE_A_SIGN);
            String around = new String(bytes, from, Math.min(bytes.length, at + LONGEST_SIGN) - from, ISO_8859_1);
            signs.set(at, SIGN_OF_DISTRESS.matcher(around).find());
        }
        return signs.isEmpty() ? null : new JsonBody(bytes).readLinesAt(signs);
    }

    private Submission readLinesAt(BitSet signs) {
        int sign = signs.nextSetBit(0);
        for (int from = 0, line = 1, to; from < bytes.length; from = to, line++) {
            to = Math.min(find(from, '\n', '\n') + 1, bytes.length);
            if ((sign >= 0 && sign < to) || (bytes[from] != '{' && find(from, '{', '\n') >= to - 1)) {
                lines.feed(bytes, from, to);
                sign = sign >= 0 && sign < to ? signs.nextSetBit(to) : sign;
            } else {
                lines.feed(BLANK_LINE, 0, 1);
                refused.add(new Refusal(line, 1, "", Verdict.OVERLOAD, Refusal.NO_TIME));
                Body.checkCount(count());
            }
        }
        lines.finish();
        return new Submission(batch, lineOfRow, refused);
    }

    @Override
    public void onObservation(long line) {
        lineOfRow.add((int) line);
        Body.checkCount(count());
    }

    @Override
    public void onInvalid(long line, String detail) {
        refused.add(new Refusal((int) line, 1, lines.sensorOfInvalidLine(), Verdict.INVALID, detail));
        Body.checkCount(count());
    }

    private int find(int from, char one, char other) {
        return ObservationLines.find(bytes, from, bytes.length, one, other);
    }

    private int count() {
        return batch.size() + refused.size();
    }
}
