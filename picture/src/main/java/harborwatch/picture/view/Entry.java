package harborwatch.picture.view;

import harborwatch.model.Bbox;
import harborwatch.model.Name;
import harborwatch.picture.view.TrackDetail.Contribution;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the {@link TileTable} knows of a track besides its row, which is {@code tile.rows} at {@code slot}. */
final class Entry {
    static final long OWNED = Long.MAX_VALUE;

    private static final int MAX_SENSORS = 8;
    private static final long SENSOR_MEMORY_MS = 60_000;

    final long id;
    Tile tile;
    int slot;
    int shard;
    long epoch;
    long changedAt;
    /** The stamp of the last change that a short record cannot carry. */
    long introducedAt;
    /** The log time at which its shard sent it to another, or {@link #OWNED}. */
    long releasedAt = OWNED;

    @Nullable
    Name name;

    long namedAt;

    private final @Nullable String[] sensors = new String[MAX_SENSORS];
    private final long[] appliedAt = new long[MAX_SENSORS];

    Entry(long id, Tile tile) {
        this.id = id;
        this.tile = tile;
    }

    long version() {
        return tile.rows.version(slot);
    }

    boolean isIn(Bbox box) {
        return box.contains(tile.rows.latE7(slot), tile.rows.lonE7(slot));
    }

    /** Takes an interned name. The sensor that was heard longest ago makes room. */
    @SuppressWarnings("ReferenceEquality")
    void noteSensor(String sensor, long logTime) {
        int place = 0;
        for (int i = 0; i < MAX_SENSORS; i++) {
            if (sensors[i] == sensor) {
                appliedAt[i] = Math.max(appliedAt[i], logTime);
                return;
            }
            place = appliedAt[i] < appliedAt[place] ? i : place;
        }
        sensors[place] = sensor;
        appliedAt[place] = logTime;
    }

    List<Contribution> contributions(long logTime) {
        var recent = new ArrayList<Contribution>();
        for (int i = 0; i < MAX_SENSORS; i++) {
            String sensor = sensors[i];
            if (sensor != null && logTime - appliedAt[i] <= SENSOR_MEMORY_MS) {
                recent.add(new Contribution(sensor, appliedAt[i]));
            }
        }
        recent.sort(Comparator.comparingLong(Contribution::appliedAt).reversed());
        return recent;
    }
}
