package harborwatch.alerts.rules;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.LineSegment;

/**
 * A figure's edges on its map, under a binary tree of boxes. Edges that follow each other lie together, so they need no sorting, and
 * the tree no pointers. See journal/zones.md. Immutable.
 */
final class EdgeTree {
    private static final int EDGES_A_LEAF = 8;

    /** Edge i leads from point i to the next, unless that begins another path. */
    private final double[] xy;

    private final BitSet endsPath = new BitSet();
    private final int edges;
    private final int firstLeaf;

    /** The least x and y, and the greatest, of each node. The root is 1, and the children of n are 2n and 2n + 1. */
    private final double[] boxes;

    /** A path has at least two points, which may be equal. */
    EdgeTree(List<Coordinate[]> paths) {
        var points = new DoubleArrayList();
        for (Coordinate[] path : paths) {
            for (Coordinate point : path) {
                points.add(point.x);
                points.add(point.y);
            }
            endsPath.set(points.size() / 2 - 1);
        }
        xy = points.toDoubleArray();
        edges = xy.length / 2 - 1;
        firstLeaf = HashCommon.nextPowerOfTwo(Math.ceilDiv(edges, EDGES_A_LEAF));
        boxes = new double[8 * firstLeaf];
        var _ = enclose(1);
    }

    int size() {
        return edges;
    }

    List<Coordinate[]> paths() {
        var paths = new ArrayList<Coordinate[]>();
        for (int first = 0; first <= edges; first = endsPath.nextSetBit(first) + 1) {
            paths.add(IntStream.rangeClosed(first, endsPath.nextSetBit(first))
                    .mapToObj(this::point)
                    .toArray(Coordinate[]::new));
        }
        return paths;
    }

    double rightmost() {
        return boxes[4 + 2];
    }

    /** With some that are only near the box. */
    void forEdgesIn(Envelope box, BiConsumer<Coordinate, Coordinate> visitor) {
        visit(1, box, visitor);
    }

    LineSegment nearestTo(LineSegment way) {
        var search = new Search(way);
        search.enter(1, 0);
        return new LineSegment(point(search.nearest), point(search.nearest + 1));
    }

    private final class Search {
        private final LineSegment way;
        private final Envelope box;
        private final boolean isPoint;
        private double leastSquare = Double.POSITIVE_INFINITY;
        private int nearest;

        Search(LineSegment way) {
            this.way = way;
            box = new Envelope(way.p0, way.p1);
            isPoint = way.p0.equals2D(way.p1);
        }

        void enter(int node, double square) {
            if (square >= leastSquare) {
                return;
            }
            if (node < firstLeaf) {
                double toLeft = squareBetween(2 * node, box);
                double toRight = squareBetween(2 * node + 1, box);
                int nearer = toLeft <= toRight ? 2 * node : 2 * node + 1;
                enter(nearer, Math.min(toLeft, toRight));
                enter(nearer ^ 1, Math.max(toLeft, toRight));
                return;
            }
            for (int edge = firstOf(node); edge < firstOf(node + 1); edge++) {
                double own = isPoint
                        ? squareTo(edge, way.p0)
                        : Math.pow(way.distance(new LineSegment(point(edge), point(edge + 1))), 2);
                if (own < leastSquare && !endsPath.get(edge)) {
                    leastSquare = own;
                    nearest = edge;
                }
            }
        }
    }

    private double squareTo(int edge, Coordinate point) {
        double x = point.x - xy[2 * edge];
        double y = point.y - xy[2 * edge + 1];
        double alongX = xy[2 * edge + 2] - xy[2 * edge];
        double alongY = xy[2 * edge + 3] - xy[2 * edge + 1];
        double along = x * alongX + y * alongY;
        double share = along <= 0 ? 0 : Math.min(1, along / (alongX * alongX + alongY * alongY));
        return (x - share * alongX) * (x - share * alongX) + (y - share * alongY) * (y - share * alongY);
    }

    private double squareBetween(int node, Envelope box) {
        double x = Math.max(0, Math.max(boxes[4 * node] - box.getMaxX(), box.getMinX() - boxes[4 * node + 2]));
        double y = Math.max(0, Math.max(boxes[4 * node + 1] - box.getMaxY(), box.getMinY() - boxes[4 * node + 3]));
        return x * x + y * y;
    }

    private void visit(int node, Envelope box, BiConsumer<Coordinate, Coordinate> visitor) {
        if (squareBetween(node, box) > 0) {
            return;
        }
        if (node < firstLeaf) {
            visit(2 * node, box, visitor);
            visit(2 * node + 1, box, visitor);
            return;
        }
        for (int edge = firstOf(node); edge < firstOf(node + 1); edge++) {
            if (!endsPath.get(edge)) {
                visitor.accept(point(edge), point(edge + 1));
            }
        }
    }

    /** A node with no edges lies infinitely far from everything. */
    private Envelope enclose(int node) {
        var box = new Envelope();
        if (node < firstLeaf) {
            box.expandToInclude(enclose(2 * node));
            box.expandToInclude(enclose(2 * node + 1));
        } else {
            for (int edge = firstOf(node); edge < firstOf(node + 1); edge++) {
                box.expandToInclude(new Envelope(point(edge), point(edge + 1)));
            }
        }
        boxes[4 * node] = box.isNull() ? Double.POSITIVE_INFINITY : box.getMinX();
        boxes[4 * node + 1] = box.getMinY();
        boxes[4 * node + 2] = box.getMaxX();
        boxes[4 * node + 3] = box.getMaxY();
        return box;
    }

    private int firstOf(int leaf) {
        return Math.min(edges, (leaf - firstLeaf) * EDGES_A_LEAF);
    }

    private Coordinate point(int index) {
        return new Coordinate(xy[2 * index], xy[2 * index + 1]);
    }
}
