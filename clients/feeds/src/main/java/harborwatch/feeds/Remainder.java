package harborwatch.feeds;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import harborwatch.feeds.drone.MavlinkDecoder;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Finds the part of a message at a datagram's end. A bridge from a serial line cuts datagrams wherever they are full. */
final class Remainder {
    private static final int LONGEST_LINE = 1_024;
    private static final Pattern WHOLE_SENTENCE = Pattern.compile("[!$][^*]*\\*\\p{XDigit}{2}(?!\\\\)");
    private static final Pattern GLUED = Pattern.compile("\\*\\p{XDigit}{2} ?(?=[!$])");
    private static final Pattern WHOLE_FRAME = Pattern.compile(";|(?<![*@\\p{XDigit}])\\p{XDigit}{28}");
    private static final Pattern WHOLE_TRANSMISSION = Pattern.compile("^([^,]*,){21}");
    private static final Pattern START = Pattern.compile("[!$][A-Z]{5},|\\*\\p{XDigit}{14}|(MSG|MLAT),");

    private Remainder() {}

    static boolean spansDatagrams(Format format) {
        return format == Format.MAVLINK || format == Format.AIS || format == Format.MODE_S || format == Format.SBS;
    }

    /** True if a datagram, which alone tells its format, may begin with the end of a line. */
    static boolean mayContinue(Format format, byte[] datagram) {
        return spansDatagrams(format) && format != Format.MAVLINK && !startsMessage(datagram, 0, datagram.length);
    }

    /** Where an unfinished last message begins, or {@code to}. A sender may leave the last line's end out. */
    static int start(Format format, byte[] bytes, int from, int to) {
        return switch (format) {
            case MAVLINK -> MavlinkDecoder.endOfWholeFrames(bytes, from, to);
            case AIS -> startOfLine(WHOLE_SENTENCE, bytes, afterGluedSentences(bytes, from, to), to);
            case MODE_S -> startOfLine(WHOLE_FRAME, bytes, from, to);
            case SBS -> startOfLine(WHOLE_TRANSMISSION, bytes, from, to);
            default -> to;
        };
    }

    /** True if a datagram begins a new message though the one before is unfinished, as when one was lost. */
    static boolean isAbandoned(Format format, byte[] rest, byte[] bytes, int from, int to) {
        if (format == Format.MAVLINK) {
            return MavlinkDecoder.startsWithFrame(bytes, from, to);
        }
        return startsMessage(bytes, from, to)
                && START.matcher(new String(rest, ISO_8859_1)).find();
    }

    private static boolean startsMessage(byte[] bytes, int from, int to) {
        return START.matcher(new String(bytes, from, Math.min(16, to - from), ISO_8859_1))
                .lookingAt();
    }

    /** Sentences may follow each other with no line ends, and only the last can be unfinished. */
    private static int afterGluedSentences(byte[] bytes, int from, int to) {
        return from
                + GLUED.matcher(new String(bytes, from, to - from, ISO_8859_1))
                        .results()
                        .mapToInt(MatchResult::end)
                        .max()
                        .orElse(0);
    }

    private static int startOfLine(Pattern whole, byte[] bytes, int from, int to) {
        int start = to;
        while (start > from && bytes[start - 1] != '\n' && bytes[start - 1] != '\r') {
            start--;
        }
        boolean isUnfinished = to - start <= LONGEST_LINE
                && !whole.matcher(new String(bytes, start, to - start, ISO_8859_1))
                        .find();
        return isUnfinished ? start : to;
    }
}
