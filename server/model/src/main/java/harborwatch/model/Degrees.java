package harborwatch.model;

/** Positions are held as whole numbers of 1e-7 degrees (about 1 cm), so every encoding routes them alike. */
public final class Degrees {
    private static final double UNITS_PER_DEGREE = 1e7;
    public static final double METRES_PER_DEGREE = 111_200;

    private Degrees() {}

    public static int toE7(double degrees) {
        return (int) Math.round(degrees * UNITS_PER_DEGREE);
    }

    public static double fromE7(int units) {
        return units / UNITS_PER_DEGREE;
    }

    /** As on a flat map, so only for telling near from far. */
    public static double metresBetween(int latE7, int lonE7, int otherLatE7, int otherLonE7) {
        double lat = fromE7(latE7);
        double east = Math.IEEEremainder(fromE7(otherLonE7) - fromE7(lonE7), 360);
        return METRES_PER_DEGREE * Math.hypot(fromE7(otherLatE7) - lat, east * Math.cos(Math.toRadians(lat)));
    }

    /** Clockwise from north, from -180 to 180, to a thousandth of a degree. It takes a fraction of the time of atan2. */
    public static double course(double east, double north) {
        double across = Math.abs(east);
        double along = Math.abs(north);
        double ratio = across == 0 ? 0 : across < along ? across / along : along / across;
        double square = ratio * ratio;
        // The arc tangent from 0 to 1, by formula 4.4.47 of Abramowitz and Stegun.
        double radians = ratio
                * (0.9998660
                        + square * (-0.3302995 + square * (0.1801410 + square * (-0.0851330 + square * 0.0208351))));
        double inQuadrant = across > along ? 90 - Math.toDegrees(radians) : Math.toDegrees(radians);
        return Math.copySign(north < 0 ? 180 - inQuadrant : inQuadrant, east);
    }
}
