package harborwatch.alerts.patrol;

import com.google.common.geometry.S2Point;
import it.unimi.dsi.fastutil.floats.FloatArrays;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Finds the pairs that can come near each other, by the boxes that their ways sweep through space. It cuts space into bands along one
 * axis, and sorts each band's boxes along another.
 */
final class Sweep {
    private static final double LEAST_BAND_M = 1_000;
    private static final int PARTS_OF_A_TURN = 8;

    private final Target[] targets;

    /** At least the boxes' mean width, so that they lie in three bands each at most, on average. */
    private final double bandM;

    // By axis, the one along which the targets spread most first; and then in the order of that axis' low ends.
    private final float[][] low = new float[3][];
    private final float[][] high = new float[3][];
    private final float[][] velocity = new float[3][];

    private final double leastMps;
    private final Deque<Band> bands = new ArrayDeque<>();

    /**
     * The ways run from each target's own time until {@code untilMs}. Pairs whose velocities differ by less than {@code leastMps} are
     * left out.
     */
    Sweep(Collection<Target> all, long untilMs, double withinM, double leastMps) {
        this.leastMps = leastMps;
        Target[] unsorted = all.toArray(Target[]::new);
        int count = unsorted.length;
        float[][] lows = new float[3][count];
        float[][] highs = new float[3][count];
        float[][] velocities = new float[3][count];
        for (int i = 0; i < count; i++) {
            S2Point from = unsorted[i].place();
            S2Point to = unsorted[i].placeAt(untilMs);
            // A float is good to half a metre here.
            double marginM = Math.max(withinM / 2, Encounter.airRoomM(unsorted[i].pose())) + 1;
            for (int axis = 0; axis < 3; axis++) {
                lows[axis][i] = (float) (Math.min(from.get(axis), to.get(axis)) - marginM);
                highs[axis][i] = (float) (Math.max(from.get(axis), to.get(axis)) + marginM);
                velocities[axis][i] = (float) unsorted[i].velocity().get(axis);
            }
            for (int part = 1; unsorted[i].pose().turn != null && part <= PARTS_OF_A_TURN; part++) {
                long fromMs = unsorted[i].pose().timeMs;
                S2Point turned = unsorted[i].placeAfterTurningAt(fromMs + (untilMs - fromMs) * part / PARTS_OF_A_TURN);
                for (int axis = 0; axis < 3; axis++) {
                    lows[axis][i] = (float) Math.min(lows[axis][i], turned.get(axis) - marginM);
                    highs[axis][i] = (float) Math.max(highs[axis][i], turned.get(axis) + marginM);
                }
            }
        }
        int[] axes = {0, 1, 2};
        FloatArrays.quickSortIndirect(axes, new float[] {-spreadOf(lows[0]), -spreadOf(lows[1]), -spreadOf(lows[2])});
        int[] order = IntStream.range(0, count).toArray();
        FloatArrays.radixSortIndirect(order, lows[axes[0]], true);
        targets = Arrays.stream(order).mapToObj(i -> unsorted[i]).toArray(Target[]::new);
        for (int axis = 0; axis < 3; axis++) {
            low[axis] = pick(lows[axes[axis]], order);
            high[axis] = pick(highs[axes[axis]], order);
            velocity[axis] = pick(velocities[axes[axis]], order);
        }
        bandM = Math.max(
                LEAST_BAND_M,
                IntStream.range(0, count)
                        .mapToDouble(i -> high[1][i] - low[1][i])
                        .average()
                        .orElse(0));
        var members = new Int2ObjectOpenHashMap<IntArrayList>();
        for (int i = 0; i < count; i++) {
            for (int band = bandOf(low[1][i]); band <= bandOf(high[1][i]); band++) {
                members.computeIfAbsent(band, _ -> new IntArrayList()).add(i);
            }
        }
        members.int2ObjectEntrySet()
                .forEach(band ->
                        bands.add(new Band(band.getIntKey(), band.getValue().toIntArray())));
    }

    /** Visits further pairs, as far as the budget goes. Returns true once it has visited all. */
    boolean advance(Budget budget, BiConsumer<Target, Target> visitor) {
        while (!bands.isEmpty() && bands.element().advance(budget, visitor)) {
            bands.remove();
        }
        return bands.isEmpty();
    }

    private final class Band {
        private static final int BOXES_A_UNIT = 32;

        private final int number;
        private final int[] members;
        // The next two to compare.
        private int at;
        private int resumeAt = 1;

        Band(int number, int[] members) {
            this.number = number;
            this.members = members;
        }

        boolean advance(Budget budget, BiConsumer<Target, Target> visitor) {
            float[] starts = pick(low[0], members);
            float[] nearSides = pick(low[1], members);
            float[] farSides = pick(high[1], members);
            for (; at < members.length && !budget.isSpent(); at++, resumeAt = at + 1) {
                int i = members[at];
                int next = resumeAt;
                for (; next < members.length && starts[next] <= high[0][i]; next++) {
                    // A pair that shares several bands belongs to the first.
                    if (overlap(nearSides, farSides, at, next)
                            && squareOfDifference(i, members[next]) >= leastMps * leastMps
                            && bandOf(Math.max(nearSides[at], nearSides[next])) == number
                            && overlap(low[2], high[2], i, members[next])) {
                        if (budget.isSpent()) {
                            resumeAt = next;
                            return false;
                        }
                        visitor.accept(targets[i], targets[members[next]]);
                    }
                }
                budget.spend((next - resumeAt) / BOXES_A_UNIT);
            }
            return at == members.length;
        }
    }

    private float squareOfDifference(int i, int j) {
        float square = 0;
        for (float[] along : velocity) {
            square += (along[i] - along[j]) * (along[i] - along[j]);
        }
        return square;
    }

    /** One product, since two comparisons would each be mispredicted half the time. */
    private static boolean overlap(float[] low, float[] high, int i, int j) {
        return (high[i] - low[j]) * (high[j] - low[i]) >= 0;
    }

    private int bandOf(float metres) {
        return (int) Math.floor(metres / bandM);
    }

    /** The mean distance between one and the next, which are in no order. */
    private static float spreadOf(float[] values) {
        return (float) IntStream.range(1, values.length)
                .mapToDouble(i -> Math.abs(values[i] - values[i - 1]))
                .average()
                .orElse(0);
    }

    private static float[] pick(float[] values, int[] indices) {
        float[] picked = new float[indices.length];
        for (int i = 0; i < indices.length; i++) {
            picked[i] = values[indices[i]];
        }
        return picked;
    }
}
