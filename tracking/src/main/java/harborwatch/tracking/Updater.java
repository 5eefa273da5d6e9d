package harborwatch.tracking;

import static harborwatch.tracking.Numbers.square;

import harborwatch.model.Kind;
import harborwatch.model.Status;

/** Carries out the associator's decisions: applies a report to its track, or starts a track with it. */
final class Updater {

    private static final long CLOCK_LEAD_MS = 1_500;
    private static final double CREDIBLE_GAP_MS = 2_500;
    private static final double GAP_MEMORY = 0.9;
    private static final int MOST_TRACKS = 500_000;
    private static final double BIRTH_STILLNESS = 0.5;
    private static final double LEAST_BIRTH_STILLNESS = 0.01;
    private static final double STILL_SCALE = 2.5;
    private static final double MEASURED_STILLNESS = 0.95;
    private static final int SETTLED_HITS = 6;
    private static final double LEAST_CERTAINTY_TO_LEARN = 0.3;
    private static final long YOUTH_MS = 4_000;
    private static final long FREQUENT_MS = 1_200;
    private static final double OUTRUN_SQUARED = 6;
    private static final double FAR_OFF_SQUARED = 30;
    private static final double MISFIT_GAIN = 0.2;
    private static final double LARGEST_MISFIT = 4;
    private static final double SURPRISE_SQUARED = 4;
    private static final double WILD_SQUARED = 25;

    private final Tracks tracks;
    private final Sensors sensors;
    private final Changes changes;
    private final Edges edges;
    private final Lifecycle lifecycle;
    private final AwakeClock clock;
    private final Gate gate;
    private final FastStarter fastStarter = new FastStarter();
    private final Measurement place = new Measurement();
    private final Gaussian belief = new Gaussian();

    Updater(Tracks tracks, Sensors sensors, Changes changes, Edges edges, Lifecycle lifecycle, AwakeClock clock) {
        this.sensors = sensors;
        this.tracks = tracks;
        this.changes = changes;
        this.edges = edges;
        this.lifecycle = lifecycle;
        this.clock = clock;
        gate = new Gate(tracks);
    }

    /**
     * Applies a report, or forwards it if the track is a ghost.
     *
     * @param certainty the probability that the report is this track's; a doubtful one moves the track less
     * @param evidence what the report adds to the log odds that the track is real
     */
    void apply(Track track, Report report, double certainty, double evidence) {
        int intervalMs = report.hasIdentity() ? 0 : tracks.looks.recordHit(track, report);
        if (track.isGhost()) {
            edges.forward(report, track.ghostOf);
            return;
        }
        changes.apply(track, report);
        report.sensor.rhythm.learn(intervalMs);
        track.repeats += intervalMs > 0 && !track.wasEverLive ? 1 : 0;
        if (report.hasIdentity() && track.hits > 1) {
            tracks.radarCover.noteTransponder(tracks.looks.hasAny(track));
        }
        if (report.hasIdentity() && Identities.isEcho(track, report)) {
            return;
        }
        boolean timely = track.timeMs - report.timeMs < Trails.PAST_MS && !isPremature(track, report);
        if (timely) {
            filter(track, report, certainty);
            boolean surprising = gate.distanceSquared > SURPRISE_SQUARED;
            describe(track, report);
            if (track.hits < SETTLED_HITS
                    || surprising
                    || report.hasVelocity()
                    || clock.awakeMs() - track.heardAwakeMs > 3_000) {
                tracks.index.follow(track);
            }
            if (surprising && track.hits < 3 && !track.isLive()) {
                fastStarter.remember(report, track);
            }
            lifecycle.countHit(track);
        }
        Score.credit(
                track,
                evidence,
                !timely || (!track.isLive() && report.sensor.isLate(report.sensorTimeMs, clock.nowMs())));
    }

    /** A report from the future must not carry a track beyond the reach of the sensors that keep time. */
    private boolean isPremature(Track track, Report report) {
        long latestMs = clock.nowMs() + CLOCK_LEAD_MS;
        return report.timeMs > latestMs
                && track.timeMs <= latestMs
                && track.lastSensorKey != report.sensor.key
                && !(track.isOverdue(clock.awakeMs()) && (report.hasIdentity() || report.sensor.rhythm.isRegular()));
    }

    void start(Report report) {
        Track track = tracks.add();
        double speedMps = Motion.birthSpeedMps(report.kind, report.isAirborne());
        Measurement velocity = report.velocity;
        place(track, report, velocity.east, velocity.north, report.hasVelocity() ? velocity.ee : square(speedMps));
        describe(track, report);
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
            track.hits = 2;
            track.score = (float) guess.score();
            tracks.looks.recordHit(track, report);
            tracks.index.follow(track);
        }
    }

    private void place(Track track, Report report, double eastMps, double northMps, double velocityVariance) {
        track.timeMs = report.timeMs;
        track.latE7 = report.position.latE7;
        track.lonE7 = report.position.lonE7;
        track.birthMs = (int) report.timeMs;
        track.watchedSinceMs = track.birthMs;
        track.heardAwakeMs = clock.awakeMs();
        place.spread(report.error.ee, report.error.en, report.error.nn)
                .widenAlong(eastMps, northMps, report.timeVariance);
        boolean mayLieStill = !report.isAirborne() && square(eastMps) + square(northMps) < 2 * velocityVariance;
        belief.start(place, eastMps, northMps, velocityVariance);
        tracks.filters.start(
                track,
                belief,
                Filters.USUAL_AGILITY,
                !mayLieStill
                        ? 0
                        : report.hasVelocity()
                                ? MEASURED_STILLNESS
                                : Numbers.clamp(
                                        square(report.patch.stillShare) * STILL_SCALE,
                                        LEAST_BIRTH_STILLNESS,
                                        BIRTH_STILLNESS));
    }

    private void filter(Track track, Report report, double certainty) {
        Offset offset = gate.compare(track, report);
        if (track.isLive()
                && track.hits >= SETTLED_HITS
                && certainty > LEAST_CERTAINTY_TO_LEARN
                && gate.distanceSquared < WILD_SQUARED) {
            learn(track, report);
        }
        Measurement error = report.error;
        double doubt = report.hasIdentity() ? weighFix(track, report) : 1 / certainty;
        place.at(offset.east, offset.north)
                .spread(error.ee * doubt, error.en * doubt, error.nn * doubt)
                .widenAlong(track.eastMps, track.northMps, report.timeVariance);
        learnGap(track, report);
        tracks.trails.mark(track, report.timeMs);
        if (isOutrun(track, report)) {
            restartAtItsPace(track, report, offset);
        }
        tracks.filters.update(track, report.timeMs, place, report.velocity);
        // A track that lies still in the path of a convoy gets a plot on every look, but fits them badly.
        track.misfit += (float) (MISFIT_GAIN * (Math.min(gate.distanceSquared, 12) - track.misfit));
        if (track.misfit > LARGEST_MISFIT && tracks.filters.stillness(track) > 0.3) {
            track.misfit = 2;
            tracks.filters.loosen(track, Filters.LOOSE_M, Filters.LOOSE_MPS);
        }
    }

    /**
     * Returns by how much to widen a fix's error. One fix that is far off is doubted. After a second, or if there is
     * little to hold against it, the track is doubted instead.
     */
    private double weighFix(Track track, Report report) {
        boolean wasFarOff = track.lastFixWasFarOff;
        track.lastFixWasFarOff = gate.distanceSquared > FAR_OFF_SQUARED;
        if (!report.statesError && track.hits > 2) {
            report.sensor.learnFixError(gate.distanceSquared);
        }
        if (!track.lastFixWasFarOff) {
            return 1;
        }
        double seconds = Math.max(1, (report.timeMs - track.timeMs) * 1e-3);
        if (!wasFarOff && track.hits > 2 && seconds < Gate.LONG_SILENCE_S / 3) {
            return gate.distanceSquared;
        }
        double missM = Math.hypot(gate.residual.east, gate.residual.north);
        tracks.filters.loosen(track, 0, missM / seconds);
        return 1;
    }

    /** Frequent reports of a fast object are each close to the last, so a slow track takes them, and falls behind. */
    private boolean isOutrun(Track track, Report report) {
        return gate.distanceSquared > SURPRISE_SQUARED
                && track.spanMs() < YOUTH_MS
                && track.hits > 1
                && track.lastSensorKey == report.sensor.key
                && report.timeMs - track.timeMs < FREQUENT_MS
                && report.timeMs > track.timeMs
                && !report.hasVelocity();
    }

    private void restartAtItsPace(Track track, Report report, Offset toReport) {
        long birthMs = track.timeMs - track.spanMs();
        if (!tracks.trails.locate(track, birthMs, 0, belief)) {
            return;
        }
        double seconds = (report.timeMs - birthMs) * 1e-3;
        double eastMps = (toReport.east - belief.x) / seconds;
        double northMps = (toReport.north - belief.y) / seconds;
        double variance = (report.error.ee + report.error.nn) / square(seconds);
        if (square(eastMps - track.eastMps) + square(northMps - track.northMps)
                > OUTRUN_SQUARED * variance + square(Motion.FASTEST_VESSEL_MPS / 2)) {
            tracks.filters.start(
                    track, belief.start(report.error, eastMps, northMps, 4 * variance), Filters.USUAL_AGILITY, 0);
        }
    }

    /** One long gap, as after an outage, does not make a track a slow one, unless its sensor is slow. */
    private void learnGap(Track track, Report report) {
        Rhythm rhythm = report.sensor.rhythm;
        double credibleMs = Math.max(
                (track.isLive() ? 1.3 * track.usualGapMs : 0) + CREDIBLE_GAP_MS,
                rhythm.isRegular() ? rhythm.periodMs() : 0);
        double gapMs = (double) (clock.awakeMs() - track.heardAwakeMs);
        track.usualGapMs = (float)
                Math.max(GAP_MEMORY * track.usualGapMs, report.hasIdentity() ? gapMs : Math.min(gapMs, credibleMs));
    }

    private void learn(Track track, Report report) {
        Sensor sensor = report.sensor;
        sensor.residuals++;
        if (track.speedSquared() > 4 && track.lastSensorKey != sensor.key) {
            sensor.clockS.learn(gate.residual, -track.eastMps, -track.northMps);
        }
        if (report.hasIdentity() || track.speedMps() > Motion.FASTEST_VESSEL_MPS) {
            return;
        }
        report.errorModel().learn(report, gate.residual, track.lastSensorKey != sensor.key);
        report.patch.stillShare += (tracks.filters.stillness(track) - report.patch.stillShare) / 20;
        if (sensor.residuals % 16 == 0) {
            double rate = tracks.looks.plotsPerSecond(track, sensors);
            report.patch.plotsPerSecond += (rate - report.patch.plotsPerSecond) / 4;
            sensor.plotsPerSecond += (rate - sensor.plotsPerSecond) / 16;
        }
    }

    private void describe(Track track, Report report) {
        if (track.firstPatch == null && !report.hasIdentity()) {
            track.firstPatch = report.patch;
        }
        track.lastSensorKey = report.sensor.key;
        if (report.kind != Kind.UNKNOWN && (track.kind == Kind.UNKNOWN || report.hasIdentity())) {
            track.kind = report.kind;
        }
        if (!Float.isNaN(report.altM)) {
            track.altM = report.altM;
        }
        if (report.hasIdentity()) {
            Track loser = tracks.identities.hear(track, report);
            if (loser != null) {
                changes.touch(loser);
            }
        }
    }
}
