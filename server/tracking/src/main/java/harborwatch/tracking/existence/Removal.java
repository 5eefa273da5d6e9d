package harborwatch.tracking.existence;

/** Why a track is suppressed; see {@link Corrections}. */
public final class Removal {
    /** The id that the supervisor ended or merged, or zero if a release before 0.6.0 did so. */
    public final long removedId;
    /** Zero unless it was merged. */
    public final long survivorId;
    /** The shard that last had the survivor. */
    public int survivorShard;

    /** When the survivor was last known of here, and the first gap between the two. */
    long checkedAwakeMs = Long.MIN_VALUE;

    double eastM = Double.NaN;
    double northM;

    public Removal(long removedId, long survivorId, int survivorShard) {
        this.removedId = removedId;
        this.survivorId = survivorId;
        this.survivorShard = survivorShard;
    }
}
