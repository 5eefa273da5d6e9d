package harborwatch.tracking;

import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;

/**
 * What a step may spend, and what a shortage has kept from it. Every report is applied, whatever that costs. Upkeep gets the
 * rest, and never less than a third, since it is what ends doubles.
 *
 * @param work for the whole step, in the units of {@link Work}
 * @param losesScans more reports are coming than can be taken, so parts of each sensor's time are being skipped
 * @param closedAreas the {@link harborwatch.model.Thinning#areaOf areas} that take no plots meanwhile
 */
public record Budget(long work, boolean losesScans, IntSet closedAreas) {
    public static final Budget AMPLE = of(Long.MAX_VALUE / 2);

    public static Budget of(long work) {
        return new Budget(work, false, IntSets.EMPTY_SET);
    }

    public Budget losingScans(IntSet closed) {
        return new Budget(work, true, closed);
    }
}
