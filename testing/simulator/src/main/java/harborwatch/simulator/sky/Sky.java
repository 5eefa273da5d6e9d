package harborwatch.simulator.sky;

import harborwatch.model.Observations;
import harborwatch.simulator.Simulation;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.scenario.Site;
import harborwatch.simulator.scenario.Traffic;
import harborwatch.simulator.world.Plane;
import harborwatch.simulator.world.Plane.Point;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Five minutes of aircraft with no identity under one to three radars, all drawn from a seed. */
public final class Sky {
    public static final long START_MS = 1_800_000_000_000L;
    public static final long DURATION_MS = 300_000;
    public static final int CLUTTER = -1;

    private static final int FLIGHTS = 50;
    private static final int SHIPS = 2_000;
    private static final double COAST_M = 40_000;
    private static final String RADAR_PREFIX = "air-";

    private final Scenario coast;
    private final Plane plane;
    private final List<Flight> flights;
    private final List<AirRadar> radars = new ArrayList<>();
    private final Observations rows = new Observations();
    private final List<Plot> plots = new ArrayList<>();

    /** Its row is also its {@code seq}. Times count from the start, and the period is its radar's. */
    public record Plot(int row, int flight, long timeMs, long sentMs, long periodMs) {}

    /** Over a coast, the aircraft pass above its ships, and neither one's sensors see the other. */
    public Sky(long seed, boolean isOverCoast) {
        var random = new SplittableRandom(seed).split();
        var site = new Site(random.nextDouble(-65, 65), random.nextDouble(-180, 180), 90);
        coast = Scenario.of(Traffic.mixed(SHIPS, COAST_M, 0)).with(site).withSeed(seed);
        plane = Simulation.planeOf(coast);
        double spreadM = random.nextDouble(40_000, 100_000);
        Point corner = isOverCoast ? new Point(COAST_M / 2, COAST_M / 5) : new Point(spreadM, spreadM);
        flights = Stream.generate(() -> new Flight(random, corner, DURATION_MS))
                .limit(isOverCoast ? FLIGHTS / 2 : FLIGHTS)
                .toList();
        for (int left = random.nextInt(1, 4); left > 0; left--) {
            var radar = new AirRadar(RADAR_PREFIX + left, random, spreadM);
            radar.watch(flights, this);
            radars.add(radar);
        }
    }

    public static boolean isItsRadar(String sensor) {
        return sensor.startsWith(RADAR_PREFIX);
    }

    /** What may lie below it. */
    public Scenario coast() {
        return coast;
    }

    public Plane plane() {
        return plane;
    }

    public List<Flight> flights() {
        return flights;
    }

    public Observations rows() {
        return rows;
    }

    public Plot plot(int row) {
        return plots.get(row);
    }

    public List<Plot> inOrderOfArrival() {
        return plots.stream()
                .sorted(Comparator.comparingLong(Plot::sentMs).thenComparingLong(Plot::timeMs))
                .toList();
    }

    int add(String sensor, Point at, Plot plot) {
        plots.add(plot);
        return rows.add(
                sensor, plot.row, START_MS + plot.timeMs, plane.latE7(at.x(), at.y()), plane.lonE7(at.x(), at.y()));
    }

    @Override
    public String toString() {
        return radars.toString();
    }
}
