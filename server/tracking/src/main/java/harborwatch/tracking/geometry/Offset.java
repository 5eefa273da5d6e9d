package harborwatch.tracking.geometry;

/** The way from one position to another, in metres along the first one's east and north. Reused, to save garbage. */
public final class Offset {
    public double east;
    public double north;

    public Offset between(int fromLatE7, int fromLonE7, int toLatE7, int toLonE7) {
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
