package harborwatch.stream.admission;

import harborwatch.tracking.Work;

/** How fast a worker has lately worked. The tracker counts its work, and this turns that into time. Rates are per millisecond. */
final class Pace {
    /** In steady rows, what starting a track adds to its own step. The rest of its cost is upkeep. */
    private static final int BIRTH_ROWS = 5;

    private static final double MEMORY_MS = 1_000;
    private static final double BEST_MEMORY_MS = 15_000;
    /** A longer step, or gap between steps, was a pause of the process or the log, which says nothing of capacity. */
    static final long LONGEST_GAP_MS = 500;

    // A cold process. It counts as one step more, so that a few tiny steps decide nothing.
    private static final double ASSUMED_MS = 10;
    private static final double ASSUMED_ROWS = 100;
    private static final double ASSUMED_WORK_A_MS = 100_000;

    private static final double BIRTHS_IN_KNOWN_WATER = 0.05;
    private static final double LITTLE_OWED_MS = 60;
    private static final double COLD_OPTIMISM = 1.15;
    private static final long FIRST_DOUBT_MS = 1_500;
    private static final long WARM_DOUBT_MS = 400;
    private static final double SLOW_STEP_MS = 250;
    private static final long MEASURED_AFTER_MS = 200;
    private static final long WARM_AFTER_MS = 4_500;
    /** For so long a successor is still reading its tracks, and a report costs it several times what it soon will. */
    private static final long TAKING_OVER_MS = 2_000;

    /** @param rows those that were admitted, of which {@code newRows} were likely to start tracks */
    record Step(int rows, int newRows, long births, Work work, double tookMs) {}

    // These fade.
    private double rows;
    private double newRows;
    /** Only those that were foreseen. The others are part of what a steady row costs. */
    private double births;

    private double work;
    private double steppedMs;
    private double onRowsMs;
    private double workedMs;
    private double best;

    private long owed;
    private long lastOnReports;
    private double lastMs;
    private double slowMs;
    /** Since it had taken over, and first caught up with its tracks. */
    private long knownForMs;

    private long takingOverMs;

    Pace(boolean takesOver) {
        takingOverMs = takesOver ? TAKING_OVER_MS : 0;
    }

    /** A worker that {@code wasBehind} had no use for the time between its steps either. */
    void onStep(Step step, long elapsedMs, boolean wasBehind) {
        long gapMs = Math.min(elapsedMs, LONGEST_GAP_MS);
        takingOverMs -= gapMs;
        double kept = StrictMath.exp(-gapMs / MEMORY_MS);
        double tookMs = Math.min(step.tookMs, 2.0 * LONGEST_GAP_MS);
        rows = rows * kept + step.rows;
        newRows = newRows * kept + step.newRows;
        births = births * kept + Math.clamp(step.births, 0, Math.min(step.rows, step.newRows));
        work = work * kept + (double) step.work.spent();
        steppedMs = steppedMs * kept + tookMs;
        onRowsMs = onRowsMs * kept + tookMs * (double) (step.work.onReports() + 1) / (double) (step.work.spent() + 1);
        workedMs = workedMs * kept
                + (wasBehind && elapsedMs - step.tookMs <= LONGEST_GAP_MS ? gapMs : Math.min(tookMs, LONGEST_GAP_MS));
        best = Math.max(knownForMs > 0 ? steadyCapacity() : capacity(), best * StrictMath.exp(-gapMs / BEST_MEMORY_MS));
        owed = step.work.owed();
        lastOnReports = step.work.onReports();
        slowMs = Math.min(lastMs, step.tookMs) > SLOW_STEP_MS
                ? Math.min(Math.max(lastMs, step.tookMs), 2.0 * LONGEST_GAP_MS)
                : 0;
        lastMs = step.tookMs;
        knownForMs += knownForMs > 0
                        || (!isTakingOver() && owedMs() < LITTLE_OWED_MS && births < BIRTHS_IN_KNOWN_WATER * rows)
                ? Math.max(1, gapMs)
                : 0;
    }

    /** The rows that it serves in a millisecond of work. */
    double capacity() {
        return (rows + 1) / (workedMs + 1);
    }

    /** The same, if it were starting no tracks. */
    double steadyCapacity() {
        return (rows + BIRTH_ROWS * births + 1) / (workedMs + 1);
    }

    /** The most that this has lately been. */
    double bestCapacity() {
        return Math.max(best, steadyCapacity());
    }

    /** For the next seconds. A slow spell may pass, and cold code is cured by running it. */
    double expectedCapacity() {
        return workedMs < MEASURED_AFTER_MS || isTakingOver()
                ? Double.MAX_VALUE
                : (capacity() + Math.max(best, steadyCapacity() / 2)) / 2 * (isWarm() ? 1 : COLD_OPTIMISM);
    }

    /** Its pace then foretells nothing. */
    boolean isTakingOver() {
        return takingOverMs > 0;
    }

    boolean isWarm() {
        return knownForMs > WARM_AFTER_MS;
    }

    /** By how much work the best capacity may be too gloomy. Finding a coast, or taking one over, is no measure of following it. */
    long doubtMs() {
        return FIRST_DOUBT_MS - (FIRST_DOUBT_MS - WARM_DOUBT_MS) * Math.min(knownForMs, WARM_AFTER_MS) / WARM_AFTER_MS;
    }

    boolean mostlyStartsTracks() {
        return 2 * BIRTH_ROWS * births > rows;
    }

    /** The steady rows that take so long, without upkeep. */
    double rowsIn(double ms) {
        return ms * (rows + BIRTH_ROWS * births + ASSUMED_ROWS) / (onRowsMs + ASSUMED_MS);
    }

    /** In steady rows, what one that is likely to start a track has lately cost besides its own. */
    double extraOfNewRow() {
        return BIRTH_ROWS * Math.min(1, (births + 1) / (newRows + 1));
    }

    /** It is never less than the last step's rows took. A step that is slow for other reasons would else starve the upkeep. */
    double workOfRows(double ms) {
        return Math.max(workIn(ms), (double) lastOnReports);
    }

    private double workIn(double ms) {
        return ms * (work + ASSUMED_WORK_A_MS) / (steppedMs + 1);
    }

    /** The upkeep that the tracker has left for later. */
    double owedMs() {
        return (double) owed / workIn(1);
    }

    double lastStepMs() {
        return lastMs;
    }

    /** The longer of the last two steps, if both were slow, and else 0. One slow step was a pause. */
    double slowStepMs() {
        return isTakingOver() ? 0 : slowMs;
    }
}
