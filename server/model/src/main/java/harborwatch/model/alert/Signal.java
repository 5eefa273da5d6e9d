package harborwatch.model.alert;

import com.google.common.hash.Hashing;
import harborwatch.model.ByteWriter;
import harborwatch.model.Condition;
import harborwatch.model.Correction;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.model.TypedIdentity;
import harborwatch.model.UntrackedReport;
import org.jspecify.annotations.Nullable;

/**
 * A craft's word on its distress, as a sensor heard it. Hearing the same one again changes nothing.
 *
 * @param emergency {@link Emergency#NONE} unless it is a call
 * @param identity it has this, a place, or both
 * @param saidMs when it was made: by its sender's clock if that states a time, and else {@code latestMs}
 * @param latestMs when it reached the cluster, less the age that it states. No clock but the cluster's comes into this.
 * @param text the words, if it came as a text
 * @param track the one that an officer has taken for the caller, or 0
 */
public record Signal(
        Type type,
        Emergency emergency,
        String sensor,
        @Nullable String identity,
        long saidMs,
        long latestMs,
        @Nullable Place place,
        @Nullable String text,
        long track) {
    /** Before a person's name, as the sensor of a call that they have entered. */
    public static final String OFFICER = "officer:";

    /** A shard raises the alert itself if a neighbour has not taken its report for so long. */
    public static final long STALLED_MS = 2_000;

    private static final float ASSUMED_ERROR_M = 100;

    /** The ordinals are stored. */
    public enum Type {
        CALL,
        CANCELLATION,
        /** A text that may or may not be a call. */
        MENTION
    }

    public Signal {
        identity = identity == null ? null : TypedIdentity.inOneForm(identity);
        if ((type == Type.CALL) == (emergency == Emergency.NONE) || (identity == null && place == null)) {
            throw new IllegalArgumentException(
                    "a signal needs an identity or a place, and an emergency only if it is a call: " + type);
        }
    }

    public Signal(
            Type type,
            Emergency emergency,
            String sensor,
            @Nullable String identity,
            long saidMs,
            long latestMs,
            @Nullable Place place,
            @Nullable String text) {
        this(type, emergency, sensor, identity, saidMs, latestMs, place, text, 0);
    }

    /** That of a report which reached the cluster by {@code nowMs}. */
    public static Signal of(Observations rows, int row, char condition, long nowMs) {
        long ageMs = rows.time[row] - rows.signalTime(row);
        return new Signal(
                Condition.cancels(condition) ? Type.CANCELLATION : Type.CALL,
                Condition.emergency(condition),
                rows.sensor[row],
                Identity.text(rows.identity[row], rows.identityText[row]),
                rows.signalTime(row),
                nowMs - ageMs,
                new Place(rows.latE7[row], rows.lonE7[row], rows.errM[row] > 0 ? rows.errM[row] : ASSUMED_ERROR_M),
                null);
    }

    /** What an observation signals, with the emergency that a beacon's identity implies; else {@link Condition#NONE}. */
    public static char conditionOf(Observations rows, int row) {
        char condition = Condition.withBeacon(rows.condition[row], rows.identity[row]);
        boolean signals = condition != Condition.NONE
                && (Condition.emergency(condition) != Emergency.NONE || Condition.cancels(condition))
                && !UntrackedReport.is(rows, row)
                && !rows.sensor[row].startsWith(Correction.SENSOR_PREFIX);
        return signals ? condition : Condition.NONE;
    }

    /** Its time beside other sensors' signals. A fast clock cannot put it after its own arrival. */
    public long madeMs() {
        return Math.min(saidMs, latestMs);
    }

    public Priority priority() {
        return type == Type.CALL
                ? Priority.EMERGENCY
                : text != null && TroubleWords.areIn(text) ? Priority.WARNING : Priority.CAUTION;
    }

    public boolean isOfficers() {
        return type != Type.CANCELLATION && isOfficer(sensor);
    }

    public static boolean isOfficer(@Nullable String sensor) {
        return sensor != null && sensor.startsWith(OFFICER);
    }

    /** Equal for a call and its resends. One for a track may be sent again with that track's newer position. */
    public long key() {
        byte[] stated = ByteWriter.bytesOf(out -> {
            out.putByte(emergency.ordinal()).putString(sensor).putLong(saidMs).putVarint(track);
            out.putLong(identityKey()).putString(text == null ? "" : text);
            if (place != null && track == 0) {
                out.putInt(place.latE7()).putInt(place.lonE7());
            }
        });
        return Hashing.farmHashFingerprint64().hashBytes(stated).asLong();
    }

    /** The identity of its casualty. That of a person overboard is not the ship's, which sails on from where they fell. */
    public long casualtyKey() {
        boolean hasLeftTheShip = isOfficers()
                && emergency == Emergency.MAN_OVERBOARD
                && place != null
                && track == 0
                && Emergency.ofBeacon(identityKey()) == Emergency.NONE;
        return hasLeftTheShip ? Identity.NONE : identityKey();
    }

    /** By its own word. */
    public Sighting sighting() {
        return new Sighting(casualtyKey(), 0, place, madeMs(), Float.NaN, type != Type.CANCELLATION);
    }

    /** {@link Identity#NONE} if it has none. */
    public long identityKey() {
        return identity == null ? Identity.NONE : Identity.keyOf(identity);
    }
}
