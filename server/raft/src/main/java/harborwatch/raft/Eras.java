package harborwatch.raft;

import java.util.random.RandomGenerator;

/**
 * Where a log may have lost entries, it skips so many terms that it begins a new <i>era</i>. Within one, Raft replaces
 * only entries that were never committed. From one to the next it may replace any, so a disk of an earlier era can hold
 * the last copy of something, whether or not it knows that to be committed.
 *
 * <p>An era begins with an unsafe recovery, and with a restart that no replica has outlived, since all the disks may then be old
 * copies. The latter is mostly a plain power cut, so the two are told apart: the remainder of its age counts the unsafe recoveries.
 *
 * <p>Two starts from the same old disks know nothing of each other. So the first entry of an era is written only by a
 * replica that {@link #draw drew} its number at random, and two histories share no term. An era is above those that it
 * descends from. Between two histories, the numbers mean nothing.
 *
 * <p>A drawn era is a whole <i>age</i> of 100,000 terms. Logs that were written below level 3 can have a thousand more within one.
 */
public final class Eras {
    private static final long TERMS = 100_000;
    private static final long TERMS_OF_A_FIRST_ERA = 10_000;
    private static final long TERMS_OF_A_LATER_ERA = 80;
    private static final long LATER_ERAS = 1_000;
    private static final long ERAS_IN_AN_AGE = LATER_ERAS + 1;
    private static final long UNSAFE_RECOVERIES_COUNTED = 4;

    /** An era begins so far into its age to tell the log's machine that an unsafe recovery has kept all. */
    private static final long FIRST_TERM_IF_WHOLE = 1_000;

    private static final long AGES_OF_15_DIGITS = 10_000_000_000L;

    /** A draw is among this share of the ages that are left: two million at first, and a million after 1,500 draws. */
    private static final long SHARES = 1024;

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
    static long termAfterUnsafeRecovery(Progress highest) {
        return begin(ageOf(highest.term()) + 1, ageOf(highest.end().term()) + 1);
    }

    /** If all the disks are old copies, a newer one may come back. Its terms must not be used again. */
    static long termAfterRestart(long term) {
        return begin(ageOf(term) + 1, ageOf(term));
    }

    /**
     * The start of an era of its own, for a replica in that term whose log ends in an earlier era. A log that begins
     * afresh counts as vouched for, since an earlier one of its number may come back.
     *
     * @param isWhole it follows an unsafe recovery that lost nothing, if the operator's word is true
     */
    static long draw(long term, LogEnd end, boolean isWhole, RandomGenerator random) {
        boolean isEmpty = end.equals(LogEnd.EMPTY);
        long last = ageOf(end.term());
        long unsafeRecoveries = isEmpty || hasUnsafeRecoveryBetween(of(end.term()), of(term)) ? last + 1 : last;
        long spread = Math.max(1, (AGES_OF_15_DIGITS - ageOf(term)) / SHARES);
        return begin(ageOf(term) + Math.max(1, random.nextLong(spread)), unsafeRecoveries)
                + (isWhole && !isEmpty ? FIRST_TERM_IF_WHOLE : 0);
    }

    private static long begin(long least, long unsafeRecoveries) {
        return (least + Math.floorMod(unsafeRecoveries - least, UNSAFE_RECOVERIES_COUNTED)) * TERMS;
    }

    /** Whether a log that holds {@code theirs} has every committed entry of one that ends at {@code own}. */
    public static boolean covers(LogEnd theirs, LogEnd own) {
        return of(theirs.term()) == of(own.term()) && !theirs.isBefore(own);
    }
}
