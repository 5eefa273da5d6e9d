package harborwatch.feeds.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Recent;
import harborwatch.feeds.decode.Skip;
import harborwatch.model.Condition;
import harborwatch.model.Correction;
import harborwatch.model.FormatException;
import harborwatch.model.JsonBytes;
import harborwatch.model.ObservationReader;
import harborwatch.model.UnknownKeys;
import harborwatch.model.alert.Signal;
import java.util.Arrays;
import java.util.Map;
import java.util.regex.Pattern;

/** Our own observation lines. They keep their numbers, and their sensors but for a prefix that the user gives. */
public final class ObservationDecoder extends LineDecoder {
    private static final Skip INVALID = Skip.damaged("not a valid observation");
    private static final Skip CORRECTION = Skip.noPosition("a supervisor's correction, which is not replayed");
    private static final Skip LATE = Skip.noPosition("a buoy or another late position, which moves no track");

    /** An export adds this key to a late position. */
    private static final String RECEIVED = "received";

    private static final Pattern HAS_RECEIVED = Pattern.compile("[{,]\\s*\"" + RECEIVED + "\"\\s*:");
    private static final byte[] START_OF_CORRECTION = JsonBytes.literal("{\"sensor\":\"" + Correction.SENSOR_PREFIX);
    /** How the last line of a reply to {@code GET /v1/observations} starts. */
    private static final byte[] END_OF_PAGE = JsonBytes.literal("{\"oldest\":");

    private static final long YEAR_2001_IN_SECONDS = 1_000_000_000L;
    private static final long YEAR_2286_IN_SECONDS = 10_000_000_000L;

    private final Map<String, String> prefixed = new Recent<>(4096);
    private final UnknownKeys unknown = new UnknownKeys();
    private final ObservationReader reader = new ObservationReader(unknown);
    private int toldKeys;
    private boolean hasLatePositions;

    public ObservationDecoder(Decoding out) {
        super(out);
    }

    @Override
    protected void onLine(byte[] bytes, int from, int to) {
        if (startsWith(END_OF_PAGE, bytes, from, to)) {
            return;
        }
        if (startsWith(START_OF_CORRECTION, bytes, from, to)) {
            out.skip(CORRECTION, () -> "line " + lineNumber());
            return;
        }
        try {
            reader.read(bytes, from, to, out.batch());
        } catch (FormatException e) {
            out.skip(INVALID, () -> "line " + lineNumber() + ": " + e.getMessage());
            return;
        }
        for (; toldKeys < unknown.size(); toldKeys++) {
            String key = unknown.list().get(toldKeys);
            hasLatePositions |= key.equals(RECEIVED);
            // An export adds these.
            if (!key.equals("track") && !key.equals(RECEIVED)) {
                out.assume("\"%s\" is no key of an observation, so it is left out".formatted(key));
            }
        }
        int row = out.batch().size() - 1;
        // Distress is kept, since a recording has no other way to raise its alert.
        if (hasLatePositions
                && !out.isLate()
                && Signal.conditionOf(out.batch(), row) == Condition.NONE
                && HAS_RECEIVED
                        .matcher(new String(bytes, from, to - from, ISO_8859_1))
                        .find()) {
            out.batch().resize(row);
            out.skip(LATE, () -> "line " + lineNumber());
            return;
        }
        String prefix = out.options().sensor();
        if (prefix != null && !out.batch().sensor[row].startsWith(prefix)) {
            out.batch().sensor[row] = prefixed.computeIfAbsent(out.batch().sensor[row], name -> prefix + "-" + name);
        }
        long time = out.batch().time[row];
        if (time >= YEAR_2001_IN_SECONDS && time < YEAR_2286_IN_SECONDS) {
            out.assume("time is in milliseconds, which puts reports in 1970; if these are seconds, multiply by 1000");
        }
        out.commit(place);
    }

    private static boolean startsWith(byte[] start, byte[] bytes, int from, int to) {
        return Arrays.equals(bytes, from, Math.min(to, from + start.length), start, 0, start.length);
    }
}
