package harborwatch.tracking.state;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Cells;
import harborwatch.model.Thinning;
import harborwatch.tracking.Tuning;
import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.track.Track;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;

/** When each area was last closed by overload. Unlike a sensor's silence, that leaves a gap which no backlog will bridge. */
public final class Closures {
    private final Int2LongOpenHashMap closedAwakeMs = new Int2LongOpenHashMap(0);
    private final AwakeClock clock;
    private long latestAwakeMs;

    public Closures(AwakeClock clock) {
        this.clock = clock;
        closedAwakeMs.defaultReturnValue(Long.MIN_VALUE);
    }

    public void note(IntSet areas) {
        if (clock.awakeMs() - latestAwakeMs > Tuning.QUIET_TO_END_MS) {
            closedAwakeMs.clear();
        }
        latestAwakeMs = areas.isEmpty() ? latestAwakeMs : clock.awakeMs();
        areas.forEach((int area) -> closedAwakeMs.put(area, latestAwakeMs));
    }

    /** True if a place has been closed since a track was last heard. */
    public boolean hid(Track track, int latE7, int lonE7) {
        return !closedAwakeMs.isEmpty()
                && closedAwakeMs.get(Thinning.areaOf(Cells.leafAt(latE7, lonE7))) > track.heardAwakeMs;
    }

    /** Each area, and how long ago it was closed. Empty once none can matter. */
    public byte[] write() {
        var out = new ByteWriter();
        closedAwakeMs.forEach((area, awakeMs) -> {
            if (clock.awakeMs() - awakeMs < Tuning.QUIET_TO_END_MS) {
                out.putInt(area).putVarint(clock.awakeMs() - awakeMs);
            }
        });
        return out.toBytes();
    }

    public void read(byte[] closed) {
        for (var in = new ByteReader(closed); in.remaining() > 0; ) {
            latestAwakeMs = clock.awakeMs();
            closedAwakeMs.mergeLong(in.getInt(), latestAwakeMs - in.getVarint(), Math::max);
        }
    }
}
