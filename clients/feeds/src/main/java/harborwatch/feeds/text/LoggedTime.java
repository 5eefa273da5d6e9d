package harborwatch.feeds.text;

import static harborwatch.feeds.decode.Decoding.NO_TIME;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Units;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the time in what a logger wrote beside a message, among whatever other words and fields it has there. */
public final class LoggedTime {
    private static final String SEPARATORS = " \t,;|\"'=()[]{}<>*@";
    private static final int MAX_WORDS = 32;
    private static final int MAX_WORDS_IN_A_TIME = 7;
    /** Shorter numbers are MMSIs, ports and counters. */
    private static final int MIN_LENGTH = 10;

    private static final Pattern TIME_OF_DAY =
            Pattern.compile("(?<![\\d:])([01]?\\d|2[0-3]):([0-5]\\d):([0-5]\\d(?:\\.\\d{1,9})?)(?!:?\\d)");

    private final Decoding context;
    private final Timestamps timestamps;
    private final int[] starts = new int[MAX_WORDS];
    private final int[] ends = new int[MAX_WORDS];
    // Where the last line of as many words had its time.
    private int usualWords;
    private int usualFirst;
    private int usualLast;
    private long lastTimeOfDayMs = NO_TIME;
    private long lastDatedMs = NO_TIME;

    public LoggedTime(Decoding context, Supplier<String> place) {
        this.context = context;
        timestamps = new Timestamps(context, place);
    }

    /** The longest run of words that is a date and time, or else a time of day; {@link Decoding#NO_TIME} if none. */
    public long find(byte[] bytes, int from, int to) {
        int words = split(bytes, from, to);
        if (words == 0) {
            return NO_TIME;
        }
        long time = words == usualWords ? parse(bytes, usualFirst, usualLast) : NO_TIME;
        for (int length = Math.min(words, MAX_WORDS_IN_A_TIME); length > 0 && time == NO_TIME; length--) {
            for (int first = 0; first + length <= words && time == NO_TIME; first++) {
                usualWords = words;
                usualFirst = first;
                usualLast = first + length - 1;
                time = parse(bytes, usualFirst, usualLast);
            }
        }
        if (time != NO_TIME) {
            lastDatedMs = time;
            return time;
        }
        usualWords = 0;
        return context.arrivalMs() == NO_TIME ? timeOfDay(new String(bytes, from, to - from, ISO_8859_1)) : NO_TIME;
    }

    private long parse(byte[] bytes, int first, int last) {
        // A colon after a time is the logger's, as in "1710504000: ".
        int end = ends[last] - (bytes[ends[last] - 1] == ':' ? 1 : 0);
        // A word such as -12 is the signal's level, and not a zone.
        boolean isLevel = bytes[starts[last]] == '-'
                && end - starts[last] <= 3
                && end > starts[last] + 1
                && bytes[starts[last] + 1] != '0';
        return end - starts[first] < MIN_LENGTH || isLevel ? NO_TIME : timestamps.parse(bytes, starts[first], end);
    }

    private long timeOfDay(String text) {
        Matcher time = TIME_OF_DAY.matcher(text);
        if (!time.find()) {
            return NO_TIME;
        }
        long sinceMidnightMs = Integer.parseInt(time.group(1)) * Units.HOUR
                + Integer.parseInt(time.group(2)) * Units.MINUTE
                + Math.round(Double.parseDouble(time.group(3)) * 1000);
        if (lastDatedMs != NO_TIME) {
            // The others have dates, so this line has lost its own.
            return Units.nearest(
                    lastDatedMs,
                    timestamps.fromUsersZone(Units.nearest(lastDatedMs, sinceMidnightMs, Units.DAY)),
                    Units.DAY);
        }
        lastTimeOfDayMs = lastTimeOfDayMs == NO_TIME
                ? context.firstMidnightMs("the log's times have no date") + sinceMidnightMs
                : Units.nearest(lastTimeOfDayMs, sinceMidnightMs, Units.DAY);
        return timestamps.fromUsersZone(lastTimeOfDayMs);
    }

    private int split(byte[] bytes, int from, int to) {
        int words = 0;
        for (int at = from; at < to && words < MAX_WORDS; at++) {
            int start = at;
            while (at < to && (Ascii.isDigit(bytes[at]) || SEPARATORS.indexOf(bytes[at]) < 0)) {
                at++;
            }
            if (at > start) {
                starts[words] = start;
                ends[words++] = at;
            }
        }
        return words;
    }
}
