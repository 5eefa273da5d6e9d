package harborwatch.tracking.track;

import org.jspecify.annotations.Nullable;

/** Why a track is suppressed; see {@code Corrections}. */
public final class Removal {
    public static final int GAP_WRAP_M = 16_384;

    /** The id that the supervisor ended or merged, or zero if a release before 0.6.0 did so. */
    public final long removedId;
    /** True if the track follows nothing, and is only kept for an undo; see {@code Relics}. */
    public final boolean isRelic;

    /** The track that it was merged into, or that one's heir. Zero unless it was merged. */
    public long survivorId;
    /** The identity that a supervisor had given the track, which it gets back with an undo. */
    public Track.@Nullable Label label;
    /** The shard that last had the survivor. */
    public int survivorShard;

    /** When the survivor was last known of here. */
    public long checkedAwakeMs = Long.MIN_VALUE;

    /** Until when a silent survivor is waited for, since a fault may have hidden it. Zero if none has. */
    public long patientUntilAwakeMs;
    /** The first gap between the two, which a row keeps only to a multiple of {@link #GAP_WRAP_M}. NaN if unknown. */
    public double eastM = Double.NaN;

    public double northM;

    public Removal(long removedId, long survivorId, int survivorShard, boolean isRelic) {
        this.removedId = removedId;
        this.survivorId = survivorId;
        this.survivorShard = survivorShard;
        this.isRelic = isRelic;
    }

    /** From the survivor to the merged track, if the two are less than half a wrap apart. */
    public double gapEastM() {
        return Math.IEEEremainder(eastM, GAP_WRAP_M);
    }

    public double gapNorthM() {
        return Math.IEEEremainder(northM, GAP_WRAP_M);
    }

    /** How far a gap is from the first. The first call sets that. */
    public double partedM(double gapEastM, double gapNorthM) {
        if (Double.isNaN(eastM)) {
            eastM = gapEastM;
            northM = gapNorthM;
        }
        return Math.hypot(
                Math.IEEEremainder(gapEastM - eastM, GAP_WRAP_M), Math.IEEEremainder(gapNorthM - northM, GAP_WRAP_M));
    }
}
