package harborwatch.tracking.existence;

import harborwatch.model.Cells;
import harborwatch.model.Thinning;
import harborwatch.tracking.state.AwakeClock;
import harborwatch.tracking.state.Track;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;

/** When each area was last closed by overload. Unlike a sensor's silence, that leaves a gap which no backlog will bridge. */
final class Closures {
    private final Int2LongOpenHashMap closedAwakeMs = new Int2LongOpenHashMap(0);
    private final AwakeClock clock;
    private long latestAwakeMs;

    Closures(AwakeClock clock) {
        this.clock = clock;
        closedAwakeMs.defaultReturnValue(Long.MIN_VALUE);
    }

    void note(IntSet areas) {
        if (clock.awakeMs() - latestAwakeMs > Lifecycle.QUIET_TO_END_MS) {
            closedAwakeMs.clear();
        }
        latestAwakeMs = clock.awakeMs();
        areas.forEach((int area) -> closedAwakeMs.put(area, latestAwakeMs));
    }

    /** True if a place has been closed since a track was last heard. */
    boolean hid(Track track, int latE7, int lonE7) {
        return !closedAwakeMs.isEmpty()
                && closedAwakeMs.get(Thinning.areaOf(Cells.leafAt(latE7, lonE7))) > track.heardAwakeMs;
    }
}
