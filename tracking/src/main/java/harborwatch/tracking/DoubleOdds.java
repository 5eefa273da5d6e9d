package harborwatch.tracking;

import static harborwatch.tracking.Numbers.roughLog;

/**
 * The odds that a ship's track is a second one on a neighbour's object. It can be that in three ways, and each has a
 * logistic model, fitted to simulated traffic:
 *
 * <ul>
 *   <li><i>wedged</i>: it sits between the ships of an anchorage, and gets fewer plots than their tracks;
 *   <li><i>spare</i>: it lives on plots that its rival could have had, and looks seldom see both;
 *   <li><i>adrift</i>: the two are known so vaguely that nobody can say which shows which object.
 * </ul>
 */
final class DoubleOdds {
    // The log odds of a track for which every sign is zero.
    private static final double WEDGED = -13.83;
    private static final double SPARE = -3.01;
    private static final double ADRIFT = -2.34;
    private static final int COURSE_MS = 12_000;

    private final Tracks tracks;
    private final AwakeClock clock;
    private final Gaussian earlier = new Gaussian();
    private double wedged;
    private double spare;
    private double adrift;

    DoubleOdds(Tracks tracks, AwakeClock clock) {
        this.tracks = tracks;
        this.clock = clock;
    }

    double of(Track track, double vagueM, Track rival, Company company, Looks.Overlap looks) {
        wedged = WEDGED;
        spare = SPARE;
        adrift = ADRIFT;
        weighItsPlace(track, company);
        weighItsPlots(track, company, looks);
        weighItsMotion(track, vagueM, company);
        weighItsRival(track, rival, company.toRival);
        return Math.exp(wedged) + Math.exp(spare) + Math.exp(adrift);
    }

    private void weighItsPlace(Track track, Company company) {
        weigh(logShare(company.gapM, 50, 15, 300), -2.73, -1.48, -1.72);
        weigh(logShare(track.nearestM, 50, 15, 300), -1.44, -1.68, -0.69);
        weigh(logShare(company.secondGapM, 50, 15, 150), -4.38, -0.35, -0.63);
        weigh(logShare(company.crowd, 1, 0, 20), 1.23, -1.88, -0.85);
        weigh(Math.min(company.contenders, 4), -0.51, -0.55, -1.13);
        weigh(track.anchorage, 1.55, -3.44, -1.95);
    }

    private void weighItsPlots(Track track, Company company, Looks.Overlap looks) {
        double plots = Pace.recentPlots(track, clock.awakeMs());
        weigh((looks.both() + 1) / (looks.either() + 1.3) - 0.75, -4.34, -7.85, 0.36);
        weigh(logShare(looks.either(), 8, 0, 30), -0.45, 1.27, 0.74);
        weigh(logShare(plots, 8, 0, 40), 0.62, -1.81, -2.21);
        weigh(logShare(plots, company.plots, 0, Double.MAX_VALUE), -4.82, -1.85, -0.3);
        weigh(track.certainty - 0.8, -2.65, -1.86, -3.17);
        weigh(track.evidence - 3, -0.3, -0.58, -0.13);
        weigh(track.evidence - company.evidence, -1.15, -0.61, -0.13);
        weigh(track.lastingEvidence - 3, -0.82, 0.27, 0.2);
        weigh(company.misfit - 2, 1.67, 1.59, 0.41);
    }

    private void weighItsMotion(Track track, double vagueM, Company company) {
        weigh(logShare(vagueM, 25, 0, 150), -0.29, 0.26, 1.97);
        weigh(logShare(track.errM, 10, 0, 25), -0.19, 1.97, 1.68);
        weigh(roughLog(track.errM / company.errM), 1.3, -1.63, -1.58);
        weigh(logShare(track.errMps, 1, 0, 8), -2.43, -0.36, -0.65);
        weigh(tracks.filters.agility(track) - 0.5, -0.43, 1.67, 1.96);
        weigh(logShare(offCourseM(track), 5, 0, 60), 0.13, 0.25, 0.32);
        weigh(logShare(track.spanMs() * 1e-3, 30, 0, 60), -0.02, -0.26, -1.22);
    }

    private void weighItsRival(Track track, Track rival, Offset toRival) {
        double closingMps =
                (toRival.east * (track.eastMps - rival.eastMps) + toRival.north * (track.northMps - rival.northMps))
                        / (1 + toRival.length());
        weigh(Numbers.clamp(closingMps, -8, 8), -0.06, -0.07, -0.07);
        weigh(rival.isGhost() ? 0 : rival.evidence - 3, -0.34, -0.5, -0.12);
        weigh(tracks.filters.agility(rival) - 0.5, 1.11, 1.58, 1.57);
        weigh(logShare(rival.spanMs() * 1e-3, 30, 0, 60), -0.45, -0.19, 1.09);
    }

    /** How far its trail lies from its present course, run backwards. */
    private double offCourseM(Track track) {
        double seconds = COURSE_MS * 1e-3;
        return tracks.trails.locate(track, track.timeMs - COURSE_MS, 0, earlier)
                ? Math.hypot(earlier.x + seconds * track.eastMps, earlier.y + seconds * track.northMps)
                : 0;
    }

    private void weigh(double sign, double wedgedWeight, double spareWeight, double adriftWeight) {
        wedged += wedgedWeight * sign;
        spare += spareWeight * sign;
        adrift += adriftWeight * sign;
    }

    /** Beyond the range that the weights were fitted on, a value counts as the end of that range. */
    private static double logShare(double value, double usual, double least, double most) {
        return roughLog((1 + Numbers.clamp(value, least, most)) / (1 + usual));
    }
}
