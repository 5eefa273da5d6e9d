package harborwatch.tracking.rows;

import harborwatch.tracking.Budget;
import harborwatch.tracking.Work;
import harborwatch.tracking.state.Meter;

/** Shares a step's {@link Budget} out among the kinds of upkeep. Each also stops at rows that fit a record. */
public final class Allowance {
    /** Upkeep gets at least this part of the budget, and showing at most this part. */
    private static final int UPKEEP_PARTS = 3;

    private static final int SHOWING_PARTS = 4;

    // These bound a step whose budget is ample.
    private static final long REVIEWING_A_MS = 1_000_000;
    private static final long LONGEST_MS = 1_000;
    private static final long MOST_FOLLOWING_UP = 100_000_000;
    private static final int MOST_ROWS = 20_000;

    private final Meter meter;
    private final Changes changes;
    private long budget;
    private long stepBeganAt;
    private long onUpkeep;
    private long openedAt;
    private long limit;
    private int rowLimit;

    public Allowance(Meter meter, Changes changes) {
        this.meter = meter;
        this.changes = changes;
    }

    public void beginStep(Budget given) {
        budget = given.work();
        onUpkeep = 0;
    }

    /** Reviews come first in a step, so they leave room for the reports that wait. */
    public void openForReviews(long elapsedMs, int reports) {
        long upkeep = upkeepLeft((long) reports * Work.REPORT);
        open(Math.min(upkeep, Math.min(elapsedMs, LONGEST_MS) * REVIEWING_A_MS));
    }

    /** What is kept for upkeep is for the tracks that are shown already. */
    public void openForShowing() {
        long most = Math.min(budget / SHOWING_PARTS, MOST_FOLLOWING_UP);
        open(Math.clamp(budget - (meter.total() - stepBeganAt), most / UPKEEP_PARTS, most));
    }

    public void openForTheRest() {
        open(Math.min(upkeepLeft(0), MOST_FOLLOWING_UP));
    }

    /** Returns false once what was opened is used up. */
    public boolean spend(long work) {
        meter.add(work);
        return meter.total() < limit && changes.rows.size() < rowLimit;
    }

    /** What has been spent since it was opened was upkeep. */
    public void close() {
        onUpkeep += meter.total() - openedAt;
    }

    public Work endStep(long owed) {
        long spent = meter.total() - stepBeganAt;
        stepBeganAt = meter.total();
        meter.setShort(spent >= budget);
        return new Work(spent - onUpkeep, onUpkeep, owed);
    }

    private long upkeepLeft(long stillToCome) {
        long onReports = meter.total() - stepBeganAt - onUpkeep + stillToCome;
        return Math.max(budget - onReports, budget / UPKEEP_PARTS) - onUpkeep;
    }

    private void open(long work) {
        openedAt = meter.total();
        limit = openedAt + work;
        rowLimit = changes.rows.size() + MOST_ROWS;
    }
}
