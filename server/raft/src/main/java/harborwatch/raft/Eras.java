package harborwatch.raft;

/**
 * Where a log may have lost entries, it skips so many terms that it begins a new <i>era</i>. Within one, Raft replaces
 * only entries that were never committed. From one to the next it may replace any, so a disk of an earlier era can hold
 * the last copy of something, whether or not it knows that to be committed.
 *
 * <p>An era begins with a vouch, and with a restart that no replica has outlived, since all the disks may then be old
 * copies. The latter is mostly a plain power cut, so the two are told apart: an era's remainder counts the vouches.
 */
public final class Eras {
    private static final long TERMS = 100_000;
    private static final long VOUCHES_COUNTED = 4;
    private static final long START_OF_2026_MS = 1_767_225_600_000L;

    /** However wrong the clock, a term keeps to 15 digits. */
    private static final long LAST_SECOND = 2_000_000_000L;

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

    /** If the word is wrong, a silent disk may come back. Its log must not outrank what is committed from now on. */
    static long termAfterVouch(Progress highest, long leastEra) {
        return begin(highest.term(), leastEra, of(highest.end().term()) + 1);
    }

    /** If all the disks are old copies, a newer one may come back. Its terms must not be used again, or outrank the new ones. */
    static long termAfterRestart(long term, long leastEra) {
        return begin(term, leastEra, of(term));
    }

    private static long begin(long term, long leastEra, long vouches) {
        long least = Math.max(of(term) + 1, leastEra);
        return (least + Math.floorMod(vouches - least, VOUCHES_COUNTED)) * TERMS;
    }

    /**
     * The least era to begin at this time. Replicas that know nothing of an earlier one would otherwise begin it again,
     * and use the same terms for other entries.
     */
    public static long at(long epochMs) {
        return Math.clamp((epochMs - START_OF_2026_MS) / 1000, 0, LAST_SECOND) * VOUCHES_COUNTED;
    }

    /** Whether a log that holds {@code theirs} has every committed entry of one that ends at {@code own}. */
    public static boolean covers(LogEnd theirs, LogEnd own) {
        return of(theirs.term()) == of(own.term()) && !theirs.isBefore(own);
    }
}
