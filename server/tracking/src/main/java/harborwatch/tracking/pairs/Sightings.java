package harborwatch.tracking.pairs;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.evidence.Detections;
import harborwatch.tracking.evidence.Gaps;
import harborwatch.tracking.evidence.Identities;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Track;
import harborwatch.tracking.track.Transponder;
import java.util.List;

/**
 * Tells a double from a neighbour by the scans. Distance alone cannot, but one scan reports an object once: two close
 * tracks are two objects only if scans see both.
 */
public final class Sightings {
    /** Tracks this near can split an object's plots by sensor, each plot being off in its own sensor's way. */
    static final double NEAR_SQUARED = 90;

    private static final double YOUNG_NEAR_M = 220;
    private static final double NEAR_ERRORS = 18;
    private static final double WIDEST_NEAR_M = 350;
    private static final double NAMESAKE_NEAR_M = 500;
    private static final int SCANS_TO_MERGE = 4;
    private static final int SCANS_TO_MERGE_NEAR = 6;
    /** A boat's other end, or the water that it churns, can give this many plots beside it. */
    private static final int HITS_BEYOND_A_WAKE = 7;

    /** A row keeps the scans of little more than this. */
    private static final long LONGEST_TURN_MS = 24_000;

    private static final int MEMORY_SCANS = 12;
    private static final int SCANS_TO_RESOLVE = 3;
    /** There a spare track can live on its neighbours' plots, but hardly in this many of one sensor's last scans. */
    private static final int SCANS_TO_RESOLVE_IN_A_CROWD = 9;

    private static final double CLEAR_M = 150;
    private static final double MERGE_SHARE = 0.3;
    private static final double TOUCHING_MERGE_SHARE = 0.61;
    private static final double QUESTIONED_SHARE = 0.55;
    private static final double PROOF_SHARE = 0.6;
    private static final double TOUCHING_PROOF_SHARE = 0.65;

    private final Tracks tracks;
    private final Pair pair;
    private final Room room;

    public enum Verdict {
        APART,
        /** A few more scans could show them to be one object. */
        SELDOM_SEEN_TOGETHER,
        /** The last scans took them for one object, but earlier ones, or a sharper sensor, told them apart. */
        UNRESOLVED,
        ONE_OBJECT
    }

    public Sightings(Tracks tracks) {
        this.tracks = tracks;
        pair = new Pair(tracks);
        room = new Room(tracks);
    }

    /** How far from a track its double can lie. */
    public double reachM(Track track) {
        double variance = square(Pair.MARGIN_M) + square(track.errM) + square(Pair.MARGIN_S) * track.speedSquared();
        boolean mayBeSplit = track.hasIdentity()
                && (!tracks.detections.hasSeenSince(track, track.timeMs - Detections.WINDOW_MS)
                        || tracks.holders.namesake(track) != null);
        double leastM = mayBeSplit ? NAMESAKE_NEAR_M : nearM(track);
        return Math.max(Math.sqrt(variance * NEAR_SQUARED), leastM);
    }

    public Verdict judge(Track track, Track other, List<Track> around) {
        pair.of(track, other);

        boolean splitBySensor = mayBeFixesOf(track, other) || mayBeFixesOf(other, track);
        if (!splitBySensor && !isNear(track, other, around)) {
            return Verdict.APART;
        }
        Detections.Overlap overlap = tracks.detections.overlap(track, other, Detections.WINDOW_MS, Tuning.LEAST_SCANS);
        if (!splitBySensor && overlap.either() < SCANS_TO_MERGE && pair.isClose() && haveSharedPlots(track, other)) {
            return Verdict.ONE_OBJECT;
        }
        if (splitBySensor ? overlap.either() >= Tuning.LEAST_SCANS : takeTurns(track, other, overlap)) {
            return splitBySensor || !wereResolved(track, other) ? Verdict.ONE_OBJECT : Verdict.UNRESOLVED;
        }
        if (overlap.both() + (pair.isClose() ? 0 : 2) < QUESTIONED_SHARE * (overlap.either() + 1)) {
            return Verdict.SELDOM_SEEN_TOGETHER;
        }
        return Verdict.APART;
    }

    public boolean isProvenApart(Track track, Track other, List<Track> around) {
        pair.of(track, other);
        if (mayBeFixesOf(track, other) || mayBeFixesOf(other, track)) {
            return false;
        }
        if (!isNear(track, other, around)) {
            return true;
        }
        Detections.Overlap overlap = tracks.detections.overlap(track, other, Detections.WINDOW_MS, Tuning.LEAST_SCANS);
        if (!pair.isClose()) {
            return overlap.both() > overlap.either() / 8
                    || areSeenBySensorsOfTheirOwn(overlap)
                    || eitherReportsItself(track, other);
        }
        return overlap.both() >= Detections.SCANS_TO_PROVE
                && overlap.both() >= (pair.isTouching() ? TOUCHING_PROOF_SHARE : PROOF_SHARE) * overlap.either()
                && (track.wasEverLive || track.isFlying() || !pair.isTouching() || track.hits >= HITS_BEYOND_A_WAKE);
    }

    /** Two close hulls can give one plot. In clear water, though, two plots that come together again and again are two. */
    private boolean wereResolved(Track track, Track other) {
        if ((track.hasIdentity() && track.identity == other.identity) || track.mooring != null) {
            return false;
        }
        int resolved = tracks.detections.timesResolved(track, other, MEMORY_SCANS);
        return resolved >= SCANS_TO_RESOLVE_IN_A_CROWD
                || (resolved >= SCANS_TO_RESOLVE && room.isClearAround(track, CLEAR_M, 1));
    }

    /**
     * True if two tracks in clear water have had one plot a scan between them, also while both were being fed. A lone radar
     * makes too few scans in the usual window to show that.
     */
    public boolean haveSharedPlots(Track track, Track other) {
        long silentMs = Math.abs(track.timeMs - other.timeMs);
        if (silentMs > LONGEST_TURN_MS || track.mooring != null) {
            return false;
        }
        Detections.Overlap overlap =
                tracks.detections.overlap(track, other, (int) silentMs + 2 * Detections.WINDOW_MS, MEMORY_SCANS);
        return overlap.telling()
                && overlap.either() >= SCANS_TO_MERGE + 2 * overlap.both()
                && overlap.both() < SCANS_TO_RESOLVE
                && room.isClearAround(track, CLEAR_M, 1);
    }

    /** True if half of a sensor's last scans saw both. A scan or two that miss one of them then prove nothing. */
    public boolean haveKeptCompany(Track track, Track other) {
        return 2 * tracks.detections.timesResolved(track, other, MEMORY_SCANS) >= MEMORY_SCANS;
    }

    private boolean takeTurns(Track track, Track other, Detections.Overlap overlap) {
        if (track.hasIdentity() && track.identity == other.identity) {
            return overlap.both() <= TOUCHING_MERGE_SHARE * overlap.either();
        }
        if (!pair.isClose()) {
            return overlap.both() <= overlap.either() / 8
                    && overlap.telling()
                    && !eitherReportsItself(track, other)
                    && overlap.either() >= SCANS_TO_MERGE_NEAR;
        }
        return overlap.either() >= (overlap.both() == 0 ? SCANS_TO_MERGE : SCANS_TO_MERGE_NEAR)
                && overlap.both() <= (pair.isTouching() ? TOUCHING_MERGE_SHARE : MERGE_SHARE) * overlap.either();
    }

    private static boolean areSeenBySensorsOfTheirOwn(Detections.Overlap overlap) {
        return !overlap.telling() && overlap.either() >= SCANS_TO_MERGE;
    }

    private static boolean eitherReportsItself(Track track, Track other) {
        return Identities.reportsItself(track, other.timeMs) || Identities.reportsItself(other, track.timeMs);
    }

    /** A young or vague track can live on the plots of a sensor whose bias and scatter are not yet known. */
    private static double nearM(Track track) {
        return Math.max(
                track.hits < Pair.YOUNG_HITS ? YOUNG_NEAR_M : 0, Math.min(NEAR_ERRORS * track.errM, WIDEST_NEAR_M));
    }

    private boolean isNear(Track track, Track other, List<Track> around) {
        if (pair.gap.distanceSquared() < NEAR_SQUARED) {
            return true;
        }
        if (track.hasIdentity() && track.identity == other.identity) {
            return pair.gap.length() < NAMESAKE_NEAR_M;
        }
        return pair.gap.length() < nearM(track) && !hasNeighbourWithin(track, other, around, pair.gap.length() / 2);
    }

    /** Plots that are far enough off to split an object would have gone to such a neighbour first. */
    private boolean hasNeighbourWithin(Track track, Track other, List<Track> around, double radiusM) {
        for (Track third : around) {
            if (third != track
                    && third != other
                    && third.isLive()
                    && Gaps.metresAt(track.timeMs, track, third) < radiusM) {
                return true;
            }
        }
        return false;
    }

    /** Sensors that see a nameless track would also see a ship beside it, so unseen fixes there are its own. */
    private boolean mayBeFixesOf(Track fixes, Track plots) {
        return fixes.hasIdentity()
                && !plots.hasIdentity()
                && square(pair.gap.east) + square(pair.gap.north) < square(reachM(fixes.transponder) + 2 * plots.errM)
                && !tracks.detections.hasSeenSince(fixes, plots.timeMs - Detections.WINDOW_MS)
                && tracks.detections.hasAny(plots);
    }

    /** Fixes that state no error are taken to be rough only while they scatter. */
    private static double reachM(Transponder own) {
        return own.hasFitted && own.fix != null
                ? Math.min(own.reachM, Report.REACH_SIGMAS * own.fix.errM())
                : own.reachM;
    }
}
