package harborwatch.stream.commit;

/**
 * Divides a shard's commits into turns of about two seconds. Tables take a turn's commits together, since a track is
 * updated several times in it, and they leave the processor's cache between two commits.
 */
public final class Turns {
    /** A summary costs by its tracks, so in a storm it pays to let one cover many rows. */
    static final int MOST_ROWS_A_SUMMARY = 1 << 20;

    static final long SPAN_MS = 2_000;

    private static final int MAX_ROWS = 131_072;
    private static final int LIGHT_ROWS = 1_024;

    /** Shards take turns too, or a node's replicas would all want a core at once. This spreads any number evenly. */
    private static final long NEXT_SHARD_MS = Math.round(0.618 * SPAN_MS);

    private final long phaseMs;
    private long turn;
    private int rows;

    // Since the last summary: the turns that time has ended, and the rows of all that have ended.
    private int spans;
    private long unsummarisedRows;

    /** Halved at each turn. */
    private int recentRows;

    /** @param phase from 0 to 1, so that the tables of one replica do not want a core at once either */
    public Turns(double phase) {
        phaseMs = Math.round(phase * SPAN_MS);
    }

    /** To be called with each commit. True if it is the last of a turn. */
    public boolean endsWith(Commit commit) {
        long now = Math.floorDiv(commit.logTime() + phaseMs + commit.shard() * NEXT_SHARD_MS, SPAN_MS);
        rows += commit.rows().size();
        if (now == turn && rows < MAX_ROWS) {
            return false;
        }
        spans += now == turn ? 0 : 1;
        unsummarisedRows += rows;
        turn = now;
        recentRows = recentRows / 2 + rows;
        rows = 0;
        return true;
    }

    /** True if so little happens that each replica may as well apply the commits, at once and on its own thread. */
    public boolean isLight() {
        return recentRows + rows <= LIGHT_ROWS;
    }

    /** As a turn ends: about how many rows one has lately had. */
    int usualRows() {
        return recentRows / 2;
    }

    /** To be asked as a turn ends. True if it completes a {@link Summary}: of the usual turns, of a storm's rows, or one that is urgent. */
    public boolean completesSummary(Summary.Kind kind, boolean isUrgent) {
        if (spans < kind.turns && unsummarisedRows < MOST_ROWS_A_SUMMARY && !isUrgent) {
            return false;
        }
        spans = 0;
        unsummarisedRows = 0;
        return true;
    }
}
