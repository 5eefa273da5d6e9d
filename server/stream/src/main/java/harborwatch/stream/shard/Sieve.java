package harborwatch.stream.shard;

import java.util.BitSet;
import java.util.function.Predicate;

/** Finds the few of many items that the tracker fails on, by trying halves of them alone. */
final class Sieve {
    /** Enough for one item of a full worker's. What is still in doubt after that counts as faulty. */
    private static final int MOST_TRIALS = 48;

    private final Predicate<BitSet> passes;
    private final BitSet sound = new BitSet();
    private int trials;

    private Sieve(Predicate<BitSet> passes) {
        this.passes = passes;
    }

    /** Items that pass together. There are none if the parts pass only apart. */
    static BitSet soundOf(int items, Predicate<BitSet> passes) {
        var sieve = new Sieve(passes);
        sieve.sift(0, items);
        return sieve.sound.cardinality() == items || passes.test(sieve.sound) ? sieve.sound : new BitSet();
    }

    private void sift(int from, int to) {
        if (from == to || ++trials > MOST_TRIALS) {
            return;
        }
        var part = new BitSet();
        part.set(from, to);
        if (passes.test(part)) {
            sound.or(part);
        } else if (to - from > 1) {
            int middle = (from + to) / 2;
            sift(from, middle);
            sift(middle, to);
        }
    }
}
