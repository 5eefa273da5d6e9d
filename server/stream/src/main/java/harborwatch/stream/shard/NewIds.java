package harborwatch.stream.shard;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import harborwatch.stream.commit.Commit;
import harborwatch.tracking.Tracking;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/**
 * The ids that a {@link Repair} has given to tracks. Another shard knows the survivor of a supervisor's merge only by its old
 * id, and may ask any later worker for it.
 */
public final class NewIds {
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

    public void tell(Tracking tracker) {
        for (int i = 0; i < pairs.size(); i += 2) {
            tracker.noteNewId(pairs.getLong(i), pairs.getLong(i + 1));
        }
    }

    /** Gives the id under which a track is among some, which may be its own, or 0. */
    public LongUnaryOperator heirsAmong(TrackTable tracks) {
        var next = new Long2LongOpenHashMap();
        for (int i = 0; i < pairs.size(); i += 2) {
            next.put(pairs.getLong(i), pairs.getLong(i + 1));
        }
        return track -> LongStream.iterate(track, id -> id != 0, next::get)
                .limit(next.size() + 1L)
                .filter(id -> tracks.rowOf(id) != TrackTable.ABSENT)
                .findFirst()
                .orElse(0);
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
