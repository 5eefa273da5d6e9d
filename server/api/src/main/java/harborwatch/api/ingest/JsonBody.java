package harborwatch.api.ingest;

import harborwatch.model.ObservationFormat;
import harborwatch.model.ObservationLines;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** JSON Lines. */
final class JsonBody implements Body, ObservationLines.Listener {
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
            if (isSignOfDistress(at)) {
                signs.set(at);
            }
        }
        return signs.isEmpty() ? null : new JsonBody(bytes).readLinesAt(signs);
    }

    /**
     * A line of distress has an emergency, a beacon's identity, or an escape that could hide either. Both fields' names end in
     * a byte that lines seldom have. This runs for every fix of a flood, and at first in the interpreter, so it makes no objects.
     */
    private boolean isSignOfDistress(int at) {
        if (bytes[at] == '\\') {
            return has(at, "\\u00") && at + 4 < bytes.length && bytes[at + 4] >= '3' && bytes[at + 4] <= '7';
        }
        if (at == 0 || !has(at, "y\"")) {
            return false;
        }
        int value = at + 2;
        while (value < bytes.length && (bytes[value] == ':' || (bytes[value] <= ' ' && bytes[value] != '\n'))) {
            value++;
        }
        return bytes[at - 1] == 'c'
                ? has(value, "\"") && !has(value, "\"none\"")
                : has(value + 6, "97") && has(value, "\"mmsi:");
    }

    private boolean has(int at, String text) {
        int length = text.length();
        if (at + length > bytes.length) {
            return false;
        }
        for (int i = 0; i < length; i++) {
            if (bytes[at + i] != text.charAt(i)) {
                return false;
            }
        }
        return true;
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
