package harborwatch.stream.shard;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.stream.commit.Commit;
import harborwatch.tracking.Tracking;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * The ids that a {@link Repair} has given to tracks. Another shard knows the survivor of a supervisor's merge only by its old
 * id, and may ask any later worker for it.
 */
final class NewIds {
    /** Each old id, and then its new one. */
    private final LongArrayList pairs = new LongArrayList(0);

    private long lastMs;

    /** Call it for every commit. A repair is over before its shard's doubt is. */
    void apply(Commit commit, boolean isInDoubt) {
        if (!isEmpty() && commit.logTime() - lastMs > Tracking.CORRECTION_MS) {
            pairs.clear();
            pairs.trim();
        }
        if (isInDoubt) {
            TrackRows rows = commit.tracks();
            for (int row = 0; row < rows.size(); row++) {
                if (rows.status(row) == Status.MERGED) {
                    pairs.add(rows.id(row));
                    pairs.add(rows.mergedInto(row));
                    lastMs = commit.logTime();
                }
            }
        }
    }

    boolean isEmpty() {
        return pairs.isEmpty();
    }

    void tell(Tracking tracker) {
        for (int i = 0; i < pairs.size(); i += 2) {
            tracker.noteNewId(pairs.getLong(i), pairs.getLong(i + 1));
        }
    }

    void write(ByteWriter out) {
        out.putLong(lastMs).putVarint(pairs.size());
        pairs.forEach((long id) -> out.putVarint(id));
    }

    void read(ByteReader in) {
        lastMs = in.getLong();
        for (int left = in.getCount(); left > 0; left--) {
            pairs.add(in.getVarint());
        }
    }
}
