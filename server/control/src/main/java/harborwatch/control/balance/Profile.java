package harborwatch.control.balance;

import harborwatch.model.CellSet;
import harborwatch.model.CellSet.Range;
import harborwatch.model.Cells;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Load along the S2 curve. A cost is a share of one worker's time, and a rate is in observations a second. */
final class Profile {
    /** Of a cell about a kilometre wide. Smaller ones would be all edge. */
    private static final long FINEST_CUT = 1L << (2 * (30 - 13));
    /** A cut may miss its aim by this share, to follow the edge of a larger cell. */
    private static final double SLACK = 0.12;

    private final long[] places;
    // The sums over all samples before each.
    private final double[] costBefore;
    private final double[] rateBefore;

    Profile(long[] samples, double[] costs, double[] rates) {
        int[] order = IntStream.range(0, samples.length).toArray();
        LongArrays.radixSortIndirect(order, samples, true);
        places = new long[order.length];
        costBefore = new double[order.length + 1];
        rateBefore = new double[order.length + 1];
        for (int i = 0; i < order.length; i++) {
            places[i] = samples[order[i]];
            costBefore[i + 1] = costBefore[i] + costs[order[i]];
            rateBefore[i + 1] = rateBefore[i] + rates[order[i]];
        }
    }

    double cost(Range range) {
        return costBefore[samplesBefore(range.end())] - costBefore[samplesBefore(range.first())];
    }

    double rate(Range range) {
        return rateBefore[samplesBefore(range.end())] - rateBefore[samplesBefore(range.first())];
    }

    /** The cells of a level that have any load, in order. */
    List<Range> loadedCells(int level) {
        return Arrays.stream(places)
                .map(place -> Cells.parent(CellSet.leafAt(place), level))
                .distinct()
                .mapToObj(Range::of)
                .toList();
    }

    /** The start of a range that costs about this much. */
    Range head(Range range, double cost) {
        return new Range(range.first(), cut(range, cost, SLACK * cost));
    }

    /** The end of a range that costs about this much. */
    Range tail(Range range, double cost) {
        return new Range(cut(range, cost(range) - cost, SLACK * cost), range.end());
    }

    /** The place on the edge of the largest cell, among those with about this cost before them in the range. */
    private long cut(Range range, double cost, double slack) {
        if (cost <= slack || cost + slack >= cost(range)) {
            return cost <= slack ? range.first() : range.end();
        }
        double aim = costBefore[samplesBefore(range.first())] + cost;
        long earliest = placeReaching(aim - slack);
        long latest = placeReaching(aim + slack);
        long cut = latest & -Long.highestOneBit((earliest ^ latest) | 1);
        if (Long.lowestOneBit(cut) < FINEST_CUT) {
            long before = cut & -FINEST_CUT;
            double shortfall = aim - costBefore[samplesBefore(before)];
            double excess = costBefore[samplesBefore(before + FINEST_CUT)] - aim;
            cut = shortfall < excess ? before : before + FINEST_CUT;
        }
        return Math.clamp(cut, range.first(), range.end());
    }

    private long placeReaching(double cost) {
        return places[Math.min(places.length - 1, firstSampleThat(i -> costBefore[i + 1] >= cost))];
    }

    private int samplesBefore(long place) {
        return firstSampleThat(i -> places[i] >= place);
    }

    private int firstSampleThat(IntPredicate holds) {
        int low = 0;
        for (int high = places.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (holds.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
