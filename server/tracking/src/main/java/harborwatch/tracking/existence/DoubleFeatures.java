package harborwatch.tracking.existence;

import static harborwatch.tracking.geometry.Numbers.roughLog;

import harborwatch.tracking.estimation.Gaussian;
import harborwatch.tracking.evidence.Detections;
import harborwatch.tracking.evidence.Pace;
import harborwatch.tracking.existence.DoubleOdds.Feature;
import harborwatch.tracking.geometry.Numbers;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Track;

/** Measures what {@link DoubleOdds} judges a track by. Each feature is about zero for an ordinary track. */
final class DoubleFeatures {
    private static final int COURSE_MS = 12_000;

    private final Tracks tracks;
    private final AwakeClock clock;
    private final Gaussian earlier = new Gaussian();
    private final double[] values = new double[Feature.values().length];

    DoubleFeatures(Tracks tracks) {
        this.tracks = tracks;
        clock = tracks.clock;
    }

    /** Valid until the next call. */
    double[] of(Track track, double vagueM, Track rival, Neighbourhood neighbourhood, Detections.Overlap overlap) {
        set(Feature.CONSTANT, 1);
        measureItsPlace(track, neighbourhood);
        measureItsPlots(track, neighbourhood, overlap);
        measureItsMotion(track, vagueM, neighbourhood);
        measureItsRival(track, rival, neighbourhood.toRival);
        return values;
    }

    private void measureItsPlace(Track track, Neighbourhood neighbourhood) {
        set(Feature.GAP, logShare(neighbourhood.gapM, 50, 15, 300));
        set(Feature.CLOSEST_PASS, logShare(track.doubts.nearestM, 50, 15, 300));
        set(Feature.SECOND_GAP, logShare(neighbourhood.secondGapM, 50, 15, 150));
        set(Feature.CROWD, logShare(neighbourhood.crowd, 1, 0, 20));
        set(Feature.CONTENDERS, Math.min(neighbourhood.contenders, 4));
        set(Feature.MOORED, track.isMoored() ? 1 : 0);
        set(Feature.ABSENCE, track.mooring != null && track.isMoored() ? track.mooring.absence : 0);
    }

    private void measureItsPlots(Track track, Neighbourhood neighbourhood, Detections.Overlap overlap) {
        double plots = Pace.recentPlots(track, clock.awakeMs());
        set(Feature.SEEN_TOGETHER, (overlap.both() + 1) / (overlap.either() + 1.3) - 0.75);
        set(Feature.PLOTS, logShare(plots, 8, 0, 40));
        set(Feature.PLOTS_AGAINST_NEIGHBOURS, logShare(plots, neighbourhood.plots, 0, Double.MAX_VALUE));
        set(Feature.NEIGHBOURS_PLOTS, logShare(neighbourhood.plots, 8, 0, 30));
        set(Feature.SILENCE, logShare((clock.nowMs() - track.timeMs) * 1e-3, 1, 0, 20));
        set(Feature.SCORE, track.score - 15);
        set(Feature.CERTAINTY, track.certainty - 0.8);
        set(Feature.EVIDENCE, track.evidence - 3);
        set(Feature.EVIDENCE_AGAINST_NEIGHBOURS, track.evidence - neighbourhood.evidence);
        set(Feature.LASTING_EVIDENCE, track.lastingEvidence - 3);
        set(Feature.MISFIT, track.misfit.mean() - 2);
        set(Feature.NEIGHBOURS_MISFIT, neighbourhood.misfit - 2);
    }

    private void measureItsMotion(Track track, double vagueM, Neighbourhood neighbourhood) {
        double stillness = tracks.filters.stillness(track);
        set(Feature.VAGUENESS, logShare(vagueM, 25, 0, 150));
        set(Feature.ERROR, logShare(track.errM, 10, 0, 25));
        set(Feature.ERROR_AGAINST_NEIGHBOURS, roughLog(track.errM / neighbourhood.errM));
        set(Feature.SPEED_ERROR, logShare(track.errMps, 1, 0, 8));
        set(Feature.STILLNESS, stillness);
        set(Feature.STILL_AMONG_MOVERS, stillness * (1 - (track.patch == null ? 0.4 : track.patch.stillShare)));
        set(Feature.OFF_COURSE, logShare(offCourseM(track), 5, 0, 60));
        set(Feature.AGE, logShare(track.spanMs() * 1e-3, 30, 0, 60));
    }

    private void measureItsRival(Track track, Track rival, Offset toRival) {
        double closingMps =
                (toRival.east * (track.eastMps - rival.eastMps) + toRival.north * (track.northMps - rival.northMps))
                        / (1 + toRival.length());
        set(Feature.CLOSING_SPEED, Numbers.clamp(closingMps, -8, 8));
        set(Feature.RIVALS_EVIDENCE, rival.isGhost() ? 0 : rival.evidence - 3);
        set(Feature.RIVALS_AGILITY, tracks.filters.agility(rival) - 0.5);
        set(Feature.RIVALS_STILLNESS, tracks.filters.stillness(rival));
        set(Feature.RIVALS_AGE, logShare(rival.spanMs() * 1e-3, 30, 0, 60));
    }

    /** How far its trail lies from its present course, run backwards. */
    private double offCourseM(Track track) {
        double seconds = COURSE_MS * 1e-3;
        return tracks.trails.locate(track, track.timeMs - COURSE_MS, 0, earlier)
                ? Math.hypot(earlier.x + seconds * track.eastMps, earlier.y + seconds * track.northMps)
                : 0;
    }

    private void set(Feature feature, double value) {
        values[feature.ordinal()] = value;
    }

    /** Beyond the range that the weights were fitted on, a value counts as the end of that range. */
    private static double logShare(double value, double usual, double least, double most) {
        return roughLog((1 + Numbers.clamp(value, least, most)) / (1 + usual));
    }
}
