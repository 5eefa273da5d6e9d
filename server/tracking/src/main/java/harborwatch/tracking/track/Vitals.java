package harborwatch.tracking.track;

import harborwatch.tracking.estimation.Estimate;
import harborwatch.tracking.sensor.Patch;
import org.jspecify.annotations.Nullable;

/** The part of a {@link Track} that the common plot changes, or that its row is written from. See {@link Estimate}. */
public abstract sealed class Vitals extends Estimate permits Track {
    public static final float USUAL_EVIDENCE = 5;

    public static final byte[] NO_NOTES = {};

    /** How far a hull may point off its course while nothing is known of its turns, in radians. */
    public static final float UNKNOWN_SLEW = 0.6f;

    /** For a track that no plot has moved on since it was made, or read from a row of an earlier release. */
    public static final int UNTRIED = -1;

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

    /** When an observation last came, or for a ghost a word from its owner. */
    public long heardAwakeMs;

    /** The longest outage since then that another tracker knew of; see {@link Track#downtimeBy}. */
    public long downtimeMs;
    /** Its id is not to go on with whatever is found at its place. */
    public boolean isIdInDoubt;

    public int missesInARow;
    /** What scans have shown of its hull's ends. */
    public Ends ends = Ends.UNSEEN;

    /** Not in its row, so a takeover puts off a merge that rests on them by a few scans. */
    public @Nullable Looks looks;

    /** How far its fixes' course has lately turned, and how far off that its hull may point; see {@code Hull}. */
    public float turnedRad;

    public float slewRad = UNKNOWN_SLEW;

    public int lastSensorKey;

    /** What its last plot added to its score. */
    public float lastGain;

    /** While it is at ease, its reports put its review off, but not beyond this; see {@code Vigilance}. */
    public long restsUntilAwakeMs;

    /** When its doubles were last searched for, and how long that holds. */
    public long searchedAwakeMs;

    public int searchRestMs;

    /** Set while a leap of it is in doubt. */
    public @Nullable Leap leap;

    public boolean lastFixWasFarOff;

    /** It had long gone unseen, and the fixes since were old when they came; see {@code Blindness}. */
    public boolean hadOnlyStaleFixes;

    /** It was not surely at anchor when an outage began, and no timely fix has come since; see {@code Tracing}. */
    public boolean mayHaveDrifted;

    /** How well it has foretold its plots in flight. */
    public int foresight = UNTRIED;

    /** Set once it has lain within a hull's reach of a ship. */
    public @Nullable Passage passage;

    /** Where one of its last plots fell, and when. */
    public @Nullable Patch patch;

    public long patchAwakeMs;

    /** The fading count of its plots, as of the last, and since when they have been counted; see {@code Pace}. */
    public float plots;

    public boolean isLean;

    public long plotAwakeMs;

    /** Set while it is in a crowded anchorage. */
    public @Nullable Mooring mooring;

    /** Where its rough plots have lately lain from it, on the whole; see {@code CrossedPairs}. */
    public float leanEastM;

    public float leanNorthM;

    // Running means over its plots; see Contest.
    public int contests;

    public float evidence = USUAL_EVIDENCE;
    public float lastingEvidence = USUAL_EVIDENCE;

    public float certainty = 1;

    public float crowding;

    /** The time of its trail's newest waypoint. */
    public int waypointMs;

    Vitals(int slot) {
        super(slot);
    }

    /** Its next row gets a memo, and its notes if they have changed. Else that can take sixteen seconds, and four. */
    public final void memoIsDue() {
        memoStamp = 0;
    }

    /** See {@code Prefetch}. */
    public final int fetchVitals() {
        return fetchEstimate()
                + (int) (id + plotAwakeMs)
                + Float.floatToRawIntBits(crowding)
                + (mooring == null ? 0 : 1);
    }
}
