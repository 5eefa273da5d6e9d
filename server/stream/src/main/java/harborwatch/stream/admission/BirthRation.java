package harborwatch.stream.admission;

/**
 * How many tracks an overloaded worker may start. A birth is cheap in its own step and dear in the next seconds, so by the time that
 * steps get long, too many have been let in. They are therefore let in at a rate, which begins at a third of the worker's time. It grows
 * while steps stay short, and shrinks while they do not, since a flood also takes CPU from the worker.
 */
final class BirthRation {
    /** In steady rows, all that finding an object costs. */
    private static final double ROWS_A_BIRTH = 47;

    private static final double FIRST_SHARE = 1 / 3.0;
    private static final double LEAST_SHARE = 0.03;
    /** Births can be much cheaper than reckoned. */
    private static final double MOST_SHARE = 2;

    private static final double STEP_MS = 100;
    // In a second, the rate changes by the ratio of that to a step's time, within these.
    private static final double LEAST_KEPT = 1 / 3.0;
    private static final double MOST_GROWTH = 2;

    private static final double SAVED_UP_MS = 500;
    /** By then earlier births have cost what they will. */
    private static final double OWED_MS = 3_000;

    private double share = FIRST_SHARE;
    private double left;
    private int promised;

    /** For a row that may start a track in this step. If it does not, it has cost nothing. */
    boolean take() {
        boolean isLeft = promised < left;
        promised += isLeft ? 1 : 0;
        return isLeft;
    }

    /** {@code capacity} is in steady rows a second. */
    void onStepDone(long births, double tookMs, long elapsedMs, double capacity) {
        boolean isUsedUp = (double) promised >= left;
        double change = Math.clamp(STEP_MS / Math.max(tookMs, 1), LEAST_KEPT, isUsedUp ? MOST_GROWTH : 1);
        share = Math.clamp(share * StrictMath.pow(change, (double) elapsedMs / 1_000), LEAST_SHARE, MOST_SHARE);
        double birthsAMs = capacity / ROWS_A_BIRTH / 1_000;
        left = Math.clamp(
                left + share * birthsAMs * (double) elapsedMs - (double) births,
                -FIRST_SHARE * birthsAMs * OWED_MS,
                share * birthsAMs * SAVED_UP_MS);
        promised = 0;
    }
}
