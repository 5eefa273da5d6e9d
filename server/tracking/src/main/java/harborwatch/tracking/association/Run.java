package harborwatch.tracking.association;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.geometry.Numbers;

/**
 * Stray plots of one sensor that one object could have made, judged by their positions alone. It is a Kalman filter
 * with round errors, whose place is measured from the newest of them.
 *
 * @param score the log odds against their lining up by chance
 */
record Run(
        int plots,
        double score,
        double periodS,
        double east,
        double north,
        double eastMps,
        double northMps,
        double placeVariance,
        double covariance,
        double velocityVariance) {
    private static final int PLOTS_TO_PROVE = 4;
    private static final double SCORE_TO_PROVE = 9;
    private static final double TURN_RATE = 0.025;
    private static final double LEAST_TURN_MPS2 = 0.3;
    private static final double HARDEST_TURN_MPS2 = 5;
    private static final double GATE_SQUARED = 14;

    /** Of two plots, given the way from the first to the second. */
    static Run of(double east, double north, double seconds, double firstVariance, double variance) {
        double velocityVariance = (firstVariance + variance) / square(seconds);
        return new Run(
                2, 0, seconds, 0, 0, east / seconds, north / seconds, variance, variance / seconds, velocityVariance);
    }

    boolean isProven() {
        return plots >= PLOTS_TO_PROVE && score >= SCORE_TO_PROVE;
    }

    /** The score that it would have with one more plot, given the way to that; negative if the plot does not fit. */
    double scoreWith(double toEast, double toNorth, double seconds, double variance, double chancePerM2) {
        double spread = placeVarianceAfter(seconds) + variance;
        double squared =
                (square(toEast - east - eastMps * seconds) + square(toNorth - north - northMps * seconds)) / spread;
        return squared < GATE_SQUARED ? score - squared / 2 - Numbers.roughLog(2 * Math.PI * spread * chancePerM2) : -1;
    }

    Run with(double toEast, double toNorth, double seconds, double variance, double newScore) {
        double turn = square(turnMps2() * seconds);
        double place = placeVarianceAfter(seconds);
        double shared = covariance + seconds * (velocityVariance + turn / 2);
        double spread = place + variance;
        double missEast = (toEast - east - eastMps * seconds) / spread;
        double missNorth = (toNorth - north - northMps * seconds) / spread;
        return new Run(
                plots + 1,
                newScore,
                Math.min(periodS, seconds),
                -variance * missEast,
                -variance * missNorth,
                eastMps + shared * missEast,
                northMps + shared * missNorth,
                place * variance / spread,
                shared * variance / spread,
                velocityVariance + turn - shared * shared / spread);
    }

    /** With what a turn may have added since the middle of the last leg. */
    double velocityDoubt() {
        return velocityVariance + square(turnMps2() * periodS / 2);
    }

    private double placeVarianceAfter(double seconds) {
        return placeVariance
                + seconds * (2 * covariance + seconds * velocityVariance)
                + square(turnMps2() * seconds * (seconds + (plots == 2 ? periodS : 0)) / 2);
    }

    private double turnMps2() {
        return Numbers.clamp(
                TURN_RATE * Math.sqrt(square(eastMps) + square(northMps)), LEAST_TURN_MPS2, HARDEST_TURN_MPS2);
    }
}
