package harborwatch.stream.commit;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Holds commits back from a table of tracks, and applies them together and in order. A track is updated several
 * times in a batch, and the table needs only its last row whole.
 * Whoever reads the table calls {@link #flush} first.
 */
public final class CommitBatch {
    // These bound the pause that a flush causes, and what a collection finds alive.
    private static final long MAX_SPAN_MS = 2_000;
    private static final int MAX_ROWS = 131_072;
    private static final int MAX_COMMITS = 128;

    /** Shards take turns too, or a node's replicas would all want a core at once. This spreads any number evenly. */
    private static final long NEXT_SHARD_MS = Math.round(0.618 * MAX_SPAN_MS);

    private static final int LIGHT_ROWS = 1_024;

    private final Consumer<List<Commit>> table;
    private final List<Commit> held = new ArrayList<>();
    private final long phaseMs;
    private int rows;
    private long flushedLogTime;

    /**
     * @param table is given the commits in order, in a list that it must not keep
     * @param phase from 0 to 1: the tables of one replica take turns, so that their pauses do not add up
     */
    public CommitBatch(Consumer<List<Commit>> table, double phase) {
        this.table = table;
        phaseMs = Math.round(phase * MAX_SPAN_MS);
    }

    public void add(Commit commit) {
        held.add(commit);
        rows += commit.rows().size();
        if (rows >= MAX_ROWS
                || held.size() >= MAX_COMMITS
                || turnAt(commit.logTime(), commit.shard()) != turnAt(flushedLogTime, commit.shard())) {
            flush();
        }
    }

    /** For a reader that can bear a table up to two seconds old, and should not break up the batches of a busy shard. */
    public void flushIfLight() {
        if (rows <= LIGHT_ROWS) {
            flush();
        }
    }

    public void flush() {
        if (!held.isEmpty()) {
            table.accept(held);
            flushedLogTime = held.getLast().logTime();
        }
        held.clear();
        rows = 0;
    }

    private long turnAt(long logTime, int shard) {
        return Math.floorDiv(logTime + phaseMs + shard * NEXT_SHARD_MS, MAX_SPAN_MS);
    }
}
