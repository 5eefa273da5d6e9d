package harborwatch.tracking.track;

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

    /** A hash of what decides on a new tracker state, plus the version, as of the last change. */
    public long trackerStateStamp;

    /** The notes that its shard's table has under the id {@code notesId}. */
    public byte[] notes = NO_NOTES;

    public long notesId;

    /** The low bits of its time when its tracker state was last written, and when its notes were last compared. */
    public int trackerStateMs;

    public int notesMs;

    /** It is published as unconfirmed. The tracker's own rules go by the status, which may be live all the same. */
    public boolean isUnconfirmed;

    /** Live or unconfirmed, so that history has it. */
    public boolean wasEverShown;

    public int flags;

    public @Nullable String identityText;

    /** What a supervisor has said that it is. This is published, while the tracker goes by what it hears. Set by {@code Labels}. */
    public Track.@Nullable Label label;

    /** What it probably continues. */
    public @Nullable Former formerly;

    /** Its id is not to go on with whatever is found at its place. */
    public boolean isIdInDoubt;

    /** The time of the position with which it came from another shard, if that had shown it there. */
    public long handedOverMs = Long.MIN_VALUE;

    public final TrailPace trailPace = new TrailPace();

    /** Set while it is hidden as a part of an object that another track shows. */
    public @Nullable Part part;

    /** Blank while the track has no identity. */
    public Transponder transponder = new Transponder();

    /** When distress was last signalled for it; see {@link Distress}. */
    public long distressMs;

    /** It has its identity from calls alone, whose positions may be wrong, and no transponder is known to be there. */
    public boolean isOnlyCalled;

    /** Whether scans have seen a second object close to this casualty, its track, and when; see {@code Company}. */
    public boolean hasCompany;

    /** Set once a report has stated its velocity. */
    public @Nullable StatedVelocity statedVelocity;

    Publication(int slot) {
        super(slot);
    }

    /** Its next row gets a tracker state, and its notes if they have changed. Else that can take sixteen seconds, and four. */
    public final void trackerStateIsDue() {
        trackerStateStamp = 0;
    }

    /** Reads a field of each cache line up to here. The JVM lays a class's out by size, and in order within a size. */
    public final int fetchForPlot() {
        return fetchForGate()
                + (int) (plotAwakeMs + row)
                + foresight
                + waypointMs
                + (part == null ? 0 : 1)
                + (hasCompany ? 1 : 0);
    }

    /** The objects of its own that every plot, or its row, reads. */
    public final int fetchParts() {
        return (int) (sight.timeMs + trailPace.fetch() + transponder.heardMs)
                + sight.count
                + (transponder.isParted ? 1 : 0)
                + (looks == null ? 0 : looks.size());
    }
}
