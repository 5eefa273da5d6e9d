package harborwatch.history.observations;

import harborwatch.model.ByteWriter;
import harborwatch.model.TrackedObservations;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.segment.LaneReader;
import harborwatch.stream.segment.Lanes;
import harborwatch.stream.segment.SegmentPart;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives each observation that is left in the files of a replica that no longer runs, a lane at a time. Give it the store
 * first, and then the commits and checkpoints in order. Any of them may be missing.
 */
public final class SegmentSalvage {
    private final Consumer<TrackedObservations> found;

    /** By segment, a bit for each data lane that has been given. */
    private final Map<Long, Long> given = new HashMap<>();

    private long number;
    private ByteWriter @Nullable [] open;
    private boolean broken;
    private long unreadCommits;

    public SegmentSalvage(Consumer<TrackedObservations> found) {
        this.found = found;
    }

    public void onStored(byte[] key, byte[] value) {
        int lane = SegmentShelf.laneOf(key);
        if (lane >= 0 && lane < Lanes.DATA_LANES) {
            give(ByteBuffer.wrap(key).getLong(), lane, ByteBuffer.wrap(value));
        }
    }

    /** The store has been restored from a checkpoint, which covers all earlier commits. */
    public void onCheckpoint(ObservationStore restored) {
        Holdings held = restored.holdings();
        if (held.open().number() != number) {
            endSegment();
        }
        ByteWriter[] lanes = Lanes.empty();
        for (int lane = 0; lane < lanes.length; lane++) {
            lanes[lane].putBytes(held.openLanes()[lane]);
        }
        number = held.open().number();
        open = lanes;
        broken = false;
        unreadCommits = 0;
    }

    public void onCommit(Commit commit) {
        if (commit.observations().hasRemaining()) {
            SegmentPart part = SegmentPart.read(commit.observations());
            if (part.begins()) {
                endSegment();
                number = ObservationStore.numberBegunBy(commit);
                open = Lanes.empty();
                broken = false;
            }
            if (open == null || broken) {
                unreadCommits++;
            } else {
                part.appendTo(open);
            }
        }
    }

    /** Entries are lost here, and a lane can be read only from its start. */
    public void onGap() {
        broken = true;
    }

    /** Must be called at the end. */
    public void endSegment() {
        for (int lane = 0; open != null && lane < Lanes.DATA_LANES; lane++) {
            give(number, lane, open[lane].view());
        }
        open = null;
    }

    /** Those since the last checkpoint whose segment's start is lost. */
    public long unreadCommits() {
        return unreadCommits;
    }

    private void give(long segment, int lane, ByteBuffer bytes) {
        long before = given.getOrDefault(segment, 0L);
        if ((before >>> lane & 1) == 0) {
            given.put(segment, before | 1L << lane);
            found.accept(LaneReader.readAll(bytes));
        }
    }
}
