package harborwatch.stream.commit;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Holds commits back from a table of tracks, and applies them together and in order. Between two commits the table
 * falls out of the processor's cache, so a track that is updated several times in a batch misses it only once.
 * Whoever reads the table calls {@link #flush} first.
 */
public final class CommitBatch {
    // These bound the pause that a flush causes, and what a collection finds alive.
    private static final long MAX_SPAN_MS = 500;
    private static final int MAX_ROWS = 32_768;
    private static final int MAX_COMMITS = 64;

    private final Consumer<Commit> table;
    private final List<Commit> held = new ArrayList<>();
    private int rows;
    private long flushedLogTime;

    public CommitBatch(Consumer<Commit> table) {
        this.table = table;
    }

    public void add(Commit commit) {
        held.add(commit);
        rows += commit.tracks().size();
        if (rows >= MAX_ROWS
                || held.size() >= MAX_COMMITS
                || Math.abs(commit.logTime() - flushedLogTime) >= MAX_SPAN_MS) {
            flush();
        }
    }

    public void flush() {
        for (Commit commit : held) {
            table.accept(commit);
            flushedLogTime = commit.logTime();
        }
        held.clear();
        rows = 0;
    }
}
