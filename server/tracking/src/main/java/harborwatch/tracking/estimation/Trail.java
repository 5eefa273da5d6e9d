package harborwatch.tracking.estimation;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Numbers;
import harborwatch.tracking.geometry.Position;
import java.util.Arrays;

/**
 * Where one track has been while reports of it can still come: a few waypoints, oldest first. Each has an estimate,
 * with which late reports are compared, and the evidence for its place, from which {@code Smoother} renews the
 * estimates. The evidence is in information form, so that a report is taken in by adding.
 */
public final class Trail {
    public static final int USUAL_WAYPOINTS = 10;
    public static final int MOST_WAYPOINTS = 18;
    public static final int NONE = -1;

    // The estimates lie together, since a comparison reads nothing else.
    private static final int TIME = 0;
    private static final int LAT = 1;
    private static final int LON = 2;
    private static final int VARIANCE = 3;
    private static final int ESTIMATE = 4;

    // The inverse of the evidence's covariance, and that times its offset from the estimate.
    private static final int WEIGHT_EE = 0;
    private static final int WEIGHT_EN = 1;
    private static final int WEIGHT_NN = 2;
    private static final int PULL_EAST = 3;
    private static final int PULL_NORTH = 4;
    private static final int ALTITUDE = 5;
    // The offset from the estimate to where users see the trail.
    private static final int DRAWN_EAST = 6;
    private static final int DRAWN_NORTH = 7;
    private static final int IS_PUBLISHED = 8;
    private static final int EVIDENCE = 9;

    private int[] estimates = new int[USUAL_WAYPOINTS * ESTIMATE];
    private float[] evidence = new float[USUAL_WAYPOINTS * EVIDENCE];
    private int size;

    public int size() {
        return size;
    }

    /** See {@code Prefetch}. */
    public int fetchEstimates() {
        return estimates[0] + estimates[Tuning.CACHE_LINE_WORDS] + estimates[2 * Tuning.CACHE_LINE_WORDS];
    }

    public int fetchEvidence() {
        float sum = 0;
        for (int at = 0; at < USUAL_WAYPOINTS * EVIDENCE; at += Tuning.CACHE_LINE_WORDS) {
            sum += evidence[at];
        }
        return Float.floatToRawIntBits(sum);
    }

    /** The low bits of the time. */
    public int timeMs(int point) {
        return estimates[point * ESTIMATE + TIME];
    }

    public int latE7(int point) {
        return estimates[point * ESTIMATE + LAT];
    }

    public int lonE7(int point) {
        return estimates[point * ESTIMATE + LON];
    }

    /** Of the estimate, along each axis. */
    public double variance(int point) {
        return Float.intBitsToFloat(estimates[point * ESTIMATE + VARIANCE]);
    }

    public float altM(int point) {
        return evidence[point * EVIDENCE + ALTITUDE];
    }

    /** The newest waypoint that is not after a time, or {@link #NONE}. */
    public int before(int timeMs) {
        int point = size - 1;
        while (point >= 0 && timeMs(point) - timeMs > 0) {
            point--;
        }
        return point;
    }

    /** Makes a waypoint with no evidence. There must be room. */
    public void insert(int point, int timeMs, int latE7, int lonE7, double variance, float altM) {
        if (size * ESTIMATE == estimates.length) {
            estimates = Arrays.copyOf(estimates, MOST_WAYPOINTS * ESTIMATE);
            evidence = Arrays.copyOf(evidence, MOST_WAYPOINTS * EVIDENCE);
        }
        shift(point, point + 1);
        estimates[point * ESTIMATE + TIME] = timeMs;
        setEstimate(point, latE7, lonE7, variance);
        Arrays.fill(evidence, point * EVIDENCE, (point + 1) * EVIDENCE, 0);
        evidence[point * EVIDENCE + ALTITUDE] = altM;
    }

    public void dropOldest(int count) {
        shift(count, 0);
    }

    /** Takes in a measurement of a waypoint's place, given from its estimate. */
    public void addEvidence(int point, Measurement place) {
        int at = point * EVIDENCE;
        double scale = 1 / place.determinant();
        evidence[at + WEIGHT_EE] += (float) (place.nn * scale);
        evidence[at + WEIGHT_EN] -= (float) (place.en * scale);
        evidence[at + WEIGHT_NN] += (float) (place.ee * scale);
        evidence[at + PULL_EAST] += (float) ((place.nn * place.east - place.en * place.north) * scale);
        evidence[at + PULL_NORTH] += (float) ((place.ee * place.north - place.en * place.east) * scale);
    }

    /** All the evidence for a waypoint's place as one measurement, given from its estimate. */
    public Measurement evidence(int point, Measurement into) {
        int at = point * EVIDENCE;
        into.spread(evidence[at + WEIGHT_NN], -evidence[at + WEIGHT_EN], evidence[at + WEIGHT_EE]);
        double scale = 1 / into.determinant();
        into.spread(into.ee * scale, into.en * scale, into.nn * scale);
        double east = evidence[at + PULL_EAST];
        double north = evidence[at + PULL_NORTH];
        return into.at(into.ee * east + into.en * north, into.en * east + into.nn * north);
    }

    /** Moves an estimate to a position that lies {@code east} and {@code north} of it. */
    public void moveEstimate(int point, Position to, double east, double north, double variance) {
        int at = point * EVIDENCE;
        setEstimate(point, to.latE7, to.lonE7, variance);
        evidence[at + PULL_EAST] -= (float) (evidence[at + WEIGHT_EE] * east + evidence[at + WEIGHT_EN] * north);
        evidence[at + PULL_NORTH] -= (float) (evidence[at + WEIGHT_EN] * east + evidence[at + WEIGHT_NN] * north);
        evidence[at + DRAWN_EAST] -= (float) east;
        evidence[at + DRAWN_NORTH] -= (float) north;
    }

    /** The squared distance from the estimate to where users see the trail at its time. */
    public double drawnErrorSquared(int point) {
        return Numbers.square(evidence[point * EVIDENCE + DRAWN_EAST])
                + Numbers.square(evidence[point * EVIDENCE + DRAWN_NORTH]);
    }

    public boolean isPublished(int point) {
        return evidence[point * EVIDENCE + IS_PUBLISHED] > 0;
    }

    public void markPublished(int point) {
        int at = point * EVIDENCE;
        evidence[at + DRAWN_EAST] = evidence[at + DRAWN_NORTH] = 0;
        evidence[at + IS_PUBLISHED] = 1;
    }

    private void setEstimate(int point, int latE7, int lonE7, double variance) {
        estimates[point * ESTIMATE + LAT] = latE7;
        estimates[point * ESTIMATE + LON] = lonE7;
        estimates[point * ESTIMATE + VARIANCE] = Float.floatToRawIntBits((float) variance);
    }

    private void shift(int from, int to) {
        System.arraycopy(estimates, from * ESTIMATE, estimates, to * ESTIMATE, (size - from) * ESTIMATE);
        System.arraycopy(evidence, from * EVIDENCE, evidence, to * EVIDENCE, (size - from) * EVIDENCE);
        size += to - from;
    }
}
