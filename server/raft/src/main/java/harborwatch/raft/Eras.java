package harborwatch.raft;

/**
 * A vouch skips so many terms that it always begins a new <i>era</i>. Within one, Raft replaces only entries that were
 * never committed. From one to the next it may replace any, so a disk of an earlier era can hold the last copy of
 * something, whether or not it knows that to be committed.
 */
public final class Eras {
    private static final long TERMS = 100_000;
    private static final long START_OF_2026_MS = 1_767_225_600_000L;
    private static final long MS_AN_ERA = 1000;

    /** However wrong the clock, an era keeps to 31 bits, and a term to 15 digits. */
    private static final long LAST_BY_THE_CLOCK = 2_000_000_000L;

    private Eras() {}

    public static long of(long term) {
        return term / TERMS;
    }

    public static long startOfEraWith(long term) {
        return of(term) * TERMS;
    }

    /** If the word is wrong, a silent disk may come back. Its log must not outrank what is committed from now on. */
    static long termAfterVouch(long term, long leastEra) {
        return Math.max(term + TERMS, leastEra * TERMS);
    }

    /**
     * An era for a vouch that is given at this time. Replicas that know nothing of an earlier vouch would otherwise begin
     * its era again, and use the same terms for other entries.
     */
    public static long at(long epochMs) {
        return Math.clamp((epochMs - START_OF_2026_MS) / MS_AN_ERA, 0, LAST_BY_THE_CLOCK);
    }

    /** Whether a log that holds {@code theirs} has every committed entry of one that ends at {@code own}. */
    public static boolean covers(LogEnd theirs, LogEnd own) {
        return of(theirs.term()) == of(own.term()) && !theirs.isBefore(own);
    }
}
