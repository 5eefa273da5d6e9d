package harborwatch.feeds.ais;

import static harborwatch.feeds.decode.Decoding.NO_TIME;
import static java.nio.charset.StandardCharsets.UTF_8;

import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Units;
import harborwatch.feeds.text.Ascii;
import harborwatch.feeds.text.Fields;
import harborwatch.feeds.text.LoggedTime;
import harborwatch.feeds.text.Timestamps;
import java.util.function.Supplier;

/**
 * What networks and loggers wrap around a sentence: when it was received, by whom, and in which group of sentences.
 * It belongs to one link, and holds from where it is read until the next sentence.
 */
final class Envelope {
    private static final int PGHP_FIRST_TIME_FIELD = 2;
    private static final int RMC_DATE = 9;
    private static final int PGHP_COUNTRY = 9;
    private static final int PGHP_STATION = 11;

    private record Held(long timeMs, String source, String group) {}

    private final Decoding context;
    private final Timestamps timestamps;
    private final LoggedTime prefixTime;
    private final LoggedTime suffixTime;
    private final Fields fields = new Fields();
    private long timeMs = NO_TIME;
    private long lastSoundTagMs = NO_TIME;
    private String source = "";
    private String suffixSource = "";
    private String group = "";
    private Held held = new Held(NO_TIME, "", "");

    Envelope(Decoding context, Supplier<String> place) {
        this.context = context;
        timestamps = new Timestamps(context, place);
        prefixTime = new LoggedTime(context, place);
        suffixTime = new LoggedTime(context, place);
    }

    long timeMs() {
        return timeMs;
    }

    /** The receiving station, or empty. */
    String source() {
        return suffixSource.isEmpty() ? source : suffixSource;
    }

    /** What the fragments of one message share, besides their sentences' fields. A suffix may be on the last alone. */
    String fragmentKey() {
        return group.isEmpty() ? source : group;
    }

    /** A later part of a message, or of a group, takes what only an earlier one stated. */
    void resume(boolean isLaterPart) {
        if (group.isEmpty() ? isLaterPart : group.equals(held.group)) {
            timeMs = timeMs == NO_TIME ? held.timeMs : timeMs;
            source = source.isEmpty() ? held.source : source;
            group = held.group;
        }
    }

    /** Ends a sentence. */
    void clear(boolean awaitsPart) {
        if (awaitsPart || !group.isEmpty()) {
            held = new Held(timeMs, source, group);
        }
        timeMs = NO_TIME;
        source = "";
        suffixSource = "";
        group = "";
    }

    /** Reads what stands before the sentence: a time, tag blocks, or both. */
    void readPrefix(byte[] bytes, int from, int to) {
        int open = Ascii.find(bytes, from, to, '\\');
        if (open > from) {
            setTime(prefixTime.find(bytes, from, open));
        }
        while (open < to) {
            int close = Ascii.find(bytes, open + 1, to, '\\');
            readTagBlock(bytes, open + 1, close);
            open = Ascii.find(bytes, close + 1, to, '\\');
        }
    }

    /** Reads the fields after the checksum, where a receiver's name begins with r or b and the time comes last. */
    void readSuffix(byte[] bytes, int from, int to) {
        fields.split(bytes, from, to, ',');
        for (int field = 0; field < fields.count(); field++) {
            int first = fields.isEmpty(field) ? ',' : bytes[fields.start(field)];
            if (first == 'r' || first == 'b') {
                suffixSource = fields.text(field).substring(1);
            } else if (first != ',' && first < 'A' && fields.end(field) - fields.start(field) >= 10) {
                setTime(timestamps.parse(bytes, fields.start(field), fields.end(field)));
            }
        }
        if (timeMs == NO_TIME) {
            setTime(suffixTime.find(bytes, from, to));
        }
    }

    /** Reads the body of a {@code $PGHP,1,year,month,day,hour,minute,second,ms,country,region,station} sentence. */
    void readPghp(byte[] bytes, int from, int to) {
        fields.split(bytes, from, to, ',');
        if (fields.number(1) != 1 || fields.count() <= PGHP_STATION) {
            return;
        }
        long second = timestamps.parseAsUtc(bytes, fields.start(PGHP_FIRST_TIME_FIELD), fields.end(7));
        setTime(second == NO_TIME ? NO_TIME : second + Math.clamp((long) fields.number(8), 0, 999));
        source = fields.text(fields.isEmpty(PGHP_STATION) ? PGHP_COUNTRY : PGHP_STATION);
    }

    /** The time in the body of a satellite receiver's RMC or ZDA sentence, or {@link Decoding#NO_TIME}. */
    long satelliteTime(byte[] bytes, int from, int to, boolean isRmc) {
        fields.split(bytes, from, to, ',');
        String day = isRmc ? fields.text(RMC_DATE) : fields.text(2) + fields.text(3) + fields.text(4);
        if (!day.matches(isRmc ? "\\d{6}" : "\\d{8}")
                || (isRmc && !fields.text(2).equals("A"))) {
            return NO_TIME;
        }
        String year = (isRmc ? "20" : "") + day.substring(4);
        byte[] text = (year + day.substring(2, 4) + day.substring(0, 2) + "T" + fields.text(1)).getBytes(UTF_8);
        return timestamps.parseAsUtc(text, 0, text.length);
    }

    private void readTagBlock(byte[] bytes, int from, int to) {
        int star = Ascii.find(bytes, from, to, '*');
        fields.split(bytes, from, star, ',');
        for (int field = 0; field < fields.count(); field++) {
            int start = fields.start(field);
            int end = fields.end(field);
            if (Ascii.startsWith(bytes, start, end, "c:")) {
                setTagTime(timestamps.parseAsUtc(bytes, start + 2, end), Nmea.isSound(bytes, from, star, to));
            } else if (Ascii.startsWith(bytes, start, end, "s:")) {
                source = new String(bytes, start + 2, end - start - 2, UTF_8);
            } else if (Ascii.startsWith(bytes, start, end, "g:")) {
                // "g:1-2-73" is the first of two sentences of group 73.
                int dash = Ascii.find(bytes, start, end, '-');
                group = new String(bytes, dash, end - dash, UTF_8);
            }
        }
    }

    /** Some networks edit a block and keep its old checksum, so a mismatch rejects only a time that looks wrong. */
    private void setTagTime(long time, boolean sound) {
        if (sound) {
            lastSoundTagMs = time;
        }
        // Dated by its arrival, a report that is truly late would replace newer ones.
        long arrivalMs = context.arrivalMs();
        boolean mayBeLate =
                context.isLate() || (arrivalMs != NO_TIME && time <= arrivalMs && time > arrivalMs - Units.DAY);
        if (mayBeLate || lastSoundTagMs == NO_TIME || Math.abs(time - lastSoundTagMs) < Units.MINUTE) {
            setTime(time);
        } else {
            context.assume("some tag blocks have a wrong checksum and a time far from the others', which is left out");
        }
    }

    private void setTime(long time) {
        timeMs = time == NO_TIME ? timeMs : time;
    }
}
