package harborwatch.tracking.estimation;

import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Numbers;

/**
 * A Kalman filter's belief about position (x east, y north) and velocity (u east, v north), under constant
 * velocity with white-noise acceleration. Two-letter fields are covariances. The equations are in Bar-Shalom, Li and
 * Kirubarajan, Estimation with Applications to Tracking and Navigation, 2001, sections 5.2 and 6.2.2. Reused, to save
 * garbage.
 */
public final class Gaussian {
    public static final int FLOATS = 14;
    /** A division takes four times as long as a multiplication, and the compiler may not swap them. */
    public static final double THIRD = 1.0 / 3;

    public double x;
    public double y;
    public double u;
    public double v;
    public double xx;
    public double xy;
    public double yy;
    public double xu;
    public double xv;
    public double yu;
    public double yv;
    public double uu;
    public double uv;
    public double vv;

    /** Of the measurements since the last prediction: their squared distance, and their covariance's determinant. */
    public double distanceSquared;

    public double determinant;

    public Gaussian load(float[] from, int at) {
        x = from[at];
        y = from[at + 1];
        u = from[at + 2];
        v = from[at + 3];
        xx = from[at + 4];
        xy = from[at + 5];
        yy = from[at + 6];
        xu = from[at + 7];
        xv = from[at + 8];
        yu = from[at + 9];
        yv = from[at + 10];
        uu = from[at + 11];
        uv = from[at + 12];
        vv = from[at + 13];
        return this;
    }

    public void store(float[] to, int at) {
        to[at] = (float) x;
        to[at + 1] = (float) y;
        to[at + 2] = (float) u;
        to[at + 3] = (float) v;
        to[at + 4] = (float) xx;
        to[at + 5] = (float) xy;
        to[at + 6] = (float) yy;
        to[at + 7] = (float) xu;
        to[at + 8] = (float) xv;
        to[at + 9] = (float) yu;
        to[at + 10] = (float) yv;
        to[at + 11] = (float) uu;
        to[at + 12] = (float) uv;
        to[at + 13] = (float) vv;
    }

    /** At the origin, with a velocity that is independent of the position. */
    public Gaussian start(Measurement position, double eastMps, double northMps, double velocityVariance) {
        x = y = xu = xv = yu = yv = uv = 0;
        u = eastMps;
        v = northMps;
        xx = position.ee;
        xy = position.en;
        yy = position.nn;
        uu = vv = velocityVariance;
        return this;
    }

    /** Becomes the one Gaussian with the mean and covariance of a mixture of two others. */
    public Gaussian mix(Gaussian first, Gaussian second, double secondWeight) {
        double a = 1 - secondWeight;
        double b = secondWeight;
        double dx = second.x - first.x;
        double dy = second.y - first.y;
        double du = second.u - first.u;
        double dv = second.v - first.v;
        double spread = a * b;
        x = first.x + b * dx;
        y = first.y + b * dy;
        u = first.u + b * du;
        v = first.v + b * dv;
        xx = a * first.xx + b * second.xx + spread * dx * dx;
        xy = a * first.xy + b * second.xy + spread * dx * dy;
        yy = a * first.yy + b * second.yy + spread * dy * dy;
        xu = a * first.xu + b * second.xu + spread * dx * du;
        xv = a * first.xv + b * second.xv + spread * dx * dv;
        yu = a * first.yu + b * second.yu + spread * dy * du;
        yv = a * first.yv + b * second.yv + spread * dy * dv;
        uu = a * first.uu + b * second.uu + spread * du * du;
        uv = a * first.uv + b * second.uv + spread * du * dv;
        vv = a * first.vv + b * second.vv + spread * dv * dv;
        return this;
    }

    /** Moves on, or back, by {@code seconds}; {@code noise} is the acceleration's density in m2/s3. */
    public Gaussian predict(double seconds, double noise) {
        distanceSquared = 0;
        determinant = 1;
        double added = noise * Math.abs(seconds);
        x += seconds * u;
        y += seconds * v;
        xx += seconds * (2 * xu + seconds * (uu + added * THIRD));
        xy += seconds * (xv + yu + seconds * uv);
        yy += seconds * (2 * yv + seconds * (vv + added * THIRD));
        xu += seconds * (uu + added / 2);
        xv += seconds * uv;
        yu += seconds * uv;
        yv += seconds * (vv + added / 2);
        uu += added;
        vv += added;
        return this;
    }

    /** Takes in a measurement of {@code a} times position plus {@code b} times velocity, with extra variance. */
    public void update(double a, double b, Measurement measured, double extraVariance) {
        double xe = a * xx + b * xu;
        double xn = a * xy + b * xv;
        double ye = a * xy + b * yu;
        double yn = a * yy + b * yv;
        double ue = a * xu + b * uu;
        double un = a * yu + b * uv;
        double ve = a * xv + b * uv;
        double vn = a * yv + b * vv;
        double see = a * xe + b * ue + measured.ee + extraVariance;
        double sen = a * xn + b * un + measured.en;
        double snn = a * yn + b * vn + measured.nn + extraVariance;
        determinant *= see * snn - sen * sen;
        double scale = 1 / (see * snn - sen * sen);
        double iee = snn * scale;
        double ien = -sen * scale;
        double inn = see * scale;
        double east = measured.east - a * x - b * u;
        double north = measured.north - a * y - b * v;
        double pullEast = iee * east + ien * north;
        double pullNorth = ien * east + inn * north;
        distanceSquared += east * pullEast + north * pullNorth;
        x += xe * pullEast + xn * pullNorth;
        y += ye * pullEast + yn * pullNorth;
        u += ue * pullEast + un * pullNorth;
        v += ve * pullEast + vn * pullNorth;

        double gainEast = xe * iee + xn * ien;
        double gainNorth = xe * ien + xn * inn;
        xx -= gainEast * xe + gainNorth * xn;
        xy -= gainEast * ye + gainNorth * yn;
        xu -= gainEast * ue + gainNorth * un;
        xv -= gainEast * ve + gainNorth * vn;
        gainEast = ye * iee + yn * ien;
        gainNorth = ye * ien + yn * inn;
        yy -= gainEast * ye + gainNorth * yn;
        yu -= gainEast * ue + gainNorth * un;
        yv -= gainEast * ve + gainNorth * vn;
        gainEast = ue * iee + un * ien;
        gainNorth = ue * ien + un * inn;
        uu -= gainEast * ue + gainNorth * un;
        uv -= gainEast * ve + gainNorth * vn;
        vv -= (ve * iee + vn * ien) * ve + (ve * ien + vn * inn) * vn;
    }

    /** Moves on and takes in a position. Returns the negative logarithm of the density that it gave to that. */
    public double take(double seconds, double noise, Measurement place) {
        predict(seconds, noise).update(1, 0, place, 0);
        return (distanceSquared + Numbers.roughLog(determinant)) / 2 + Math.log(2 * Math.PI);
    }

    /** The squared distance of the last position. */
    public double misfit() {
        return distanceSquared;
    }

    public Gaussian copy() {
        return new Gaussian().mix(this, this, 0);
    }

    /** Re-expresses the mean from a new origin, whose axes are turned anticlockwise by an angle. */
    public Gaussian rebase(double east, double north, double cosine, double sine) {
        x -= east;
        y -= north;
        double turnedU = u * cosine + v * sine;
        v = v * cosine - u * sine;
        u = turnedU;
        return this;
    }

    /** Stops, and lets the position drift by a variance. */
    public Gaussian halt(double velocityVariance, double drift) {
        u = v = xu = xv = yu = yv = uv = 0;
        uu = vv = velocityVariance;
        xx += drift;
        yy += drift;
        return this;
    }

    /** The root mean square of the position's error. */
    public double spreadM() {
        return Math.sqrt(xx + yy);
    }

    /** The density, for each square metre, that this belief gave the last position. */
    public double likelihood() {
        return Numbers.roughExp(-Numbers.least(distanceSquared / 2, 30)) / (2 * Math.PI * Math.sqrt(determinant));
    }

    /** How much better a belief with a squared distance and a determinant foresaw the last measurements than this did. */
    public double oddsFor(double otherSquared, double otherDeterminant) {
        return Math.sqrt(determinant / otherDeterminant)
                * Numbers.roughExp(Numbers.clamp((distanceSquared - otherSquared) / 2, -30, 30));
    }
}
