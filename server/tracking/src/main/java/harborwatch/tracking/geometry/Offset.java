package harborwatch.tracking.geometry;

/** The way from one position to another, in metres along the first one's east and north. Reused, to save garbage. */
public final class Offset {
    /** Taking meridians this close as parallel errs by 5 cm at most. */
    private static final int PARALLEL_E7 = 100_000;

    public double east;
    public double north;

    public Offset between(int fromLatE7, int fromLonE7, int toLatE7, int toLonE7) {
        long lonE7 = (long) toLonE7 - fromLonE7;
        if (Math.abs(lonE7) > PARALLEL_E7) {
            return acrossMeridians(fromLatE7, fromLonE7, toLatE7, toLonE7);
        }
        east = lonE7 * Earth.metresPerLonE7(toLatE7);
        north = (toLatE7 - fromLatE7) * Earth.metresPerLatE7(fromLatE7);
        return this;
    }

    private Offset acrossMeridians(int fromLatE7, int fromLonE7, int toLatE7, int toLonE7) {
        double turn = Earth.wrap((long) toLonE7 - fromLonE7) * Earth.RADIANS_PER_E7;
        double parallelRadius = Earth.metresPerLonE7(toLatE7) * (1 / Earth.RADIANS_PER_E7);
        boolean polar = Earth.isPolar(fromLatE7);
        double sag = polar ? 1 - Math.cos(turn) : turn * turn / 2;
        east = parallelRadius * (polar ? Math.sin(turn) : turn);
        north = (toLatE7 - fromLatE7) * Earth.metresPerLatE7(fromLatE7) + Earth.sine(fromLatE7) * parallelRadius * sag;
        return this;
    }

    public double length() {
        return Math.sqrt(east * east + north * north);
    }
}
