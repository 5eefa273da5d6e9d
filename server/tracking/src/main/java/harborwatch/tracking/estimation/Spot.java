package harborwatch.tracking.estimation;

import harborwatch.tracking.geometry.Measurement;

/** The belief that an object lies still: a {@link Gaussian} with no velocity, at a fifth of the work. Reused. */
public final class Spot {
    /** It is stored as the start of a {@link Gaussian} is, so it can be loaded from one. */
    public static final int FLOATS = 7;

    private static final double VELOCITY_VARIANCE = 0.01;

    double x;
    double y;
    double xx;
    double xy;
    double yy;
    /** As in {@link Gaussian}. */
    public double distanceSquared;

    public double determinant;

    public Spot load(float[] from, int at) {
        x = from[at];
        y = from[at + 1];
        xx = from[at + 4];
        xy = from[at + 5];
        yy = from[at + 6];
        return this;
    }

    /** Stores it as measured from a new origin. */
    public void store(float[] to, int at, double east, double north) {
        to[at] = (float) (x - east);
        to[at + 1] = (float) (y - north);
        to[at + 4] = (float) xx;
        to[at + 5] = (float) xy;
        to[at + 6] = (float) yy;
    }

    public Gaussian expand(Gaussian into) {
        into.x = x;
        into.y = y;
        into.xx = xx;
        into.xy = xy;
        into.yy = yy;
        return into.halt(VELOCITY_VARIANCE, 0);
    }

    /** Lets the position drift by a variance. */
    public Spot drift(double variance) {
        xx += variance;
        yy += variance;
        return this;
    }

    /** Becomes the mixture of itself and another. */
    public void mixIn(Spot other, double weight) {
        double dx = other.x - x;
        double dy = other.y - y;
        double spread = weight * (1 - weight);
        x += weight * dx;
        y += weight * dy;
        xx += weight * (other.xx - xx) + spread * dx * dx;
        xy += weight * (other.xy - xy) + spread * dx * dy;
        yy += weight * (other.yy - yy) + spread * dy * dy;
    }

    /** Takes in a position. A velocity, if its variance is positive, only says how likely the belief is. */
    public void update(Measurement place, Measurement velocity) {
        double see = xx + place.ee;
        double sen = xy + place.en;
        double snn = yy + place.nn;
        determinant = see * snn - sen * sen;
        double scale = 1 / determinant;
        double xe = (xx * snn - xy * sen) * scale;
        double xn = (xy * see - xx * sen) * scale;
        double ye = (xy * snn - yy * sen) * scale;
        double yn = (yy * see - xy * sen) * scale;
        double east = place.east - x;
        double north = place.north - y;
        distanceSquared = (east * (east * snn - 2 * north * sen) + north * north * see) * scale;
        x += xe * east + xn * north;
        y += ye * east + yn * north;
        double covariance = xy;
        xy -= xe * covariance + xn * yy;
        xx -= xe * xx + xn * covariance;
        yy -= ye * covariance + yn * yy;
        if (velocity.ee > 0) {
            double variance = velocity.ee + VELOCITY_VARIANCE;
            distanceSquared += (velocity.east * velocity.east + velocity.north * velocity.north) / variance;
            determinant *= variance * variance;
        }
    }

    public boolean isSound() {
        return xx > 0 && determinant > 0 && xx * yy > xy * xy;
    }
}
