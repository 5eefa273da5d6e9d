package harborwatch.stream.worker;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Predicate;

/** Finds the few of many items that the tracker fails on, by trying halves of them. */
final class Sieve {
    /** Enough for one item of a full worker's. What is still in doubt after that counts as faulty. */
    private static final int MOST_TRIALS = 48;

    private final Predicate<BitSet> passes;
    private final boolean keepsCompany;
    private final BitSet sound = new BitSet();
    private int trials;

    /** With {@code keepsCompany}, each trial also has all that has passed so far, which takes longer. */
    private Sieve(Predicate<BitSet> passes, boolean keepsCompany) {
        this.keepsCompany = keepsCompany;
        this.passes = passes;
    }

    /** Items that pass together. Of those that fail only in company, the first stay. */
    static BitSet soundOf(int items, Predicate<BitSet> passes) {
        var all = new BitSet();
        all.set(0, items);
        BitSet apart = new Sieve(passes, false).soundAmong(all);
        return passes.test(apart) ? apart : new Sieve(passes, true).soundAmong(apart);
    }

    private BitSet soundAmong(BitSet items) {
        sift(items.stream().toArray(), false);
        return sound;
    }

    /** Returns true if the items passed whole. */
    private boolean sift(int[] items, boolean isKnownToFail) {
        if (!isKnownToFail) {
            if (items.length == 0 || ++trials > MOST_TRIALS) {
                return false;
            }
            BitSet tried = keepsCompany ? (BitSet) sound.clone() : new BitSet();
            Arrays.stream(items).forEach(tried::set);
            if (passes.test(tried)) {
                sound.or(tried);
                return true;
            }
        }
        if (items.length > 1) {
            int middle = items.length / 2;
            boolean firstPassed = sift(Arrays.copyOfRange(items, 0, middle), false);
            sift(Arrays.copyOfRange(items, middle, items.length), firstPassed && keepsCompany);
        }
        return false;
    }
}
