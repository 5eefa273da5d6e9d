package harborwatch.tracking;

import static harborwatch.tracking.Numbers.square;

import harborwatch.model.Kind;
import harborwatch.model.Status;

/** Starts a track with a report that fits none. */
final class Births {
    private static final int MOST_TRACKS = 500_000;
    private static final double MOST_STILLNESS = 0.42;
    private static final double LEAST_STILLNESS = 0.005;
    private static final double STILL_SCALE = 2.5;
    private static final double MEASURED_STILLNESS = 0.95;
    private static final double ANCHORAGE_STILLNESS = 0.9;
    private static final double BERTH_M = 10;
    private static final double BERTH_MPS = 0.22;
    private static final double BERTH_STILLNESS = 0.98;
    private static final double BERTH_SCORE = 3;

    private final Tracks tracks;
    private final Changes changes;
    private final Lifecycle lifecycle;
    private final Calibration calibration;
    private final FastStarter fastStarter;
    private final AwakeClock clock;
    private final Berths berths;
    private final Measurement place = new Measurement();
    private final Gaussian belief = new Gaussian();

    Births(
            Tracks tracks,
            Changes changes,
            Lifecycle lifecycle,
            Calibration calibration,
            FastStarter fastStarter,
            AwakeClock clock) {
        this.tracks = tracks;
        this.changes = changes;
        this.lifecycle = lifecycle;
        this.calibration = calibration;
        this.fastStarter = fastStarter;
        this.clock = clock;
        berths = new Berths(tracks);
    }

    void start(Report report, Contest contest) {
        calibration.learnFromStray(report);
        Track track = add(contest);
        double speedMps = Motion.birthSpeedMps(report.kind, report.isAirborne());
        Measurement velocity = report.velocity;
        place(track, report, velocity.east, velocity.north, report.hasVelocity() ? velocity.ee : square(speedMps));
        changes.describe(track, report);
        track.hits = 1;
        changes.apply(track, report);
        tracks.index.follow(track);
        if (report.isOvertaken() || tracks.size() > MOST_TRACKS) {
            changes.finish(track, Status.ENDED, 0);
            return;
        }

        lifecycle.welcome(track);
        if (!report.hasIdentity()) {
            tracks.looks.recordHit(track, report);
            guessAtFastObject(report, track);
        }
    }

    /** The plot's own track allows for a vessel's speed. If it lines up with earlier strays, a second one flies. */
    private void guessAtFastObject(Report report, Track slow) {
        if (report.hasVelocity() || report.kind == Kind.VESSEL || report.isAirborne()) {
            return;
        }
        FastStarter.Guess guess = fastStarter.offer(report, slow, clock);
        if (guess != null) {
            Track track = tracks.add();
            place(track, report, guess.eastMps(), guess.northMps(), guess.variance());
            keepAsGuess(track, report, 2, guess.score());
        }
    }

    /** Starts a guess in a gap of an anchorage, if a plot that has gone to a neighbour points to one. */
    void guessAtEmptyBerth(Report plot, Track winner, Contest contest) {
        Position berth = berths.find(plot, winner, contest);
        if (berth == null) {
            return;
        }
        Track track = add(contest);
        place(track, plot, 0, 0, 0);
        track.latE7 = berth.latE7;
        track.lonE7 = berth.lonE7;
        belief.start(place.spread(square(BERTH_M), 0, square(BERTH_M)), 0, 0, square(BERTH_MPS));
        tracks.filters.start(track, belief, Filters.USUAL_AGILITY, BERTH_STILLNESS);
        keepAsGuess(track, plot, 1, BERTH_SCORE);
    }

    private Track add(Contest contest) {
        Track track = tracks.add();
        track.anchorage = (float) contest.anchorage;
        track.crowding = (float) contest.crowding;
        return track;
    }

    private void keepAsGuess(Track track, Report plot, int hits, double score) {
        track.hits = hits;
        track.score = (float) score;
        tracks.looks.recordHit(track, plot);
        tracks.index.follow(track);
    }

    private void place(Track track, Report report, double eastMps, double northMps, double velocityVariance) {
        track.timeMs = report.timeMs;
        track.latE7 = report.position.latE7;
        track.lonE7 = report.position.lonE7;
        track.birthMs = (int) report.timeMs;
        track.watchedSinceMs = track.birthMs;
        track.heardAwakeMs = clock.awakeMs();
        track.countedAwakeMs = clock.awakeMs();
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
