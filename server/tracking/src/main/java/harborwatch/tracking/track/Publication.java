package harborwatch.tracking.track;

/** What a {@link Track}'s rows have told. It is kept by the {@code rows} package. */
public final class Publication {
    public static final byte[] NO_NOTES = {};

    public final TrailPace trailPace = new TrailPace();

    /** The number of its newest row, and whether it has changed since that was written; see {@code Changes}. */
    public long row = Track.NONE;

    public boolean isUnwritten;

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
