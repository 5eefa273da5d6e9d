package harborwatch.simulator.small;

import harborwatch.model.Observations;
import harborwatch.simulator.small.Sighting.Quality;
import harborwatch.simulator.small.Sighting.Velocity;
import harborwatch.simulator.small.Sighting.Worth;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A radar, or a camera, of any make: from one on a quay to one that watches the air from 100 km. */
final class Scanner {
    private static final double TURN_RAD = 2 * Math.PI;
    private static final double BLIND_M = 100;
    private static final double SURFACE_RANGE_M = 30_000;
    private static final double SHORTEST_SPLIT_HULL_M = 80;
    private static final double LARGEST_UNSTATED_ERROR_M = 40;

    private final Dice dice;
    private final Scene scene;
    private final Link link;
    private final Pose site;
    private final double standOffM;
    private final long periodMs;
    private final double rangeErrorM;
    private final double bearingErrorRad;
    private final double detection;
    private final double rangeBiasM;
    private final double bearingBiasRad;
    private final long clockErrorMs;
    private final double reachM;
    private final double shadowRad;
    private final double shadowWidthRad;
    private final double splitShare;
    private final double falsePlotsPerScan;
    private final boolean frames;
    private final boolean merges;
    private final boolean numbersScans;
    private final boolean statesErrors;
    private final boolean statesCircles;
    private final boolean statesHeights;
    /** When it is moved, or given a new period. */
    private final long changeMs;

    private final long newPeriodMs;
    private final long offForMs;
    private final Pose newSite;

    /** {@code offM} is how far a merge has taken it from its craft. */
    private record Echo(@Nullable Body body, long timeMs, Pose at, Worth worth, double offM, Dice noise) {}

    private record Quay(Pose at, double detection, Dice noise) {}

    Scanner(Dice dice, String sensor, Scene scene, boolean watchesAir) {
        this.dice = dice;
        this.scene = scene;
        link = new Link(dice, sensor, scene);
        standOffM = watchesAir ? dice.scale(5_000, 100_000) : scene.spreadM() + dice.scale(300, 15_000);
        double bearing = dice.angle();
        double course = dice.angle();
        double speedMps = either(Effect.ON_A_BOAT, dice.nextDouble(2, 12), 0);
        site = new Pose(
                -standOffM * Math.sin(bearing),
                -standOffM * Math.cos(bearing),
                speedMps * Math.sin(course),
                speedMps * Math.cos(course),
                0);
        periodMs = (long) dice.scale(1_000, watchesAir || dice.chance(0.3) ? 12_000 : 4_000);
        rangeErrorM = dice.scale(3, watchesAir ? 70 : 25);
        bearingErrorRad = Math.toRadians(dice.scale(0.05, standOffM < 2_000 ? 1 : watchesAir ? 0.15 : 0.3));
        detection = either(Effect.MISSES, dice.nextDouble(0.75, 0.98), 1);
        rangeBiasM = either(Effect.BIAS, dice.nextDouble(-15, 15), 0);
        bearingBiasRad = either(Effect.BIAS, Math.toRadians(dice.nextDouble(-0.15, 0.15)), 0);
        clockErrorMs = (long) either(Effect.WRONG_CLOCK, dice.nextDouble(-1_000, 1_000), 0);
        reachM = either(Effect.SHORT_RANGE, standOffM + scene.spreadM() * dice.nextDouble(-1, 1), 200_000);
        double subtendedRad = Math.min(1, scene.spreadM() / standOffM);
        shadowRad = bearing + subtendedRad * dice.nextDouble(-1, 1);
        shadowWidthRad = either(Effect.SHADOW, subtendedRad * dice.nextDouble(0.05, 0.5), 0);
        splitShare = either(Effect.SPLIT_PLOTS, dice.nextDouble(0.1, 0.5), 0);
        falsePlotsPerScan = either(Effect.CLUTTER, dice.scale(0.2, 5), 0);
        frames = dice.suffers(Effect.FRAMES);
        merges = dice.suffers(Effect.MERGED_PLOTS);
        numbersScans = !dice.suffers(Effect.NO_SCAN_NUMBERS);
        statesErrors = watchesAir
                || (standOffM + scene.spreadM()) * bearingErrorRad > LARGEST_UNSTATED_ERROR_M
                || !dice.suffers(Effect.NO_ERRORS);
        statesCircles = statesErrors && dice.suffers(Effect.ROUND_ERRORS);
        statesHeights = watchesAir && dice.suffers(Effect.HEIGHTS);
        changeMs = (long) (scene.durationMs() * dice.nextDouble(0.25, 0.6));
        newPeriodMs = (long)
                either(Effect.NEW_PERIOD, Math.clamp(periodMs * dice.scale(0.3, 3), 1_000, 12_000), (double) periodMs);
        offForMs = (long) either(Effect.MOVED_NEARBY, dice.nextDouble(5_000, 40_000), 0);
        double newBearing = dice.angle();
        newSite = offForMs == 0
                ? site
                : new Pose(standOffM * Math.sin(newBearing), standOffM * Math.cos(newBearing), 0, 0, 0);
    }

    void watch(List<Body> bodies, long fromMs, long untilMs) {
        List<Dice> noises = bodies.stream().map(body -> dice.of(body.name())).toList();
        List<Fading> fadings = bodies.stream().map(Scanner::fadingOf).toList();
        List<Quay> quays = bodies.stream().flatMap(this::quaysBeside).toList();
        Dice sea = dice.of("sea");
        long scan = fromMs;
        for (long startMs = sea.nextLong(periodMs); startMs < untilMs; startMs += periodAt(startMs), scan++) {
            var echoes = new ArrayList<Echo>();
            for (int index = 0; index < bodies.size(); index++) {
                if (!fadings.get(index).hides(startMs)) {
                    light(bodies.get(index), startMs, noises.get(index), echoes);
                }
            }
            for (Quay quay : quays) {
                if (quay.noise.chance(quay.detection)) {
                    echoes.add(new Echo(null, beamTime(quay.at, startMs), quay.at, Worth.NOTHING, 0, quay.noise));
                }
            }
            for (double left = falsePlotsPerScan; sea.chance(left); left--) {
                // Spread over 16 square kilometres at least, so that it is sea clutter and not rain.
                double spreadM = Math.max(2_000, scene.spreadM());
                var at = new Pose(sea.nextDouble(-spreadM, spreadM), sea.nextDouble(-spreadM, spreadM), 0, 0, 0);
                echoes.add(new Echo(null, beamTime(at, startMs), at, Worth.NOTHING, 0, sea));
            }
            for (Echo echo : echoes) {
                boolean isOff = echo.timeMs < fromMs || (echo.timeMs >= changeMs && echo.timeMs < changeMs + offForMs);
                if (!isOff && echo.timeMs < untilMs && covers(echo)) {
                    plot(echo, scan);
                }
            }
        }
    }

    String describe() {
        return dice.describe(String.format(
                Locale.ROOT,
                "at (%.0f, %.0f), a scan in %d ms, errors %.0f m and %.2f deg, detects %.2f, %d ms late",
                site.x(),
                site.y(),
                periodMs,
                rangeErrorM,
                Math.toDegrees(bearingErrorRad),
                detection,
                link.delayMs()));
    }

    private static Fading fadingOf(Body body) {
        boolean fades = body.build().floats() && body.dice.suffers(Effect.FADING_ECHOES);
        return fades ? Fading.draw(body.dice.of("fading")) : Fading.NEVER;
    }

    private Stream<Quay> quaysBeside(Body body) {
        Pose berth = body.at(0);
        if (!body.build().floats() || berth.speedMps() > 0.3 || !body.dice.suffers(Effect.SHORE_ECHOES)) {
            return Stream.of();
        }
        Dice shore = body.dice.of("shore");
        return IntStream.range(0, shore.nextInt(2, 7)).mapToObj(number -> {
            double awayM = body.lengthM() / 2 + shore.nextDouble(100, 500);
            double bearing = shore.angle();
            var at = new Pose(berth.x() + awayM * Math.sin(bearing), berth.y() + awayM * Math.cos(bearing), 0, 0, 0);
            return new Quay(at, shore.nextDouble(0.05, 0.4), dice.of(body.name() + "/quay-" + number));
        });
    }

    private double either(Effect effect, double with, double without) {
        return dice.suffers(effect) ? with : without;
    }

    private long periodAt(long timeMs) {
        return timeMs < changeMs ? periodMs : newPeriodMs;
    }

    private Pose siteAt(long timeMs) {
        Pose from = timeMs < changeMs ? site : newSite;
        return from.shifted(from.vx() * timeMs / 1000, from.vy() * timeMs / 1000);
    }

    private double bearingOf(Pose at, long timeMs) {
        Pose from = siteAt(timeMs);
        return Math.atan2(from.x() - at.x(), from.y() - at.y()) + Math.PI;
    }

    private double rangeOf(Echo echo) {
        return siteAt(echo.timeMs).distanceTo(echo.at.x(), echo.at.y());
    }

    private long beamTime(Pose at, long startMs) {
        return frames ? startMs : startMs + (long) (periodAt(startMs) * bearingOf(at, startMs) / TURN_RAD);
    }

    private void light(Body body, long startMs, Dice noise, List<Echo> echoes) {
        long timeMs = beamTime(body.at(startMs), startMs);
        Pose at = body.at(timeMs);
        boolean splits = noise.chance(splitShare) && body.lengthM() > SHORTEST_SPLIT_HULL_M;
        if (!noise.chance(detection) || !body.isPresent(timeMs)) {
            return;
        }
        if (splits) {
            echoes.add(new Echo(body, timeMs, at.aboard(0.3 * body.lengthM(), 0), Worth.PLOT, 0, noise));
            echoes.add(new Echo(body, timeMs, at.aboard(-0.3 * body.lengthM(), 0), Worth.NOTHING, 0, noise));
            return;
        }
        var echo = new Echo(body, timeMs, at, Worth.PLOT, 0, noise);
        for (int index = 0; merges && index < echoes.size(); index++) {
            Echo other = echoes.get(index);
            if (sharesCell(echo, other)) {
                Pose between = other.at.shifted((at.x() - other.at.x()) / 2, (at.y() - other.at.y()) / 2);
                double offM = other.offM + between.distanceTo(at.x(), at.y());
                echoes.set(index, new Echo(other.body, other.timeMs, between, Worth.MERGED_PLOT, offM, other.noise));
                return;
            }
        }
        echoes.add(echo);
    }

    private boolean sharesCell(Echo one, Echo other) {
        double rangeM = rangeOf(one);
        double apartRad = bearingOf(one.at, one.timeMs) - bearingOf(other.at, other.timeMs);
        return Math.abs(rangeM - rangeOf(other)) < 10 + 2 * rangeErrorM
                && Math.abs(apartRad) < 10 / rangeM + 2.5 * bearingErrorRad;
    }

    private boolean covers(Echo echo) {
        double rangeM = rangeOf(echo);
        boolean flies = echo.body != null && echo.body.build() == Build.AIRCRAFT;
        double fromShadowRad = Math.IEEEremainder(bearingOf(echo.at, echo.timeMs) - shadowRad, TURN_RAD);
        return rangeM > BLIND_M
                && rangeM < (flies ? reachM : Math.min(reachM, SURFACE_RANGE_M))
                && Math.abs(fromShadowRad) >= shadowWidthRad / 2;
    }

    private void plot(Echo echo, long scan) {
        double rangeM = rangeOf(echo) + rangeBiasM + rangeErrorM * echo.noise.nextGaussian();
        double bearing = bearingOf(echo.at, echo.timeMs) + bearingBiasRad + bearingErrorRad * echo.noise.nextGaussian();
        double altErrorM = 15 * echo.noise.nextGaussian();
        double dx = rangeM * Math.sin(bearing);
        double dy = rangeM * Math.cos(bearing);
        Pose at = siteAt(echo.timeMs).shifted(dx, dy);
        double acrossM = rangeM * bearingErrorRad;
        double majorM = Math.max(acrossM, rangeErrorM);
        double offM = echo.offM
                + Math.hypot(rangeBiasM, rangeM * bearingBiasRad)
                + echo.at.speedMps() * Math.abs(clockErrorMs) / 1000
                + link.roundingM();
        var quality = new Quality(dice.name(), periodAt(echo.timeMs), majorM, offM, Velocity.UNSTATED);
        int row = link.report(echo.timeMs, echo.timeMs + clockErrorMs, at, echo.body, echo.worth, quality);
        Observations rows = link.rows();
        rows.scan[row] = numbersScans ? scan : Observations.NO_SCAN;
        if (statesErrors) {
            rows.errM[row] = tenths(majorM);
        }
        if (statesErrors && !statesCircles) {
            float alongDeg = scene.plane().bearingDeg(at.x(), at.y(), dx, dy);
            rows.errMinorM[row] = tenths(Math.min(acrossM, rangeErrorM));
            rows.errAxisDeg[row] = Math.round((acrossM > rangeErrorM ? alongDeg + 90 : alongDeg) * 10) % 1800 / 10f;
        }
        if (statesHeights && echo.body != null && echo.body.build() == Build.AIRCRAFT) {
            rows.altM[row] = (float) Math.rint(echo.body.altM + altErrorM);
        }
    }

    private static float tenths(double metres) {
        return Math.max(1, Math.round(metres * 10)) / 10f;
    }
}
