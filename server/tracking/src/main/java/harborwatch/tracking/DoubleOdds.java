package harborwatch.tracking;

import static harborwatch.tracking.Numbers.roughLog;

/**
 * The odds that a ship's track is a second one on a neighbour's object. It can be that in four ways, and each has a
 * logistic model, fitted to simulated traffic:
 *
 * <ul>
 *   <li><i>wedged</i>: it sits between the ships of an anchorage, and gets fewer plots than their tracks;
 *   <li><i>spare</i>: it lives on plots that its rival could have had, and looks seldom see both;
 *   <li><i>adrift</i>: the two are known so vaguely that nobody can say which shows which object;
 *   <li><i>deserted</i>: its ship has left its berth, and it lives on the neighbours' plots.
 * </ul>
 */
final class DoubleOdds {
    // The log odds of a track for which every sign is zero.
    private static final double WEDGED = -14.43;
    private static final double SPARE = -3.45;
    private static final double ADRIFT = -3.7;
    private static final double DESERTED = -12.7;
    private static final int COURSE_MS = 12_000;

    private final Tracks tracks;
    private final AwakeClock clock;
    private final Gaussian earlier = new Gaussian();
    private double wedged;
    private double spare;
    private double adrift;
    private double deserted;

    DoubleOdds(Tracks tracks, AwakeClock clock) {
        this.tracks = tracks;
        this.clock = clock;
    }

    double of(Track track, double vagueM, Track rival, Neighbourhood neighbourhood, Looks.Overlap looks) {
        wedged = WEDGED;
        spare = SPARE;
        adrift = ADRIFT;
        deserted = DESERTED;
        weighItsPlace(track, neighbourhood);
        weighItsPlots(track, neighbourhood, looks);
        weighItsMotion(track, vagueM, neighbourhood);
        weighItsRival(track, rival, neighbourhood.toRival);
        return Math.exp(wedged) + Math.exp(spare) + Math.exp(adrift) + Math.exp(deserted);
    }

    private void weighItsPlace(Track track, Neighbourhood neighbourhood) {
        weigh(logShare(neighbourhood.gapM, 50, 15, 300), -3.75, -2.73, -3.54, 1.23);
        weigh(logShare(track.nearestM, 50, 15, 300), -0.96, -0.85, 0.31, 1.96);
        weigh(logShare(neighbourhood.secondGapM, 50, 15, 150), -6.64, -0.73, -0.79, 0.78);
        weigh(logShare(neighbourhood.crowd, 1, 0, 20), 1.25, -2.62, -0.46, -0.08);
        weigh(Math.min(neighbourhood.contenders, 4), -0.29, -2.82, -1.74, 0.88);
        weigh(track.isMoored() ? 1 : 0, -0.94, 0.15, 0.18, 5.71);
        weigh(track.mooring != null && track.isMoored() ? track.mooring.absence : 0, 0.37, -0.18, -0.63, 0.76);
    }

    private void weighItsPlots(Track track, Neighbourhood neighbourhood, Looks.Overlap looks) {
        double plots = Pace.recentPlots(track, clock.awakeMs());
        weigh((looks.both() + 1) / (looks.either() + 1.3) - 0.75, -0.72, -7.5, -0.08, -1.52);
        weigh(logShare(plots, 8, 0, 40), 0.29, -1.94, -1.51, -0.71);
        weigh(logShare(plots, neighbourhood.plots, 0, Double.MAX_VALUE), -4.93, -3.15, -0.06, -3.06);
        weigh(logShare(neighbourhood.plots, 8, 0, 30), 0.27, -0.67, 0.43, -0.69);
        weigh(logShare((clock.nowMs() - track.timeMs) * 1e-3, 1, 0, 20), 0.26, 0.87, 1.73, 0.96);
        weigh(track.score - 15, -0.11, -0.28, -0.21, 0.14);
        weigh(track.certainty - 0.8, -5.68, -11.07, -1, 2.17);
        weigh(track.evidence - 3, -0.77, -0.92, -0.14, -0.45);
        weigh(track.evidence - neighbourhood.evidence, -0.15, -0.64, -0.07, -1.65);
        weigh(track.lastingEvidence - 3, -0.51, 0.41, 0.31, -0.31);
        weigh(track.misfit - 2, 0.18, 1.14, -0.18, -0.26);
        weigh(neighbourhood.misfit - 2, -0.53, 2.31, 0.7, -0.33);
    }

    private void weighItsMotion(Track track, double vagueM, Neighbourhood neighbourhood) {
        double stillness = tracks.filters.stillness(track);
        weigh(logShare(vagueM, 25, 0, 150), -0.17, 0.91, 2.17, 0.05);
        weigh(logShare(track.errM, 10, 0, 25), -0.23, 3.25, 3.09, 0.34);
        weigh(roughLog(track.errM / neighbourhood.errM), 2.36, -0.07, -2.01, -5.63);
        weigh(logShare(track.errMps, 1, 0, 8), -2.18, -1.62, -0.64, 0.14);
        weigh(stillness, -0.08, 0.78, -2.21, -0.3);
        weigh(stillness * (1 - (track.patch == null ? 0.4 : track.patch.stillShare)), -0.06, -0.95, 7.24, 0.9);
        weigh(logShare(offCourseM(track), 5, 0, 60), 0.44, 0.5, 0.63, 0.27);
        weigh(logShare(track.spanMs() * 1e-3, 30, 0, 60), -0.6, -0.35, -1.18, -0.03);
    }

    private void weighItsRival(Track track, Track rival, Offset toRival) {
        double closingMps =
                (toRival.east * (track.eastMps - rival.eastMps) + toRival.north * (track.northMps - rival.northMps))
                        / (1 + toRival.length());
        weigh(Numbers.clamp(closingMps, -8, 8), -0.17, -0.15, -0.19, 0.07);
        weigh(rival.isGhost() ? 0 : rival.evidence - 3, -0.49, -0.43, -0.12, -0.14);
        weigh(tracks.filters.agility(rival) - 0.5, 2.99, 2.12, 2.45, 0.02);
        weigh(tracks.filters.stillness(rival), -0.11, -2.21, -1.97, -0.62);
        weigh(logShare(rival.spanMs() * 1e-3, 30, 0, 60), -0.21, -0.7, 0.38, -0.26);
    }

    /** How far its trail lies from its present course, run backwards. */
    private double offCourseM(Track track) {
        double seconds = COURSE_MS * 1e-3;
        return tracks.trails.locate(track, track.timeMs - COURSE_MS, 0, earlier)
                ? Math.hypot(earlier.x + seconds * track.eastMps, earlier.y + seconds * track.northMps)
                : 0;
    }

    private void weigh(
            double sign, double wedgedWeight, double spareWeight, double adriftWeight, double desertedWeight) {
        wedged += wedgedWeight * sign;
        spare += spareWeight * sign;
        adrift += adriftWeight * sign;
        deserted += desertedWeight * sign;
    }

    /** Beyond the range that the weights were fitted on, a value counts as the end of that range. */
    private static double logShare(double value, double usual, double least, double most) {
        return roughLog((1 + Numbers.clamp(value, least, most)) / (1 + usual));
    }
}
