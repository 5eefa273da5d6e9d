package harborwatch.picture.view;

import harborwatch.picture.follow.Area;
import harborwatch.picture.follow.Tail;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.shard.ShardSnapshot;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Adds one shard's tracks in a new part of the table's area, while the open views go on. The commits that pass the snapshot on its
 * way lack its rows, so they are kept and applied again after it.
 */
final class Filling {
    /** A shard that commits more than this while one snapshot crosses must be asked again. */
    private static final int MOST_KEPT_BYTES = 64 << 20;

    final Area part;

    @Nullable
    ShardSnapshot snapshot;

    private final Deque<Commit> applied = new ArrayDeque<>();
    private long keptBytes;

    /** The snapshot's replica may be behind the table, so it begins with what the tail has up to the last commit applied. */
    Filling(Area part, Tail tail, long appliedSequence) {
        this.part = part;
        for (Commit commit; (commit = tail.at(appliedSequence - applied.size())) != null; ) {
            applied.addFirst(commit);
            keptBytes += commit.entry().remaining();
        }
    }

    void onApplied(Commit commit) {
        applied.add(commit);
        keptBytes += commit.entry().remaining();
        while (keptBytes > MOST_KEPT_BYTES) {
            keptBytes -= applied.remove().entry().remaining();
        }
    }

    /** Whether it has every commit after that sequence, of those up to the last applied. */
    boolean reachesBackTo(long sequence, long appliedSequence) {
        return sequence
                >= (applied.isEmpty() ? appliedSequence : applied.element().previous());
    }

    void applyAgainAfter(long sequence, TileTable table) {
        applied.stream()
                .filter(commit -> commit.position().sequence() > sequence)
                .forEach(table::apply);
    }
}
