package harborwatch.tracking.association;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.model.Kind;
import harborwatch.model.Status;
import harborwatch.tracking.Tracking;
import harborwatch.tracking.existence.Lifecycle;
import harborwatch.tracking.existence.Pace;
import harborwatch.tracking.existence.Score;
import harborwatch.tracking.existence.Steadiness;
import harborwatch.tracking.filtering.Filters;
import harborwatch.tracking.filtering.Gaussian;
import harborwatch.tracking.filtering.LateReports;
import harborwatch.tracking.filtering.Motion;
import harborwatch.tracking.filtering.Updater;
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
    private static final double MOST_STILLNESS = 0.42;
    private static final double LEAST_STILLNESS = 0.005;
    private static final double STILL_SCALE = 2.5;
    private static final double MEASURED_STILLNESS = 0.95;
    private static final double ANCHORAGE_STILLNESS = 0.9;
    private static final double UNDER_WAY_MPS = 2;
    private static final int YOUNG_HITS = 3;
    private static final double COARSEST_RUN_M = 1_000;
    /** Bounds the memory of a caller that does not ask {@link Tracking#hasRoomFor}. */
    private static final int MOST_TRACKS = Tracking.MOST_TRACKS / 5 * 6;

    private final Tracks tracks;
    private final Changes changes;
    private final Lifecycle lifecycle;
    private final Calibration calibration;
    private final FastStarter fastStarter = new FastStarter();
    private final LateReports lateReports;
    private final Updater updater;
    private final AwakeClock clock;
    private final Measurement place = new Measurement();
    private final Gaussian belief = new Gaussian();

    public Births(
            Tracks tracks,
            Changes changes,
            Lifecycle lifecycle,
            Calibration calibration,
            LateReports lateReports,
            Updater updater,
            AwakeClock clock) {
        this.tracks = tracks;
        this.changes = changes;
        this.lifecycle = lifecycle;
        this.calibration = calibration;
        this.lateReports = lateReports;
        this.updater = updater;
        this.clock = clock;
    }

    /** The track may have ended at once. */
    public Track start(Report report, Contest contest) {
        if (report.cancels()) {
            return startAndEnd(report);
        }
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
        if (tracks.owned() > MOST_TRACKS && !report.signals()) {
            changes.finish(track, Status.ENDED, 0);
            return track;
        }

        lifecycle.welcome(track);
        if (!report.hasIdentity()) {
            report.sensor.strayField.count(report);
            tracks.detections.recordHit(track, report);
            if (!findsRun(report, track)) {
                proposeFastObject(report);
            }
        }
        return track;
    }

    /** Gives a report that must not be followed a track of its own, which ends at once. */
    public Track startAndEnd(Report report) {
        Track track = tracks.add();
        place(track, report, 0, 0, square(Motion.birthSpeedMps(report.kind, report.isAirborne())));
        changes.apply(track, report);
        tracks.index.follow(track);
        changes.finish(track, Status.ENDED, 0);
        return track;
    }

    /** Call it for a plot that has moved on a track which is not shown. A slow one can take a fast object's plots. */
    void noteUnshown(Report plot, Track track, boolean hadRivals) {
        if ((updater.wasSurprised() || track.isFlying()) && !hadRivals) {
            var _ = findsRun(plot, track);
        } else if (track.hits <= YOUNG_HITS && (updater.wasSurprised() || !hadRivals)) {
            fastStarter.remember(plot, track, null);
        }
    }

    private boolean findsRun(Report plot, Track track) {
        fastStarter.consider(plot, clock);
        Run run = plot.isLate() || plot.isInDenseClutter() || plot.errorM > COARSEST_RUN_M
                ? null
                : fastStarter.bestRun(plot);
        boolean isProven = run != null && run.isProven();
        fastStarter.remember(plot, run != null && isProven ? adopt(run, plot, track) : track, run);
        return isProven;
    }

    /** Makes a plot's new track that of a proven run, and returns what is left of it after joining the run's last. */
    private Track adopt(Run run, Report plot, Track track) {
        Track before = fastStarter.predecessor();
        track.hits = run.plots() - 1;
        track.repeats = run.plots() - 1;
        track.usualGapMs = (float) (1000 * run.periodS());
        track.score = (float) Math.min(run.score(), Score.TOP);
        Steadiness.noteRun(track, plot, track.usualGapMs);
        Track kept = track;
        if (before != track
                && tracks.holds(before)
                && !before.isGhost()
                && before.isOnScreen()
                && (!before.isInDistress() || plot.signals() || before.isFlying())
                && before.timeMs < plot.timeMs) {
            changes.mergeInto(track, before, true);
            kept = before;
        }
        plot.sensor.rhythm.learn((int) track.usualGapMs);
        updater.overrule(kept, plot, run.eastMps(), run.northMps(), run.velocityDoubt());
        return kept;
    }

    /** The plot's own track allows for a vessel's speed. If it lines up with earlier strays, a second one flies. */
    private void proposeFastObject(Report report) {
        if (report.hasVelocity() || report.kind == Kind.VESSEL || report.isAirborne()) {
            return;
        }
        FastStarter.Line line = fastStarter.bestLine(report);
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
        tracks.rota.enter(track);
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
