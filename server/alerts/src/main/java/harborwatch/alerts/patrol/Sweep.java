package harborwatch.alerts.patrol;

import com.google.common.geometry.S2Point;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;

/** Finds the pairs that can come near each other, by sorting the boxes that their ways sweep through space. */
final class Sweep {
    private final List<Target> targets;
    // By axis, and then in the order of the first axis' low ends.
    private final float[][] low = new float[3][];
    private final float[][] high = new float[3][];

    private record Way(Target target, S2Point from, S2Point to, double lowZ) {}

    /** The ways run from each target's own time until {@code untilMs}. */
    Sweep(Collection<Target> all, long untilMs, double withinM) {
        var ways = new ArrayList<Way>(all.size());
        for (Target target : all) {
            S2Point to = target.placeAt(untilMs);
            ways.add(new Way(target, target.place(), to, Math.min(target.place().getZ(), to.getZ())));
        }
        ways.sort((one, other) -> Double.compare(one.lowZ, other.lowZ));
        targets = ways.stream().map(Way::target).toList();
        for (int axis = 0; axis < 3; axis++) {
            low[axis] = new float[ways.size()];
            high[axis] = new float[ways.size()];
            for (int i = 0; i < ways.size(); i++) {
                double from = ways.get(i).from.get(2 - axis);
                double to = ways.get(i).to.get(2 - axis);
                // A float is good to half a metre here.
                low[axis][i] = (float) (Math.min(from, to) - withinM / 2 - 1);
                high[axis][i] = (float) (Math.max(from, to) + withinM / 2 + 1);
            }
        }
    }

    void forEachPair(BiConsumer<Target, Target> visitor) {
        for (int i = 0; i < targets.size(); i++) {
            for (int j = i + 1; j < low[0].length && low[0][j] <= high[0][i]; j++) {
                if (overlap(1, i, j) && overlap(2, i, j)) {
                    visitor.accept(targets.get(i), targets.get(j));
                }
            }
        }
    }

    /** One product, since two comparisons would each be mispredicted half the time. */
    private boolean overlap(int axis, int i, int j) {
        return (high[axis][i] - low[axis][j]) * (high[axis][j] - low[axis][i]) >= 0;
    }
}
