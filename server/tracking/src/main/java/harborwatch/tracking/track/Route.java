package harborwatch.tracking.track;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.sensor.Report;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Where a transponder's fixes have put it, as a few straight legs. A fix that lies on one tells how late it is. */
public final class Route {
    private static final Course[] NONE = {};
    private static final int MOST_LEGS = 10;
    private static final long MEMORY_MS = 150_000;
    private static final double SIGMAS = 4;
    private static final double MISTIMING_S = 0.5;
    private static final double SPEED_SHARE = 0.25;
    private static final double LEAST_MPS = 1.5;
    private static final long FALSE_START_MS = 15_000;
    private static final double ABEAM_MPS = 0.5;

    /** Oldest first. Each holds until the next begins. */
    public Course[] legs = NONE;

    /** True if the way between two fixes is as their velocities say, and not merely within a turn of that. */
    static boolean bearsOut(Course before, Course after) {
        double seconds = (after.timeMs() - before.timeMs()) * 1e-3;
        return missM(before, after) < SIGMAS * after.errM() + (MISTIMING_S + SPEED_SHARE * seconds) * after.speedMps();
    }

    /** By how much the way between two fixes differs from that of the mean of their velocities. */
    public static double missM(Course before, Course after) {
        double seconds = (after.timeMs() - before.timeMs()) * 1e-3;
        Offset way = new Offset().between(before.latE7(), before.lonE7(), after.latE7(), after.lonE7());
        return Math.hypot(
                way.east - (before.eastMps() + after.eastMps()) * seconds / 2,
                way.north - (before.northMps() + after.northMps()) * seconds / 2);
    }

    void add(Course fix) {
        while (legs.length > 1 && fix.timeMs() - legs[1].timeMs() > MEMORY_MS) {
            legs = Arrays.copyOfRange(legs, 1, legs.length);
        }
        Course last = legs.length == 0 ? null : legs[legs.length - 1];
        if (last == null || last.distanceTo(fix.timeMs(), fix.latE7(), fix.lonE7()) > toleranceM(fix, fix.errM())) {
            legs = Arrays.copyOfRange(legs, legs.length == MOST_LEGS ? 1 : 0, legs.length + 1);
            legs[legs.length - 1] = fix;
        }
    }

    /** True if a plot from the time of the last leg lies further from that than its own scatter and a fix's error explain. */
    public boolean rulesOut(long timeMs, Position plot, double scatterM) {
        Course leg = legs.length == 0 ? null : legs[legs.length - 1];
        return leg != null
                && timeMs >= leg.timeMs()
                && leg.distanceTo(timeMs, plot.latE7, plot.lonE7) > Math.hypot(scatterM, toleranceM(leg, leg.errM()));
    }

    /** Goes on along the legs that the same transponder has since drawn on another track. */
    void carryOn(Route later) {
        long fromMs = later.legs.length == 0 ? Long.MAX_VALUE : later.legs[0].timeMs();
        legs = Arrays.stream(legs).filter(leg -> leg.timeMs() < fromMs).toArray(Course[]::new);
        Arrays.stream(later.legs).forEach(this::add);
    }

    /**
     * How long before a fix the transponder last passed its place under way, or NaN. The first leg is taken to reach back
     * by {@code unchartedS}.
     */
    public double lagS(Report fix, boolean believesVelocity, double unchartedS) {
        var way = new Offset();
        long untilMs = fix.timeMs;
        for (int index = legs.length - 1; index >= 0; untilMs = legs[index--].timeMs()) {
            Course leg = legs[index];
            double speedMps = leg.speedMps();
            if (speedMps < LEAST_MPS) {
                continue;
            }
            way.between(leg.latE7(), leg.lonE7(), fix.position.latE7, fix.position.lonE7);
            double alongS = (way.east * leg.eastMps() + way.north * leg.northMps()) / square(speedMps);
            long thenMs =
                    Math.min(untilMs, leg.timeMs() + (long) (1_000 * Math.max(index == 0 ? -unchartedS : 0, alongS)));
            boolean movesAlike = !(believesVelocity && fix.hasVelocity())
                    || Math.hypot(fix.velocity.east - leg.eastMps(), fix.velocity.north - leg.northMps())
                            < LEAST_MPS + 2 * SPEED_SHARE * speedMps;
            double missM = leg.distanceTo(thenMs, fix.position.latE7, fix.position.lonE7);
            double unchartedM = SPEED_SHARE / 2 * speedMps * Math.max(0, leg.timeMs() - thenMs) * 1e-3;
            if (movesAlike && missM < 2 * toleranceM(leg, fix.errorM) + unchartedM) {
                return (fix.timeMs - thenMs) * 1e-3;
            }
        }
        return Double.NaN;
    }

    public boolean hasTurnedSince(long timeMs) {
        return legs.length > 1 && legs[legs.length - 1].timeMs() > timeMs;
    }

    public double fastestMps() {
        return Arrays.stream(legs).mapToDouble(Course::speedMps).max().orElse(0);
    }

    /** True if it is under way, and has changed neither course nor speed. */
    public boolean isStraight() {
        Course last = legAt(Long.MAX_VALUE);
        // A first fix that states no velocity seems to be at rest.
        boolean hasFalseStart = legs.length > 1 && legs[1].timeMs() - legs[0].timeMs() < FALSE_START_MS;
        return last != null
                && last.speedMps() > LEAST_MPS
                && Arrays.stream(legs)
                        .skip(hasFalseStart ? 1 : 0)
                        .allMatch(leg -> Math.abs(leg.speedMps() - last.speedMps()) < 2 * ABEAM_MPS
                                && Math.abs(leg.eastMps() * last.northMps() - leg.northMps() * last.eastMps())
                                        < ABEAM_MPS * last.speedMps());
    }

    /** The leg of a time, or else the oldest. */
    public @Nullable Course legAt(long timeMs) {
        int index = legs.length - 1;
        while (index > 0 && legs[index].timeMs() > timeMs) {
            index--;
        }
        return index < 0 ? null : legs[index];
    }

    /** True if a track lies on a leg that had begun by a time, and that the fixes have since turned away from. */
    public boolean wasKeptOnlyBy(Track track, long timeMs) {
        for (int index = legs.length - 2; index >= 0; index--) {
            Course leg = legs[index];
            double runM = leg.speedMps() * (track.timeMs - legs[index + 1].timeMs()) * 1e-3;
            double allowedM = toleranceM(leg, leg.errM()) + 2 * track.errM + SPEED_SHARE / 5 * runM;
            if (leg.timeMs() < timeMs && leg.distanceTo(track) < allowedM) {
                return true;
            }
        }
        return false;
    }

    private static double toleranceM(Course leg, double errorM) {
        return SIGMAS * errorM + MISTIMING_S * leg.speedMps();
    }
}
