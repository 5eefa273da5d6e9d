package harborwatch.simulator.sky;

import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.model.UntrackedReport;
import harborwatch.simulator.Simulation;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.scenario.Site;
import harborwatch.simulator.scenario.Traffic;
import harborwatch.simulator.sensor.Extras;
import harborwatch.simulator.world.Plane;
import harborwatch.simulator.world.Plane.Point;
import harborwatch.simulator.world.Profile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Five minutes of aircraft under one to three radars, all drawn from a seed. */
public final class Sky {
    public static final long START_MS = 1_800_000_000_000L;
    public static final long DURATION_MS = 300_000;
    public static final int CLUTTER = -1;

    private static final int FLIGHTS = 50;
    private static final int SHIPS = 2_000;
    private static final double COAST_M = 40_000;
    private static final String SENSOR_PREFIX = "air-";
    private static final int FIRST_ADDRESS = 0x400001;
    private static final float FIX_ERROR_M = 15;
    private static final double RECEPTION = 0.9;
    private static final double HEIGHT_SHARE = 0.75;

    private final Scenario coast;
    private final Plane plane;
    private final List<Flight> flights;
    private final List<Profile> profiles;
    private final List<AirRadar> radars = new ArrayList<>();
    private final Observations rows = new Observations();
    private final List<Plot> plots = new ArrayList<>();

    /** Its row is also its {@code seq}. Times count from the start, and the period is its sensor's. */
    public record Plot(int row, int flight, long timeMs, long sentMs, long periodMs) {}

    public enum Sort {
        /** No aircraft has an identity. */
        OPEN,
        /** Nor here, where they pass above ships. Neither one's sensors see the other. */
        COAST,
        /** Half of them have transponders, and the radars are worse than they say. */
        MIXED,
        /** As mixed, and they climb, and each sensor has its own choice of what to state and how well. */
        VARIED
    }

    public Sky(long seed, Sort sort) {
        boolean isOverCoast = sort == Sort.COAST;
        var random = new SplittableRandom(seed).split();
        var site = new Site(random.nextDouble(-65, 65), random.nextDouble(-180, 180), 90);
        coast = Scenario.of(Traffic.mixed(SHIPS, COAST_M, 0)).with(site).withSeed(seed);
        plane = Simulation.planeOf(coast);
        double spreadM = random.nextDouble(40_000, 100_000);
        Point corner = isOverCoast ? new Point(COAST_M / 2, COAST_M / 5) : new Point(spreadM, spreadM);
        flights = Stream.generate(() -> new Flight(random, corner, DURATION_MS))
                .limit(isOverCoast ? FLIGHTS / 2 : FLIGHTS)
                .toList();
        boolean isMixed = sort == Sort.MIXED || sort == Sort.VARIED;
        // A stream of its own, so that the other sorts do not depend on what it is used for.
        var variety = new SplittableRandom(~seed).split();
        profiles = Stream.generate(() -> Profile.draw(variety.nextDouble(300, 12_000), variety))
                .limit(flights.size())
                .toList();
        for (int left = random.nextInt(1, 4); left > 0; left--) {
            AirRadar.Flaws flaws = isMixed ? AirRadar.Flaws.draw(random) : AirRadar.Flaws.NONE;
            Extras extras = sort == Sort.VARIED ? new Extras(variety, HEIGHT_SHARE) : null;
            var radar = new AirRadar(SENSOR_PREFIX + left, random, spreadM, flaws, extras);
            radar.watch(flights, this);
            radars.add(radar);
        }
        for (int number = 0; isMixed && number < flights.size(); number += 2) {
            transmit(number, random, sort == Sort.VARIED ? Squitter.draw(variety) : null, variety);
        }
        if (sort == Sort.VARIED) {
            takeBearings(variety);
        }
    }

    /** A direction finder at the origin hears some aircraft talk. No track may come of that. */
    private void takeBearings(SplittableRandom random) {
        float errorDeg = random.nextFloat(0.5f, 10);
        for (long timeMs = 0; timeMs < DURATION_MS; timeMs += random.nextLong(500, 10_000)) {
            Point at = flights.get(random.nextInt(flights.size())).at(timeMs);
            int row = add(SENSOR_PREFIX + "finder", new Point(0, 0), new Plot(rows.size(), CLUTTER, timeMs, timeMs, 0));
            double bearingDeg = plane.bearingDeg(0, 0, at.x(), at.y()) + errorDeg * random.nextGaussian();
            UntrackedReport.setBearing(rows, row, (float) (bearingDeg + 360) % 360, errorDeg);
        }
    }

    double heightM(int flight, long timeMs) {
        return profiles.get(flight).heightAt(timeMs);
    }

    private void transmit(int number, SplittableRandom random, @Nullable Squitter squitter, SplittableRandom variety) {
        float errorM = squitter == null ? FIX_ERROR_M : squitter.errorM();
        Flight flight = flights.get(number);
        long intervalMs = random.nextBoolean() ? 1_000 : random.nextLong(2_000, 10_000);
        for (long timeMs = random.nextLong(intervalMs); timeMs < DURATION_MS; timeMs += intervalMs) {
            if (!flight.isAloft(timeMs) || random.nextDouble() > RECEPTION) {
                continue;
            }
            Point at = flight.at(timeMs);
            var fix = new Point(at.x() + errorM * random.nextGaussian(), at.y() + errorM * random.nextGaussian());
            int row = add(SENSOR_PREFIX + "receiver", fix, new Plot(rows.size(), number, timeMs, timeMs, intervalMs));
            rows.errM[row] = FIX_ERROR_M;
            rows.kind[row] = Kind.AIRCRAFT.code();
            rows.identity[row] = Identity.icao(FIRST_ADDRESS + number);
            rows.speedMps[row] = (float) flight.speedMps(timeMs);
            rows.courseDeg[row] = flight.courseDeg(timeMs, plane);
            if (squitter != null) {
                squitter.restate(rows, row, heightM(number, timeMs), variety);
            }
        }
    }

    public static boolean isItsSensor(String sensor) {
        return sensor.startsWith(SENSOR_PREFIX);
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
