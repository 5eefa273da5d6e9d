package harborwatch.simulator.sky;

import harborwatch.simulator.world.Plane;
import harborwatch.simulator.world.Plane.Point;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** An aircraft at a steady speed. Half fly straight, and the rest turn now and then. */
public final class Flight {
    private static final int STEP_MS = 250;
    private static final double HARDEST_TURN_MPS2 = 7;

    private final long fromMs;
    private final long untilMs;
    private final Point[] path;

    /** At some time it passes a point in a box around the origin, which reaches as far as a corner. */
    Flight(RandomGenerator random, Point corner, long durationMs) {
        fromMs = random.nextBoolean() ? 0 : random.nextLong(durationMs / 2);
        untilMs = random.nextInt(4) > 0 ? durationMs : random.nextLong(durationMs * 2 / 3, durationMs);
        path = new Point[(int) (durationMs / STEP_MS) + 2];
        path[0] = new Point(0, 0);
        double speedMps = random.nextDouble(100, 280);
        double courseRad = random.nextDouble(2 * Math.PI);
        boolean turns = random.nextBoolean();
        double turnRadS = 0;
        long legEndMs = 0;
        for (int step = 1; step < path.length; step++) {
            if (turns && (long) step * STEP_MS > legEndMs) {
                legEndMs += random.nextLong(15_000, 70_000);
                turnRadS = random.nextBoolean() ? 0 : random.nextDouble(-1, 1) * HARDEST_TURN_MPS2 / speedMps;
            }
            courseRad += turnRadS * STEP_MS / 1000;
            double runM = speedMps * STEP_MS / 1000;
            path[step] = new Point(
                    path[step - 1].x() + runM * Math.sin(courseRad), path[step - 1].y() + runM * Math.cos(courseRad));
        }
        Point passed = at(random.nextLong(fromMs, untilMs));
        double x = corner.x() * random.nextDouble(-1, 1) - passed.x();
        double y = corner.y() * random.nextDouble(-1, 1) - passed.y();
        Arrays.setAll(path, step -> new Point(path[step].x() + x, path[step].y() + y));
    }

    double speedMps(long timeMs) {
        return 10
                * Math.hypot(
                        at(timeMs + 100).x() - at(timeMs).x(),
                        at(timeMs + 100).y() - at(timeMs).y());
    }

    float courseDeg(long timeMs, Plane plane) {
        Point at = at(timeMs);
        Point next = at(timeMs + 100);
        return plane.bearingDeg(at.x(), at.y(), next.x() - at.x(), next.y() - at.y());
    }

    public boolean isAloft(long timeMs) {
        return timeMs >= fromMs && timeMs < untilMs;
    }

    public Point at(long timeMs) {
        int step = Math.clamp(timeMs / STEP_MS, 0, path.length - 2);
        double share = (double) timeMs / STEP_MS - step;
        Point from = path[step];
        Point to = path[step + 1];
        return new Point(from.x() + share * (to.x() - from.x()), from.y() + share * (to.y() - from.y()));
    }
}
