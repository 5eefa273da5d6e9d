package harborwatch.raft;

/**
 * A vouch skips so many terms that it always begins a new <i>era</i>. Within one, Raft replaces only entries that were
 * never committed. From one to the next it may replace any, so a disk of an earlier era can hold the last copy of
 * something, whether or not it knows that to be committed.
 */
public final class Eras {
    private static final long TERMS = 100_000;

    private Eras() {}

    public static long of(long term) {
        return term / TERMS;
    }

    /** If the word is wrong, a silent disk may come back. Its log must not outrank what is committed from now on. */
    static long termAfterVouch(long term) {
        return term + TERMS;
    }

    /** Whether a log that holds {@code theirs} has every committed entry of one that ends at {@code own}. */
    public static boolean covers(LogEnd theirs, LogEnd own) {
        return of(theirs.term()) == of(own.term()) && !theirs.isBefore(own);
    }
}
