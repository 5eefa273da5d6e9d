package harborwatch.model;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A supervisor's order about a track. It travels as an observation, and so is saved, applied once, listed in the track's
 * lineage and kept, as any other is. Its sensor names who gave it, and its identity holds the order.
 *
 * @param into the track that survives a merge
 * @param identity the one to set, or null to show none
 */
public record Correction(
        Action action, Target track, Target into, @Nullable String identity) {
    /** No sensor may have a name that begins so. */
    public static final String SENSOR_PREFIX = "correction:";

    public static final int MAX_IDENTITY_LENGTH = 96;

    private static final int SHARD_BITS = 20;

    public enum Action {
        MERGE,
        END,
        IDENTIFY,
        /** Of a merge or an end. Its track is the suppressed one that has taken over the reports. */
        UNDO,
        /** Takes back {@link #IDENTIFY}. Releases up to 0.13.0 pass over it. */
        RESET_IDENTITY;

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** A track, and the shard that last published it. */
    public record Target(long id, int shard) {
        public static final Target NONE = new Target(0, 0);
    }

    public Observations toObservation(String author, long seq, long timeMs, int latE7, int lonE7) {
        String argument = action == Action.MERGE ? TrackRows.idText(into.id) : identity;
        var batch = new Observations(1);
        int row = batch.add(SENSOR_PREFIX + author, seq, timeMs, latE7, lonE7);
        batch.setIdentity(
                row, action.label() + ":" + TrackRows.idText(track.id) + (argument == null ? "" : ":" + argument));
        batch.scan[row] = (long) track.shard << SHARD_BITS | into.shard;
        return batch;
    }

    /** The inverse of {@link #toObservation}, or null for a row that it did not write. */
    public static @Nullable Correction of(Observations batch, int row) {
        String[] parts = String.valueOf(batch.identityText[row]).split(":", 3);
        try {
            Action action = Action.valueOf(parts[0].toUpperCase(Locale.ROOT));
            var track = new Target(TrackRows.parseId(parts[1]), (int) (batch.scan[row] >> SHARD_BITS));
            if (action == Action.MERGE) {
                var into = new Target(TrackRows.parseId(parts[2]), (int) batch.scan[row] & ((1 << SHARD_BITS) - 1));
                return new Correction(action, track, into, null);
            }
            return new Correction(action, track, Target.NONE, parts.length > 2 ? parts[2] : null);
        } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
            return null;
        }
    }
}
