package harborwatch.tracking.sensor;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Numbers;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;
import it.unimi.dsi.fastutil.floats.FloatArrayList;

/**
 * Finds where a rotating radar stands, from when it saw what. Each plot lies on the beam's line at the plot's time,
 * and the beam turns evenly, so one turn's plots fix the point that all those lines pass through.
 */
final class SiteFinder {
    private static final int LEAST_PLOTS = 25;
    private static final int MOST_PLOTS = 6_000;
    /** How far plots may lie from the beam, as a share of how far they would if it pointed the worst way. */
    private static final double LARGEST_MISFIT = 0.08;

    private static final double LEAST_SWEEP_DETERMINANT = 1e-3;
    private static final double FURTHEST_SITE_M = 100_000;
    private static final long FIRST_REST_MS = 2_000;
    private static final long LONGEST_REST_MS = 60_000;

    private final Position origin = new Position();
    private final Offset offset = new Offset();
    /** East, north and time, for each plot. */
    private final FloatArrayList plots = new FloatArrayList();

    private long startMs;
    private long restMs = FIRST_REST_MS;

    private record Fit(double east, double north, double misfit) {}

    /** Returns true when a turn is complete and has fixed the site, which is then written to {@code site}. */
    boolean offer(int latE7, int lonE7, long timeMs, double periodMs, Position site) {
        if (timeMs < startMs) {
            return false;
        }
        if (plots.isEmpty()) {
            origin.set(latE7, lonE7);
            startMs = timeMs;
        }
        if (timeMs - startMs < periodMs && plots.size() < 3 * MOST_PLOTS) {
            offset.between(origin.latE7, origin.lonE7, latE7, lonE7);
            plots.add((float) offset.east);
            plots.add((float) offset.north);
            plots.add((float) (timeMs - startMs));
            return false;
        }
        boolean found = plots.size() >= 3 * LEAST_PLOTS && locate(periodMs, site);
        plots.clear();
        plots.trim();
        startMs = timeMs + restMs;
        restMs = Math.min(2 * restMs, LONGEST_REST_MS);
        return found;
    }

    private boolean locate(double periodMs, Position site) {
        Fit clockwise = fit(360 / periodMs);
        Fit anticlockwise = fit(-360 / periodMs);
        Fit best = clockwise.misfit < anticlockwise.misfit ? clockwise : anticlockwise;
        if (!(best.misfit < square(LARGEST_MISFIT) && Math.hypot(best.east, best.north) < FURTHEST_SITE_M)) {
            return false;
        }
        site.set(origin.latE7, origin.lonE7).move(best.east, best.north);
        return true;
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
