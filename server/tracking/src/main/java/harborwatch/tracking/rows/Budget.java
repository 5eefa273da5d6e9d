package harborwatch.tracking.rows;

import harborwatch.tracking.state.TrackIndex;
import java.util.function.BooleanSupplier;

/**
 * What a step may spend on upkeep: about a third of the time since the last one, and rows that fit a record. Work is
 * counted and not timed, so that the tracker stays deterministic. Its unit is one entry of the index, about 3 ns.
 */
public final class Budget {
    public static final int REVIEW = 200;
    /** With what it costs the neighbour. */
    public static final int GHOST = 600;

    public static final int REFILTER = 2_000;
    /** Of a track that has been taken over. */
    public static final int READING = 800;

    private static final long WORK_PER_MS = 100_000;
    private static final long LONGEST_MS = 1_000;
    private static final int MOST_ROWS = 20_000;

    private final TrackIndex index;
    private final Changes changes;
    private long workLimit;
    private int rowLimit;
    private BooleanSupplier hasTime = () -> true;

    public Budget(TrackIndex index, Changes changes) {
        this.index = index;
        this.changes = changes;
    }

    public void open(long elapsedMs) {
        open(elapsedMs, () -> true);
    }

    /** For work whose count can be far from its cost. The budget also ends once the worker has no more time. */
    public void open(long elapsedMs, BooleanSupplier workerHasTime) {
        hasTime = workerHasTime;
        workLimit = index.work() + Math.min(elapsedMs, LONGEST_MS) * WORK_PER_MS;
        rowLimit = changes.rows.size() + MOST_ROWS;
    }

    /** What is spent from now on asks the worker for no time. */
    public void close() {
        open(0);
    }

    /** Counts work besides that of searches. Returns false once the budget is used up. */
    public boolean spend(int work) {
        workLimit -= work;
        return index.work() < workLimit && changes.rows.size() < rowLimit && hasTime.getAsBoolean();
    }
}
