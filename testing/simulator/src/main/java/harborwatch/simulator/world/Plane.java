package harborwatch.simulator.world;

import harborwatch.model.Bbox;
import harborwatch.model.Degrees;
import harborwatch.simulator.scenario.Site;

/**
 * The flat sea on which the simulation runs: a plane that touches the WGS 84 ellipsoid at the harbor mouth, with x
 * along the shore and y out to sea, in metres. It maps to the Earth along rays from the Earth's centre, which
 * stretches distances by 0.03% at 100 km.
 */
public final class Plane {
    private static final double RADIUS_M = 6_378_137;
    private static final double POLAR_SQUASH = 1 - 6.694_379_990_14e-3;

    private final Vector origin;
    private final Vector up;
    private final Vector alongShore;
    private final Vector outToSea;

    /** A point or a direction on the plane. */
    public record Point(double x, double y) {}

    private record Vector(double x, double y, double z) {
        double dot(Vector other) {
            return x * other.x + y * other.y + z * other.z;
        }

        Vector times(double factor) {
            return new Vector(x * factor, y * factor, z * factor);
        }

        Vector plus(Vector other) {
            return new Vector(x + other.x, y + other.y, z + other.z);
        }
    }

    public Plane(Site site) {
        double lat = Math.toRadians(site.latDeg());
        double lon = Math.toRadians(site.lonDeg());
        double bearing = Math.toRadians(site.shoreBearingDeg());
        origin = surface(lat, lon);
        up = new Vector(Math.cos(lat) * Math.cos(lon), Math.cos(lat) * Math.sin(lon), Math.sin(lat));
        var east = new Vector(-Math.sin(lon), Math.cos(lon), 0);
        var north = new Vector(-Math.sin(lat) * Math.cos(lon), -Math.sin(lat) * Math.sin(lon), Math.cos(lat));
        alongShore = east.times(Math.sin(bearing)).plus(north.times(Math.cos(bearing)));
        outToSea = east.times(-Math.cos(bearing)).plus(north.times(Math.sin(bearing)));
    }

    public int latE7(double x, double y) {
        Vector at = at(x, y);
        return Degrees.toE7(Math.toDegrees(Math.atan2(at.z, POLAR_SQUASH * Math.sqrt(at.x * at.x + at.y * at.y))));
    }

    public int lonE7(double x, double y) {
        Vector at = at(x, y);
        return Degrees.toE7(Math.toDegrees(Math.atan2(at.y, at.x)));
    }

    /** Where a position lies on the plane; infinitely far away if it is on the other side of the Earth. */
    public Point point(int latE7, int lonE7) {
        Vector ray = surface(Math.toRadians(Degrees.fromE7(latE7)), Math.toRadians(Degrees.fromE7(lonE7)));
        if (ray.dot(up) <= 0) {
            return new Point(Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);
        }
        Vector offset = ray.times(origin.dot(up) / ray.dot(up)).plus(origin.times(-1));
        return new Point(offset.dot(alongShore), offset.dot(outToSea));
    }

    /** A box of latitude and longitude that reaches about {@code reachM} each way from a place. */
    public Bbox boxAround(double x, double y, double reachM) {
        double lat = Degrees.fromE7(latE7(x, y));
        double lon = Degrees.fromE7(lonE7(x, y));
        double halfHeight = Math.toDegrees(reachM / RADIUS_M);
        double halfWidth = Math.min(179, halfHeight / Math.cos(Math.toRadians(lat)));
        return Bbox.ofDegrees(
                Math.IEEEremainder(lon - halfWidth, 360),
                Math.max(-90, lat - halfHeight),
                Math.IEEEremainder(lon + halfWidth, 360),
                Math.min(90, lat + halfHeight));
    }

    /** The unit vector that points to true north at a place. */
    public Point north(double x, double y) {
        Vector at = at(x, y);
        var east = new Vector(-at.y, at.x, 0);
        double eastX = east.dot(alongShore);
        double eastY = east.dot(outToSea);
        double length = Math.max(1e-9, Math.sqrt(eastX * eastX + eastY * eastY));
        return new Point(-eastY / length, eastX / length);
    }

    /** Where something gets to at a steady velocity. */
    public Point travel(Point from, double eastMps, double northMps, double seconds) {
        Point north = north(from.x, from.y);
        return new Point(
                from.x + (northMps * north.x + eastMps * north.y) * seconds,
                from.y + (northMps * north.y - eastMps * north.x) * seconds);
    }

    /** The true bearing, from 0 up to 360, of the direction (dx, dy) at a place. */
    public float bearingDeg(double x, double y, double dx, double dy) {
        Point north = north(x, y);
        double bearing = Math.toDegrees(Math.atan2(dx * north.y - dy * north.x, dx * north.x + dy * north.y));
        return Math.floorMod(Math.round(bearing * 10), 3600) / 10f;
    }

    private Vector at(double x, double y) {
        return origin.plus(alongShore.times(x)).plus(outToSea.times(y));
    }

    private static Vector surface(double lat, double lon) {
        double sinLat = Math.sin(lat);
        double normalRadius = RADIUS_M / Math.sqrt(1 - (1 - POLAR_SQUASH) * sinLat * sinLat);
        double fromAxis = normalRadius * Math.cos(lat);
        return new Vector(fromAxis * Math.cos(lon), fromAxis * Math.sin(lon), normalRadius * POLAR_SQUASH * sinLat);
    }
}
