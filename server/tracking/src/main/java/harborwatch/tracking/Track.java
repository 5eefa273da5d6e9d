package harborwatch.tracking;

import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Status;
import org.jspecify.annotations.Nullable;

/**
 * The bookkeeping of one track, ours or a neighbour's. Its filter, its looks and its place in the index are in flat
 * arrays, at its slot. Times that end in {@code AwakeMs} are by the {@link AwakeClock}; others are event times.
 */
final class Track {
    static final int NONE = -1;

    private static final float COARSE_M = 250;
    private static final float COARSER = 5;
    /** A row cannot tell ages much above these 40 days apart. */
    private static final long OLDEST_RANKED_MS = 40 * 86_400_000L;

    final int slot;
    /** Zero for a candidate that no observation has met yet. */
    long id;

    long version;
    Status status = Status.TENTATIVE;
    /** It is published as unconfirmed. The tracker's own rules go by the status, which may be live all the same. */
    boolean isUnconfirmed;

    Kind kind = Kind.UNKNOWN;
    int flags;
    /** The neighbour that owns the track, if it is a ghost. */
    int ghostOf = NONE;

    /** The trackers in whose cells its reports could fall, and when they were found. */
    int[] neighbours = Borders.NOBODY;

    long surveyedMs = Long.MIN_VALUE;
    int surveyedHits;
    int reviews;
    /** For how many reviews in a row a neighbour has shown a junior double of it. */
    int reviewsDoubled;

    long timeMs;
    int latE7;
    int lonE7;
    float eastMps;
    float northMps;
    float errM;
    float errMps;
    float altM = Float.NaN;

    @Nullable
    Trail trail;
    /** The time of its trail's newest waypoint. */
    int waypointMs;
    /** True if its newest report came late. */
    boolean isBehind;
    /** When a late report last came, and how much they have added to its trail since that was refiltered. */
    long lateAwakeMs = Long.MIN_VALUE;

    float trailGain;
    /** What late reports say for its object having been there, as log odds. */
    float lateEvidence;

    /** Where its last plot fell. */
    @Nullable
    Patch patch;

    /** Set while it is in a crowded anchorage. */
    @Nullable
    Mooring mooring;

    /** Set while a leap of it is in doubt. */
    @Nullable
    Leap leap;

    /** The fading count of its plots, as of the last, and since when they have been counted; see {@link Pace}. */
    float plots;

    long plotAwakeMs;
    long countedAwakeMs;

    /** The log odds that the object exists. */
    float score;
    /** What its last plot added to that. */
    float lastGain;

    /** The recent mean of its plots' squared distances, which is 2 if the filter is right. */
    float misfit = 2;

    /** The last residual, in standard deviations, and how well those of different sensors have agreed. */
    float pullEast;

    float pullNorth;
    float pullAgreement;

    // Running means over its plots; see Contest.
    int contests;
    float evidence = 5;
    float lastingEvidence = 5;
    float certainty = 1;
    float crowding;
    float anchorage;

    /** The running mean of its odds of being a double. */
    float suspicion;
    /** The gap to its nearest neighbour, or that of a recent closer pass. */
    float nearestM = Float.MAX_VALUE;

    /** When it was last hidden on suspicion, and when it was last doubted. */
    long hiddenAwakeMs = Long.MIN_VALUE;

    long doubtedAwakeMs = Long.MIN_VALUE;

    int hits;
    /** How often a sensor has seen it again, which a wrong idea of its speed does not survive. */
    int repeats;

    int repeatedMs;
    int missesInARow;
    boolean mayLieInConvoy = true;
    boolean wasEverLive;
    /** Live or unconfirmed, so that history has it. */
    boolean wasEverShown;
    /** True once looks have told it from a near neighbour. It outlives a failover, which the looks do not. */
    boolean isProvenDistinct;
    /** The time of its first report, by which every tracker ranks two tracks alike. */
    long birthMs;
    /** The low bits of the time from which its looks are known: its birth, or the last failover. */
    int watchedSinceMs;
    /** When an observation last came, or for a ghost a word from its owner. */
    long heardAwakeMs;

    /** The longest recent time between two of its reports. */
    float usualGapMs;

    int lastSensorKey;
    /** The error of the last report that it took in. */
    float lastErrorM;

    /** Until when it is not handed on. */
    long stayAwakeMs;

    long identity = Identity.NONE;

    @Nullable
    String identityText;

    @Nullable
    Track nextWithIdentity;

    /** Its {@link Condition}, and when that was stated. */
    char condition;

    long conditionTimeMs;

    /** The times of its first fix and of its newest. */
    long namedMs;

    /** What a supervisor has said that it is. This is published, while the tracker goes by what it hears. */
    @Nullable
    Label label;

    /** A supervisor has removed its object from the picture; see {@link Corrections}. */
    boolean isSuppressed;

    long identityTimeMs;
    /** Where its last fix put it. */
    @Nullable
    Course fixCourse;
    /** The last of its fixes that a relay has repeated, at the time of the repeat. */
    @Nullable
    Course relayedFix;
    /** The sensors that have heard its transponder, by {@link Sensor#bit}; none for a track that was read from a row. */
    long fixSensors;

    float identityIntervalS;

    /** An identity that one report has claimed for this track, while another track holds it. */
    long claimedIdentity = Identity.NONE;

    long claimTimeMs;
    /** Fingerprints of the last two positions, by which a second reception of one transmission is known. */
    int lastFix;

    int fixBefore;
    boolean lastFixWasFarOff;
    boolean lastFixFitted = true;
    /** How far from its object the last fix may have been. */
    float fixReachM;
    /** When its fixes last put it on an object that may have a track already. */
    long correctedMs;

    /** This step's row, and this scan's column in the assignment. */
    int row = NONE;

    int column = NONE;

    /** The identity is {@link Identity#NONE} if it has been cleared. */
    record Label(long identity, @Nullable String text) {}

    Track(int slot) {
        this.slot = slot;
    }

    /** Reads fields from all over the object; see {@link Prefetch}. */
    int fetch() {
        return (int) timeMs
                + latE7
                + column
                + hits
                + (int) identityTimeMs
                + status.ordinal()
                + (int) certainty
                + (int) countedAwakeMs;
    }

    /** Starts its clocks. */
    void begin(long firstMs, long awakeMs) {
        timeMs = firstMs;
        birthMs = firstMs;
        watchedSinceMs = (int) firstMs;
        heardAwakeMs = countedAwakeMs = awakeMs;
    }

    boolean isGhost() {
        return ghostOf != NONE;
    }

    boolean isLive() {
        return status == Status.LIVE;
    }

    boolean isPublishedLive() {
        return isLive() && !isUnconfirmed;
    }

    boolean isCandidate() {
        return id == 0;
    }

    /** True while the {@link Census} vouches for its place and its ship. */
    boolean isMoored() {
        return mooring != null && mooring.holds;
    }

    boolean hasIdentity() {
        return identity != Identity.NONE;
    }

    /** A beacon is small and adrift, so no plot and no other track is its own. */
    boolean isBeacon() {
        return hasIdentity() && Emergency.ofBeacon(identity) != Emergency.NONE;
    }

    boolean isInDistress() {
        return Condition.emergency(condition) != Emergency.NONE;
    }

    boolean isLoneFix() {
        return hasIdentity() && hits == 1;
    }

    /** True if it lives on plots that are far less sharp than ships are apart. */
    boolean isCoarse() {
        return lastErrorM > COARSE_M && !hasIdentity() && !isFlying();
    }

    boolean isFarCoarserThan(Track other) {
        return isCoarse() && lastErrorM > COARSER * other.lastErrorM;
    }

    boolean isFlying() {
        return speedSquared() > Motion.FASTEST_VESSEL_MPS * Motion.FASTEST_VESSEL_MPS;
    }

    boolean differsInNatureFrom(Track other) {
        return (kind != other.kind && kind != Kind.UNKNOWN && other.kind != Kind.UNKNOWN)
                || Math.abs(altM - other.altM) > 500;
    }

    double speedSquared() {
        return eastMps * eastMps + northMps * northMps;
    }

    /** From 0 to 1: how much it moves, among tracks that lie still. */
    double weaving() {
        return anchorage * anchorage * Math.min(speedSquared() / 4, 1);
    }

    double speedMps() {
        return Math.sqrt(speedSquared());
    }

    /** The time from its first report to its newest. */
    long spanMs() {
        return Math.max(0, timeMs - birthMs);
    }

    /** The whole of a time near the track's own, from its low bits. */
    long timeOf(int lowBits) {
        return timeMs + (lowBits - (int) timeMs);
    }

    int watchedFor(int untilMs) {
        return untilMs - watchedSinceMs < -60_000 ? Integer.MAX_VALUE : untilMs - watchedSinceMs;
    }

    /** How long a silence is unlike this track. It needs no knowledge of sensors, so it holds after a failover too. */
    long overdueMs() {
        return 1_200 + (long) (1.3 * usualGapMs);
    }

    boolean isOverdue(long awakeMs) {
        return awakeMs - heardAwakeMs > overdueMs();
    }

    /** The fixed rule for which of two ids survives a merge. */
    boolean outranks(Track other) {
        if (isInDistress() != other.isInDistress()) {
            return isInDistress();
        }
        if ((label == null) != (other.label == null)) {
            return label != null;
        }
        if (wasEverLive != other.wasEverLive) {
            return wasEverLive;
        }
        boolean bothAreOld = Math.min(spanMs(), other.spanMs()) > OLDEST_RANKED_MS;
        return (birthMs == other.birthMs || bothAreOld) ? id < other.id : birthMs < other.birthMs;
    }

    /** Where the track would be at a time, if it held its course. */
    Position positionAt(long atMs, Position into) {
        double seconds = (atMs - timeMs) * 1e-3;
        return into.set(latE7, lonE7).move(eastMps * seconds, northMps * seconds);
    }
}
