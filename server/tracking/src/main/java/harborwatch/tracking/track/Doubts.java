package harborwatch.tracking.track;

import harborwatch.model.Kind;

/** What reviews have gathered for and against showing a {@link Track}. The common plot touches none of it. */
public final class Doubts {
    public static final float ALONE_M = 1_000;

    /** It is waiting to be weighed for showing. */
    public boolean isReady;

    /** The period in which the {@code Census} last counted it. */
    public int countedPeriod = Track.NONE;

    /** For how many reviews in a row a neighbour has shown a junior double of it. */
    public int reviewsDoubled;

    public long countedAwakeMs;

    /** Its last odds of being a double, and their running mean. */
    public float odds;

    public float suspicion;

    /** The gap to its nearest neighbour, or that of a recent closer pass. */
    public float nearestM = ALONE_M;

    /** When it was last hidden on suspicion, and when it was last doubted. */
    public long hiddenAwakeMs = Long.MIN_VALUE;

    public long doubtedAwakeMs = Long.MIN_VALUE;

    /** What one plot has said that it is, while its kind is unknown. It is not in the row. */
    public Kind claimedKind = Kind.UNKNOWN;

    public boolean mayLieInConvoy = true;

    /** The low bits of the time from which its scans are known: most often its birth. */
    public int watchedSinceMs;

    /** For a track that was live before an outage: until when that tells it from another such; see {@code Pair}. */
    public long distinctUntilMs;

    /** Until when its reports keep it on the screen; see {@code Steadiness}. */
    public long vouchedUntilAwakeMs;

    /** It is in distress, no sensor has been watching it, and no other ship could take its place; see {@code Lookout}. */
    public boolean wasAloneInOutage;

    /** It only marks where a casualty may be, which another track may show too; see {@code SecondPlaces}. */
    public boolean isSecondPlace;

    /** It is in distress, and scans have seen it well apart from another that is. */
    public boolean isOneOfTwo;

    /** Its mean velocity over half a minute, as its row last said; see {@code MadeGood}. Both are zero if that is not known. */
    public float madeGoodEastMps;

    public float madeGoodNorthMps;

    /** Until when it is taken to lie among too many others to be long; see {@code Room}. */
    public long crowdedUntilAwakeMs;

    /** When it next looks for neighbours that it can be seen apart from; see {@code Encounters}. */
    public long looksAboutAwakeMs;
}
