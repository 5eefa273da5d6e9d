package harborwatch.tracking.existence;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.model.Status;
import harborwatch.tracking.Tuning;
import harborwatch.tracking.edges.Edges;
import harborwatch.tracking.filtering.Gaussian;
import harborwatch.tracking.filtering.Motion;
import harborwatch.tracking.gating.Sweep;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.identity.Identities;
import harborwatch.tracking.sensor.Sensors;
import harborwatch.tracking.state.AwakeClock;
import harborwatch.tracking.state.Changes;
import harborwatch.tracking.state.Course;
import harborwatch.tracking.state.Track;
import harborwatch.tracking.state.Tracks;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one object from being shown twice. Distance alone cannot tell a double from a neighbour, but one scan reports
 * an object once: two close tracks are two objects only if scans see both. Two tracks are merged if they share one
 * object's plots, or if one fell silent where the other took over.
 */
final class Duplicates {
    private static final double MARGIN_M = 6;
    private static final double MARGIN_MPS = 2.3;
    private static final double MARGIN_S = 0.6;
    private static final double CLOSE_SQUARED = 9;
    private static final double ALIAS_SQUARED = 30;
    /** Tracks this near can split an object's plots by sensor, each plot being off in its own sensor's way. */
    private static final double NEAR_SQUARED = 90;
    /** Closer than this, sensors seldom tell two objects apart, and a spare track can live on its neighbours' plots. */
    private static final double TOUCHING_M = 26;

    private static final int YOUNG_HITS = 12;
    private static final double YOUNG_NEAR_M = 220;
    private static final double ERRORS_OF_REACH = 4;
    private static final double NEAR_ERRORS = 18;
    private static final double WIDEST_NEAR_M = 350;
    private static final double NAMESAKE_NEAR_M = 500;
    private static final double CONVOY_MPS = 13;
    private static final double LANE_STILL_SHARE = 0.16;
    private static final double SURE_OF_COURSE_MPS = 3;
    private static final double WAY_M = 20;
    private static final double WAY_LENGTH_M = 75;
    private static final int WINDOW_MS = 5_500;
    private static final int SCANS_TO_MERGE = 4;
    private static final int SCANS_TO_MERGE_NEAR = 6;
    private static final double MERGE_SHARE = 0.3;
    private static final double TOUCHING_MERGE_SHARE = 0.61;
    private static final double QUESTIONED_SHARE = 0.55;
    private static final int SCANS_TO_PROVE = 2;
    private static final double PROOF_SHARE = 0.6;
    private static final double TOUCHING_PROOF_SHARE = 0.65;
    private static final int PATIENCE_REVIEWS = 2;
    private static final int PROBATION_MS = 25_000;
    /** A track this far behind is being fed from a backlog, if at all. */
    private static final long BACKLOG_MS = 3_000;

    private static final long OVERLAP_MS = 1_500;
    private static final double LOST_SEARCH_M = 400;
    private static final double CARRIER_SEARCH_M = 200;
    private static final double CARRIER_ERRORS = 2.5;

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
    private final IntArrayList inReach = new IntArrayList();

    /** Of the last two tracks that were tested for sharing an object. */
    private Pair pair = Pair.APART;

    private enum Pair {
        APART,
        NEAR,
        SEEN_TOGETHER,
        /** A few more scans could show that they do. */
        SELDOM_SEEN_TOGETHER
    }

    enum Finding {
        DISTINCT,
        IN_QUESTION,
        /** It should be hidden. */
        UNTESTED
    }

    Duplicates(Tracks tracks, Sensors sensors, Changes changes, Edges edges, AwakeClock clock) {
        this.tracks = tracks;
        this.sensors = sensors;
        this.changes = changes;
        this.edges = edges;
        this.clock = clock;
    }

    /** True if a track may be shown. If it carries on a track that lost its object, the two are merged instead. */
    boolean admit(Track track) {
        Track lost = track.wasEverLive || track.isSuppressed ? null : lostPredecessor(track);
        if (lost != null) {
            merge(track, lost);
            return false;
        }
        IntArrayList around = neighbours(track, 0);
        for (int i = 0; i < around.size(); i++) {
            Track other = tracks.at(around.getInt(i));
            if (other != null && isLiveRival(track, other) && !isProvenApart(track, other, around)) {
                if (shareOneObject(track, other, around)) {
                    merge(track, other);
                }
                return false;
            }
        }
        return true;
    }

    /** Merges a live track into a namesake that has carried on from it, and then returns true. */
    boolean yieldsToNamesake(Track track) {
        Track namesake = tracks.holders.namesake(track);
        if (namesake == null || !namesake.isLive() || !Identities.isOutpacedBy(track, namesake)) {
            return false;
        }
        merge(track, namesake);
        return true;
    }

    /** Merges a live track with a live neighbour that is the same object. */
    Finding review(Track track, IntArrayList aroundNow) {
        boolean overdue =
                track.isOverdue(clock.awakeMs()) || clock.nowMs() - track.timeMs > track.overdueMs() + BACKLOG_MS;
        boolean untested = false;
        boolean inQuestion = false;
        boolean waiting = false;
        IntArrayList around = overdue ? neighbours(track, LOST_SEARCH_M / 2) : within(track, aroundNow, reachM(track));
        for (int i = 0; i < around.size(); i++) {
            Track other = tracks.at(around.getInt(i));
            if (other == null || !isLiveRival(track, other)) {
                continue;
            }
            if (liesInTheWayOf(track, other)) {
                track.mayLieInConvoy = false;
                tracks.filters.suggest(track, other.eastMps, other.northMps);
                tracks.index.follow(track);
            }
            boolean junior =
                    Identities.conflict(track, other) ? Identities.isDisplacedBy(track, other) : other.outranks(track);
            // A senior speaks up only if it has cause, or its junior would not look soon.
            boolean weighs =
                    junior || other.isGhost() || track.searchRestMs == 0 || (!track.isAtEase && other.isAtEase);
            pair = Pair.APART;
            boolean shares = weighs && shareOneObject(track, other, around);
            boolean doubled = shares && (junior || other.isGhost());
            waiting |= doubled;
            // The junior's owner should act, but it may not be getting our ghosts.
            if ((doubled && (junior || track.reviewsDoubled >= PATIENCE_REVIEWS))
                    || (overdue && tookOver(other, track))) {
                merge(track, other);
                return Finding.IN_QUESTION;
            }
            if ((shares || pair == Pair.SELDOM_SEEN_TOGETHER) && (junior || other.isGhost())) {
                inQuestion = true;
            } else if (shares || pair == Pair.SELDOM_SEEN_TOGETHER) {
                tracks.alarms.alert(other);
            }
            boolean isTested = pair == Pair.APART || (pair == Pair.SEEN_TOGETHER && track.isProvenDistinct);
            untested |= junior && !isTested && track.spanMs() < PROBATION_MS && isUntested(track, other, around);
        }
        track.reviewsDoubled = waiting ? track.reviewsDoubled + 1 : 0;
        return untested ? Finding.UNTESTED : inQuestion ? Finding.IN_QUESTION : Finding.DISTINCT;
    }

    /** A nameless track that keeps with a beacon is most likely the raft or boat that carries it. */
    void doubtCarriers(Track beacon) {
        IntArrayList around = neighbours(beacon, CARRIER_SEARCH_M);
        for (int i = 0; i < around.size(); i++) {
            Track other = tracks.at(around.getInt(i));
            if (other != null && other.isLive() && !other.hasIdentity()) {
                compare(beacon, other, Math.max(beacon.timeMs, other.timeMs));
                if (isClose() || mayLagBehind(other)) {
                    other.doubtedAwakeMs = clock.awakeMs();
                    tracks.alarms.wake(other);
                }
            }
        }
    }

    /** A filter takes a slow drift for rest, and is sure of it until its plots lie several of their errors off. */
    private boolean mayLagBehind(Track carrier) {
        double errors = carrier.isUnconfirmed ? 2 * CARRIER_ERRORS : CARRIER_ERRORS;
        return gap.length() < MARGIN_M + errors * carrier.lastErrorM
                && (carrier.isUnconfirmed
                        || square(first.u - second.u) + square(first.v - second.v) < square(MARGIN_MPS));
    }

    boolean hasSharpTrackWithinError(Track track) {
        double variance = square(ERRORS_OF_REACH * track.errM);
        IntArrayList slots = tracks.index.near(
                centre.set(track.latE7, track.lonE7), track.timeMs, gap.spread(variance, 0, variance), 1);
        return slots.intStream()
                .mapToObj(tracks::at)
                .anyMatch(other -> other != null && other.isLive() && track.isFarCoarserThan(other));
    }

    /** A young track may have been shown while a failover hid its neighbour, and so never been tested against it. */
    private boolean isUntested(Track track, Track other, IntArrayList around) {
        compare(track, other, Math.max(track.timeMs, other.timeMs));
        if (!isNear(track, other, around) || (!isClose() && eitherReportsItself(track, other))) {
            return false;
        }
        Detections.Overlap overlap = tracks.detections.overlap(track, other, sensors, PROBATION_MS, Tuning.LEAST_SCANS);
        if (overlap.both() > 0 || (!isClose() && areSeenBySensorsOfTheirOwn(overlap))) {
            track.isProvenDistinct |= overlap.both() != 1;
            return false;
        }
        return !track.isProvenDistinct || overlap.either() >= SCANS_TO_MERGE;
    }

    private static boolean areSeenBySensorsOfTheirOwn(Detections.Overlap overlap) {
        return !overlap.telling() && overlap.either() >= SCANS_TO_MERGE;
    }

    private static boolean eitherReportsItself(Track track, Track other) {
        return Identities.reportsItself(track, other.timeMs) || Identities.reportsItself(other, track.timeMs);
    }

    /** Ships do not run each other down, so a track that does not move may be taking a convoy's ships in turn. */
    private boolean liesInTheWayOf(Track track, Track other) {
        double speedMps = other.speedMps();
        if (!track.mayLieInConvoy
                || track.speedSquared() > 4
                || track.hasIdentity()
                || speedMps < 3
                || speedMps > CONVOY_MPS
                || other.errMps > SURE_OF_COURSE_MPS) {
            return false;
        }
        // In an anchorage it is more likely the moving track that is wrong.
        if (!other.hasIdentity() && (track.patch == null || track.patch.stillShare > LANE_STILL_SHARE)) {
            return false;
        }
        compare(track, other, track.timeMs);
        return Math.abs(gap.east * other.northMps - gap.north * other.eastMps) < WAY_M * speedMps
                && gap.length() < WAY_LENGTH_M;
    }

    /** How far from a track its double can lie. */
    double reachM(Track track) {
        double variance = square(MARGIN_M) + square(track.errM) + square(MARGIN_S) * track.speedSquared();
        boolean mayBeSplit = track.hasIdentity()
                && (!tracks.detections.hasSeenSince(track, track.timeMs - WINDOW_MS)
                        || tracks.holders.namesake(track) != null);
        double leastM = mayBeSplit ? NAMESAKE_NEAR_M : nearM(track);
        return Math.max(Math.sqrt(variance * NEAR_SQUARED), leastM);
    }

    /** Keeps those of some tracks whose uncertainty now reaches a circle around one. */
    private IntArrayList within(Track track, IntArrayList slots, double radiusM) {
        inReach.clear();
        track.positionAt(clock.nowMs(), centre);
        for (int i = 0; i < slots.size(); i++) {
            Track other = tracks.at(slots.getInt(i));
            if (other != null && other != track) {
                double seconds = (clock.nowMs() - other.timeMs) * 1e-3;
                offset.between(centre.latE7, centre.lonE7, other.latE7, other.lonE7);
                double gapSquared =
                        square(offset.east + other.eastMps * seconds) + square(offset.north + other.northMps * seconds);
                double vagueM =
                        MARGIN_M + ERRORS_OF_REACH * other.errM + Sweep.spreadMps(other) * (Math.abs(seconds) + 2);
                if (gapSquared < square(radiusM) + square(vagueM)) {
                    inReach.add(other.slot);
                }
            }
        }
        return inReach;
    }

    private IntArrayList neighbours(Track track, double extraM) {
        double radius = reachM(track) + extraM;
        gap.spread(radius * radius, 0, radius * radius);
        return tracks.index.near(centre.set(track.latE7, track.lonE7), track.timeMs, gap, 1);
    }

    private static boolean isLiveRival(Track track, Track other) {
        return other != track && other.isLive() && !areKnownApart(track, other);
    }

    private static boolean areKnownApart(Track track, Track other) {
        return Identities.areKnownApart(track, other)
                || (track.hasIdentity() && Identities.areTwoTransponders(track, other))
                || (track.isMoored() && other.isMoored())
                || (track.differsInNatureFrom(other) && !Identities.areAliases(track, other))
                || (track.identity != other.identity && (track.isBeacon() || other.isBeacon()))
                || (track.isInDistress() && other.isInDistress() && track.identity != other.identity)
                || (track.label != null && other.label != null && !track.label.equals(other.label))
                || track.isFarCoarserThan(other)
                || other.isFarCoarserThan(track)
                || overflies(track, other)
                || overflies(other, track);
    }

    private static boolean overflies(Track aircraft, Track ship) {
        return aircraft.speedMps() > Motion.FASTEST_VESSEL_MPS + 3 * aircraft.errMps
                && ship.hits >= YOUNG_HITS
                && aircraft.speedSquared() > 9 * ship.speedSquared();
    }

    private boolean isProvenApart(Track track, Track other, IntArrayList around) {
        compare(track, other, Math.max(track.timeMs, other.timeMs));
        if (mayBeFixesOf(track, other) || mayBeFixesOf(other, track) || areOneAircraft(track, other)) {
            return false;
        }
        if (!isNear(track, other, around)) {
            return true;
        }
        Detections.Overlap overlap = tracks.detections.overlap(track, other, sensors, WINDOW_MS, Tuning.LEAST_SCANS);
        if (!isClose()) {
            return overlap.both() > overlap.either() / 8
                    || areSeenBySensorsOfTheirOwn(overlap)
                    || eitherReportsItself(track, other);
        }
        return overlap.both() >= SCANS_TO_PROVE
                && overlap.both() >= (isTouching() ? TOUCHING_PROOF_SHARE : PROOF_SHARE) * overlap.either();
    }

    private boolean shareOneObject(Track track, Track other, IntArrayList around) {
        pair = Pair.APART;
        compare(track, other, Math.max(track.timeMs, other.timeMs));
        if (areOneAircraft(track, other)) {
            return true;
        }
        boolean splitBySensor = mayBeFixesOf(track, other) || mayBeFixesOf(other, track);
        if (!splitBySensor && !isNear(track, other, around)) {
            return false;
        }
        Detections.Overlap overlap = tracks.detections.overlap(track, other, sensors, WINDOW_MS, Tuning.LEAST_SCANS);
        boolean seldom = overlap.both() + (isClose() ? 0 : 2) < QUESTIONED_SHARE * (overlap.either() + 1);
        pair = seldom ? Pair.SELDOM_SEEN_TOGETHER : overlap.both() > 1 ? Pair.SEEN_TOGETHER : Pair.NEAR;
        if (splitBySensor) {
            return overlap.either() >= Tuning.LEAST_SCANS;
        }
        if (track.hasIdentity() && track.identity == other.identity) {
            return overlap.both() <= TOUCHING_MERGE_SHARE * overlap.either();
        }
        if (!isClose()) {
            return overlap.both() <= overlap.either() / 8
                    && overlap.telling()
                    && !eitherReportsItself(track, other)
                    && overlap.either() >= SCANS_TO_MERGE_NEAR;
        }
        return overlap.either() >= (overlap.both() == 0 ? SCANS_TO_MERGE : SCANS_TO_MERGE_NEAR)
                && overlap.both() <= (isTouching() ? TOUCHING_MERGE_SHARE : MERGE_SHARE) * overlap.either();
    }

    /** Aircraft keep far apart, so transponders of two schemes that fly this close are on one. */
    private boolean areOneAircraft(Track track, Track other) {
        return Identities.areAliases(track, other) && gap.distanceSquared() < ALIAS_SQUARED;
    }

    /** A young or vague track can live on the plots of a sensor whose bias and scatter are not yet known. */
    private static double nearM(Track track) {
        return Math.max(track.hits < YOUNG_HITS ? YOUNG_NEAR_M : 0, Math.min(NEAR_ERRORS * track.errM, WIDEST_NEAR_M));
    }

    private boolean isNear(Track track, Track other, IntArrayList around) {
        if (gap.distanceSquared() < NEAR_SQUARED) {
            return true;
        }
        if (track.hasIdentity() && track.identity == other.identity) {
            return gap.length() < NAMESAKE_NEAR_M;
        }
        return gap.length() < nearM(track) && !hasNeighbourWithin(track, other, around, gap.length() / 2);
    }

    /** Plots that are far enough off to split an object would have gone to such a neighbour first. */
    private boolean hasNeighbourWithin(Track track, Track other, IntArrayList around, double radiusM) {
        for (int i = 0; i < around.size(); i++) {
            Track third = tracks.at(around.getInt(i));
            if (third != null && third != track && third != other && third.isLive()) {
                third.positionAt(track.timeMs, centre);
                if (offset.between(track.latE7, track.lonE7, centre.latE7, centre.lonE7)
                                .length()
                        < radiusM) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Sensors that see a nameless track would also see a ship beside it, so unseen fixes there are its own. */
    private boolean mayBeFixesOf(Track fixes, Track plots) {
        return fixes.hasIdentity()
                && !plots.hasIdentity()
                && square(gap.east) + square(gap.north) < square(fixes.fixReachM + 2 * plots.errM)
                && !tracks.detections.hasSeenSince(fixes, plots.timeMs - WINDOW_MS)
                && tracks.detections.hasAny(plots);
    }

    /** True if a track that is being fed was where a silent one was last seen, and no scan has seen the two. */
    private boolean tookOver(Track fed, Track silent) {
        int laterMs = Math.clamp(fed.timeMs - silent.timeMs, 0, 60_000);
        if (laterMs < silent.overdueMs() / 2
                || Identities.reportsItself(silent, fed.timeMs)
                || fliesPast(silent, fed)
                || !Identities.mayCarryOn(fed, silent)) {
            return false;
        }
        compare(silent, fed, silent.timeMs);
        if (gap.distanceSquared() > NEAR_SQUARED / 2 && shareOfReach(fed, silent) > 1) {
            return false;
        }
        Detections.Overlap overlap =
                tracks.detections.overlap(silent, fed, sensors, laterMs + WINDOW_MS, Tuning.LEAST_SCANS);
        return overlap.both() < SCANS_TO_PROVE
                && (overlap.either() >= Tuning.LEAST_SCANS || fed.identityTimeMs >= fed.timeMs);
    }

    /** The nearest once-shown track that has had no report since this one began, and could have turned into it. */
    private @Nullable Track lostPredecessor(Track track) {
        Track namesake = tracks.holders.namesake(track);
        if (namesake != null && !Identities.areTwoTransponders(track, namesake) && shareOfReach(track, namesake) < 2) {
            return namesake;
        }
        Track best = null;
        double nearest = 1;
        IntArrayList around = neighbours(track, LOST_SEARCH_M + 8 * track.speedMps());
        for (int i = 0; i < around.size(); i++) {
            Track other = tracks.at(around.getInt(i));
            if (other != null
                    && !Identities.reportsItself(other, track.timeMs)
                    && !areKnownApart(track, other)
                    && Identities.mayCarryOn(track, other)) {
                double share = shareOfReach(track, other);
                if (share < nearest) {
                    nearest = share;
                    best = other;
                }
            }
        }
        return best;
    }

    /** An aircraft that is lost over a ship has not become it. */
    private static boolean fliesPast(Track lost, Track other) {
        return lost.hits >= YOUNG_HITS && lost.speedMps() > Math.max(Motion.FASTEST_VESSEL_MPS, 3 * other.speedMps());
    }

    /**
     * How far a lost track is from one that began since, as a share of how far its object could have swerved. A track
     * whose leap is in doubt counts as lost since before it.
     */
    private double shareOfReach(Track track, Track lost) {
        Course course = lost.leap == null ? Course.of(lost) : lost.leap.before;
        long silentMs = track.timeMs - course.timeMs();
        if (!lost.wasEverLive
                || fliesPast(lost, track)
                || silentMs < Math.max(track.spanMs() - OVERLAP_MS, OVERLAP_MS)) {
            return Double.MAX_VALUE;
        }
        double seconds = silentMs * 1e-3;
        double speedMps = Math.max(course.speedMps(), Math.min(track.speedMps(), course.speedMps() + seconds));
        double reach = 3 * (track.errM + course.errM() + MARGIN_M) + Motion.swerveM(speedMps, seconds);
        return course.distanceTo(track) / reach;
    }

    /** Brings two tracks to one time, and sets the gap between them. */
    private void compare(Track track, Track other, long timeMs) {
        tracks.locate(track, timeMs, first);
        tracks.locate(other, timeMs, second);
        offset.between(track.latE7, track.lonE7, other.latE7, other.lonE7);
        double margin = square(MARGIN_M);
        gap.at(offset.east + second.x - first.x, offset.north + second.y - first.y)
                .spread(first.xx + second.xx + margin, first.xy + second.xy, first.yy + second.yy + margin)
                .widenAlong(second.u, second.v, square(MARGIN_S));
    }

    private boolean isClose() {
        double velocityVariance = square(MARGIN_MPS) + (first.uu + first.vv + second.uu + second.vv) / 2;
        double velocityGap = square(first.u - second.u) + square(first.v - second.v);
        return gap.distanceSquared() + velocityGap / velocityVariance < CLOSE_SQUARED;
    }

    private boolean isTouching() {
        return square(gap.east) + square(gap.north) < square(TOUCHING_M);
    }

    private void merge(Track track, Track other) {
        if (Identities.conflict(track, other)) {
            Track displaced = Identities.isDisplacedBy(track, other) ? track : other;
            if (!displaced.isGhost() && !displaced.isInDistress()) {
                changes.finish(displaced, Status.ENDED, 0);
            }
        } else if (other.isGhost()) {
            edges.sendToMerge(track, other);
        } else {
            changes.merge(track, other);
        }
    }
}
