package harborwatch.tracking.geometry;

/** A vector along east and north, with its covariance. Reused, to save garbage. */
public final class Measurement {
    public double east;
    public double north;
    public double ee;
    public double en;
    public double nn;

    public Measurement at(double eastward, double northward) {
        east = eastward;
        north = northward;
        return this;
    }

    public Measurement spread(double eastVariance, double covariance, double northVariance) {
        ee = eastVariance;
        en = covariance;
        nn = northVariance;
        return this;
    }

    /** Adds variance along a vector, in proportion to its squared length. */
    public Measurement widenAlong(double eastward, double northward, double factor) {
        return spread(
                ee + factor * eastward * eastward,
                en + factor * eastward * northward,
                nn + factor * northward * northward);
    }

    /** Becomes the way from one uncertain place to another. */
    public Measurement from(Measurement one, Measurement other) {
        return at(other.east - one.east, other.north - one.north)
                .spread(one.ee + other.ee, one.en + other.en, one.nn + other.nn);
    }

    /** Becomes the place halfway between two. */
    public Measurement between(Measurement one, Measurement other) {
        return at((one.east + other.east) / 2, (one.north + other.north) / 2)
                .spread((one.ee + other.ee) / 4, (one.en + other.en) / 4, (one.nn + other.nn) / 4);
    }

    /** For a unit vector. */
    public double varianceAlong(double eastward, double northward) {
        return ee * eastward * eastward + 2 * en * eastward * northward + nn * northward * northward;
    }

    /** The density of the vector, if its mean is zero. */
    public double density() {
        return Numbers.roughExp(-distanceSquared() / 2) / (2 * Math.PI * Math.sqrt(determinant()));
    }

    public double length() {
        return Math.sqrt(east * east + north * north);
    }

    public double determinant() {
        return ee * nn - en * en;
    }

    /** The product of two vectors, weighted by the inverse of the covariance. */
    public double weigh(double firstEast, double firstNorth, double secondEast, double secondNorth) {
        return (firstEast * (nn * secondEast - en * secondNorth) + firstNorth * (ee * secondNorth - en * secondEast))
                / determinant();
    }

    /** The squared Mahalanobis distance from zero. */
    public double distanceSquared() {
        return weigh(east, north, east, north);
    }

    /** The negative logarithm of the density at a squared distance. */
    public double cost(double distanceSquared) {
        return cost(distanceSquared, determinant());
    }

    public static double cost(double distanceSquared, double determinant) {
        return (distanceSquared + Numbers.roughLog(determinant)) / 2 + 1.8379;
    }
}
