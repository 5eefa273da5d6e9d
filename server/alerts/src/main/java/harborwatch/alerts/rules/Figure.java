package harborwatch.alerts.rules;

import com.google.common.geometry.S2LatLng;
import com.google.common.geometry.S2LatLngRect;
import com.google.common.geometry.S2Point;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.FormatException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.locationtech.jts.algorithm.Orientation;
import org.locationtech.jts.algorithm.RayCrossingCounter;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LineSegment;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.index.hprtree.HPRtree;
import org.locationtech.jts.operation.valid.IsValidOp;
import org.locationtech.jts.operation.valid.TopologyValidationError;

/**
 * One polygon, line or point. It is kept on the gnomonic map around its own centre, where every great circle is straight, so
 * plane geometry says exactly what is inside and what is crossed. Immutable and thread-safe.
 */
public final class Figure {
    /** Further out, the map is too stretched to find the nearest edge. */
    private static final double WIDEST_RADIANS = Math.toRadians(60);
    /** The map ends at a quarter of the way round. What lies beyond this cosine is drawn at it. */
    private static final double HORIZON = 0.01;

    /** Of edges whose boxes meet, or as much other work: about a second's. The most detailed coast has a tenth as many. */
    private static final long MOST_PAIRS = 10_000_000;

    private static final int RAYS_A_PAIR = 50;

    private static final GeometryFactory PLANE = new GeometryFactory();

    private final S2Point centre;
    private final S2Point xAxis;
    private final S2Point yAxis;
    private final double radians;
    private final int dimension;
    private final EdgeTree edges;

    private Figure(List<List<S2Point>> paths, int dimension) {
        this.dimension = dimension;
        List<S2Point> all = paths.stream().flatMap(List::stream).toList();
        centre = S2Point.normalize(
                new S2Point(middle(all, S2Point::getX), middle(all, S2Point::getY), middle(all, S2Point::getZ)));
        radians = centre.angle(Collections.max(all, Comparator.comparingDouble(centre::getDistance2)));
        if (radians > WIDEST_RADIANS || centre.norm2() == 0) {
            throw new FormatException("the shape reaches over 6,600 km from its middle; split it into a MultiPolygon");
        }
        xAxis = centre.ortho();
        yAxis = S2Point.crossProd(centre, xAxis);
        edges = new EdgeTree(paths.stream()
                .map(path -> onMap(dimension == 0 ? List.of(path.getFirst(), path.getFirst()) : path))
                .toList());
    }

    private Figure(ByteReader in) {
        dimension = in.getByte();
        centre = new S2Point(in.getDouble(), in.getDouble(), in.getDouble());
        radians = in.getDouble();
        xAxis = centre.ortho();
        yAxis = S2Point.crossProd(centre, xAxis);
        edges = new EdgeTree(in.getList(_ -> Stream.generate(() -> new Coordinate(in.getDouble(), in.getDouble()))
                .limit(in.getCount())
                .toArray(Coordinate[]::new)));
    }

    static Figure read(ByteReader in) {
        return new Figure(in);
    }

    /** Its map, so that it is read back exactly. */
    void write(ByteWriter out) {
        List<Coordinate[]> paths = edges.paths();
        out.putByte(dimension).putDouble(centre.getX()).putDouble(centre.getY()).putDouble(centre.getZ());
        out.putDouble(radians).putVarint(paths.size());
        for (Coordinate[] path : paths) {
            out.putVarint(path.length);
            for (Coordinate point : path) {
                out.putDouble(point.x).putDouble(point.y);
            }
        }
    }

    /** The outline, and then the holes. Each ends where it begins. */
    public static Figure polygon(List<List<S2Point>> rings) {
        return new Figure(rings, 2);
    }

    public static Figure line(List<S2Point> points) {
        return new Figure(List.of(points), 1);
    }

    public static Figure point(S2Point point) {
        return new Figure(List.of(List.of(point)), 0);
    }

    /** Throws unless a shape's figures are valid, and that can be shown quickly. */
    public static void check(List<Figure> figures) {
        long pairs = 0;
        for (Figure figure : figures) {
            List<Coordinate[]> paths = figure.edges.paths();
            pairs += pairsToCompare(paths);
            if (pairs > MOST_PAIRS) {
                throw new FormatException(
                        "the shape has too many holes, or long edges that lie close together; simplify it or split it");
            }
            TopologyValidationError fault = new IsValidOp(figure.draw(paths)).getValidationError();
            if (fault != null) {
                var where = new S2LatLng(figure.onEarth(fault.getCoordinate()));
                throw new FormatException(String.format(
                        Locale.ROOT,
                        "the shape is not valid: %s at [%.6f,%.6f]",
                        fault.getMessage(),
                        where.lngDegrees(),
                        where.latDegrees()));
            }
        }
    }

    /** JTS compares all edges whose boxes meet, and holds each hole against the whole outline. It stops counting at the limit. */
    private static long pairsToCompare(List<Coordinate[]> paths) {
        List<Envelope> boxes = paths.stream()
                .flatMap(path ->
                        IntStream.range(1, path.length).mapToObj(end -> new Envelope(path[end - 1], path[end])))
                .toList();
        var tree = new HPRtree();
        boxes.forEach(box -> tree.insert(box, box));
        long[] pairs = {(paths.size() - 1L) * paths.getFirst().length / RAYS_A_PAIR};
        for (int edge = 0; edge < boxes.size() && pairs[0] <= MOST_PAIRS; edge++) {
            tree.query(boxes.get(edge), _ -> pairs[0]++);
        }
        return pairs[0];
    }

    int edgeCount() {
        return edges.size();
    }

    /** Its middle and a place on each side of its first edge. One of them is nearly always within it. */
    Stream<S2Point> samples() {
        Coordinate[] outline = edges.paths().getFirst();
        var first = new LineSegment(outline[0], outline[1]);
        return Stream.concat(
                Stream.of(centre),
                Stream.of(-1e-7, 1e-7)
                        .filter(_ -> first.getLength() > 0)
                        .map(aside -> onEarth(first.pointAlongOffset(0.5, aside))));
    }

    int dimension() {
        return dimension;
    }

    S2LatLngRect box(double marginM) {
        return Globe.boxAround(centre, radians * Globe.LEAST_RADIUS_M + marginM);
    }

    boolean contains(S2Point position) {
        Coordinate point = onMap(position);
        if (dimension < 2 || point.x > edges.rightmost()) {
            return false;
        }
        var ray = new RayCrossingCounter(point);
        edges.forEdgesIn(new Envelope(point.x, edges.rightmost(), point.y, point.y), ray::countSegment);
        return ray.isPointInPolygon();
    }

    /** From its nearest edge. */
    double metresTo(S2Point position) {
        Coordinate point = onMap(position);
        return Globe.metres(
                onEarth(edges.nearestTo(new LineSegment(point, point)).closestPoint(point)), onEarth(point));
    }

    /** From its nearest edge to the way between two positions. */
    double metresTo(S2Point from, S2Point to) {
        var way = new LineSegment(onMap(from), onMap(to));
        Coordinate[] ends = edges.nearestTo(way).closestPoints(way);
        return Globe.metres(onEarth(ends[0]), onEarth(ends[1]));
    }

    /** How many edges a way crosses. What lies exactly on a line counts as on its right, so a shared corner counts once. */
    int crossings(S2Point from, S2Point to) {
        Coordinate start = onMap(from);
        Coordinate end = onMap(to);
        int[] count = {0};
        edges.forEdgesIn(new Envelope(start, end), (first, last) -> {
            if (parts(first, last, start, end) && parts(start, end, first, last)) {
                count[0]++;
            }
        });
        return count[0];
    }

    private static boolean parts(Coordinate from, Coordinate to, Coordinate one, Coordinate other) {
        return (Orientation.index(from, to, one) == Orientation.LEFT)
                != (Orientation.index(from, to, other) == Orientation.LEFT);
    }

    private Geometry draw(List<Coordinate[]> paths) {
        Coordinate[] first = paths.getFirst();
        return switch (dimension) {
            case 0 -> PLANE.createPoint(first[0]);
            case 1 -> PLANE.createLineString(first);
            default ->
                PLANE.createPolygon(
                        PLANE.createLinearRing(first),
                        paths.stream().skip(1).map(PLANE::createLinearRing).toArray(LinearRing[]::new));
        };
    }

    private Coordinate[] onMap(List<S2Point> path) {
        var points = new Coordinate[path.size()];
        Arrays.setAll(points, i -> onMap(path.get(i)));
        return points;
    }

    private Coordinate onMap(S2Point position) {
        double height = position.dotProd(centre);
        double x = position.dotProd(xAxis);
        double y = position.dotProd(yAxis);
        if (height < HORIZON) {
            double bearing = Math.atan2(y, x);
            return new Coordinate(Math.cos(bearing) / HORIZON, Math.sin(bearing) / HORIZON);
        }
        return new Coordinate(x / height, y / height);
    }

    private S2Point onEarth(Coordinate point) {
        return S2Point.normalize(
                S2Point.add(centre, S2Point.add(S2Point.mul(xAxis, point.x), S2Point.mul(yAxis, point.y))));
    }

    private static double middle(List<S2Point> points, ToDoubleFunction<S2Point> axis) {
        var spread = points.stream().mapToDouble(axis).summaryStatistics();
        return (spread.getMin() + spread.getMax()) / 2;
    }
}
