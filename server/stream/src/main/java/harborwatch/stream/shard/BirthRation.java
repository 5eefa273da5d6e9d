package harborwatch.stream.shard;

/**
 * How many tracks a strained worker may start. A birth is cheap in its own step and dear in the next seconds, so by the time that
 * steps get long, too many have been let in. They are therefore paid for in advance, out of the time that steady rows leave.
 */
final class BirthRation {
    /** In steady rows, all that finding an object costs. */
    private static final double ROWS_A_BIRTH = 47;

    private static final double OF_SPARE_TIME = 0.7;
    /** However busy the worker is, it counts this part of its time as spare. */
    private static final double LEAST_SPARE = 0.2;

    // The ration grows while steps stay short, and shrinks while they do not, since a flood also takes CPU from the
    // worker.
    private static final double SHORT_STEP_MS = 150;
    private static final double DOUBLING_MS = 1_000;
    private static final double MOST_GAIN = 8;

    private static final double SAVED_UP_MS = 1_000;
    /** By then earlier births have cost what they will. */
    private static final double OWED_MS = 3_000;

    private double birthsAMs;
    private double gain = 1;
    private boolean wasShort;
    private double left;
    private int promised;

    /** Both are in rows a second. */
    void setLoad(double steadyRows, double capacity) {
        birthsAMs = OF_SPARE_TIME * Math.max(capacity - steadyRows, LEAST_SPARE * capacity) / ROWS_A_BIRTH / 1_000;
    }

    /** For a row that may start a track in this step. If it does not, it has cost nothing. */
    boolean take() {
        boolean isLeft = promised < left;
        promised += isLeft ? 1 : 0;
        wasShort |= !isLeft;
        return isLeft;
    }

    void onStepDone(long births, double tookMs, long elapsedMs) {
        double doublings = (tookMs > SHORT_STEP_MS ? -2 : wasShort ? 1 : 0) * (double) elapsedMs / DOUBLING_MS;
        gain = Math.clamp(gain * StrictMath.pow(2, doublings), 1 / MOST_GAIN, MOST_GAIN);
        wasShort = false;
        left = Math.clamp(
                left + gain * birthsAMs * (double) elapsedMs - (double) births,
                -birthsAMs * OWED_MS,
                gain * birthsAMs * SAVED_UP_MS);
        promised = 0;
    }
}
