package harborwatch.tracking.track;

/** What a {@link Track}'s rows have told. It is kept by the {@code rows} package. */
public final class Publication {
    public static final byte[] NO_NOTES = {};

    public final TrailPace trailPace = new TrailPace();

    /** The number of its newest row, and whether it has changed since that was written; see {@code Changes}. */
    public long row = Track.NONE;

    public boolean isUnwritten;

    /** False while only plain plots have come since its last row. They change neither its notes nor what its transponder has said. */
    public boolean hasNews = true;

    /** The same, since its notes were last compared. */
    public boolean mayHaveNewNotes;

    /** What its last row said of its transponder. */
    public long heardMs;

    public boolean isParted;
    public boolean isRoutine;

    /** A hash of what decides on a new tracker state, plus the version, as of the last change. */
    public long trackerStateStamp;

    /** The notes that its shard's table has under the id {@code notesId}. */
    public byte[] notes = NO_NOTES;

    public long notesId;

    /** The low bits of its time when its tracker state was last written, and when its notes were last compared. */
    public int trackerStateMs;

    public int notesMs;

    /** The time of the position with which it came from another shard, if that had shown it there. */
    public long handedOverMs = Long.MIN_VALUE;
}
