package harborwatch.api.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.primitives.Longs;

/** Each of a sender's lanes has a queue, a window and a share of memory of its own, so that its flood holds up none of the others. */
enum Lane {
    LIVE,
    /** A feed's flush, and what was refused and comes again. Workers refuse these first, so they must not keep live reports from them. */
    BACKLOG,
    /** Refusing these would settle nothing. */
    REPEATS,
    /** What is taken out of shed bodies: see {@link UsualRates}. */
    USUAL,
    /** See {@link Newcomers}. */
    NEWCOMERS,
    DISTRESS;

    // Between these, a body is most likely resent after a timeout.
    private static final long LIVE_FOR_MS = 1_400;
    private static final long OLD_AFTER_MS = 3_000;

    private static final int GLANCED_BYTES = 160;
    private static final String TIME = "\"time\"";
    private static final int TIME_DIGITS = 13;

    /** By the first time in a body of JSON. A wrong guess changes only whom the body waits with. */
    static Lane byAge(byte[] beginning, long nowMs) {
        String text = new String(beginning, 0, Math.min(beginning.length, GLANCED_BYTES), ISO_8859_1);
        int key = text.indexOf(TIME);
        int at = key < 0 ? text.length() : key + TIME.length();
        while (at < text.length() && (text.charAt(at) == ':' || text.charAt(at) <= ' ')) {
            at++;
        }
        Long time = at + TIME_DIGITS > text.length() ? null : Longs.tryParse(text.substring(at, at + TIME_DIGITS));
        long ageMs = time == null || time < 0 ? 0 : nowMs - time;
        return ageMs <= LIVE_FOR_MS ? LIVE : ageMs < OLD_AFTER_MS ? REPEATS : BACKLOG;
    }

    @SuppressWarnings("EnumOrdinal") // It only tells them apart.
    long of(int sender) {
        return (long) sender << 3 | ordinal();
    }
}
