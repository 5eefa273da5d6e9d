package harborwatch.simulator.scenario;

/**
 * Where a stretch of coast lies: its harbor mouth, and the bearing along which the shore runs, with the sea to the
 * left.
 */
public record Site(double latDeg, double lonDeg, double shoreBearingDeg) {
    public static final Site TESSALY = new Site(39.1, 23.2, 140);
    public static final Site ANTIMERIDIAN = new Site(-16.8, 180, 75);
    public static final Site ARCTIC = new Site(84.5, -35, 100);
    public static final Site NORTH_POLE = new Site(89.99, 0, 90);
    /** Three faces of the S2 cube meet here. */
    public static final Site CUBE_CORNER = new Site(35.264_389_68, 45, 20);

    public Site {
        if (!(Math.abs(latDeg) <= 90 && Math.abs(lonDeg) <= 180)) {
            throw new IllegalArgumentException(latDeg + "," + lonDeg + " is not a latitude and a longitude");
        }
    }
}
