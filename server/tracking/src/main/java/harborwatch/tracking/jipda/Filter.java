package harborwatch.tracking.jipda;

import static harborwatch.tracking.jipda.Store.AGILITY;
import static harborwatch.tracking.jipda.Store.LAT;
import static harborwatch.tracking.jipda.Store.LON;
import static harborwatch.tracking.jipda.Store.NOISE;
import static harborwatch.tracking.jipda.Store.STILL;
import static harborwatch.tracking.jipda.Store.SX;
import static harborwatch.tracking.jipda.Store.SXX;
import static harborwatch.tracking.jipda.Store.SXY;
import static harborwatch.tracking.jipda.Store.SY;
import static harborwatch.tracking.jipda.Store.SYY;
import static harborwatch.tracking.jipda.Store.TIME;
import static harborwatch.tracking.jipda.Store.U;
import static harborwatch.tracking.jipda.Store.UU;
import static harborwatch.tracking.jipda.Store.UV;
import static harborwatch.tracking.jipda.Store.V;
import static harborwatch.tracking.jipda.Store.VV;
import static harborwatch.tracking.jipda.Store.XU;
import static harborwatch.tracking.jipda.Store.XV;
import static harborwatch.tracking.jipda.Store.XX;
import static harborwatch.tracking.jipda.Store.XY;
import static harborwatch.tracking.jipda.Store.YU;
import static harborwatch.tracking.jipda.Store.YV;
import static harborwatch.tracking.jipda.Store.YY;

import java.util.Arrays;

/** Two models of each track: constant velocity with a noise that adapts, and lying still. */
final class Filter {
    static final float GATE_SQUARED = 24f;

    private static final float LEAST_AGILITY = 0.035f;
    private static final float AGILITY_GAIN = 0.05f;
    private static final float STILL_DRIFT = 0.2f;
    private static final float MOST_STILL = 0.998f;
    private static final float LEAST_STILL = 0.002f;
    private static final float BACK_S = 3f;
    private static final float TAIL = 12f;

    // Of the last comparison or update: the residual, its squared distance and its covariance.
    float east;
    float north;
    float distanceSquared;
    float see;
    float sen;
    float snn;

    private final Store store;

    Filter(Store store) {
        this.store = store;
    }

    void start(int t, Plot plot, float speedVariance, float still) {
        Store s = store;
        s.words[t + LAT] = plot.lat;
        s.words[t + LON] = plot.lon;
        s.words[t + TIME] = plot.time;
        Arrays.fill(s.words, t + XU, t + VV, 0);
        s.set(t + U, plot.u);
        s.set(t + V, plot.v);
        s.set(t + XX, plot.ee);
        s.set(t + XY, plot.en);
        s.set(t + YY, plot.nn);
        s.set(t + UU, speedVariance);
        s.set(t + VV, speedVariance);
        s.set(t + AGILITY, 0.3f);
        startStill(t, still);
        setNoise(t);
    }

    /** The density of a plot, for each square metre, if it is the track's. */
    float likelihood(int t, Plot plot) {
        Store s = store;
        float dt = (plot.time - s.words[t + TIME]) * 1e-3f;
        float dx = plot.eastOf(s.words[t + LON]);
        float dy = plot.northOf(s.words[t + LAT]);
        float still = s.get(t + STILL);
        float density = still > 0 ? still * stillDensity(t, plot, dt, dx, dy) : 0;
        return still > 0.99f && density > 0 ? density : density + (1 - still) * movingDensity(t, plot, dt, dx, dy);
    }

    private float movingDensity(int t, Plot plot, float dt, float dx, float dy) {
        Store s = store;
        float u = s.get(t + U);
        float v = s.get(t + V);
        // Far back, the noise of a manoeuvre would spread a track over all its neighbours.
        float added = s.get(t + NOISE) * (dt < -3 ? BACK_S : Math.abs(dt)) / 3;
        east = dx - u * dt;
        north = dy - v * dt;
        see = s.get(t + XX)
                + dt * (2 * s.get(t + XU) + dt * (s.get(t + UU) + added))
                + plot.ee
                + plot.timeVariance * u * u;
        sen = s.get(t + XY)
                + dt * (s.get(t + XV) + s.get(t + YU) + dt * s.get(t + UV))
                + plot.en
                + plot.timeVariance * u * v;
        snn = s.get(t + YY)
                + dt * (2 * s.get(t + YV) + dt * (s.get(t + VV) + added))
                + plot.nn
                + plot.timeVariance * v * v;
        return density();
    }

    private float stillDensity(int t, Plot plot, float dt, float dx, float dy) {
        float drift = STILL_DRIFT * Math.abs(dt);
        east = dx - store.get(t + SX);
        north = dy - store.get(t + SY);
        see = store.get(t + SXX) + drift + plot.ee;
        sen = store.get(t + SXY) + plot.en;
        snn = store.get(t + SYY) + drift + plot.nn;
        return density();
    }

    private float density() {
        float inverse = 1 / (see * snn - sen * sen);
        float squared = (east * east * snn - 2 * east * north * sen + north * north * see) * inverse;
        distanceSquared = squared;
        if (!(squared < 2 * GATE_SQUARED && inverse > 0)) {
            return 0;
        }
        // Manoeuvres and bad plots give errors a long tail.
        return Fast.exp(-0.5f * (squared < TAIL ? squared : TAIL + 0.4f * (squared - TAIL)))
                * (float) Math.sqrt(inverse)
                * 0.159f;
    }

    /** Takes in a plot that is the track's with some probability. It may be a little older than the track. */
    void update(int t, Plot plot, float probability) {
        Store s = store;
        float dt = (plot.time - s.words[t + TIME]) * 1e-3f;
        float dx = plot.eastOf(s.words[t + LON]);
        float dy = plot.northOf(s.words[t + LAT]);
        float doubt = 1 / probability;
        float still = s.get(t + STILL);
        if (still > 0) {
            float moving = movingDensity(t, plot, dt, dx, dy) + 1e-12f;
            float resting = stillDensity(t, plot, dt, dx, dy) + 1e-12f;
            if (plot.velocityVariance > 0) {
                resting *= plot.u * plot.u + plot.v * plot.v < 0.3f ? 50 : 1e-4f;
            }
            float share = probability * resting / (still * resting + (1 - still) * moving) + 1 - probability;
            still = Math.min(still * share, MOST_STILL);
            updateStill(t, plot, doubt - 1);
        }
        updateMoving(t, plot, dt, dx, dy, doubt);
        float speedSquared = s.get(t + U) * s.get(t + U) + s.get(t + V) * s.get(t + V);
        if (still >= LEAST_STILL) {
            s.set(t + STILL, still);
        } else {
            startStill(t, speedSquared < 1 + s.get(t + UU) + s.get(t + VV) && speedSquared < 9 ? 2 * LEAST_STILL : 0);
        }
        setNoise(t);
    }

    /** The still model has just been compared with the plot. */
    private void updateStill(int t, Plot plot, float extraDoubt) {
        float xx = see - plot.ee;
        float xy = sen - plot.en;
        float yy = snn - plot.nn;
        float ee = see + extraDoubt * plot.ee;
        float en = sen + extraDoubt * plot.en;
        float nn = snn + extraDoubt * plot.nn;
        float inverse = 1 / (ee * nn - en * en);
        float xe = (xx * nn - xy * en) * inverse;
        float xn = (xy * ee - xx * en) * inverse;
        float ye = (xy * nn - yy * en) * inverse;
        float yn = (yy * ee - xy * en) * inverse;
        store.set(t + SX, store.get(t + SX) + xe * east + xn * north);
        store.set(t + SY, store.get(t + SY) + ye * east + yn * north);
        store.set(t + SXX, xx - xe * xx - xn * xy);
        store.set(t + SXY, xy - xe * xy - xn * yy);
        store.set(t + SYY, yy - ye * xy - yn * yy);
    }

    private void updateMoving(int t, Plot plot, float dt, float dx, float dy, float doubt) {
        Store s = store;
        double ahead = Math.max(dt, 0);
        double b = dt - ahead;
        double added = s.get(t + NOISE) * ahead;
        double u = s.get(t + U);
        double v = s.get(t + V);
        double uu = s.get(t + UU);
        double uv = s.get(t + UV);
        double vv = s.get(t + VV);
        double xx = s.get(t + XX) + ahead * (2 * s.get(t + XU) + ahead * (uu + added / 3));
        double xy = s.get(t + XY) + ahead * (s.get(t + XV) + s.get(t + YU) + ahead * uv);
        double yy = s.get(t + YY) + ahead * (2 * s.get(t + YV) + ahead * (vv + added / 3));
        double xu = s.get(t + XU) + ahead * (uu + added / 2);
        double xv = s.get(t + XV) + ahead * uv;
        double yu = s.get(t + YU) + ahead * uv;
        double yv = s.get(t + YV) + ahead * (vv + added / 2);
        uu += added;
        vv += added;
        double x = u * ahead;
        double y = v * ahead;

        // The position first, and then the velocity if there is one: each measures a times position plus b times
        // velocity.
        double a = 1;
        double lagged = -s.get(t + NOISE) * b * b * b / 3;
        double re = dx - u * dt;
        double rn = dy - v * dt;
        double ree = plot.ee * doubt + plot.timeVariance * u * u + lagged;
        double ren = plot.en * doubt + plot.timeVariance * u * v;
        double rnn = plot.nn * doubt + plot.timeVariance * v * v + lagged;
        while (true) {
            double xe = a * xx + b * xu;
            double xn = a * xy + b * xv;
            double ye = a * xy + b * yu;
            double yn = a * yy + b * yv;
            double ue = a * xu + b * uu;
            double un = a * yu + b * uv;
            double ve = a * xv + b * uv;
            double vn = a * yv + b * vv;
            double ee = a * xe + b * ue + ree;
            double en = a * xn + b * un + ren;
            double nn = a * yn + b * vn + rnn;
            double scale = 1 / (ee * nn - en * en);
            double iee = nn * scale;
            double ien = -en * scale;
            double inn = ee * scale;
            double pe = iee * re + ien * rn;
            double pn = ien * re + inn * rn;
            adapt(t, (float) (re * pe + rn * pn));
            x += xe * pe + xn * pn;
            y += ye * pe + yn * pn;
            u += ue * pe + un * pn;
            v += ve * pe + vn * pn;
            double ge = xe * iee + xn * ien;
            double gn = xe * ien + xn * inn;
            xx -= ge * xe + gn * xn;
            xy -= ge * ye + gn * yn;
            xu -= ge * ue + gn * un;
            xv -= ge * ve + gn * vn;
            ge = ye * iee + yn * ien;
            gn = ye * ien + yn * inn;
            yy -= ge * ye + gn * yn;
            yu -= ge * ue + gn * un;
            yv -= ge * ve + gn * vn;
            ge = ue * iee + un * ien;
            gn = ue * ien + un * inn;
            uu -= ge * ue + gn * un;
            uv -= ge * ve + gn * vn;
            vv -= (ve * iee + vn * ien) * ve + (ve * ien + vn * inn) * vn;
            if (a == 0 || plot.velocityVariance == 0) {
                break;
            }
            ree = rnn = plot.velocityVariance - s.get(t + NOISE) * b;
            ren = a = 0;
            b = 1;
            re = plot.u - u;
            rn = plot.v - v;
        }
        s.words[t + TIME] = Math.max(s.words[t + TIME], plot.time);
        s.words[t + LAT] += (int) Math.rint(y / Plot.METRES_PER_LAT);
        s.words[t + LON] = Fast.wrap(s.words[t + LON] + (long) Math.rint(x / plot.metresPerLon));
        s.set(t + SX, s.get(t + SX) - (float) x);
        s.set(t + SY, s.get(t + SY) - (float) y);
        s.set(t + U, (float) u);
        s.set(t + V, (float) v);
        s.set(t + XX, (float) xx);
        s.set(t + XY, (float) xy);
        s.set(t + YY, (float) yy);
        s.set(t + XU, (float) xu);
        s.set(t + XV, (float) xv);
        s.set(t + YU, (float) yu);
        s.set(t + YV, (float) yv);
        s.set(t + UU, (float) uu);
        s.set(t + UV, (float) uv);
        s.set(t + VV, (float) vv);
    }

    private void adapt(int t, float squared) {
        float agility = store.get(t + AGILITY);
        float aim = squared < 3 ? 0 : Math.min((squared - 3) / 3, 3);
        store.set(t + AGILITY, agility + AGILITY_GAIN * (aim - agility));
    }

    private void startStill(int t, float probability) {
        store.set(t + STILL, probability);
        store.set(t + SX, 0);
        store.set(t + SY, 0);
        System.arraycopy(store.words, t + XX, store.words, t + SXX, 3);
    }

    private void setNoise(int t) {
        float speedSquared = store.get(t + U) * store.get(t + U) + store.get(t + V) * store.get(t + V);
        float agile = Math.min(0.3f + 0.078f * speedSquared, 400);
        store.set(t + NOISE, (LEAST_AGILITY + store.get(t + AGILITY)) * agile);
    }
}
