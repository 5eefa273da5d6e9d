package harborwatch.simulator.sensor;

import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.simulator.scenario.Mishap;
import harborwatch.simulator.scenario.Quirks;
import harborwatch.simulator.small.Fading;
import harborwatch.simulator.world.Coast;
import harborwatch.simulator.world.Craft;
import harborwatch.simulator.world.Plane;
import harborwatch.simulator.world.Plane.Point;
import harborwatch.simulator.world.Truth;
import harborwatch.simulator.world.World;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A rotating radar. It sends its plots a sector at a time. Only with real effects do some have {@link Extras}. */
final class Radar implements Sensor {
    private static final double SURFACE_RANGE_M = 18_500;
    private static final double AIR_RANGE_M = 28_000;
    private static final double BLIND_RANGE_M = 200;
    private static final double DETECTION = 0.9;
    private static final double RANGE_ERROR_M = 10;
    private static final double RANGE_RESOLUTION_M = 20;
    private static final double BEAM_WIDTH_RAD = Math.toRadians(0.35);
    private static final double TURN_RAD = 2 * Math.PI;
    private static final double USUAL_PERIOD_MS = 2_500;
    private static final double SECTOR_MS = 100;
    private static final double SHORTEST_SPLIT_HULL_M = 100;
    private static final double SPLIT_SHARE = 0.15;
    private static final int FICKLE_ONE_IN = 5;
    private static final double MISALIGNED_DEG = 5;
    private static final double KNOCK_RAD = Math.toRadians(0.7);
    private static final double SQUALL_SIDE_M = 4_000;
    private static final double SQUALL_NEAR_Y = 2_000;
    private static final double RAIN_PER_M2 = 1.8e-4;
    private static final double HEIGHT_SHARE = 0.3;

    private final Feed.Context context;
    private final boolean isMiddle;
    private final World world;
    private final Plane plane;
    private final List<Craft> aircraft;
    private final RandomGenerator random;
    private final Feed feed;
    private final double usualPeriodMs;
    private final Point firstSite;
    private final Mounting mounting;
    private final @Nullable Extras extras;
    private final double bearingErrorRad;
    private final double rangeBiasM;
    private final double bearingBiasRad;
    private final double clutterShare;
    private final boolean numbersScans;
    private final List<List<Echo>> sectors;
    private final Int2ObjectOpenHashMap<Echo> byResolutionCell = new Int2ObjectOpenHashMap<>();
    private final List<Echo> plots = new ArrayList<>();
    private double periodMs;
    private Point site;
    private double scanStartMs;
    private long scan;
    private int sector;

    /** An object in this scan. Its bearing, clockwise from the y axis, is from the scan's start until it is lit. */
    private static final class Echo {
        final Craft craft;
        final double bearingAtStart;
        /** From the middle of the hull. */
        final double aheadM;

        long timeMs;
        double range;
        double bearing;

        Echo(Craft craft, double bearingAtStart, double aheadM) {
            this.aheadM = aheadM;
            this.craft = craft;
            this.bearingAtStart = bearingAtStart;
        }
    }

    Radar(String name, Point site, World world, List<Craft> aircraft, Feed.Context context) {
        Quirks quirks = context.scenario().quirks();
        this.context = context;
        isMiddle = site.x() == 0;
        this.world = world;
        this.aircraft = aircraft;
        this.site = site;
        firstSite = site;
        plane = context.plane();
        random = context.random();
        mounting = context.scenario().hasRealEffects() ? Mounting.draw(random) : Mounting.USUAL;
        extras = context.scenario().hasRealEffects()
                ? new Extras(context.streamOf(name.hashCode()), HEIGHT_SHARE)
                : null;
        feed = new Feed(name, random.nextDouble() < quirks.shuffledShare(), context);
        usualPeriodMs = USUAL_PERIOD_MS
                * mounting.slowness()
                * random.nextDouble(0.9, 1.1)
                / context.scenario().sensors().tempo();
        periodMs = usualPeriodMs;
        bearingErrorRad = Math.toRadians(random.nextDouble(0.1, 0.2));
        rangeBiasM = quirks.biasM() * random.nextDouble(-1, 1);
        double furthestOffDeg =
                context.scenario().mishaps().contains(Mishap.MISALIGNED_RADARS) ? MISALIGNED_DEG : quirks.biasM() / 100;
        bearingBiasRad = Math.toRadians(furthestOffDeg * random.nextDouble(-1, 1));
        clutterShare = quirks.clutter() * random.nextDouble();
        numbersScans = random.nextDouble() >= quirks.noScanShare();
        sectors = Stream.<List<Echo>>generate(ArrayList::new)
                .limit(Math.max(4, Math.round(periodMs / SECTOR_MS)))
                .toList();
        scan = (long) (context.startMs() % 1_000_000_000 / periodMs);
        sector = random.nextInt(sectors.size());
        scanStartMs = context.startMs() - periodMs * sector / sectors.size();
        findEchoes(context.startMs());
    }

    RadarSite site() {
        Point north = plane.north(site.x(), site.y());
        double northMs = scanStartMs + periodMs * Math.atan2(north.x(), north.y()) / TURN_RAD;
        return new RadarSite(
                feed.name(), plane.latE7(site.x(), site.y()), plane.lonE7(site.x(), site.y()), periodMs, northMs);
    }

    @Override
    public void observe(long nowMs) {
        while (nowMs >= scanStartMs + periodMs * (sector + 1) / sectors.size()) {
            if (!context.suffers(Mishap.SILENT_RADARS, nowMs) && !mounting.isOff(nowMs - context.startMs())) {
                sweep(sectors.get(sector), nowMs);
            }
            feed.send(nowMs);
            if (++sector == sectors.size()) {
                sector = 0;
                scan++;
                scanStartMs += periodMs;
                periodMs = usualPeriodMs / context.surgeAt(nowMs);
                findEchoes(nowMs);
            }
        }
    }

    /** Fixing each object's sector once a scan keeps it from being seen twice in that scan. */
    private void findEchoes(long nowMs) {
        site = mounting.site(firstSite, nowMs - context.startMs());
        sectors.forEach(List::clear);
        world.forEachNear(site.x(), site.y(), SURFACE_RANGE_M, craft -> {
            if (craft.kind() != Kind.AIRCRAFT) {
                findEcho(craft, SURFACE_RANGE_M, nowMs);
            }
        });
        aircraft.forEach(craft -> findEcho(craft, AIR_RANGE_M, nowMs));
    }

    private void findEcho(Craft craft, double reachM, long nowMs) {
        double dx = craft.xAt(nowMs) - site.x();
        double dy = craft.yAt(nowMs) - site.y();
        double rangeSquared = dx * dx + dy * dy;
        if (rangeSquared < reachM * reachM
                && rangeSquared > BLIND_RANGE_M * BLIND_RANGE_M
                && random.nextDouble() < DETECTION) {
            double bearing = Math.atan2(-dx, -dy) + Math.PI;
            int index = Math.min((int) (bearing / TURN_RAD * sectors.size()), sectors.size() - 1);
            if (!mounting.hides(bearing) && !hasFaded(craft, nowMs)) {
                addEchoes(craft, bearing, sectors.get(index));
            }
        }
    }

    private boolean isFickle(Craft craft, int lot, long nowMs) {
        return craft.id() % FICKLE_ONE_IN == lot && craft.isAtAnchor() && context.suffers(Mishap.FICKLE_ECHOES, nowMs);
    }

    /** Every radar loses the ship at once. */
    private boolean hasFaded(Craft craft, long nowMs) {
        return isFickle(craft, 0, nowMs)
                && Fading.draw(new SplittableRandom(craft.id())).hides(nowMs);
    }

    /** The quay lies in one place for every radar, and gives an echo in some scans. */
    private void quayEcho(Echo ship) {
        var shore = new SplittableRandom(ship.craft.id());
        double awayM = shore.nextDouble(100, 500);
        double angle = shore.nextDouble(TURN_RAD);
        if (random.nextDouble() < shore.nextDouble(0.05, 0.4)) {
            double x = ship.craft.xAt(ship.timeMs) + awayM * Math.sin(angle) + RANGE_ERROR_M * random.nextGaussian();
            double y = ship.craft.yAt(ship.timeMs) + awayM * Math.cos(angle) + RANGE_ERROR_M * random.nextGaussian();
            describe(feed.report(ship.timeMs, x, y, Truth.NOBODY, Double.NaN), ship.range, x, y, null);
        }
    }

    private void addEchoes(Craft craft, double bearing, List<Echo> echoes) {
        if (craft.lengthM() > SHORTEST_SPLIT_HULL_M && random.nextDouble() < SPLIT_SHARE) {
            echoes.add(new Echo(craft, bearing, 0.3 * craft.lengthM()));
            echoes.add(new Echo(craft, bearing, -0.3 * craft.lengthM()));
        } else {
            echoes.add(new Echo(craft, bearing, 0));
        }
    }

    private void sweep(List<Echo> echoes, long nowMs) {
        double knockRad = isMiddle && context.suffers(Mishap.KNOCKED_RADAR, nowMs) ? KNOCK_RAD : 0;
        echoes.sort(Comparator.comparingDouble(echo -> echo.bearingAtStart));
        byResolutionCell.clear();
        plots.clear();
        for (Echo echo : echoes) {
            echo.timeMs = beamTime(echo.bearingAtStart);
            if (echo.craft.isPresent(echo.timeMs)) {
                resolve(echo);
            }
        }
        for (Echo echo : plots) {
            double range = echo.range + rangeBiasM + RANGE_ERROR_M * random.nextGaussian();
            double bearing = echo.bearing + bearingBiasRad + bearingErrorRad * random.nextGaussian() + knockRad;
            double x = site.x() + range * Math.sin(bearing);
            double y = site.y() + range * Math.cos(bearing);
            double dx = x - echo.craft.xAt(echo.timeMs);
            double dy = y - echo.craft.yAt(echo.timeMs);
            describe(feed.report(echo.timeMs, x, y, echo.craft.id(), Math.sqrt(dx * dx + dy * dy)), range, x, y, echo);
            if (random.nextDouble() < clutterShare) {
                falsePlot(echo.bearingAtStart);
            }
            if (isFickle(echo.craft, 1, nowMs)) {
                quayEcho(echo);
            }
        }
        if (isMiddle && context.suffers(Mishap.HEAVY_RAIN, nowMs)) {
            rain();
        }
    }

    /** Draws the whole squall's echoes, and keeps those in this sector. */
    private void rain() {
        for (int drop = 0; drop < RAIN_PER_M2 * SQUALL_SIDE_M * SQUALL_SIDE_M; drop++) {
            double x = SQUALL_SIDE_M * random.nextDouble(-0.5, 0.5);
            double y = SQUALL_NEAR_Y + SQUALL_SIDE_M * random.nextDouble();
            double bearing = Math.atan2(site.x() - x, site.y() - y) + Math.PI;
            if ((int) (bearing / TURN_RAD * sectors.size()) == sector) {
                double range = Math.hypot(x - site.x(), y - site.y());
                describe(feed.report(beamTime(bearing), x, y, Truth.NOBODY, Double.NaN), range, x, y, null);
            }
        }
    }

    /** Two echoes from one resolution cell give one plot, between them. */
    private void resolve(Echo echo) {
        double dx = echo.craft.xAt(echo.timeMs) - site.x();
        double dy = echo.craft.yAt(echo.timeMs) - site.y();
        if (echo.aheadM != 0) {
            dx += echo.aheadM * Math.sin(echo.craft.headingAt(echo.timeMs));
            dy += echo.aheadM * Math.cos(echo.craft.headingAt(echo.timeMs));
        }
        echo.range = Math.sqrt(dx * dx + dy * dy);
        echo.bearing = Math.atan2(-dx, -dy) + Math.PI;
        int cell = (int) (echo.range / RANGE_RESOLUTION_M) << 12 | (int) (echo.bearing / BEAM_WIDTH_RAD);
        Echo first = byResolutionCell.putIfAbsent(cell, echo);
        if (first == null) {
            plots.add(echo);
        } else {
            first.range = (first.range + echo.range) / 2;
            first.bearing = (first.bearing + echo.bearing) / 2;
        }
    }

    /** Sea clutter lies anywhere on the water along the beam. */
    private void falsePlot(double nearBearing) {
        double sectorRad = TURN_RAD / sectors.size();
        double bearing = (Math.floor(nearBearing / sectorRad) + random.nextDouble()) * sectorRad;
        double range = random.nextDouble(BLIND_RANGE_M, SURFACE_RANGE_M);
        double x = site.x() + range * Math.sin(bearing);
        double y = site.y() + range * Math.cos(bearing);
        if (y > Coast.NEAR_SIDE_Y && y < Coast.FAR_SIDE_Y) {
            describe(feed.report(beamTime(bearing), x, y, Truth.NOBODY, Double.NaN), range, x, y, null);
        }
    }

    private long beamTime(double bearing) {
        return (long) (scanStartMs + periodMs * bearing / TURN_RAD);
    }

    private void describe(int row, double range, double x, double y, @Nullable Echo echo) {
        Observations rows = feed.rows();
        if (extras != null && echo == null) {
            extras.addToClutter(rows, row, false);
        } else if (extras != null && echo != null) {
            Point velocity = echo.craft.velocityAt(echo.timeMs);
            extras.addTo(
                    rows,
                    row,
                    echo.craft.kind(),
                    context.heightM(echo.craft, echo.timeMs),
                    Math.hypot(velocity.x(), velocity.y()),
                    plane.bearingDeg(x, y, velocity.x(), velocity.y()));
        }
        rows.scan[row] = numbersScans ? scan : Observations.NO_SCAN;
        if (feed.statesErrors()) {
            double acrossM = range * bearingErrorRad;
            float alongDeg = plane.bearingDeg(x, y, x - site.x(), y - site.y());
            feed.stateError(row, Math.max(acrossM, RANGE_ERROR_M));
            rows.errMinorM[row] = Math.round(Math.min(acrossM, RANGE_ERROR_M) * 10) / 10f;
            rows.errAxisDeg[row] = Math.round((acrossM > RANGE_ERROR_M ? alongDeg + 90 : alongDeg) * 10) % 1800 / 10f;
        }
    }
}
