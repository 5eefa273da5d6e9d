package harborwatch.simulator.world;

import harborwatch.model.Degrees;
import harborwatch.simulator.scenario.Site;
import harborwatch.simulator.world.Plane.Point;
import java.util.ArrayList;
import java.util.List;

/** The lie of the land: a strait 16 km wide between the mainland and a chain of islands. */
public final class Coast {
    public static final double NEAR_SIDE_Y = -5_000;
    public static final double FAR_SIDE_Y = 11_000;

    private static final double STATION_SPACING_M = 5_000;
    private static final double ISLAND_Y = 12_600;
    private static final double DRAWN_HALF_LENGTH_M = 130_000;
    private static final double DRAWN_DEPTH_M = 70_000;
    private static final int COASTS_PER_COLUMN = 6;

    private Coast() {}

    /** The site of one of several coasts that lie far enough apart to share no traffic. */
    public static Site siteOf(Site first, int coast) {
        if (coast == 0) {
            return first;
        }
        int column = coast / COASTS_PER_COLUMN;
        double x = column * 450_000.0;
        double y = coast % COASTS_PER_COLUMN * 120_000.0;
        var plane = new Plane(first);
        return new Site(
                Degrees.fromE7(plane.latE7(x, y)), Degrees.fromE7(plane.lonE7(x, y)), plane.bearingDeg(x, y, 1, 0));
    }

    /** Radar stations stand on the mainland and on the islands by turns. The middle one overlooks the harbor mouth. */
    public static Point station(int index, int stations) {
        int number = index - stations / 2;
        double x = number * STATION_SPACING_M;
        return new Point(x, number % 2 == 0 ? shoreY(x) - 100 : ISLAND_Y - 400);
    }

    /** The closed outlines of the mainland and the islands. */
    static List<List<Point>> land() {
        var rings = new ArrayList<List<Point>>();
        rings.add(mainland());
        for (int station = -21; station <= 21; station += 2) {
            rings.add(island(station));
        }
        rings.forEach(ring -> ring.add(ring.getFirst()));
        return rings;
    }

    private static double shoreY(double x) {
        double bays = 0;
        for (int octave = 0; octave < 7; octave++) {
            double scale = Math.pow(2.3, octave);
            bays += 1_100 / Math.pow(1.9, octave) * (1 - Math.cos(x * scale / 6_100 + octave * octave));
        }
        return NEAR_SIDE_Y - 150 - bays * 0.7;
    }

    private static List<Point> mainland() {
        var ring = new ArrayList<Point>();
        for (double x = DRAWN_HALF_LENGTH_M; x >= -DRAWN_HALF_LENGTH_M; x -= Math.abs(x) < 15_000 ? 40 : 200) {
            ring.add(new Point(x, shoreY(x)));
        }
        for (int step = 1; step < 400; step++) {
            double angle = Math.PI * step / 400;
            double rough = 1 + Math.sin(angle) * (0.06 * Math.sin(9 * angle) + 0.02 * Math.sin(37 * angle));
            ring.add(new Point(
                    -DRAWN_HALF_LENGTH_M * rough * Math.cos(angle),
                    shoreY(DRAWN_HALF_LENGTH_M) - DRAWN_DEPTH_M * rough * Math.sin(angle)));
        }
        return ring;
    }

    private static List<Point> island(int station) {
        var ring = new ArrayList<Point>();
        double halfLength = 2_000 + 900 * Math.sin(station * 1.7);
        for (int step = 0; step < 48; step++) {
            double angle = 2 * Math.PI * step / 48;
            double rough = 1 + 0.2 * Math.sin(3 * angle + station) + 0.1 * Math.sin(7 * angle - 2.0 * station);
            ring.add(new Point(
                    station * STATION_SPACING_M + halfLength * rough * Math.cos(angle),
                    ISLAND_Y + 1_000 * rough * Math.sin(angle)));
        }
        return ring;
    }
}
