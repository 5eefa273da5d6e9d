package harborwatch.simulator.sensor;

import harborwatch.simulator.world.Plane.Point;
import java.util.random.RandomGenerator;

/**
 * What sets one real radar apart from the usual: how slowly it turns, what it cannot see, and where it goes.
 *
 * @param slowness its period over the usual one
 * @param shadowRad the start of a sector that a headland or a crane hides
 * @param speedMps along the shore, for one on a patrol boat
 * @param moveM how far along the shore it is set up again, after it has been off for a while
 */
record Mounting(double slowness, double shadowRad, double shadowWidthRad, double speedMps, double moveM) {
    static final Mounting USUAL = new Mounting(1, 0, 0, 0, 0);

    private static final long OFF_FROM_MS = 45_000;
    private static final long OFF_UNTIL_MS = 55_000;

    /** One in five turns in 5 to 12 s, one in ten is on a boat, and one in ten is moved. */
    static Mounting draw(RandomGenerator random) {
        double fate = random.nextDouble();
        return new Mounting(
                random.nextDouble() < 0.2 ? random.nextDouble(2, 4.4) : 1,
                random.nextDouble(2 * Math.PI),
                Math.toRadians(random.nextDouble(2, 25)),
                fate < 0.1 ? random.nextDouble(-10, 10) : 0,
                fate > 0.9 ? random.nextDouble(-20_000, 20_000) : 0);
    }

    Point site(Point first, long elapsedMs) {
        return new Point(first.x() + speedMps * elapsedMs / 1000 + (elapsedMs < OFF_FROM_MS ? 0 : moveM), first.y());
    }

    boolean isOff(long elapsedMs) {
        return moveM != 0 && elapsedMs >= OFF_FROM_MS && elapsedMs < OFF_UNTIL_MS;
    }

    boolean hides(double bearingRad) {
        return (bearingRad - shadowRad + 2 * Math.PI) % (2 * Math.PI) < shadowWidthRad;
    }
}
