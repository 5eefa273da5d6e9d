package harborwatch.stream.shard;

import java.util.Arrays;

/** Max-min fairness. */
final class FairShare {
    private FairShare() {}

    /** The most that any one may have, such that those who want less keep all of theirs. Infinite if all fit. */
    static double of(double[] demands, double room) {
        Arrays.sort(demands);
        for (int i = 0; i < demands.length; i++) {
            double share = room / (demands.length - i);
            if (demands[i] > share) {
                return share;
            }
            room -= demands[i];
        }
        return Double.POSITIVE_INFINITY;
    }
}
