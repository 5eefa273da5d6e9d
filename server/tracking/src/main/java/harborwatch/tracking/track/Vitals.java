package harborwatch.tracking.track;

import harborwatch.tracking.estimation.Estimate;
import harborwatch.tracking.sensor.Patch;
import org.jspecify.annotations.Nullable;

/** The part of a {@link Track} that the common plot changes. See {@link Estimate}. */
public abstract sealed class Vitals extends Eligibility permits Publication {
    public static final float USUAL_EVIDENCE = 5;

    /** How far a hull may point off its course while nothing is known of its turns, in radians. */
    public static final float UNKNOWN_SLEW = 0.6f;

    /** For a track that no plot has moved on since it was made, or read from a row of an earlier release. */
    public static final int UNTRIED = -1;

    /** When an observation last came, or for a ghost a word from its owner. */
    public long heardAwakeMs;

    /** The longest outage since then that another tracker knew of; see {@link Track#downtimeBy}. */
    public long downtimeMs;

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

    public Sight sight = new Sight();

    Vitals(int slot) {
        super(slot);
    }
}
