package harborwatch.stream.commit;

import harborwatch.model.RowBlock;
import harborwatch.model.RowPicker;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;

/**
 * The newest row of each of a shard's tracks. Of a {@link CommitBatch} it unpacks only each track's last row, and those
 * with a memo, so the order of the table depends on where the batches ended.
 */
public final class CommittedTracks {
    private static final int MAX_RECENTLY_FINISHED = 1 << 16;
    private static final int NOT_COUNTED = -1;

    private final TrackTable table = new TrackTable();
    private final CommitBatch unapplied = new CommitBatch(this::apply, 0);
    private final RowPicker picker = new RowPicker();
    private final LongOpenHashSet seen = new LongOpenHashSet(16, 0.5f);
    private final LongArrayList recentlyFinished = new LongArrayList();
    private int liveCount = NOT_COUNTED;

    /** Only before the first commit. */
    public void restore(TrackRows rows) {
        table.apply(rows);
    }

    public void add(Commit commit) {
        unapplied.add(commit);
    }

    /** The table itself, not a copy. */
    public TrackRows rows() {
        unapplied.flush();
        return table.rows();
    }

    /** On a busy shard, as of up to two seconds ago. */
    public int liveCount() {
        unapplied.flushIfLight();
        if (liveCount == NOT_COUNTED) {
            liveCount = 0;
            for (int row = 0; row < table.rows().size(); row++) {
                liveCount += table.rows().status(row) == Status.LIVE ? 1 : 0;
            }
        }
        return liveCount;
    }

    /** The latest tracks to have ended or merged. They are in no checkpoint, so each replica knows only those that it has seen. */
    public LongList recentlyFinished() {
        unapplied.flush();
        return recentlyFinished;
    }

    private void apply(List<Commit> commits) {
        int[] firstPlaces = new int[commits.size()];
        liveCount = NOT_COUNTED;
        picker.clear();
        for (int i = commits.size() - 1; i >= 0; i--) {
            int first = picker.add(commits.get(i).rows());
            picker.skim(commits.get(i).rows(), block -> picker.pick(first + block.first(), unseenIn(block)));
            picker.pickThoseWithMemos(commits.get(i).rows(), first);
            firstPlaces[i] = first;
        }
        seen.clear();
        seen.trim(2 * table.rows().size());
        for (int i = 0; i < commits.size(); i++) {
            apply(picker.unpack(commits.get(i).rows(), firstPlaces[i]), picker.pickedRows());
            for (long id : commits.get(i).released()) {
                table.remove(id);
            }
        }
    }

    private long unseenIn(RowBlock block) {
        long[] ids = block.ids();
        long unseen = 0;
        for (int i = 0; i < block.size(); i++) {
            unseen |= (seen.add(ids[i]) ? 1L : 0) << i;
        }
        return unseen;
    }

    private void apply(TrackRows changes, IntArrayList rows) {
        table.apply(changes, rows, recentlyFinished::add);
        if (recentlyFinished.size() > MAX_RECENTLY_FINISHED) {
            recentlyFinished.removeElements(0, recentlyFinished.size() - MAX_RECENTLY_FINISHED / 2);
        }
    }
}
