package harborwatch.tracking.jipda;

/** A report with its sensor's errors corrected. Reused. */
final class Plot {
    static final float METRES_PER_LAT = 0.011112f;

    int row;
    int time;
    int lat;
    int lon;
    float metresPerLon;
    float ee;
    float en;
    float nn;
    float timeVariance;
    /** The variance of the velocity is zero if none was measured. */
    float u;

    float v;
    float velocityVariance;
    boolean statesError;
    Patch patch;

    Plot(Patch patch) {
        this.patch = patch;
    }

    float eastOf(int otherLon) {
        long turn = (long) lon - otherLon;
        return metresPerLon * (Math.abs(turn) < 1_800_000_000 ? turn : turn - Long.signum(turn) * 3_600_000_000L);
    }

    float northOf(int otherLat) {
        return METRES_PER_LAT * (lat - otherLat);
    }
}
