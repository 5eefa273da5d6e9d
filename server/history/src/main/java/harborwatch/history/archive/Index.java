package harborwatch.history.archive;

/** What a {@link Pack} can be asked by key. The ordinals are stored. */
public enum Index {
    /** From a track to the blocks that have it. */
    TRACK,
    /** From an identity to the blocks of observations that have it, or to the tracks that had it. */
    IDENTITY,
    /** From a track to those that were merged into it. */
    SURVIVOR,
    /** From one of the {@link harborwatch.model.Squares} to the blocks that have a position in it. */
    SQUARE
}
