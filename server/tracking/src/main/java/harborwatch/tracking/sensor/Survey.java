package harborwatch.tracking.sensor;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Numbers;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import org.jspecify.annotations.Nullable;

/**
 * One turn's plots of a sensor, taken every few seconds. If it is a rotating radar, each plot lies on the beam's line at
 * the plot's time, and the beam turns evenly. So the plots fix its site, and can refute a site that was found before.
 */
final class Survey {
    private static final int LEAST_PLOTS = 25;
    private static final int LEAST_PLOTS_TO_JUDGE = 6;
    /** A busy radar's plots are thinned to about this many. */
    private static final int ENOUGH_PLOTS = 400;

    private static final int MOST_PLOTS = 6_000;
    /** How far plots may lie from the beam, as a share of how far they would if it pointed the worst way. */
    private static final double LARGEST_MISFIT = 0.08;

    private static final double LEAST_SWEEP_DETERMINANT = 1e-3;
    private static final double FURTHEST_SITE_M = 100_000;
    // As circular variances: how far the beam must sweep to test a site, and how far plots may stray from it.
    private static final double TELLING_SWEEP = 0.01;
    private static final double STRAY_SHARE = 0.1;
    private static final double LEAST_STRAY = 0.002;

    private static final long FIRST_REST_MS = 2_000;
    private static final long LONGEST_REST_MS = 8_000;

    private final Position origin = new Position();
    private final Offset offset = new Offset();
    /** East, north and time, for each plot. */
    private final FloatArrayList plots = new FloatArrayList(0);

    private long startMs;
    private long restMs = FIRST_REST_MS;
    private int offered;
    private int stride = 1;

    enum Verdict {
        CONFIRMED,
        REFUTED,
        UNTESTED
    }

    private record Fit(double east, double north, double misfit) {}

    /** Returns true when a turn is complete. The caller then asks what it shows, and calls {@link #rest}. */
    boolean offer(int latE7, int lonE7, long timeMs, double turnMs) {
        // The sensor's clock may have been set back.
        if (timeMs < startMs && timeMs > startMs - 10 * LONGEST_REST_MS) {
            return false;
        }
        if (offered == 0) {
            origin.set(latE7, lonE7);
            startMs = timeMs;
        }
        if (Math.abs(timeMs - startMs) >= turnMs || plots.size() == 3 * MOST_PLOTS) {
            return true;
        }
        if (offered++ % stride == 0) {
            offset.between(origin.latE7, origin.lonE7, latE7, lonE7);
            plots.add((float) offset.east);
            plots.add((float) offset.north);
            plots.add((float) (timeMs - startMs));
        }
        return false;
    }

    void rest(long timeMs) {
        stride = 1 + offered / ENOUGH_PLOTS;
        offered = 0;
        plots.clear();
        plots.trim();
        startMs = timeMs + restMs;
        restMs = Math.min(2 * restMs, LONGEST_REST_MS);
    }

    /** Drops the turn in hand, and begins the next with the next plot. */
    void restart() {
        offered = 0;
        plots.clear();
        startMs = 0;
        restMs = FIRST_REST_MS;
    }

    /** The point that all the beam's lines pass through, if the plots fix one. */
    @Nullable
    Position site(double turnMs) {
        if (plots.size() < 3 * LEAST_PLOTS) {
            return null;
        }
        Fit clockwise = fit(360 / turnMs);
        Fit anticlockwise = fit(-360 / turnMs);
        Fit best = clockwise.misfit < anticlockwise.misfit ? clockwise : anticlockwise;
        return best.misfit < square(LARGEST_MISFIT) && Math.hypot(best.east, best.north) < FURTHEST_SITE_M
                ? new Position().set(origin.latE7, origin.lonE7).move(best.east, best.north)
                : null;
    }

    /** From the right site, the plots' bearings less the beam's are all alike. */
    Verdict judge(Position site, double turnMs) {
        if (plots.size() < 3 * LEAST_PLOTS_TO_JUDGE) {
            return Verdict.UNTESTED;
        }
        offset.between(origin.latE7, origin.lonE7, site.latE7, site.lonE7);
        double[] sums = new double[6];
        for (int at = 0; at < plots.size(); at += 3) {
            double cosine = Numbers.cosineOfDegrees(360 / turnMs * plots.getFloat(at + 2));
            double sine = Numbers.sineOfDegrees(360 / turnMs * plots.getFloat(at + 2));
            double east = plots.getFloat(at) - offset.east;
            double north = plots.getFloat(at + 1) - offset.north;
            double scale = 1 / Math.sqrt(east * east + north * north + 1);
            sums[0] += cosine;
            sums[1] += sine;
            sums[2] += east * scale * cosine;
            sums[3] += east * scale * sine;
            sums[4] += north * scale * cosine;
            sums[5] += north * scale * sine;
        }
        double count = plots.size() / 3.0;
        double sweep = 1 - Math.hypot(sums[0], sums[1]) / count;
        double clockwise = Math.hypot(sums[2] - sums[5], sums[3] + sums[4]);
        double anticlockwise = Math.hypot(sums[2] + sums[5], sums[3] - sums[4]);
        if (1 - Math.max(clockwise, anticlockwise) / count > LEAST_STRAY + STRAY_SHARE * sweep) {
            return Verdict.REFUTED;
        }
        return sweep > TELLING_SWEEP ? Verdict.CONFIRMED : Verdict.UNTESTED;
    }

    double furthestM(Position site) {
        offset.between(origin.latE7, origin.lonE7, site.latE7, site.lonE7);
        double squared = 0;
        for (int at = 0; at < plots.size(); at += 3) {
            squared = Math.max(
                    squared, square(plots.getFloat(at) - offset.east) + square(plots.getFloat(at + 1) - offset.north));
        }
        return Math.sqrt(squared);
    }

    /**
     * In a frame that turns with the beam, the plots less the site lie on one line through the origin. For any
     * direction of that line the site follows by least squares, and the best direction is then an eigenvector.
     */
    private Fit fit(double degreesPerMs) {
        double[][] sums = new double[4][4];
        for (int at = 0; at < plots.size(); at += 3) {
            double cosine = Numbers.cosineOfDegrees(degreesPerMs * plots.getFloat(at + 2));
            double sine = Numbers.sineOfDegrees(degreesPerMs * plots.getFloat(at + 2));
            double east = plots.getFloat(at);
            double north = plots.getFloat(at + 1);
            double[] terms = {east * cosine - north * sine, east * sine + north * cosine, cosine, sine};
            for (int i = 0; i < 4; i++) {
                for (int j = i; j < 4; j++) {
                    sums[i][j] += terms[i] * terms[j];
                }
            }
        }
        var beam = new Measurement().spread(sums[2][2], sums[2][3], sums[3][3]);
        if (beam.determinant() < LEAST_SWEEP_DETERMINANT * square(beam.ee + beam.nn)) {
            return new Fit(0, 0, Double.MAX_VALUE);
        }
        double aa = sums[0][0] - beam.weigh(sums[0][2], sums[0][3], sums[0][2], sums[0][3]);
        double ab = sums[0][1] - beam.weigh(sums[0][2], sums[0][3], sums[1][2], sums[1][3]);
        double bb = sums[1][1] - beam.weigh(sums[1][2], sums[1][3], sums[1][2], sums[1][3]);
        double across = Math.atan2(-2 * ab, bb - aa) / 2;
        double p = Math.cos(across);
        double q = Math.sin(across);
        double alongCosine = beam.weigh(1, 0, p * sums[0][2] + q * sums[1][2], p * sums[0][3] + q * sums[1][3]);
        double alongSine = beam.weigh(0, 1, p * sums[0][2] + q * sums[1][2], p * sums[0][3] + q * sums[1][3]);
        double least = p * p * aa + 2 * p * q * ab + q * q * bb;
        return new Fit(p * alongCosine + q * alongSine, q * alongCosine - p * alongSine, least / (aa + bb));
    }
}
