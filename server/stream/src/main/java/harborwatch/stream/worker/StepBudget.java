package harborwatch.stream.worker;

import harborwatch.tracking.Budget;
import harborwatch.tracking.Work;

/** Turns the time that a step may take into the tracker's counted work, by how fast it has lately worked. Distress and refusals wait for a step. */
final class StepBudget {
    private static final double USUAL_MS = 300;
    private static final double ROWS_FIRST_MS = 30;
    /** The time of a smaller step goes on what is not counted. */
    private static final long TELLING_WORK = 50_000;
    /** Of the tracker's own time. */
    private static final double MEMORY_MS = 1_000;

    // At first, those of a process that has not been compiled yet.
    private double work = 10_000_000;
    private double ms = 40;
    private Work last = Work.NONE;
    private double lastMs;

    Budget next(boolean putsRowsFirst) {
        return Budget.of((long) (work / ms * (putsRowsFirst ? ROWS_FIRST_MS : USUAL_MS)));
    }

    void onStep(Work done, double tookMs) {
        if (done.spent() >= TELLING_WORK) {
            double kept = StrictMath.exp(-tookMs / MEMORY_MS);
            work = work * kept + (double) done.spent();
            ms = ms * kept + tookMs;
        }
        last = done;
        lastMs = tookMs;
    }

    Work last() {
        return last;
    }

    /** The last step's time on upkeep. */
    long upkeepMs() {
        return (long) (lastMs * (double) last.onUpkeep() / (double) Math.max(1, last.spent()));
    }
}
