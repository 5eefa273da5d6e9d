package harborwatch.alerts.rules;

import com.google.common.geometry.S2LatLngRect;
import com.google.common.geometry.S2Point;
import harborwatch.model.Bbox;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.util.List;

/**
 * Where a zone lies: in its figures or within {@code radiusM} of them, and between two altitudes, which may be infinite.
 *
 * @param print differs between shapes
 */
public record Shape(List<Figure> figures, double radiusM, double minAltM, double maxAltM, long print) {
    public static Shape read(ByteReader in) {
        List<Figure> figures = in.getList(Figure::read);
        return new Shape(figures, in.getDouble(), in.getDouble(), in.getDouble(), in.getLong());
    }

    public void write(ByteWriter out) {
        out.putVarint(figures.size());
        figures.forEach(figure -> figure.write(out));
        out.putDouble(radiusM).putDouble(minAltM).putDouble(maxAltM).putLong(print);
    }

    public boolean hasArea() {
        return radiusM > 0 || figures.getFirst().dimension() == 2;
    }

    public boolean isLine() {
        return figures.getFirst().dimension() == 1;
    }

    /** About how long {@link #depthM} takes, in tenths of a microsecond. */
    public long cost() {
        long cost = 0;
        for (Figure figure : figures) {
            cost += 5 + (long) Math.sqrt(figure.edgeCount());
        }
        return cost;
    }

    public long edgeCount() {
        return figures.stream().mapToLong(Figure::edgeCount).sum();
    }

    /** It holds the circles around its figures, and a margin. */
    public Bbox box(double marginM) {
        S2LatLngRect box = figures.stream()
                .map(figure -> figure.box(radiusM + marginM))
                .reduce(S2LatLngRect.empty(), S2LatLngRect::union);
        return Bbox.ofDegrees(
                box.lngLo().degrees(),
                box.latLo().degrees(),
                box.lngHi().degrees(),
                box.latHi().degrees());
    }

    /** How far inside the edge a position is, on the map. It is negative outside. */
    public double depthM(S2Point position) {
        double deepestM = Double.NEGATIVE_INFINITY;
        for (Figure figure : figures) {
            double distanceM = figure.metresTo(position);
            deepestM = Math.max(deepestM, figure.contains(position) ? distanceM : -distanceM);
        }
        return deepestM + radiusM;
    }

    /** Whether the way between two positions outside leads through it. */
    public boolean liesBetween(S2Point from, S2Point to) {
        return crossings(from, to) > 0
                || (radiusM > 0 && figures.stream().anyMatch(figure -> figure.metresTo(from, to) <= radiusM));
    }

    public int crossings(S2Point from, S2Point to) {
        return figures.stream().mapToInt(figure -> figure.crossings(from, to)).sum();
    }

    /** Positive above it, negative below it, and 0 for an altitude that is within it or unknown. */
    public double beyondM(double altM) {
        return altM > maxAltM ? altM - maxAltM : altM < minAltM ? altM - minAltM : 0;
    }
}
