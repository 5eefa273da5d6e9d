package harborwatch.tracking.track;

/** How a radar mask bears on a {@link Track}; see {@code Masks}. */
public final class Masking {
    /** The ordinals are stored. */
    public enum Standing {
        /** Only masked plots vouch for it, so it is kept off the screen. */
        HIDDEN,
        /** It may be a boat that was shown before, so it is shown as unconfirmed. */
        UNSURE,
        /** No mask bears on it any more. */
        CLEAR
    }

    public Standing standing;

    // The latest run of plots that no mask covered. A takeover begins it again.
    public int clearPlots;
    public float clearEvidence;
    public int clearSensorKey;
    public long clearUntilMs;

    /** When a clear track became unsure. */
    public long sureUntilMs;

    /** When it was last compared with the shown tracks around it. */
    public long comparedMs;

    public Masking(Standing standing) {
        this.standing = standing;
    }
}
