package harborwatch.stream.commit;

/** A shard's checkpoint: the version, and then these {@link harborwatch.model.Sections}. */
public final class StateFormat {
    public static final int VERSION = 4;

    /** The index, sequence, epoch, log time and dependencies of the last commit. */
    public static final int HEAD = 1;

    public static final int NEW_IDS = 2;
    public static final int TRACKS = 3;

    /** The one that would build the state from nothing. */
    public static final int LEDGER = 4;

    public static final int TABLES = 5;
    /** From level 4: the last commits' rows, which {@link #TRACKS} has yet to take. */
    public static final int UNAPPLIED = 6;

    private StateFormat() {}
}
