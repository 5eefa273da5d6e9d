package harborwatch.simulator.world;

import harborwatch.model.Kind;
import harborwatch.simulator.world.Plane.Point;

/**
 * One true object. It moves with constant acceleration for a second at a time. When it leaves, it is out of sight
 * for a while and then comes back as a new object.
 */
public final class Craft {
    /** The gentlest helm and throttle of any vessel. */
    private static final double LEAST_ACCELERATION = 0.25;

    final Route route;
    final double cruiseMps;
    double x;
    double y;
    double vx;
    double vy;
    double ax;
    double ay;
    long stateMs;
    int id;
    long appearsMs;
    long leavesMs;
    boolean inHarbor;
    double lengthM;

    private final Kind kind;
    private final float altM;
    private final double greatestAcceleration;
    private double headingRad;
    private double turnRadPerS;

    Craft(Kind kind, Route route, Point start, double cruiseMps, double turnDegPerS, double altM) {
        this.kind = kind;
        this.route = route;
        this.cruiseMps = cruiseMps;
        this.altM = (float) altM;
        greatestAcceleration = Math.max(LEAST_ACCELERATION, cruiseMps * Math.toRadians(turnDegPerS));
        x = start.x();
        y = start.y();
        Point velocity = route.wantedVelocity(this);
        vx = velocity.x();
        vy = velocity.y();
        headingRad = Math.atan2(vx, vy);
    }

    /** The truth label. Its remainder by the number of objects is the object's slot in the fleet. */
    public int id() {
        return id;
    }

    public Kind kind() {
        return kind;
    }

    public float altM() {
        return altM;
    }

    public double lengthM() {
        return lengthM;
    }

    /** Clockwise from the y axis. Only an object with a length keeps it up to date. */
    public double headingAt(long timeMs) {
        return headingRad + turnRadPerS * (timeMs - stateMs) / 1000;
    }

    public boolean isPresent(long timeMs) {
        return timeMs >= appearsMs && timeMs < leavesMs;
    }

    public boolean isAtAnchor() {
        return route instanceof Route.AtAnchor;
    }

    public double xAt(long timeMs) {
        double seconds = (timeMs - stateMs) / 1000.0;
        return x + (vx + ax * seconds / 2) * seconds;
    }

    public double yAt(long timeMs) {
        double seconds = (timeMs - stateMs) / 1000.0;
        return y + (vy + ay * seconds / 2) * seconds;
    }

    public Point velocityAt(long timeMs) {
        double seconds = (timeMs - stateMs) / 1000.0;
        return new Point(vx + ax * seconds, vy + ay * seconds);
    }

    void moveOneSecond() {
        x += vx + ax / 2;
        y += vy + ay / 2;
        vx += ax;
        vy += ay;
        stateMs += 1000;
        if (lengthM > 0) {
            // The bow follows the course, but no faster than in a circle two lengths across.
            headingRad += turnRadPerS;
            double fastest = Math.sqrt(vx * vx + vy * vy) / lengthM;
            turnRadPerS =
                    Math.clamp(Math.IEEEremainder(Math.atan2(vx, vy) - headingRad, 2 * Math.PI), -fastest, fastest);
        }
    }

    Point cruiseTowards(Point goal) {
        double dx = goal.x() - x;
        double dy = goal.y() - y;
        double scale = cruiseMps / Math.max(1, Math.sqrt(dx * dx + dy * dy));
        return new Point(dx * scale, dy * scale);
    }

    /** Sets the next second's acceleration. A course far off the bow is reached by turning, not by going astern. */
    void steerFor(double wantedVx, double wantedVy) {
        double targetVx = wantedVx;
        double targetVy = wantedVy;
        if (!isAtAnchor() && wantedVx * vx + wantedVy * vy < 0 && vx * vx + vy * vy > cruiseMps * cruiseMps / 4) {
            double toPort = vx * wantedVy - vy * wantedVx >= 0 ? 1 : -1;
            targetVx = vx - toPort * vy;
            targetVy = vy + toPort * vx;
        }
        ax = (targetVx - vx) / 2;
        ay = (targetVy - vy) / 2;
        double scale = greatestAcceleration / Math.max(greatestAcceleration, Math.sqrt(ax * ax + ay * ay));
        ax *= scale;
        ay *= scale;
    }
}
