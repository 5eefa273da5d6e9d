package harborwatch.tracking.association;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.model.Kind;
import harborwatch.model.Status;
import harborwatch.tracking.existence.Lifecycle;
import harborwatch.tracking.existence.Pace;
import harborwatch.tracking.filtering.Filters;
import harborwatch.tracking.filtering.Gaussian;
import harborwatch.tracking.filtering.LateReports;
import harborwatch.tracking.filtering.Motion;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Numbers;
import harborwatch.tracking.sensor.Calibration;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.state.AwakeClock;
import harborwatch.tracking.state.Changes;
import harborwatch.tracking.state.Track;
import harborwatch.tracking.state.Tracks;

/** Starts a track with a report that fits none. */
public final class Births {
    private static final int MOST_TRACKS = 500_000;
    private static final double MOST_STILLNESS = 0.42;
    private static final double LEAST_STILLNESS = 0.005;
    private static final double STILL_SCALE = 2.5;
    private static final double MEASURED_STILLNESS = 0.95;
    private static final double ANCHORAGE_STILLNESS = 0.9;
    private static final double UNDER_WAY_MPS = 2;
    private final Tracks tracks;
    private final Changes changes;
    private final Lifecycle lifecycle;
    private final Calibration calibration;
    private final FastStarter fastStarter;
    private final LateReports lateReports;
    private final AwakeClock clock;
    private final Measurement place = new Measurement();
    private final Gaussian belief = new Gaussian();

    public Births(
            Tracks tracks,
            Changes changes,
            Lifecycle lifecycle,
            Calibration calibration,
            FastStarter fastStarter,
            LateReports lateReports,
            AwakeClock clock) {
        this.tracks = tracks;
        this.changes = changes;
        this.lifecycle = lifecycle;
        this.calibration = calibration;
        this.fastStarter = fastStarter;
        this.lateReports = lateReports;
        this.clock = clock;
    }

    public void start(Report report, Contest contest) {
        calibration.learnFromStray(report);
        Track track = tracks.add();
        track.anchorage = (float) contest.anchorage;
        track.crowding = (float) contest.crowding;
        double speedMps = Motion.birthSpeedMps(report.kind, report.isAirborne());
        Measurement velocity = report.velocity;
        place(track, report, velocity.east, velocity.north, report.hasVelocity() ? velocity.ee : square(speedMps));
        changes.apply(track, report);
        changes.describe(track, report);
        track.hits = 1;
        if (report.hasIdentity() && velocity.length() > UNDER_WAY_MPS) {
            // Its ship may already have a track, which has taken a neighbour's name.
            track.correctedMs = report.timeMs;
        }
        lateReports.noteAtHead(track, report, 0);
        tracks.index.follow(track);
        if (tracks.size() > MOST_TRACKS) {
            changes.finish(track, Status.ENDED, 0);
            return;
        }

        lifecycle.welcome(track);
        if (!report.hasIdentity()) {
            tracks.detections.recordHit(track, report);
            proposeFastObject(report, track);
        }
    }

    /** Gives a report that must not be followed a track of its own, which ends at once. */
    public void startAndEnd(Report report) {
        Track track = tracks.add();
        place(track, report, 0, 0, square(Motion.birthSpeedMps(report.kind, report.isAirborne())));
        changes.apply(track, report);
        tracks.index.follow(track);
        changes.finish(track, Status.ENDED, 0);
    }

    /** The plot's own track allows for a vessel's speed. If it lines up with earlier strays, a second one flies. */
    private void proposeFastObject(Report report, Track slow) {
        if (report.hasVelocity() || report.kind == Kind.VESSEL || report.isAirborne()) {
            return;
        }
        FastStarter.Line line = fastStarter.offer(report, slow, clock);
        if (line != null) {
            Track track = tracks.add();
            place(track, report, line.eastMps(), line.northMps(), line.variance());
            track.hits = 2;
            track.score = (float) line.score();
            tracks.detections.recordHit(track, report);
            tracks.index.follow(track);
        }
    }

    private void place(Track track, Report report, double eastMps, double northMps, double velocityVariance) {
        track.begin(report.timeMs, report.dueAwakeMs);
        track.isBehind = report.isLate();
        track.latE7 = report.position.latE7;
        track.lonE7 = report.position.lonE7;
        if (!report.hasIdentity()) {
            Pace.count(track, report, clock.awakeMs());
        }
        place.spread(report.error.ee, report.error.en, report.error.nn)
                .widenAlong(eastMps, northMps, report.timeVariance);
        boolean mayLieStill = !report.isAirborne() && square(eastMps) + square(northMps) < 2 * velocityVariance;
        belief.start(place, eastMps, northMps, velocityVariance);
        tracks.filters.start(track, belief, Filters.USUAL_AGILITY, mayLieStill ? stillness(track, report) : 0);
    }

    /** A newcomer is likely to do as the tracks around it do. */
    private static double stillness(Track track, Report report) {
        if (report.hasVelocity()) {
            return MEASURED_STILLNESS;
        }
        double inThisTile = square(report.patch.stillShare) * STILL_SCALE;
        return Math.max(
                ANCHORAGE_STILLNESS * track.anchorage, Numbers.clamp(inThisTile, LEAST_STILLNESS, MOST_STILLNESS));
    }
}
