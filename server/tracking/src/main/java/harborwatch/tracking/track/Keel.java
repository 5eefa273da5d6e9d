package harborwatch.tracking.track;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.model.Outline;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Numbers;

/**
 * Where a hull's ends and its middle are likely to lie, before any scan has shown them. Densities are for a square metre.
 *
 * @param east with {@code north}, the way that the bow most likely points
 * @param variance of that way, in square radians
 * @param anyWay the chance that the hull points any other way, as one does that lags a turn
 */
public record Keel(double east, double north, double variance, double anyWay, int outline) {
    /** The share of ships whose hulls a scan can split. */
    static final double LONG_SHARE = 0.05;

    private static final double HEADING_RAD = 0.08;
    private static final double COURSE_RAD = 0.17;
    private static final double OFF_HEADING = 0.02;
    private static final double OFF_COURSE = 0.15;
    private static final double STEERAGE_MPS = 1;

    /** Ends that scans have shown may lie this many variances off the keel. */
    private static final double ALLOWANCE = 10;

    private static final double SHORTEST_SPAN_M = 60;
    private static final double LONGEST_SPAN_M = 270;
    private static final double SHORTEST_SPLIT_M = 75;

    // How far apart a hull's end plots lie, as shares of its length.
    private static final double LEAST_SPAN = 0.45;
    private static final double MOST_SPAN = 0.85;

    // How far an antenna lies from the middle: of a short hull, of a long one, and from where its ship says.
    private static final double SHORT_ANTENNA_M = 13;
    private static final double LONG_ANTENNA_M = 85;
    private static final double STATED_ANTENNA_M = 6;

    public static Keel of(Track ship) {
        return of(ship, ship.eastMps, ship.northMps, ship.errMps);
    }

    /** For a ship that is taken to have another velocity than its track has. */
    public static Keel of(Track ship, double eastMps, double northMps, double errMps) {
        int headingDeg = ship.headingDeg();
        if (headingDeg >= 0) {
            return new Keel(
                    Numbers.sineOfDegrees(headingDeg),
                    Numbers.cosineOfDegrees(headingDeg),
                    square(HEADING_RAD),
                    OFF_HEADING,
                    ship.outline);
        }
        double speedMps = Math.sqrt(square(eastMps) + square(northMps));
        if (speedMps < STEERAGE_MPS + errMps) {
            return new Keel(0, 1, 1, 1, ship.outline);
        }
        return new Keel(
                eastMps / speedMps,
                northMps / speedMps,
                square(COURSE_RAD) + square(errMps / speedMps),
                OFF_COURSE,
                ship.outline);
    }

    public boolean isKnown() {
        return anyWay < 1;
    }

    /** The chance that scans can split the hull. */
    public double longShare() {
        int lengthM = Outline.lengthM(outline);
        return lengthM == 0 ? LONG_SHARE : lengthM > SHORTEST_SPLIT_M ? 0.9 : 0;
    }

    /** From 1 for a way along the keel, down to nearly 0 for one across it, as between boats abreast. */
    double allows(double eastM, double northM) {
        double sineSquared = square(eastM * north - northM * east) / (square(eastM) + square(northM) + 1e-3);
        double least = square(anyWay);
        return least + (1 - least) * Numbers.roughExp(-sineSquared / (ALLOWANCE * variance));
    }

    double nearestSpanM(double apartM) {
        int lengthM = Outline.lengthM(outline);
        return lengthM == 0
                ? Numbers.clamp(apartM, SHORTEST_SPAN_M, LONGEST_SPAN_M)
                : Numbers.clamp(apartM, LEAST_SPAN * lengthM, MOST_SPAN * lengthM);
    }

    /** The density of the way between two plots, in either order, if they are the ends of the hull. */
    double ofSpan(Measurement span) {
        double leastM = nearestSpanM(0);
        double mostM = nearestSpanM(Double.MAX_VALUE);
        return around(span, (aheadM, error) -> {
            double nearestM = Numbers.clamp(Math.abs(aheadM), leastM, mostM);
            double sigmaM = Math.sqrt(error);
            // Short hulls are commoner, and errors spread the range at both ends.
            double total = Numbers.roughLog(mostM / leastM) + sigmaM / leastM + sigmaM / mostM;
            return Numbers.roughExp(-square(Math.abs(aheadM) - nearestM) / (2 * error)) / (nearestM * total);
        });
    }

    /** The density of the way from the ship's antenna to the middle of its hull, which is long with some chance. */
    public double ofMiddle(Measurement way, double longShare) {
        int lengthM = Outline.lengthM(outline);
        if (lengthM == 0) {
            return around(
                    way,
                    (aheadM, error) -> (1 - longShare) * normal(aheadM, error + square(SHORT_ANTENNA_M))
                            + longShare * normal(aheadM, error + square(LONG_ANTENNA_M)));
        }
        double slackM = STATED_ANTENNA_M + lengthM * (Outline.placesAntenna(outline) ? 0.04 : 0.3);
        return around(way, (aheadM, error) -> normal(aheadM - Outline.centreAheadM(outline), error + square(slackM)));
    }

    /** A density along the keel, for a place that is known to within a variance. */
    private interface Profile {
        double at(double aheadM, double variance);
    }

    /** Spreads a density along the keel over the ways that the keel may point. */
    private double around(Measurement way, Profile profile) {
        double aheadM = way.east * east + way.north * north;
        double abeamM = way.east * north - way.north * east;
        double inLine = !isKnown()
                ? 0
                : profile.at(aheadM, way.varianceAlong(east, north))
                        * normal(abeamM, way.varianceAlong(north, -east) + variance * square(aheadM));
        double lengthM = Math.max(way.length(), 1e-3);
        double radial = Math.max(1, way.varianceAlong(way.east / lengthM, way.north / lengthM));
        double circleM = 2 * Math.sqrt(square(Math.PI * lengthM) + 2 * Math.PI * Math.max(1, way.ee + way.nn - radial));
        return (1 - anyWay) * inLine + anyWay * (profile.at(lengthM, radial) + profile.at(-lengthM, radial)) / circleM;
    }

    private static double normal(double value, double variance) {
        return Numbers.roughExp(-square(value) / (2 * variance)) / Math.sqrt(2 * Math.PI * variance);
    }
}
