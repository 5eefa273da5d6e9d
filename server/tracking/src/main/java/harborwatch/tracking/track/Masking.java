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

    /** An unsure track that rests on so many guesses passes nothing on, or a mask's echoes would inherit from each other for ever. */
    public static final int MOST_GUESSES = 3;

    public Standing standing;

    /** How often in a row a lost track has been guessed to go on as another, to get to this one. */
    public int guesses;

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

    /** What another track, or its next id, inherits from one that was shown. */
    public static Masking after(Track shown) {
        var next = new Masking(shown.maskStanding());
        next.guesses = shown.masking == null ? 0 : shown.masking.guesses;
        return next;
    }
}
