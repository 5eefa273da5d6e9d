package harborwatch.raft;

import java.util.random.RandomGenerator;

/**
 * Where a log may have lost entries, it skips so many terms that it begins a new <i>era</i>. Within one, Raft replaces
 * only entries that were never committed. From one to the next it may replace any, so a disk of an earlier era can hold
 * the last copy of something, whether or not it knows that to be committed.
 *
 * <p>An era begins with an unsafe recovery, and with a restart that no replica has outlived, since all the disks may then be old
 * copies. The latter is mostly a plain power cut, so the two are told apart: the remainder of its age counts the vouches.
 *
 * <p>Two starts from the same old disks know nothing of each other. So the first entry of an era is written only by a
 * replica that {@link #draw drew} its number at random, and two histories share no term. An era is above those that it
 * descends from. Between two histories, the numbers mean nothing.
 *
 * <p>0.12.0 knows only <i>ages</i> of 100,000 terms, which must keep to the clock for as long as it may hold the logs. So an age has
 * room for a thousand eras beyond its first, and until then a draw is among those.
 */
public final class Eras {
    private static final long TERMS = 100_000;
    private static final long TERMS_OF_A_FIRST_ERA = 10_000;
    private static final long TERMS_OF_A_LATER_ERA = 80;
    private static final long LATER_ERAS = 1_000;
    private static final long ERAS_IN_AN_AGE = LATER_ERAS + 1;
    private static final long UNSAFE_RECOVERIES_COUNTED = 4;
    private static final long START_OF_2026_MS = 1_767_225_600_000L;

    /** However wrong the clock, a term keeps to 15 digits. */
    private static final long LAST_SECOND = 2_000_000_000L;

    private static final long AGES_OF_15_DIGITS = 10_000_000_000L;

    /** A draw is among this share of the ages that are left: two million at first, and a million after 1,500 draws. */
    private static final long SHARES = 1024;

    /** A minute's, if the clock is behind the log and so says nothing of the true time. */
    private static final long AGES_FOR_A_SLOW_CLOCK = 60 * UNSAFE_RECOVERIES_COUNTED;

    /** Ten seconds', which is less than it takes to put every disk back and boot again. */
    private static final long AGES_AHEAD = 10 * UNSAFE_RECOVERIES_COUNTED;

    private Eras() {}

    public static long of(long term) {
        long later = Math.floorDiv(term % TERMS - TERMS_OF_A_FIRST_ERA, TERMS_OF_A_LATER_ERA) + 1;
        return ageOf(term) * ERAS_IN_AN_AGE + Math.clamp(later, 0, LATER_ERAS);
    }

    public static long ageOf(long term) {
        return term / TERMS;
    }

    public static long firstIn(long age) {
        return age * ERAS_IN_AN_AGE;
    }

    /** Whether an unsafe recovery came between two eras of one history. */
    public static boolean hasUnsafeRecoveryBetween(long earlier, long later) {
        return later > earlier && (later / ERAS_IN_AN_AGE - earlier / ERAS_IN_AN_AGE) % UNSAFE_RECOVERIES_COUNTED != 0;
    }

    /** If the word is wrong, a silent disk may come back. It must find that it has missed an unsafe recovery. */
    static long termAfterUnsafeRecovery(Progress highest, long leastAge) {
        return begin(highest.term(), leastAge, ageOf(highest.end().term()) + 1);
    }

    /** If all the disks are old copies, a newer one may come back. Its terms must not be used again. */
    static long termAfterRestart(long term, long leastAge) {
        return begin(term, leastAge, ageOf(term));
    }

    /**
     * The start of an era of its own, for a replica in that term whose log ends in an earlier era. A log that begins
     * afresh counts as vouched for, since an earlier one of its number may come back.
     */
    static long draw(long term, LogEnd end, long epochMs, RandomGenerator random) {
        boolean isEmpty = end.equals(LogEnd.EMPTY);
        long last = ageOf(end.term());
        long unsafeRecoveries = isEmpty || hasUnsafeRecoveryBetween(of(end.term()), of(term)) ? last + 1 : last;
        // A wide draw from age 0 stays far behind the clock. One from a later age could pass it, which 0.12.0 cannot
        // bear.
        if (epochMs == 0 || (isEmpty && ageOf(term) == 0)) {
            long spread = Math.max(1, (AGES_OF_15_DIGITS - ageOf(term)) / SHARES);
            return begin(term, ageOf(term) + random.nextLong(spread), unsafeRecoveries);
        }
        boolean isSlow = at(epochMs) + AGES_FOR_A_SLOW_CLOCK <= ageOf(term);
        long least = isSlow
                ? ageOf(term) + random.nextLong(AGES_FOR_A_SLOW_CLOCK)
                : Math.max(ageOf(term), at(epochMs)) + (isEmpty ? 0 : random.nextLong(AGES_AHEAD));
        return begin(term, least, unsafeRecoveries)
                + TERMS_OF_A_FIRST_ERA
                + random.nextLong(LATER_ERAS) * TERMS_OF_A_LATER_ERA;
    }

    private static long begin(long term, long leastAge, long unsafeRecoveries) {
        long least = Math.max(ageOf(term) + 1, leastAge);
        return (least + Math.floorMod(unsafeRecoveries - least, UNSAFE_RECOVERIES_COUNTED)) * TERMS;
    }

    /** The least age to begin at this time, for the sake of 0.12.0, which tells histories apart by nothing else. */
    static long at(long epochMs) {
        return Math.clamp((epochMs - START_OF_2026_MS) / 1000, 0, LAST_SECOND) * UNSAFE_RECOVERIES_COUNTED;
    }

    /** Whether a log that holds {@code theirs} has every committed entry of one that ends at {@code own}. */
    public static boolean covers(LogEnd theirs, LogEnd own) {
        return of(theirs.term()) == of(own.term()) && !theirs.isBefore(own);
    }
}
