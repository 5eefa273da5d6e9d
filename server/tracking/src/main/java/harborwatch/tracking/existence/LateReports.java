package harborwatch.tracking.existence;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.model.Verdict;
import harborwatch.tracking.estimation.Gaussian;
import harborwatch.tracking.estimation.Motion;
import harborwatch.tracking.estimation.Trail;
import harborwatch.tracking.evidence.Score;
import harborwatch.tracking.filtering.Smoother;
import harborwatch.tracking.filtering.Trails;
import harborwatch.tracking.gating.Gate;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.rows.Allowance;
import harborwatch.tracking.rows.Changes;
import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.sensor.SteadyDelay;
import harborwatch.tracking.state.Meter;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Contest;
import harborwatch.tracking.track.Track;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;

/**
 * Uses late reports in event time.
 *
 * <ul>
 *   <li>A report that is behind its track goes into the track's {@link Trail}. Once enough has gone in, the trail is
 *       refiltered, the waypoints that moved are published, and the present is corrected if the trail knows better.
 *   <li>A trail is in no row. So waypoints that fill a gap are published in the step that confirms their reports, and a
 *       takeover can lose only a correction of points that users have.
 *   <li>A track whose newest report is late is <i>behind</i>. It does not become live until it has caught up.
 *   <li>Late reports that fit no track make one that is behind. It is merged into the track of which it is a piece,
 *       or else gets a trail of its own.
 * </ul>
 */
public final class LateReports {

    /** How long a track that has never been shown waits for more of a backlog. */
    private static final long BACKLOG_WAIT_MS = 3_000;

    /** What a trail must gain to be refiltered, in waypoints' worth of information: at once, and in a lull. */
    private static final float GAIN_AT_ONCE = 8;

    private static final long LULL_MS = 1_500;
    /** A report further off than this squared distance counts for less. */
    private static final double OUTLIER_SQUARED = 6;

    private static final double LEAST_REVISION_M2 = 4;
    /** History waits a few seconds beyond the watermark. */
    private static final long OLDEST_REVISION_MS = Verdict.LATE_AFTER_MS + 4_000;
    /** The present is corrected if that cuts the variance of its position or velocity to this share. */
    private static final double MUCH_SURER = 0.25;

    private final Tracks tracks;
    private final Changes changes;
    private final AwakeClock clock;
    private final Gate gate;
    private final Continuations continuations;
    private final Smoother smoother = new Smoother();
    private final List<Track> due = new ArrayList<>();
    private final List<Track> withGapsFilled = new ArrayList<>();
    /** The trails that wait for a lull. Their tracks can rest meanwhile. */
    private final Queue<Waiting> waiting = new ArrayDeque<>();

    private final Measurement place = new Measurement();
    private final Gaussian belief = new Gaussian();
    private final Position position = new Position();

    private record Waiting(Track track, long untilAwakeMs) {}

    public LateReports(Tracks tracks, Changes changes) {
        this.tracks = tracks;
        this.changes = changes;
        clock = tracks.clock;
        gate = new Gate(tracks);
        continuations = new Continuations(tracks);
    }

    /** False if a track's newest evidence is old. A ship at anchor is still there, and may not report for minutes. */
    public static boolean isOfThePresent(Track track) {
        return !track.isBehind || (track.hasIdentity() && track.speedMps() + track.errMps < Motion.ANCHORED_MPS);
    }

    private static boolean awaitsRefilter(Track track) {
        return track.backlog.trailGain >= Trails.GAIN_IN_LULL;
    }

    /** True while a backlog may still bring more of a track's past. */
    public static boolean awaitsBacklog(Track track, long awakeMs) {
        return awakeMs < track.backlog.lateAwakeMs + BACKLOG_WAIT_MS;
    }

    /** Takes a report that is behind its track into the trail. */
    public void addToTrail(Track track, Report report, Contest contest) {
        gate.compare(track, report);
        Gaussian thought = gate.predicted;
        double doubt = Math.max(1 / contest.certainty, gate.distanceSquared / OUTLIER_SQUARED);
        Measurement error = report.error;
        place.at(gate.residual.east, gate.residual.north)
                .spread(error.ee * doubt, error.en * doubt, error.nn * doubt)
                .widenAlong(thought.u, thought.v, report.timeVariance);
        double gain = (thought.xx + thought.yy) * (place.ee + place.nn) / (4 * place.determinant());
        float altM = Float.isNaN(report.altM) ? track.altM() : report.altM;
        boolean isInAGap = tracks.trails.add(track, report.timeMs, thought, place, altM);
        note(track, contest.evidence, gain, isInAGap && (report.hasIdentity() || wasDrawnBefore(track, report.timeMs)));
    }

    /** After a takeover all of a trail seems to be a gap, though users have it. */
    private static boolean wasDrawnBefore(Track track, long timeMs) {
        Trail trail = track.trail;
        return trail != null
                && IntStream.rangeClosed(0, trail.before((int) timeMs)).anyMatch(trail::isPublished);
    }

    /** Call it before a late fix moves its track on. One slow station of a hub, or a slow clock, makes all of a ship's fixes so. */
    public void excuseIfSteady(Track track, Report fix) {
        SteadyDelay delay = track.backlog.fixDelay == null ? new SteadyDelay() : track.backlog.fixDelay;
        track.backlog.fixDelay = delay;
        if (delay.holds(clock.nowMs() - fix.timeMs, clock.nowMs())) {
            fix.excuseLateness(clock.awakeMs());
        }
    }

    /** Call it for each report that has started a track or updated its filter. */
    public void noteAtHead(Track track, Report report, double evidence) {
        track.isBehind = report.isLate() && (track.isBehind || report.timeMs >= track.timeMs);
        if (report.isLate()) {
            note(track, evidence, Trails.GAIN_IN_LULL, hasLeftAWaypoint(track));
            track.backlog.waypointMs = track.waypointMs;
        }
    }

    /** True if the track has left one since its last late report, which no row has shown. */
    private static boolean hasLeftAWaypoint(Track track) {
        Trail trail = track.trail;
        return track.waypointMs != track.backlog.waypointMs
                && trail != null
                && trail.size() > 0
                && !trail.isPublished(trail.size() - 1);
    }

    /** Call it at each review of a track. A stray late report now and then is not worth a revision. */
    public void review(Track track) {
        if (!awaitsRefilter(track) && clock.awakeMs() > track.backlog.lateAwakeMs + LULL_MS) {
            track.backlog.trailGain = 0;
        }
    }

    /** It uses up the allowance, but is not put off by it. The step's reports bound it. */
    private void fillGaps() {
        // A merge adds its survivor to the list.
        for (int i = 0; i < withGapsFilled.size(); i++) {
            Track track = withGapsFilled.get(i);
            track.backlog.fillsAGap = false;
            if (track.wasEverLive || track.hasIdentity()) {
                refilterIfAwaited(track);
            }
        }
        withGapsFilled.clear();
    }

    /** Call it before cells are given up. Their trails do not go with them. */
    public void settle() {
        while (!waiting.isEmpty()) {
            refilterIfAwaited(waiting.remove().track);
        }
        fillGaps();
    }

    /** Call it once a step, after the reports. */
    public void refilter(Allowance allowance) {
        fillGaps();
        for (int i = 0; i < due.size() && allowance.spend(Meter.REFILTER); i++) {
            refilterIfOwed(due.get(i));
        }
        due.clear();
        while (!waiting.isEmpty() && waiting.element().untilAwakeMs < clock.awakeMs() && allowance.spend(0)) {
            Track track = waiting.remove().track;
            if (awaitsRefilter(track) && clock.awakeMs() <= track.backlog.lateAwakeMs + LULL_MS) {
                waiting.add(new Waiting(track, clock.awakeMs() + LULL_MS));
            } else {
                refilterIfAwaited(track);
            }
        }
        // For the survivors of those merges.
        fillGaps();
    }

    private void refilterIfAwaited(Track track) {
        if (awaitsRefilter(track)) {
            tracks.meter.add(Meter.REFILTER);
            refilterIfOwed(track);
        }
    }

    private static boolean isProven(Track track) {
        return track.backlog.lateEvidence >= Score.TO_SHOW;
    }

    private void refilterIfOwed(Track track) {
        boolean isOwed = tracks.holds(track) && !track.isGhost() && track.backlog.trailGain > 0;
        track.backlog.trailGain = 0;
        if (isOwed) {
            refilter(track);
        }
    }

    private void note(Track track, double evidence, double gain, boolean fillsAGap) {
        track.backlog.lateAwakeMs = clock.awakeMs();
        if (fillsAGap && !track.backlog.fillsAGap) {
            track.backlog.fillsAGap = true;
            withGapsFilled.add(track);
        }
        boolean wasWaiting = awaitsRefilter(track);
        track.backlog.trailGain += (float) gain;
        if (!wasWaiting && awaitsRefilter(track)) {
            waiting.add(new Waiting(track, clock.awakeMs() + LULL_MS));
        }
        if (track.backlog.trailGain >= GAIN_AT_ONCE) {
            due.add(track);
        }
        if (!track.wasEverLive) {
            track.backlog.lateEvidence += (float) Score.bounded(evidence);
            tracks.index.followTrail(track);
        }
    }

    private void refilter(Track track) {
        Trail trail = track.trail;
        if (trail != null) {
            if (!smoother.smooth(track, trail)) {
                return;
            }
            correctPresent(track, smoother.state(trail.size()));
            tracks.index.followTrail(track);
        }
        boolean proven = isProven(track);
        Track whole = proven && !track.wasEverLive && trail != null ? continuations.find(track, trail) : null;
        if (whole != null) {
            changes.merge(track, whole);
            Track survivor = tracks.holds(track) ? track : whole;
            survivor.backlog.lateEvidence = track.backlog.lateEvidence;
            note(survivor, 0, GAIN_AT_ONCE, true);
        } else if (!track.isSuppressed()
                && !track.isMasked()
                && (track.wasEverLive || (track.hasIdentity() ? tracks.holders.namesake(track) == null : proven))) {
            publish(track);
        }
    }

    /** A settled filter has all that its past can tell of the present. One that is young or vague has not. */
    private void correctPresent(Track track, Smoother.State present) {
        if (present.vv > MUCH_SURER * square(track.errMps) && present.pp > MUCH_SURER * square(track.errM)) {
            return;
        }
        position.set(track.latE7, track.lonE7).move(present.east, present.north);
        track.latE7 = position.latE7;
        track.lonE7 = position.lonE7;
        belief.start(place.spread(present.pp, 0, present.pp), present.eastMps, present.northMps, present.vv);
        belief.xu = belief.yv = present.pv;
        boolean moves = square(present.eastMps) + square(present.northMps) > 9 * present.vv;
        tracks.filters.start(track, belief, tracks.filters.agility(track), moves ? 0 : tracks.filters.stillness(track));
        tracks.index.follow(track);
        changes.touch(track);
    }

    private void publish(Track track) {
        Trail trail = track.trail;
        for (int point = 0; trail != null && point < trail.size(); point++) {
            long timeMs = track.timeOf(trail.timeMs(point));
            if (clock.nowMs() - timeMs < OLDEST_REVISION_MS && isNews(track, trail, point)) {
                Smoother.State state = smoother.state(point);
                trail.markPublished(point);
                changes.revise(track)
                        .add(
                                changes.rowOf(track),
                                timeMs,
                                trail.latE7(point),
                                trail.lonE7(point),
                                state.eastMps,
                                state.northMps,
                                trail.altM(point));
            }
        }
        if (track.isBehind && !track.isLive()) {
            changes.revise(track)
                    .add(
                            changes.rowOf(track),
                            track.timeMs,
                            track.latE7,
                            track.lonE7,
                            track.eastMps,
                            track.northMps,
                            track.altM());
        }
    }

    /** After a failover or a handoff users have a trail that is not known here, and one rough plot must not spoil it. */
    private static boolean isNews(Track track, Trail trail, int point) {
        double variance = trail.variance(point);
        if (trail.isPublished(point)) {
            return trail.drawnErrorSquared(point) > LEAST_REVISION_M2 + variance / 2;
        }
        return !track.isLive() || variance < 4 * square(track.errM) || trail.drawnErrorSquared(point) > 4 * variance;
    }
}
