package harborwatch.tracking.association;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.estimation.Gaussian;
import harborwatch.tracking.estimation.Motion;
import harborwatch.tracking.evidence.Score;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Numbers;
import harborwatch.tracking.sensor.Report;
import org.jspecify.annotations.Nullable;

/**
 * Strays of any sensors that one object could have made, judged by their positions.
 *
 * @param before the same run without its last stray
 * @param belief a Kalman filter's, whose place is measured from the last stray
 * @param score the log odds against their lining up by chance
 */
record Run(@Nullable Run before, Stray last, Gaussian belief, int plots, double score) {
    private static final int PLOTS_TO_PROVE = 4;
    private static final int MOST_PLOTS = 16;
    /** A spent run must earn this back. On its old credit it would take any clutter within a turn's reach, and lead its track off. */
    private static final double SPENT_SCORE = Score.TO_SHOW - 4;

    /** Of its longest gap. A sooner repeat tests no course, and some course joins any two ships. */
    private static final double LEAST_REPEAT_SHARE = 0.05;

    private static final double SPEED_SPREAD_MPS = 400;

    /** Speeds are spread evenly over about this many e-folds. */
    private static final double SPEED_RANGE = 2.5;

    private static final double TURN_RATE = 0.02;
    private static final double LEAST_TURN_MPS2 = 0.3;
    private static final double HARDEST_TURN_MPS2 = 5;
    private static final double GATE_SQUARED = 14;
    private static final double STRAIGHT_SHARE = 0.02;
    private static final double EITHER_COST = Math.log(2);

    /** Of two strays, given the way from the first to the second. */
    static Run of(Stray first, Stray second, double east, double north) {
        var place = new Measurement();
        Gaussian belief = new Gaussian().start(first.error(place, 0, 0), 0, 0, square(SPEED_SPREAD_MPS));
        double seconds = second.secondsAfter(first);
        belief.take(seconds, 0, second.error(place, east, north));
        belief.x -= east;
        belief.y -= north;
        double area = 2 * Math.PI * SPEED_RANGE * (square(east) + square(north) + first.variance() + second.variance());
        return new Run(
                new Run(null, first, belief, 1, first.oddsAlone()),
                second,
                belief,
                2,
                second.oddsAfter(first) - Numbers.roughLog(area) + first.oddsAlone());
    }

    /** With one more stray, given the way to that; null if it does not fit. */
    @Nullable
    Run with(Stray next, double east, double north) {
        double seconds = next.secondsAfter(last);
        double noise = noise(seconds);
        Measurement place = next.error(new Measurement(), east, north).widenAlong(belief.u, belief.v, next.mistiming());
        Gaussian moved = belief.copy();
        double cost = moved.take(seconds, noise, place) + EITHER_COST;
        Gaussian straight = belief.copy();
        double straightCost = straight.take(seconds, STRAIGHT_SHARE * noise, place) + EITHER_COST;
        double straightShare = 1 / (1 + Math.exp(straightCost - cost));
        double misfit = moved.misfit();
        cost = Math.min(cost, straightCost) + Math.log(Math.max(straightShare, 1 - straightShare));
        moved.mix(moved, straight, straightShare);
        if (!(misfit < GATE_SQUARED) || plots == MOST_PLOTS) {
            return null;
        }
        moved.x -= east;
        moved.y -= north;
        return new Run(this, next, moved, plots + 1, score + next.oddsAfter(last) - cost);
    }

    /** A quick test of a miss, by a variance of both axes together. */
    static boolean fits(double missSquared, double variance) {
        return missSquared <= GATE_SQUARED * variance;
    }

    /** How far a turn takes an object off the line between where it is at two moments. */
    static double bendM(double speedMps, double seconds) {
        return turnMps2(speedMps) * square(seconds) / 4;
    }

    /** False if one more stray, given the way to that, is sure not to fit. */
    boolean mayReach(Stray next, double east, double north) {
        double seconds = next.secondsAfter(last);
        double variance = belief.xx
                + belief.yy
                + square(seconds) * (belief.uu + belief.vv)
                + 2 * seconds * (belief.xu + belief.yv)
                + noise(seconds) * seconds * square(seconds)
                + next.variance()
                + next.mistiming() * square(speedMps());
        return fits(
                square(east - belief.x - seconds * belief.u) + square(north - belief.y - seconds * belief.v), variance);
    }

    /** Several sensors' first plots of several ships can line up, so one must have seen it again. */
    boolean isProven() {
        return plots >= PLOTS_TO_PROVE && score >= Score.TO_SHOW && hasRepeat(LEAST_REPEAT_SHARE * longestGapMs());
    }

    private boolean hasRepeat(double afterMs) {
        for (Run run = before; run != null; run = run.before) {
            if (run.last.sensor == last.sensor && last.timeMs - run.last.timeMs > afterMs) {
                return true;
            }
        }
        return before != null && before.hasRepeat(afterMs);
    }

    /** One of a flight's plots may go to a ship by chance, but not many. */
    boolean isExplained(Report plot) {
        int explained = 0;
        for (Run run = this; run != null; run = run.before) {
            if (run.last.isSpentFor(plot)) {
                return true;
            }
            explained += run.last.isExplained(plot) ? 1 : 0;
        }
        return 3 * explained >= plots;
    }

    /** Spends all but its last stray, and returns what goes on from that. */
    Run spend() {
        for (Run run = before; run != null; run = run.before) {
            run.last.spentOn = last;
        }
        return new Run(null, last, belief, Math.min(plots, PLOTS_TO_PROVE), Math.min(score, SPENT_SCORE));
    }

    boolean surelyFlies() {
        return speedMps() > Motion.FASTEST_VESSEL_MPS + 2 * Math.sqrt(belief.uu + belief.vv);
    }

    double speedMps() {
        return Math.sqrt(square(belief.u) + square(belief.v));
    }

    /** The shortest time between two of its strays of the last one's sensor, or zero if it has no other. */
    int periodMs() {
        long shortestMs = 0;
        long laterMs = last.timeMs;
        for (Run run = before; run != null; run = run.before) {
            if (run.last.sensor == last.sensor) {
                long gapMs = laterMs - run.last.timeMs;
                shortestMs = shortestMs == 0 ? gapMs : Math.min(shortestMs, gapMs);
                laterMs = run.last.timeMs;
            }
        }
        return (int) shortestMs;
    }

    boolean isOfOneSensor() {
        return before == null || (before.last.sensor == last.sensor && before.isOfOneSensor());
    }

    long longestGapMs() {
        return before == null ? 0 : Math.max(last.timeMs - before.last.timeMs, before.longestGapMs());
    }

    /** The density of a white noise that moves it as far in some seconds as a turn does. */
    private double noise(double seconds) {
        double turningS = seconds + (before != null && plots == 2 ? last.secondsAfter(before.last) : 0);
        return square(turnMps2(speedMps())) * Math.max(turningS, 2);
    }

    private static double turnMps2(double speedMps) {
        return Numbers.clamp(TURN_RATE * speedMps, LEAST_TURN_MPS2, HARDEST_TURN_MPS2);
    }
}
