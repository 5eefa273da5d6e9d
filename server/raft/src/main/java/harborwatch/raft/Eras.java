package harborwatch.raft;

import java.util.random.RandomGenerator;

/**
 * Where a log may have lost entries, it skips so many terms that it begins a new <i>era</i>. Within one, Raft replaces
 * only entries that were never committed. From one to the next it may replace any, so a disk of an earlier era can hold
 * the last copy of something, whether or not it knows that to be committed.
 *
 * <p>An era begins with a vouch, and with a restart that no replica has outlived, since all the disks may then be old
 * copies. The latter is mostly a plain power cut, so the two are told apart: an era's remainder counts the vouches.
 *
 * <p>Two starts from the same old disks know nothing of each other. So the first entry of an era is written only by a
 * replica that {@link #draw drew} its number at random, and two histories share no term. An era is above those that it
 * descends from. Between two histories, the numbers mean nothing.
 */
public final class Eras {
    private static final long TERMS = 100_000;
    private static final long VOUCHES_COUNTED = 4;
    private static final long START_OF_2026_MS = 1_767_225_600_000L;

    /** However wrong the clock, a term keeps to 15 digits. */
    private static final long LAST_SECOND = 2_000_000_000L;

    private static final long ERAS_OF_15_DIGITS = 10_000_000_000L;

    /** A draw is among this share of the eras that are left: two million at first, and a million after 1,500 draws. */
    private static final long SHARES = 1024;

    private static final long CLOCK_SLACK_MS = 60_000;

    private Eras() {}

    public static long of(long term) {
        return term / TERMS;
    }

    public static long startOfEraWith(long term) {
        return of(term) * TERMS;
    }

    /** Whether a vouch came between two eras of one history. */
    public static boolean hasVouchBetween(long earlier, long later) {
        return later > earlier && (later - earlier) % VOUCHES_COUNTED != 0;
    }

    /** If the word is wrong, a silent disk may come back. It must find that it has missed a vouch. */
    static long termAfterVouch(Progress highest, long leastEra) {
        return begin(highest.term(), leastEra, of(highest.end().term()) + 1);
    }

    /** If all the disks are old copies, a newer one may come back. Its terms must not be used again. */
    static long termAfterRestart(long term, long leastEra) {
        return begin(term, leastEra, of(term));
    }

    /**
     * The start of an era of its own, for a replica in that term whose log ends in an earlier era. A log that begins
     * afresh counts as vouched for, since an earlier one of its number may come back.
     */
    static long draw(long term, LogEnd end, long epochMs, RandomGenerator random) {
        boolean isEmpty = end.equals(LogEnd.EMPTY);
        // A draw from era 0 stays far behind the clock. One from a later era could pass it, which 0.12.0 cannot bear.
        boolean keepsToTheClock =
                (!isEmpty || of(term) > 0) && at(epochMs + CLOCK_SLACK_MS) > Math.max(of(term), at(epochMs));
        long spread = Math.max(1, (ERAS_OF_15_DIGITS - of(term)) / SHARES);
        long least = keepsToTheClock ? at(epochMs) : of(term) + random.nextLong(spread);
        long last = of(end.term());
        return begin(term, least, isEmpty || hasVouchBetween(last, of(term)) ? last + 1 : last);
    }

    private static long begin(long term, long leastEra, long vouches) {
        long least = Math.max(of(term) + 1, leastEra);
        return (least + Math.floorMod(vouches - least, VOUCHES_COUNTED)) * TERMS;
    }

    /** The least era to begin at this time, for the sake of 0.12.0, which tells histories apart by nothing else. */
    static long at(long epochMs) {
        return Math.clamp((epochMs - START_OF_2026_MS) / 1000, 0, LAST_SECOND) * VOUCHES_COUNTED;
    }

    /** Whether a log that holds {@code theirs} has every committed entry of one that ends at {@code own}. */
    public static boolean covers(LogEnd theirs, LogEnd own) {
        return of(theirs.term()) == of(own.term()) && !theirs.isBefore(own);
    }
}
