package harborwatch.simulator.sky;

import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.simulator.sensor.Extras;
import harborwatch.simulator.world.Plane.Point;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A long-range radar, which turns in 4 to 12 s and sends its plots a sector at a time. */
final class AirRadar {
    private static final double TURN_RAD = 2 * Math.PI;
    private static final double BLIND_M = 2_000;

    private final String name;
    private final RandomGenerator random;
    private final Point site;
    private final long periodMs;
    private final double reachM;
    private final double rangeErrorM;
    private final double bearingErrorRad;
    private final double rangeBiasM;
    private final double bearingBiasRad;
    private final double detection;
    private final int falsePlots;
    private final long sectorMs;
    private final long delayMs;
    private final boolean numbersScans;
    private final boolean statesEllipses;
    private final Flaws flaws;
    private final @Nullable Extras extras;

    /** By what factors its errors and its bias exceed the usual, what share of the errors it states, and how its clock is off. */
    record Flaws(double roughness, double bias, double stated, long clockMs) {
        static final Flaws NONE = new Flaws(1, 1, 1, 0);

        static Flaws draw(RandomGenerator random) {
            return new Flaws(
                    random.nextDouble(0.5, 2),
                    random.nextDouble(1, 4),
                    random.nextBoolean() ? 1 : random.nextDouble(0.5, 1),
                    random.nextBoolean() ? 0 : random.nextLong(-1_000, 1_000));
        }
    }

    AirRadar(String name, RandomGenerator random, double spreadM, Flaws flaws, @Nullable Extras extras) {
        this.extras = extras;
        this.flaws = flaws;
        this.name = name;
        this.random = random;
        double bearing = random.nextDouble(TURN_RAD);
        double standOffM = random.nextDouble(2 * spreadM);
        site = new Point(standOffM * Math.sin(bearing), standOffM * Math.cos(bearing));
        periodMs = random.nextLong(4_000, 12_001);
        reachM = standOffM + spreadM * random.nextDouble(0.7, 2);
        rangeErrorM = flaws.roughness * random.nextDouble(30, 120);
        bearingErrorRad = flaws.roughness * Math.toRadians(random.nextDouble(0.06, 0.2));
        rangeBiasM = flaws.bias * random.nextDouble(-60, 60);
        bearingBiasRad = flaws.bias * Math.toRadians(random.nextDouble(-0.06, 0.06));
        detection = random.nextDouble(0.8, 0.97);
        falsePlots = (int) Math.pow(200, random.nextDouble());
        sectorMs = periodMs / (1L << random.nextInt(2, 6));
        delayMs = random.nextLong(50, 800);
        numbersScans = random.nextInt(4) > 0;
        statesEllipses = random.nextInt(4) > 0;
    }

    void watch(List<Flight> flights, Sky sky) {
        long firstMs = -random.nextLong(periodMs);
        for (int scan = 0; firstMs + scan * periodMs < Sky.DURATION_MS; scan++) {
            long startMs = firstMs + scan * periodMs;
            for (int number = 0; number < flights.size(); number++) {
                Flight flight = flights.get(number);
                long timeMs = beamTime(flight.at(beamTime(flight.at(startMs), startMs)), startMs);
                if (random.nextDouble() < detection && flight.isAloft(timeMs)) {
                    plot(flight.at(timeMs), timeMs, number, scan, startMs, sky);
                }
            }
            // Even in range and bearing, and so thickest near the radar.
            for (int left = falsePlots; left > 0; left--) {
                Point echo = along(random.nextDouble(TURN_RAD), random.nextDouble(reachM));
                plot(echo, beamTime(echo, startMs), Sky.CLUTTER, scan, startMs, sky);
            }
        }
    }

    private void plot(Point echo, long timeMs, int flight, int scan, long startMs, Sky sky) {
        double rangeM = Math.hypot(echo.x() - site.x(), echo.y() - site.y());
        if (timeMs < 0 || rangeM < BLIND_M || rangeM > reachM) {
            return;
        }
        Point at = along(
                bearingOf(echo) + bearingBiasRad + bearingErrorRad * random.nextGaussian(),
                rangeM + rangeBiasM + rangeErrorM * random.nextGaussian());
        long sentMs = startMs + ((timeMs - startMs) / sectorMs + 1) * sectorMs + delayMs;
        int row = sky.add(name, at, new Sky.Plot(sky.rows().size(), flight, timeMs, sentMs, periodMs));
        Observations rows = sky.rows();
        double acrossM = rangeM * bearingErrorRad;
        rows.time[row] += flaws.clockMs;
        rows.scan[row] = numbersScans ? scan : Observations.NO_SCAN;
        rows.errM[row] = (float) (flaws.stated * Math.max(acrossM, rangeErrorM));
        if (statesEllipses) {
            float alongDeg = sky.plane().bearingDeg(at.x(), at.y(), at.x() - site.x(), at.y() - site.y());
            rows.errMinorM[row] = (float) (flaws.stated * Math.min(acrossM, rangeErrorM));
            rows.errAxisDeg[row] = (acrossM > rangeErrorM ? alongDeg + 90 : alongDeg) % 180;
        }
        if (extras != null && flight == Sky.CLUTTER) {
            extras.addToClutter(rows, row, true);
        } else if (extras != null) {
            Flight seen = sky.flights().get(flight);
            extras.addTo(
                    rows,
                    row,
                    Kind.AIRCRAFT,
                    sky.heightM(flight, timeMs),
                    seen.speedMps(timeMs),
                    seen.courseDeg(timeMs, sky.plane()));
        }
    }

    private Point along(double bearing, double rangeM) {
        return new Point(site.x() + rangeM * Math.sin(bearing), site.y() + rangeM * Math.cos(bearing));
    }

    private double bearingOf(Point at) {
        return Math.atan2(site.x() - at.x(), site.y() - at.y()) + Math.PI;
    }

    private long beamTime(Point at, long startMs) {
        return startMs + (long) (periodMs * bearingOf(at) / TURN_RAD);
    }

    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                "%s: a scan in %d ms, errors %.0f m and %.2f deg, detects %.2f, %d false plots a scan%s",
                name,
                periodMs,
                rangeErrorM,
                Math.toDegrees(bearingErrorRad),
                detection,
                falsePlots,
                extras == null ? "" : ", " + extras);
    }
}
