package harborwatch.tracking.existence;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.edges.Edges;
import harborwatch.tracking.evidence.Blindness;
import harborwatch.tracking.evidence.Casualties;
import harborwatch.tracking.evidence.Gaps;
import harborwatch.tracking.evidence.Hull;
import harborwatch.tracking.evidence.Identities;
import harborwatch.tracking.filtering.Sweep;
import harborwatch.tracking.identity.Rivalry;
import harborwatch.tracking.pairs.Dormancy;
import harborwatch.tracking.pairs.Encounters;
import harborwatch.tracking.pairs.Pair;
import harborwatch.tracking.pairs.Pasts;
import harborwatch.tracking.pairs.Sightings;
import harborwatch.tracking.pairs.Sightings.Verdict;
import harborwatch.tracking.pairs.Successions;
import harborwatch.tracking.rows.Changes;
import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.state.Search;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Dissent;
import harborwatch.tracking.track.Track;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps one object from being shown twice. Two tracks are merged if they share one object's plots ({@link Sightings}), or
 * if one fell silent where the other took over ({@link Successions}). One that follows another part of a shown object is
 * hidden ({@link Parts}).
 */
final class Duplicates {
    private static final double ERRORS_OF_REACH = 4;
    private static final double CONVOY_MPS = 13;
    private static final double LANE_STILL_SHARE = 0.16;
    private static final double SURE_OF_COURSE_MPS = 3;
    private static final double WAY_M = 20;
    private static final double WAY_LENGTH_M = 75;
    private static final int PATIENCE_REVIEWS = 2;
    /** A track this far behind is being fed from a backlog, if at all. */
    private static final long BACKLOG_MS = 3_000;

    private static final long NEWCOMER_MS = 20_000;
    private static final double LOST_SEARCH_M = 400;
    private static final long FIRST_PLOTS_MS = 60_000;
    private static final double CARRIER_SEARCH_M = 200;
    private static final double CARRIER_ERRORS = 2.5;

    private final Tracks tracks;
    private final Changes changes;
    private final Edges edges;
    private final AwakeClock clock;
    private final Sightings sightings;
    private final Successions successions;
    private final Parts parts;
    private final Twins twins;
    private final Pair pair;
    private final Pasts pasts;

    Duplicates(Tracks tracks, Changes changes, Edges edges) {
        this.tracks = tracks;
        this.changes = changes;
        this.edges = edges;
        clock = tracks.clock;
        sightings = new Sightings(tracks);
        successions = new Successions(tracks);
        parts = new Parts(tracks, changes, edges);
        twins = new Twins(tracks, changes);
        pair = new Pair(tracks);
        pasts = new Pasts(tracks);
    }

    /** Call it when a hidden track has had a report. True while it is a part of a shown object. */
    boolean staysAPart(Track track) {
        return track.part != null && parts.holds(track, track.part);
    }

    /** Call it when a hidden track has had a report. True if it has been merged with a shown one on its hull. */
    boolean joinsTwin(Track track) {
        return twins.join(track);
    }

    /** True if a track may be shown. If it carries on a track that lost its object, the two are merged instead. */
    boolean admit(Track track) {
        boolean isNew = !track.wasEverLive;
        List<Track> around = neighbours(track, isNew ? LOST_SEARCH_M + 8 * track.speedMps() : Hull.HALF_LONGEST_M);
        if (resumesDormant(track, around)) {
            return false;
        }
        Track lost = isNew ? successions.lostPredecessor(track, around) : null;
        if (lost != null && !leavesItToTheFix(lost, track)) {
            merge(track, lost);
            return false;
        }
        if (parts.joinsEcho(track, around) || parts.bars(track, around)) {
            return false;
        }
        // A search that was cut short may lack the nearest.
        around = around.size() < Search.MOST_FOUND ? within(track, around, reachM(track)) : neighbours(track, 0);
        for (Track other : around) {
            if (isLiveRival(track, other) && !sightings.isProvenApart(track, other, around)) {
                if (sightings.judge(track, other, around) == Verdict.ONE_OBJECT && !leavesItToTheFix(track, other)) {
                    merge(track, other);
                }
                return false;
            }
        }
        return true;
    }

    /** True while a new track is kept off the screen, to see whether it carries on a dormant one. */
    boolean mayResumeDormant(Track track) {
        return !track.wasEverShown && Dormancy.predecessorOf(track, neighbours(track, LOST_SEARCH_M)) != null;
    }

    /** True if a new track has been merged into a dormant one, or must wait for that to be decided. */
    private boolean resumesDormant(Track track, List<Track> around) {
        Track dormant = Dormancy.predecessorOf(track, around);
        if (track.hits < Dormancy.HITS_TO_RESUME) {
            return dormant != null;
        }
        if (dormant != null && dormant.isGhost()) {
            edges.sendToMerge(track, dormant);
        } else if (dormant != null) {
            dormant.wasGivenUp = false;
            changes.mergeInto(track, dormant, true);
        }
        return dormant != null;
    }

    /**
     * Merges a new track into a silent namesake that its fixes carry on, and then returns true. After a restart, a ship's
     * first fix can come before its track's ghost does.
     */
    boolean resumesNamesake(Track track) {
        Track namesake = track.wasEverLive ? null : tracks.holders.namesake(track);
        boolean resumes = namesake != null
                && track.transponder.intervalS > 0
                && !track.lastFixWasFarOff
                && !Casualties.areApart(track, namesake)
                && (Identities.isContinuedBy(namesake, track)
                        || (namesake.isOnScreen() && successions.lostPredecessor(track, List.of()) == namesake));
        if (namesake != null && resumes) {
            merge(track, namesake);
        }
        return resumes;
    }

    /** True for a new track on an object that a supervisor has removed, which began while that one's track could not take its reports. */
    boolean liesOnARemovedObject(Track track) {
        if (track.wasEverShown) {
            return false;
        }
        List<Track> around = neighbours(track, 0);
        for (Track other : around) {
            if (other.bars(track)
                    && (other.isGhost() || !Dormancy.holds(other))
                    && !Identities.conflict(track, other)
                    && (pair.of(track, other).isTouching()
                            || (pair.isClose() && pair.gap.length() < Hull.HALF_LONGEST_M))
                    && !sightings.isProvenApart(track, other, around)) {
                return true;
            }
        }
        return false;
    }

    /** Merges a new track whose fixes are those of a ship that a supervisor has removed, and then returns true. */
    boolean joinsRemovedNamesake(Track track) {
        for (Track holder = track.wasEverShown || !track.mayHaveNamesake ? null : tracks.holders.first(track.identity);
                holder != null;
                holder = holder.nextWithIdentity) {
            if (holder.bars(track) && Identities.liesWhereFixLeads(track, holder)) {
                merge(track, holder);
                return true;
            }
        }
        return false;
    }

    /** Merges the hidden track of a fix that missed its ship's ghost, as in a takeover, and then returns true. */
    boolean joinsNamesakesWay(Track loneFix) {
        Track namesake = tracks.holders.namesake(loneFix);
        if (namesake == null
                || !namesake.isLive()
                || !Rivalry.mayCompete(loneFix, namesake)
                || namesake.transponder.fix == null
                || !Dissent.leadsTo(Course.of(loneFix), namesake.transponder.fix)) {
            return false;
        }
        merge(loneFix, namesake);
        return true;
    }

    /** Merges a live track with a namesake if one has carried on from the other, and then returns true. */
    boolean yieldsToNamesake(Track track) {
        Track namesake = tracks.holders.namesake(track);
        if (namesake == null || Casualties.areApart(track, namesake)) {
            return false;
        }
        boolean areOne = namesake.isLive()
                ? Identities.isOutpacedBy(track, namesake)
                : Identities.isContinuedBy(namesake, track);
        if (areOne) {
            merge(track, namesake);
        }
        return areOne;
    }

    /** Merges a live track with a live neighbour that is the same object. Returns true if one may be. */
    boolean review(Track track, List<Track> aroundNow) {
        boolean overdue = isOverdue(track);
        boolean inQuestion = false;
        boolean waiting = false;
        List<Track> around = overdue ? neighbours(track, LOST_SEARCH_M / 2) : within(track, aroundNow, reachM(track));
        if (resumesDormant(track, aroundNow) || parts.joinsEcho(track, around) || twins.join(track)) {
            return true;
        }
        for (Track other : around) {
            if (!isLiveRival(track, other)) {
                continue;
            }
            if (liesInTheWayOf(track, other)) {
                track.doubts.mayLieInConvoy = false;
                tracks.filters.suggest(track, other.eastMps, other.northMps);
                tracks.index.follow(track);
            }
            boolean junior = other.outranks(track);
            // A senior speaks up only if it has cause, or its junior would not look soon.
            boolean weighs =
                    junior || other.isGhost() || track.searchRestMs == 0 || (!track.isAtEase && other.isAtEase);
            Verdict verdict = weighs ? sightings.judge(track, other, around) : Verdict.APART;
            boolean shares = verdict == Verdict.ONE_OBJECT;
            boolean doubled = shares && (junior || other.isGhost());
            waiting |= doubled;
            // The junior's owner should act, but it may not be getting our ghosts.
            if ((doubled && (junior || track.doubts.reviewsDoubled >= PATIENCE_REVIEWS))
                    || (overdue && hasTakenOver(other, track, around))) {
                if (!leavesItToTheFix(track, other)) {
                    merge(track, other);
                }
                return true;
            }
            if ((shares || verdict == Verdict.SELDOM_SEEN_TOGETHER) && (junior || other.isGhost())) {
                inQuestion = true;
            } else if (shares || verdict == Verdict.SELDOM_SEEN_TOGETHER) {
                tracks.timers.alert(other);
            }
            if (verdict == Verdict.UNRESOLVED) {
                inQuestion = true;
                (junior ? track : other).doubts.doubtedAwakeMs = clock.awakeMs();
                tracks.timers.wake(other);
            }
        }
        track.doubts.reviewsDoubled = waiting ? track.doubts.reviewsDoubled + 1 : 0;
        inQuestion |= parts.review(track, around);
        return inQuestion;
    }

    /** Merges a track that is on the screen, though not live, with a live one that has its object. */
    void reviewUnproven(Track track) {
        boolean overdue = isOverdue(track);
        List<Track> around = neighbours(track, overdue ? LOST_SEARCH_M / 2 : 0);
        if (resumesDormant(track, around)
                || parts.joinsEcho(track, around)
                || twins.join(track)
                || track.mooring != null) {
            return;
        }
        for (Track other : around) {
            if ((other.isLive() || other.bars(track) || hideEachOther(track, other))
                    && mayBeOne(track, other)
                    && (mayHaveSprungFrom(track, other) || sightings.haveSharedPlots(track, other))
                    && !successions.mayBeAnother(other, track, around)
                    && (track.hasIdentity() == other.hasIdentity() || mayBeOneShip(track, other))
                    && (sightings.judge(track, other, around) == Verdict.ONE_OBJECT
                            || (overdue && hasTakenOver(other, track, around)))
                    && !leavesItToTheFix(track, other)) {
                merge(track, other);
                return;
            }
        }
    }

    /**
     * Two tracks that have each long had an object are two, however poorly scans now tell them apart. And a newcomer beside
     * a ship that has room for no second track is more likely another ship.
     */
    private boolean mayHaveSprungFrom(Track unproven, Track live) {
        return live.spanMs() < NEWCOMER_MS
                || Blindness.wasWatchedOnBy(unproven, live)
                || (unproven.hasIdentity() && live.hasIdentity())
                || (unproven.spanMs() < NEWCOMER_MS && (unproven.hasIdentity() || Hull.isKnownLong(live)));
    }

    /** The name would go with the merge, so the nameless one must lie where the other's fix leads. */
    private static boolean mayBeOneShip(Track track, Track other) {
        Track named = track.hasIdentity() ? track : other;
        return Identities.liesWhereFixLeads(named == track ? other : track, named)
                && Identities.liesWhereItsFixLeads(named);
    }

    private boolean isOverdue(Track track) {
        return track.isOverdue(clock.awakeMs()) || clock.nowMs() - track.timeMs > track.overdueMs() + BACKLOG_MS;
    }

    private boolean hasTakenOver(Track fed, Track silent, List<Track> around) {
        return successions.tookOver(fed, silent, around) && !sightings.haveKeptCompany(silent, fed);
    }

    /** A nameless track that keeps with a beacon is most likely the raft or boat that carries it. */
    void doubtCarriers(Track beacon) {
        for (Track other : neighbours(beacon, CARRIER_SEARCH_M)) {
            if (other.isLive() && !other.hasIdentity()) {
                pair.of(beacon, other);
                if (pair.isClose() || mayLagBehind(other)) {
                    other.doubts.doubtedAwakeMs = clock.awakeMs();
                    tracks.timers.wake(other);
                }
            }
        }
    }

    /** A silent beacon no longer renews the doubt about its carrier, but only a later plot can show the two apart. */
    boolean fellSilentWithBeacon(Track carrier) {
        if (!carrier.isUnconfirmed || carrier.hasIdentity()) {
            return false;
        }
        for (Track other : neighbours(carrier, CARRIER_SEARCH_M)) {
            if (other.isBeacon()
                    && !Identities.isFresh(other, clock.nowMs())
                    && Identities.isFresh(other, carrier.timeMs)) {
                return true;
            }
        }
        return false;
    }

    /** Each plot of a nameless flight in distress is shown at once, before the plots can be seen to be one flight's. */
    void gatherFirstPlots(Track flight) {
        if (!flight.isFlying() || flight.spanMs() > FIRST_PLOTS_MS || flight.hits < 3) {
            return;
        }
        double stepMs = Math.max(flight.usualGapMs / 2, 1_000);
        for (double backMs = 0; backMs < FIRST_PLOTS_MS; backMs += stepMs) {
            long thenMs = flight.timeMs - (long) backMs;
            double radiusM = offCourseM(flight, thenMs) + flight.speedMps() * stepMs * 1e-3;
            for (Track first : tracks.vicinity.of(flight, thenMs, radiusM)) {
                if (first != flight && !first.isGhost() && isFirstPlotOf(first, flight)) {
                    changes.mergeInto(first, flight, false);
                }
            }
        }
    }

    private boolean isFirstPlotOf(Track track, Track flight) {

        return track.isShownUnproven()
                && track.timeMs < flight.timeMs
                && track.isSameAlarmAs(flight)
                && Gaps.metresAt(track.timeMs, flight, track)
                        < offCourseM(flight, track.timeMs) + ERRORS_OF_REACH * track.lastErrorM;
    }

    private static double offCourseM(Track flight, long thenMs) {
        return ERRORS_OF_REACH * flight.errM
                + Tuning.OFF_COURSE_SHARE * flight.speedMps() * (flight.timeMs - thenMs) * 1e-3;
    }

    /** A filter takes a slow drift for rest, and is sure of it until its plots lie several of their errors off. */
    private boolean mayLagBehind(Track carrier) {
        double errors = carrier.isUnconfirmed ? 2 * CARRIER_ERRORS : CARRIER_ERRORS;
        return pair.gap.length() < Pair.MARGIN_M + errors * carrier.lastErrorM
                && (carrier.isUnconfirmed || pair.partingSquared() < square(Pair.MARGIN_MPS));
    }

    /** Ships do not run each other down, so a track that does not move may be taking a convoy's ships in turn. */
    private boolean liesInTheWayOf(Track track, Track other) {
        double speedMps = other.speedMps();
        if (!track.doubts.mayLieInConvoy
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
        pair.at(track, other, track.timeMs);
        return Math.abs(pair.gap.east * other.northMps - pair.gap.north * other.eastMps) < WAY_M * speedMps
                && pair.gap.length() < WAY_LENGTH_M;
    }

    /** How far from a track its double can lie. */
    double reachM(Track track) {
        // A ship's own review finds its parts, but cannot hide another shard's.
        boolean mayBePart =
                (track.custody.neighbours.length > 0 || !track.isAtEase) && track.crowding < Hull.MOST_CROWDING;
        double hullM = Hull.isKnownLong(track)
                ? Hull.reachM(track)
                : mayBePart && track.mooring == null && clock.awakeMs() >= track.doubts.crowdedUntilAwakeMs
                        ? Hull.HALF_LONGEST_M
                        : 0;
        return Math.max(sightings.reachM(track), hullM);
    }

    /** Keeps those of some tracks whose uncertainty now reaches a circle around one. */
    private List<Track> within(Track track, List<Track> near, double radiusM) {
        var inReach = new ArrayList<Track>();

        for (Track other : near) {
            if (other != track) {
                double seconds = (clock.nowMs() - other.timeMs) * 1e-3;

                double vagueM =
                        Pair.MARGIN_M + ERRORS_OF_REACH * other.errM + Sweep.spreadMps(other) * (Math.abs(seconds) + 2);
                if (square(Gaps.metresAt(clock.nowMs(), track, other)) < square(radiusM) + square(vagueM)) {
                    inReach.add(other);
                }
            }
        }
        return inReach;
    }

    private List<Track> neighbours(Track track, double extraM) {
        return tracks.vicinity.of(track, reachM(track) + extraM);
    }

    private boolean isLiveRival(Track track, Track other) {
        return (other.isLive() || other.bars(track)) && mayBeOne(track, other);
    }

    private boolean mayBeOne(Track track, Track other) {
        return other != track && !Pair.areKnownApart(track, other) && !pasts.areTwo(track, other);
    }

    /** Two shards can each suspect their own track at once. The junior's then acts. */
    private boolean hideEachOther(Track track, Track other) {
        return other.wasEverLive
                && other.isUnconfirmed
                && other.outranks(track)
                && sightings.haveSharedPlots(track, other);
    }

    /** True if a merge would put a ship's name on what may be a boat. The ship is doubted instead, until it is heard. */
    private boolean leavesItToTheFix(Track one, Track other) {
        Track ship = one.hasIdentity() ? one : other;
        Track boat = ship == one ? other : one;
        if (boat.hasIdentity()
                || !(pasts.isBystander(boat, ship)
                        || (ship.hasIdentity() && Encounters.wereLongSeenTogether(ship, boat, tracks))
                        || Identities.isOffCourseOf(ship, boat.timeMs, boat.latE7, boat.lonE7, boat.errM))) {
            return false;
        }
        ship.doubts.doubtedAwakeMs = clock.awakeMs();
        tracks.timers.alert(ship);
        return true;
    }

    private void merge(Track track, Track other) {
        if (other.isGhost()) {
            edges.sendToMerge(track, other);
        } else {
            changes.merge(track, other);
        }
    }
}
