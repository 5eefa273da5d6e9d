package harborwatch.stream.commit;

import harborwatch.model.TrackRows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Holds commits back from a table of tracks, and applies them together and in order. Between two commits the table
 * falls out of the processor's cache, so a track that is updated several times in a batch misses it only once.
 * Whoever reads the table calls {@link #flush} first.
 */
public final class CommitBatch {
    // These bound the pause that a flush causes, and what a collection finds alive.
    private static final long MAX_SPAN_MS = 2_000;
    private static final int MAX_ROWS = 65_536;
    private static final int MAX_COMMITS = 128;

    private static final int LIGHT_ROWS = 1_024;

    private final BiConsumer<Commit, TrackRows> table;
    private final TrackRows unpacked = new TrackRows();
    private final List<Commit> held = new ArrayList<>();
    private int rows;
    private long flushedLogTime;

    /** {@code table} is given each commit with its rows, which it must not keep. */
    public CommitBatch(BiConsumer<Commit, TrackRows> table) {
        this.table = table;
    }

    public void add(Commit commit) {
        held.add(commit);
        rows += commit.rows().size();
        if (rows >= MAX_ROWS
                || held.size() >= MAX_COMMITS
                || Math.abs(commit.logTime() - flushedLogTime) >= MAX_SPAN_MS) {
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
        for (Commit commit : held) {
            table.accept(commit, commit.rows().unpackInto(unpacked));
            flushedLogTime = commit.logTime();
        }
        held.clear();
        rows = 0;
    }
}
