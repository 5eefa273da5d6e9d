package harborwatch.tracking;

import static harborwatch.tracking.Numbers.square;

import harborwatch.model.Kind;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one object from being shown twice. Distance alone cannot tell a double from a neighbour, but one look reports
 * an object once: two close tracks are two objects only if looks see both.
 */
final class Duplicates {
    private static final double MARGIN_M = 14;
    private static final double MARGIN_MPS = 1.5;
    private static final double MARGIN_S = 0.7;
    private static final double CLOSE_SQUARED = 12;
    private static final int WINDOW_MS = 6_000;
    private static final int LEAST_LOOKS = 3;
    private static final int LOOKS_TO_MERGE = 5;
    private static final double MERGE_SHARE = 0.15;
    private static final double TOUCHING_M = 28;
    private static final double TOUCHING_MERGE_SHARE = 0.5;
    private static final double TOUCHING_PROOF_SHARE = 0.6;
    private static final int LOOKS_TO_PROVE = 2;
    private static final double PROOF_SHARE = 0.3;
    private static final long OVERLAP_MS = 1_500;
    private static final double LOST_SEARCH_M = 400;

    private final Tracks tracks;
    private final Sensors sensors;
    private final Changes changes;
    private final Edges edges;
    private final AwakeClock clock;
    private final Gaussian first = new Gaussian();
    private final Gaussian second = new Gaussian();
    private final Measurement gap = new Measurement();
    private final Position centre = new Position();
    private final Offset offset = new Offset();

    Duplicates(Tracks tracks, Sensors sensors, Changes changes, Edges edges, AwakeClock clock) {
        this.tracks = tracks;
        this.sensors = sensors;
        this.changes = changes;
        this.edges = edges;
        this.clock = clock;
    }

    /** True if a track may be shown. If it carries on a track that lost its object, the two are merged instead. */
    boolean admit(Track track) {
        Track lost = track.wasEverLive ? null : lostPredecessor(track);
        if (lost != null) {
            merge(track, lost);
            return false;
        }
        IntArrayList slots = neighbours(track, 0);
        for (int i = 0; i < slots.size(); i++) {
            Track other = tracks.at(slots.getInt(i));
            if (other != null && other.isLive() && couldBeOne(track, other)) {
                Looks.Overlap looks = tracks.looks.overlap(track, other, sensors, WINDOW_MS, LEAST_LOOKS);
                if (looks.both() < LOOKS_TO_PROVE
                        || looks.both() < (areTouching() ? TOUCHING_PROOF_SHARE : PROOF_SHARE) * looks.either()) {
                    mergeIfOne(track, other, looks);
                    return false;
                }
            }
        }
        return true;
    }

    /** Merges a live track with a live neighbour that the looks show to be the same object. */
    void review(Track track) {
        IntArrayList slots = neighbours(track, 0);
        for (int i = 0; i < slots.size(); i++) {
            Track other = tracks.at(slots.getInt(i));
            if (other != null
                    && other.isLive()
                    && other.outranks(track)
                    && couldBeOne(track, other)
                    && mergeIfOne(track, other, tracks.looks.overlap(track, other, sensors, WINDOW_MS, LEAST_LOOKS))) {
                return;
            }
        }
    }

    private IntArrayList neighbours(Track track, double extraM) {
        double radius = 3.5 * Math.sqrt(square(MARGIN_M) + square(track.errM) + square(MARGIN_S) * track.speedSquared())
                + extraM;
        gap.spread(radius * radius, 0, radius * radius);
        return tracks.index.near(centre.set(track.latE7, track.lonE7), track.timeMs, gap, 1);
    }

    private boolean mergeIfOne(Track track, Track other, Looks.Overlap looks) {
        boolean namesakes = track.hasIdentity() && track.identity == other.identity;
        boolean enough = looks.either() >= LOOKS_TO_MERGE
                || namesakes
                || (looks.both() == 0 && looks.either() >= LEAST_LOOKS && isOldEnough(track));
        if (!enough
                || looks.both()
                        > (areTouching() && isOldEnough(track) && isOldEnough(other)
                                        ? TOUCHING_MERGE_SHARE
                                        : MERGE_SHARE)
                                * looks.either()) {
            return false;
        }
        merge(track, other);
        return true;
    }

    /** True if the last two tracks compared are closer than sensors can usually tell apart. */
    private boolean areTouching() {
        return square(gap.east) + square(gap.north) < square(TOUCHING_M);
    }

    private boolean isOldEnough(Track track) {
        return track.spanMs() > WINDOW_MS && clock.awakeMs() > track.stayAwakeMs;
    }

    private void merge(Track track, Track other) {
        if (other.isGhost()) {
            edges.sendToMerge(track, other);
        } else {
            changes.merge(track, other);
        }
    }

    private boolean couldBeOne(Track track, Track other) {
        if (other == track || areKnownApart(track, other)) {
            return false;
        }
        predictBoth(track, other);
        double margin = square(MARGIN_M);
        gap.spread(first.xx + second.xx + margin, first.xy + second.xy, first.yy + second.yy + margin)
                .widenAlong(first.u, first.v, square(MARGIN_S));
        double velocityVariance = square(MARGIN_MPS) + (first.uu + first.vv + second.uu + second.vv) / 2;
        double velocityGap = square(first.u - second.u) + square(first.v - second.v);
        return gap.distanceSquared() + velocityGap / velocityVariance < CLOSE_SQUARED;
    }

    private static boolean areKnownApart(Track track, Track other) {
        return (track.hasIdentity() && other.hasIdentity() && track.identity != other.identity)
                || (track.kind != other.kind && track.kind != Kind.UNKNOWN && other.kind != Kind.UNKNOWN)
                || Math.abs(track.altM - other.altM) > 500;
    }

    /** Brings both to the later one's time, and sets the gap between them. */
    private void predictBoth(Track track, Track other) {
        long timeMs = Math.max(track.timeMs, other.timeMs);
        tracks.filters.predict(track, timeMs, first);
        tracks.filters.predict(other, timeMs, second);
        offset.between(track.latE7, track.lonE7, other.latE7, other.lonE7);
        gap.at(offset.east + second.x - first.x, offset.north + second.y - first.y);
    }

    /** The nearest once-shown track that has had no report since this one began, and could have turned into it. */
    private @Nullable Track lostPredecessor(Track track) {
        Track namesake = track.hasIdentity() ? tracks.identities.namesake(track) : null;
        if (namesake != null && shareOfReach(track, namesake) < 2) {
            return namesake;
        }
        Track best = null;
        double nearest = 1;
        IntArrayList slots = neighbours(track, LOST_SEARCH_M + 8 * track.speedMps());
        for (int i = 0; i < slots.size(); i++) {
            Track other = tracks.at(slots.getInt(i));
            if (other != null && !reportsItself(other, track.timeMs) && !areKnownApart(track, other)) {
                double share = shareOfReach(track, other);
                if (share < nearest) {
                    nearest = share;
                    best = other;
                }
            }
        }
        return best;
    }

    /** Silence is normal for a track that only its own transponder feeds. */
    private static boolean reportsItself(Track track, long timeMs) {
        return track.identityTimeMs >= track.timeMs && track.missesInARow == 0 && Identities.isFresh(track, timeMs);
    }

    private double shareOfReach(Track track, Track lost) {
        boolean silentSince =
                track.timeMs - lost.timeMs > track.spanMs() - OVERLAP_MS && lost.timeMs < track.timeMs - 1_000;
        if (!lost.wasEverLive || !silentSince) {
            return Double.MAX_VALUE;
        }
        predictBoth(track, lost);
        double seconds = (track.timeMs - lost.timeMs) * 1e-3;
        double speedMps = Math.max(lost.speedMps(), Math.min(track.speedMps(), lost.speedMps() + seconds));
        double reach = 3 * (track.errM + lost.errM + MARGIN_M) + Motion.swerveM(speedMps, seconds);
        return Math.hypot(gap.east, gap.north) / reach;
    }
}
