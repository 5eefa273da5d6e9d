package harborwatch.simulator.small;

/** Where the middle of a craft is, how it moves and where its bow points. Angles run clockwise from the y axis. */
public record Pose(double x, double y, double vx, double vy, double headingRad) {
    public double speedMps() {
        return Math.sqrt(vx * vx + vy * vy);
    }

    public double distanceTo(double otherX, double otherY) {
        return Math.sqrt((x - otherX) * (x - otherX) + (y - otherY) * (y - otherY));
    }

    /** The distance to the nearest point of a keel of some length. */
    public double distanceFromKeel(double otherX, double otherY, double lengthM) {
        double aheadM = (otherX - x) * Math.sin(headingRad) + (otherY - y) * Math.cos(headingRad);
        return aboard(Math.clamp(aheadM, -lengthM / 2, lengthM / 2), 0).distanceTo(otherX, otherY);
    }

    Pose aboard(double aheadM, double starboardM) {
        double sin = Math.sin(headingRad);
        double cos = Math.cos(headingRad);
        return shifted(aheadM * sin + starboardM * cos, aheadM * cos - starboardM * sin);
    }

    Pose shifted(double dx, double dy) {
        return new Pose(x + dx, y + dy, vx, vy, headingRad);
    }
}
