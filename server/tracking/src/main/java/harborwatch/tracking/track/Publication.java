package harborwatch.tracking.track;

import harborwatch.model.Condition;
import org.jspecify.annotations.Nullable;

/** The part of a {@link Track} that its rows are written from, and that says what they have told. */
public abstract sealed class Publication extends Vitals permits Fitting {
    public static final byte[] NO_NOTES = {};

    /** Zero for a candidate that no observation has met yet. */
    public long id;

    public long version;

    /** The number of its newest row, and whether it has changed since that was written; see {@code Changes}. */
    public long row = NONE;

    public boolean isUnwritten;

    /** A hash of what decides on a new memo, plus the version, as of the last change. */
    public long memoStamp;

    /** The notes that its shard's table has under the id {@code notesId}. */
    public byte[] notes = NO_NOTES;

    public long notesId;

    /** The low bits of its time when its memo was last written, and when its notes were last compared. */
    public int memoMs;

    public int notesMs;

    /** It is published as unconfirmed. The tracker's own rules go by the status, which may be live all the same. */
    public boolean isUnconfirmed;

    /** Live or unconfirmed, so that history has it. */
    public boolean wasEverShown;

    public int flags;

    /** Its {@link Condition}, and when that was stated. */
    public char condition;

    public @Nullable String identityText;

    /** What a supervisor has said that it is. This is published, while the tracker goes by what it hears. Set by {@code Labels}. */
    public Track.@Nullable Label label;

    /** What it probably continues. */
    public @Nullable Former formerly;

    /** Set while a supervisor has its object removed from the picture. */
    public @Nullable Removal removal;

    /** Its id is not to go on with whatever is found at its place. */
    public boolean isIdInDoubt;

    /** The time of the position with which it came from another shard, if that had shown it there. */
    public long handedOverMs = Long.MIN_VALUE;

    public final TrailPace trailPace = new TrailPace();

    Publication(int slot) {
        super(slot);
    }

    /** Its next row gets a memo, and its notes if they have changed. Else that can take sixteen seconds, and four. */
    public final void memoIsDue() {
        memoStamp = 0;
    }
}
