package harborwatch.api.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import harborwatch.model.ObservationLines;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** JSON Lines. */
final class JsonBody implements Body, ObservationLines.Listener {
    /**
     * A line of distress has one of these: a text that is quick to find, and what follows it. The last is an ASCII letter or
     * digit in disguise.
     */
    private static final Map<String, Pattern> SIGNS_OF_DISTRESS = Map.of(
            "gency\"", Pattern.compile("\\s*:\\s*\"(?!none\")"),
            "mmsi:97", Pattern.compile("[024]"),
            "\\u00", Pattern.compile("3[0-9aA]|[4-7]"));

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
    public Submission read() {
        lines.feed(bytes, 0, bytes.length);
        lines.finish();
        return new Submission(batch, lineOfRow, refused);
    }

    @Override
    public @Nullable Submission readDistress() {
        String text = new String(bytes, ISO_8859_1);
        var signs = new BitSet();
        SIGNS_OF_DISTRESS.forEach((start, rest) -> {
            Matcher matcher = rest.matcher(text);
            for (int at = text.indexOf(start); at >= 0; at = text.indexOf(start, at + 1)) {
                signs.set(at, matcher.region(at + start.length(), text.length()).lookingAt());
            }
        });
        if (signs.isEmpty()) {
            return null;
        }
        int sign = signs.nextSetBit(0);
        for (int from = 0, line = 1, to; from < bytes.length; from = to, line++) {
            int end = text.indexOf('\n', from);
            to = end < 0 ? bytes.length : end + 1;
            if ((sign >= 0 && sign < to)
                    || (bytes[from] != '{' && text.substring(from, to).indexOf('{') < 0)) {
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

    private int count() {
        return batch.size() + refused.size();
    }
}
