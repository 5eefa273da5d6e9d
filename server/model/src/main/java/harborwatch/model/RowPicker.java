package harborwatch.model;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.Consumer;

/**
 * Reads a series of {@link PackedRows} in two passes. The first skims a few columns and picks rows, and the second unpacks
 * only those. Most rows of a busy track are replaced by a later one of the same series, and are never needed whole.
 * Rows have places, which count through the series and start a new block with each batch.
 */
public final class RowPicker {
    private final RowBlock block = new RowBlock(RowBlock.ROWS);
    private final LongArrayList picked = new LongArrayList();
    private final TrackRows rows = new TrackRows();
    private final IntArrayList pickedRows = new IntArrayList();

    /** Starts a series. */
    public void clear() {
        picked.clear();
    }

    /** Adds a batch, with none of its rows picked, and returns the place of its first. */
    public int add(PackedRows batch) {
        int first = picked.size();
        picked.size(first + Math.ceilDiv(batch.size(), RowBlock.ROWS));
        return first * RowBlock.ROWS;
    }

    /** The place after those of the last batch. */
    public int end() {
        return picked.size() * RowBlock.ROWS;
    }

    public void skim(PackedRows batch, Consumer<RowBlock> visitor) {
        batch.skim(block, visitor);
    }

    public void pick(int place) {
        picked.elements()[place >>> 6] |= 1L << place;
    }

    /** Picks rows of the block that starts at a place, given as bits. */
    public void pick(int place, long bits) {
        picked.elements()[place >>> 6] |= bits;
    }

    public void pickThoseWithTrackerStates(PackedRows batch, int firstPlace) {
        batch.details().markTrackerStates(picked.elements(), firstPlace >>> 6);
    }

    public void pickThoseWithNotes(PackedRows batch, int firstPlace) {
        batch.details().markNotes(picked.elements(), firstPlace >>> 6);
    }

    /** The bits of the block that starts at a place. */
    public long picked(int place) {
        return picked.getLong(place >>> 6);
    }

    public void drop(int place) {
        picked.elements()[place >>> 6] &= ~(1L << place);
    }

    /** The opposite of {@link #pick(int, long)}. */
    public void drop(int place, long bits) {
        picked.elements()[place >>> 6] &= ~bits;
    }

    /** A table of a batch's rows, in which only {@link #pickedRows} mean anything. Both last until the next call. */
    public TrackRows unpack(PackedRows batch, int firstPlace) {
        batch.unpackInto(rows, block, picked.elements(), firstPlace >>> 6);
        pickedRows.clear();
        for (int from = 0; from < batch.size(); from += RowBlock.ROWS) {
            for (long left = picked.getLong((firstPlace + from) >>> 6); left != 0; left &= left - 1) {
                pickedRows.add(from + Long.numberOfTrailingZeros(left));
            }
        }
        return rows;
    }

    public TrackRows unpackWithTrackerStates(PackedRows batch, int firstPlace) {
        batch.details().readTrackerStates(unpack(batch, firstPlace), picked.elements(), firstPlace >>> 6);
        return rows;
    }

    public IntArrayList pickedRows() {
        return pickedRows;
    }
}
