package harborwatch.tracking;

import static harborwatch.tracking.Numbers.square;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * Uses late reports in event time. One that is behind its track goes into the track's trail. Once enough has gone in,
 * the trail is refiltered, the waypoints that moved are published, and the live estimate is corrected if the trail
 * knows better. Reports that fit no track make one in the past: it joins a track whose trail it continues, or else gets
 * a trail of its own.
 */
final class LateReports {
    /** How far beyond either end of its trail a track in the past takes reports. */
    static final long REACH_MS = (long) X.d("reach", 6_000);

    /** How long a track that has never been shown waits for more of a backlog. */
    private static final long BACKLOG_WAIT_MS = 3_000;

    /** What a trail must gain to be refiltered, in waypoints' worth of information: at once, and at a lull. */
    private static final double GAIN_AT_ONCE = X.d("g1", 8);

    private static final double GAIN_AT_LULL = X.d("g2", 1.5);
    private static final long LULL_MS = 1_500;
    private static final double LEAST_REVISION_M2 = X.d("lr", 4);
    private static final double JOIN_SQUARED = 12;
    private static final double JOIN_COST = X.d("jc", 24);

    private final Tracks tracks;
    private final Changes changes;
    private final AwakeClock clock;
    private final Gate gate;
    private final Smoother smoother = new Smoother();
    private final List<Track> due = new ArrayList<>();
    private final Measurement place = new Measurement();
    private final Gaussian belief = new Gaussian();
    private final Position position = new Position();
    private final Offset offset = new Offset();

    LateReports(Tracks tracks, Changes changes, AwakeClock clock) {
        this.tracks = tracks;
        this.changes = changes;
        this.clock = clock;
        gate = new Gate(tracks);
    }

    /** True for a track that has never been shown, while a backlog may still bring more of its past. */
    static boolean awaitsBacklog(Track track, long awakeMs) {
        return !track.wasEverLive && awakeMs < track.lateAwakeMs + BACKLOG_WAIT_MS;
    }

    /** False if a track's newest evidence is old. A ship at anchor is still there, and may not report for minutes. */
    static boolean isOfThePresent(Track track) {
        return !track.isBehind || (track.hasIdentity() && track.speedMps() + track.errMps < Motion.ANCHORED_MPS);
    }

    /** A track that has never been shown may be clutter, so it takes only the reports that are near it in time. */
    static boolean isWithinReach(Track track, Report report) {
        long trailMs = track.trail == null || track.trail.size() == 0 ? 0 : (int) track.timeMs - track.trail.timeMs(0);
        long behindMs = track.timeMs - report.timeMs - Math.max(trailMs, track.spanMs());
        return track.isBehind
                ? behindMs < REACH_MS && (report.hasIdentity() || report.timeMs - track.timeMs < REACH_MS)
                : behindMs < Trails.PAST_MS;
    }

    /** The latest time of the reports that a track can take now. */
    static long horizonMs(Track track, long nowMs) {
        return track.isBehind && !track.wasEverLive ? Math.min(nowMs, track.timeMs + REACH_MS) : nowMs;
    }

    /** Takes a report that is behind its track into the trail. */
    void addToTrail(Track track, Report report, Contest contest) {
        Offset at = gate.compare(track, report);
        Gaussian thought = gate.predicted;
        double doubt = Math.max(1 / contest.certainty, gate.distanceSquared / X.d2);
        Measurement error = report.error;
        place.at(gate.residual.east, gate.residual.north)
                .spread(error.ee * doubt, error.en * doubt, error.nn * doubt)
                .widenAlong(thought.u, thought.v, report.timeVariance);
        double gain = (thought.xx + thought.yy) / 4 * (place.ee + place.nn) / place.determinant();
        if (X.LIVE == 1) { var m = new Measurement().at(at.east, at.north).spread(place.ee, place.en, place.nn);
            tracks.filters.update(track, report.timeMs, m, new Measurement(), 0); gate.compare(track, report); }
        tracks.trails.add(
                track, report.timeMs, thought, place, Float.isNaN(report.altM) ? track.altM : report.altM);
        note(track, contest, gain);
        if (track.missesInARow == 0) {
            Score.credit(track, X.SHARE * Score.bounded(contest.evidence));
        }
    }

    /** Notes a late report that has started a track or moved one on. Only a live track's rows make a trail. */
    void noteAtHead(Track track, Report report, Contest contest) {
        track.isBehind = report.isLate() && (track.isBehind || report.timeMs >= track.timeMs);
        if (report.isLate()) {
            note(track, contest, track.isLive() ? 0 : GAIN_AT_ONCE / 4);
        }
    }

    /** Call it for each of our tracks once a second. */
    void review(Track track) {
        if (track.trailGain > 0 && clock.awakeMs() - track.lateAwakeMs > LULL_MS) {
            if (track.trailGain >= GAIN_AT_LULL) {
                due.add(track);
            } else {
                track.trailGain /= 2;
                track.trailGain = track.trailGain < 0.1 ? 0 : track.trailGain;
            }
        }
    }

    /** Refilters the trails that are due. Call it once a step, after the reports. */
    void refilter() {
        for (Track track : due) {
            if (tracks.holds(track) && !track.isGhost() && track.trailGain > 0 && track.trail != null) {
                refilter(track, track.trail);
            }
        }
        due.clear();
    }

    private void note(Track track, Contest contest, double gain) {
        track.lateAwakeMs = clock.awakeMs();
        if (!track.wasEverLive) {
            track.lateEvidence = (float) Math.max(0.1, track.lateEvidence + Score.bounded(contest.evidence));
        }
        track.trailGain += (float) gain;
        if (track.trailGain >= GAIN_AT_ONCE) {
            due.add(track);
        }
        if (!track.wasEverLive) {
            tracks.index.followTrail(track);
        }
    }

    private void refilter(Track track, Trail trail) {
        track.trailGain = 0;
        X.refits++;
        smoother.smooth(track, trail);
        for (int point = 0; point < trail.size(); point++) {
            Smoother.State state = smoother.states[point];
            if (!(state.pp > 0 && Double.isFinite(state.pp + state.east + state.north))) {
                return;
            }
            position.set(track.latE7, track.lonE7).move(state.east, state.north);
            trail.moveEstimate(point, position, state.east - state.oldEast, state.north - state.oldNorth, state.pp);
        }
        correctPresent(track, smoother.states[trail.size()]);
        tracks.index.followTrail(track);
        if (track.wasEverLive) {
            publish(track, trail);
        } else if (track.lateEvidence >= Score.TO_SHOW && trail.size() > 1) {
            Track continued = trackContinuedBy(track, trail);
            if (continued != null) {
                X.joins++;
                changes.merge(track, continued);
                Track survivor = tracks.holds(track) ? track : continued;
                survivor.trailGain = (float) GAIN_AT_ONCE;
            } else if (tracks.identities.namesake(track) == null) {
                publish(track, trail);
            }
        }
    }

    /** A settled filter has all that its past can tell of the present. One that is young, or has coasted, has not. */
    private void correctPresent(Track track, Smoother.State present) {
        if (X.LIVE == 2 && present.vv > 0 && present.vv < X.VV * square(track.errMps) && square(present.pv) < present.pp * present.vv) {
            belief.start(place.spread(present.pp, 0, present.pp), present.eastMps, present.northMps, present.vv);
            belief.xu = belief.yv = present.pv;
            position.set(track.latE7, track.lonE7).move(present.east, present.north);
            track.latE7 = position.latE7;
            track.lonE7 = position.lonE7;
            boolean moves = square(present.eastMps) + square(present.northMps) > 9 * present.vv;
            tracks.filters.start(track, belief, tracks.filters.agility(track), moves ? 0 : tracks.filters.stillness(track));
            tracks.index.follow(track);
            changes.touch(track);
            X.corrections++;
        }
    }

    private void publish(Track track, Trail trail) {
        for (int point = 0; point < trail.size(); point++) {
            Smoother.State state = smoother.states[point];
            long timeMs = track.timeMs + (trail.timeMs(point) - (int) track.timeMs);
            if (clock.nowMs() - timeMs < 34_000 && isNews(track, trail, point)) {
                changes.touch(track);
                trail.markPublished(point);
                changes.revisions.add(track.row, timeMs, trail.latE7(point), trail.lonE7(point), state.eastMps, state.northMps, trail.altM(point));
            }
        }
        if (!track.isLive() && track.timeMs != track.publishedHeadMs) {
            changes.touch(track);
            track.publishedHeadMs = track.timeMs;
            changes.revisions.add(track.row, track.timeMs, track.latE7, track.lonE7, track.eastMps, track.northMps, track.altM);
        }
    }

    /** After a failover or a handoff users have a trail that is not known here, and one rough plot must not spoil it. */
    private static boolean isNews(Track track, Trail trail, int point) {
        double variance = trail.variance(point);
        if (trail.isPublished(point)) {
            return trail.drawnErrorSquared(point) > LEAST_REVISION_M2 + X.MOVED * variance;
        }
        return !track.isLive() || variance < 4 * square(track.errM) || trail.drawnErrorSquared(point) > 4 * variance;
    }

    /** The track, if any, that was where this one was at both ends of this one's trail. */
    private Track trackContinuedBy(Track track, Trail trail) {
        long oldestMs = track.timeMs + (trail.timeMs(0) - (int) track.timeMs);
        Track best = null;
        double least = JOIN_COST;
        for (int end = 0; end < 2; end++) {
            position.set(end == 0 ? trail.latE7(0) : track.latE7, end == 0 ? trail.lonE7(0) : track.lonE7);
            double reach = square(50 + 4 * track.speedMps());
            IntArrayList slots = tracks.index.near(position, end == 0 ? oldestMs : track.timeMs, place.spread(reach, 0, reach), 1);
            for (int i = 0; i < slots.size(); i++) {
                Track other = tracks.at(slots.getInt(i));
                if (other == null || other == track || other.isGhost() || other.isCandidate() || other.hits < 2 && other.lateEvidence < 3
                        || track.differsInNatureFrom(other)
                        || (track.hasIdentity() && other.hasIdentity() && track.identity != other.identity)) {
                    continue;
                }
                double cost = costOfMeeting(other, oldestMs, trail.latE7(0), trail.lonE7(0), trail.variance(0))
                        + costOfMeeting(other, track.timeMs, track.latE7, track.lonE7, square(track.errM));
                if (cost < least) {
                    least = cost;
                    best = other;
                }
            }
        }
        return best;
    }

    private double costOfMeeting(Track track, long timeMs, int latE7, int lonE7, double variance) {
        tracks.locate(track, timeMs, belief);
        offset.between(track.latE7, track.lonE7, latE7, lonE7);
        place.at(offset.east - belief.x, offset.north - belief.y)
                .spread(belief.xx + 2 * variance, belief.xy, belief.yy + 2 * variance);
        return place.distanceSquared() < JOIN_SQUARED ? place.cost(place.distanceSquared()) : Gate.NO_FIT;
    }
}
