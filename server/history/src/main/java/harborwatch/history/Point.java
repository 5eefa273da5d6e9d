package harborwatch.history;

import harborwatch.model.Bbox;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Degrees;
import harborwatch.model.Revisions;
import harborwatch.model.RowBlock;
import harborwatch.model.TrackRows;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a track was: to a millionth of a degree, a tenth of a metre a second, and a metre of altitude.
 *
 * @param identity the one that the track had then
 */
public record Point(
        long time,
        int latE6,
        int lonE6,
        int eastDmps,
        int northDmps,
        int altM,
        @Nullable String identity) {
    public static final int NO_ALTITUDE = Revisions.NO_ALTITUDE;

    private static final double METRES_PER_E6 = 0.111_195;
    private static final Point ORIGIN = new Point(0, 0, 0, 0, 0, NO_ALTITUDE);

    Point(long time, int latE6, int lonE6, int eastDmps, int northDmps, int altM) {
        this(time, latE6, lonE6, eastDmps, northDmps, altM, null);
    }

    static Point of(TrackRows rows, int row) {
        return of(
                rows.time(row),
                rows.latE7(row),
                rows.lonE7(row),
                rows.eastMps(row),
                rows.northMps(row),
                rows.altM(row));
    }

    static Point of(Minute.Glance rows, int row) {
        RowBlock block = rows.block();
        return of(
                rows.times()[row],
                (int) rows.latsE7()[row],
                (int) rows.lonsE7()[row],
                block.eastMps(row),
                block.northMps(row),
                block.altM(row));
    }

    private static Point of(long time, int latE7, int lonE7, float eastMps, float northMps, float altM) {
        return new Point(
                time,
                Math.floorDiv(latE7 + 5, 10),
                Math.floorDiv(lonE7 + 5, 10),
                Math.round(eastMps * 10),
                Math.round(northMps * 10),
                Float.isNaN(altM) ? NO_ALTITUDE : Math.round(altM));
    }

    static Point of(Revisions revisions, int point, TrackRows rows) {
        return new Point(
                revisions.time(point, rows),
                revisions.latE6(point),
                revisions.lonE6(point),
                revisions.eastDmps(point),
                revisions.northDmps(point),
                revisions.altM(point));
    }

    public Point at(long otherTime) {
        return new Point(otherTime, latE6, lonE6, eastDmps, northDmps, altM, identity);
    }

    /** By its velocity. */
    Point carriedTo(long otherTime) {
        double e6PerDmps = (otherTime - time) / 10_000.0 / METRES_PER_E6;
        double lon = lonE6 + eastDmps * e6PerDmps / Math.cos(Math.toRadians(latE6 / 1e6));
        return new Point(
                otherTime,
                Math.clamp(Math.round(latE6 + northDmps * e6PerDmps), -90_000_000, 90_000_000),
                (int) Math.round(Math.IEEEremainder(lon, 360e6)),
                eastDmps,
                northDmps,
                altM,
                identity);
    }

    /** Across the antimeridian, it stays at this longitude. */
    Point halfwayTo(Point other) {
        int halfwayE6 = Math.abs(other.lonE6 - lonE6) > 180_000_000 ? lonE6 : (lonE6 + other.lonE6) / 2;
        return new Point(
                (time + other.time) / 2, (latE6 + other.latE6) / 2, halfwayE6, eastDmps, northDmps, altM, identity);
    }

    /** On the straight way to a later point, at a steady speed. Its altitude is unknown unless both have one. */
    public Point onWayTo(Point end, long otherTime) {
        double share = (double) (otherTime - time) / (end.time - time);
        double lon = lonE6 + share * Math.IEEEremainder(end.lonE6 - lonE6, 360e6);
        return new Point(
                otherTime,
                (int) Math.round(latE6 + share * (end.latE6 - latE6)),
                (int) Math.round(Math.IEEEremainder(lon, 360e6)),
                eastDmps,
                northDmps,
                altM == NO_ALTITUDE || end.altM == NO_ALTITUDE
                        ? NO_ALTITUDE
                        : (int) Math.round(altM + share * (end.altM - altM)),
                identity);
    }

    public boolean isIn(Bbox box) {
        return box.contains(10 * latE6, 10 * lonE6);
    }

    public double metresTo(Point other) {
        return Degrees.metresBetween(10 * latE6, 10 * lonE6, 10 * other.latE6, 10 * other.lonE6);
    }

    Point withIdentity(@Nullable String other) {
        return new Point(time, latE6, lonE6, eastDmps, northDmps, altM, other);
    }

    public double speedMps() {
        return Math.sqrt((double) eastDmps * eastDmps + (double) northDmps * northDmps) / 10;
    }

    /** From -180 to 180. */
    public double courseDeg() {
        return Math.toDegrees(Math.atan2(eastDmps, northDmps));
    }

    /** Each point as its difference from the one before, which takes about nine bytes. Differences may wrap. */
    static void write(ByteWriter out, List<Point> points) {
        out.putVarint(points.size());
        Point last = ORIGIN;
        for (Point point : points) {
            out.putSignedVarint(point.time - last.time);
            out.putSignedVarint(point.latE6 - last.latE6).putSignedVarint(point.lonE6 - last.lonE6);
            out.putSignedVarint(point.eastDmps - last.eastDmps).putSignedVarint(point.northDmps - last.northDmps);
            out.putSignedVarint(point.altM - last.altM);
            last = point;
        }
    }

    static List<Point> read(ByteReader in, @Nullable String identity) {
        int count = in.getCount();
        var points = new ArrayList<Point>(count);
        Point last = ORIGIN;
        for (int i = 0; i < count; i++) {
            last = new Point(
                    last.time + in.getSignedVarint(),
                    last.latE6 + (int) in.getSignedVarint(),
                    last.lonE6 + (int) in.getSignedVarint(),
                    last.eastDmps + (int) in.getSignedVarint(),
                    last.northDmps + (int) in.getSignedVarint(),
                    last.altM + (int) in.getSignedVarint(),
                    identity);
            points.add(last);
        }
        return points;
    }
}
