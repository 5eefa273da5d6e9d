package harborwatch.stream.commit;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.PackedRows;
import harborwatch.model.RowBlock;
import harborwatch.model.RowPicker;
import harborwatch.model.Slots;
import harborwatch.model.TrackRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/**
 * What a series of commits does to a shard's tracks: first some leave, and then some are replaced.
 *
 * @param rows the last of each track that has not left after it, with its last tracker state and notes
 */
public record TrackChanges(long[] released, TrackRows rows) {
    public static TrackChanges of(List<Commit> commits) {
        var condenser = new Condenser();
        commits.reversed().forEach(condenser::addEarlier);
        return new TrackChanges(condenser.released.toLongArray(), condenser.rows);
    }

    public static Summary summarise(List<Commit> commits) {
        TrackChanges changes = of(commits);
        var out = new ByteWriter(256 + 64 * changes.rows.size());
        out.putLongArray(changes.released);
        PackedRows.write(out, changes.rows);
        return new Summary(
                Summary.Kind.TRACKS,
                commits.getFirst().previous(),
                commits.getLast().position().sequence(),
                out.view());
    }

    static TrackChanges read(ByteReader in) {
        long[] released = in.getLongArray();
        return new TrackChanges(released, PackedRows.read(in));
    }

    /** Goes back in time, and reads only the ids of nearly all rows. */
    private static final class Condenser {
        private static final int CLOSED = -1;

        final LongArrayList released = new LongArrayList();
        final TrackRows rows = new TrackRows();

        private final Slots seen = new Slots();

        /** By slot: the track's row, or {@link #CLOSED} if nothing earlier matters. */
        private final IntArrayList rowsBySlot = new IntArrayList();

        /** By slot: 1 unless the track's row still lacks a tracker state. */
        private final IntArrayList hasTrackerState = new IntArrayList();

        private final RowPicker picker = new RowPicker();
        private final int[] slots = new int[RowBlock.ROWS];

        void addEarlier(Commit commit) {
            for (long id : commit.released()) {
                released.add(id);
                note(seen.add(id), CLOSED);
            }
            picker.clear();
            picker.add(commit.rows());
            picker.pickThoseWithTrackerStates(commit.rows(), 0);
            picker.skim(commit.rows(), this::pick);
            picker.pickThoseWithNotes(commit.rows(), 0);
            TrackRows earlier = picker.unpackWithTrackerStates(commit.rows(), 0);
            picker.pickedRows().forEach((int row) -> take(earlier, row));
        }

        private void pick(RowBlock block) {
            seen.of(block.ids(), block.size(), slots);
            long unseen = 0;
            for (int i = 0; i < block.size(); i++) {
                unseen |= (long) (slots[i] >>> 31) << i;
            }
            long complete = 0;
            for (long left = picker.picked(block.first()) & ~unseen; left != 0; left &= left - 1) {
                int i = Long.numberOfTrailingZeros(left);
                complete |= (long) hasTrackerState.getInt(slots[i]) << i;
            }
            picker.pick(block.first(), unseen);
            picker.drop(block.first(), complete);
        }

        private void take(TrackRows earlier, int row) {
            int slot = seen.add(earlier.id(row));
            int known = slot == rowsBySlot.size() ? rows.add(earlier, row) : rowsBySlot.getInt(slot);
            if (known != CLOSED) {
                rows.complete(known, earlier, row);
                note(slot, rows.status(known).isFinal() ? CLOSED : known);
            }
        }

        private void note(int slot, int row) {
            if (slot == rowsBySlot.size()) {
                rowsBySlot.add(row);
                hasTrackerState.add(0);
            }
            rowsBySlot.set(slot, row);
            hasTrackerState.set(slot, row == CLOSED || rows.hasTrackerState(row) ? 1 : 0);
        }
    }
}
