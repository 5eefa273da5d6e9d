package harborwatch.services.zones;

import com.google.common.base.Ascii;
import com.google.common.geometry.S2Point;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import harborwatch.alerts.rules.Figure;
import harborwatch.alerts.rules.Globe;
import harborwatch.alerts.rules.Shape;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** Reads the shape of a GeoJSON Feature. */
public final class ShapeJson {
    /** WGS 84, and the datums of Europe, America, Australia and New Zealand that lie within 2 m of it. */
    private static final Pattern OUR_DATUM =
            Pattern.compile("(?i).*(CRS:?84h?|EPSG([:/].*)?[:/](4326|4979|4258|4937|4269|4283|7844|4167))");

    private static final int MOST_VERTICES = 100_000;
    private static final int MOST_POLYGONS = 1_000;
    private static final int MOST_RADIUS_M = 2_000_000;
    private static final int MOST_ALT_M = 1_000_000;

    private final Fields geometry;
    private final Hasher print = Hashing.farmHashFingerprint64().newHasher();
    private int vertices;

    private ShapeJson(Fields geometry) {
        this.geometry = geometry;
    }

    /** Mapping programs name any other datum in {@code crs}. Its degrees look right, and are hundreds of metres off. */
    public static void checkDatum(Fields object) {
        JsonNode crs = object.json().path("crs");
        String name = crs.at("/properties/name")
                .stringValueOpt()
                .or(crs::stringValueOpt)
                .orElseGet(crs::toString);
        if (object.has("crs")
                && !OUR_DATUM.matcher(Ascii.truncate(name, 100, "")).matches()) {
            throw object.wrong("crs", "WGS 84 (EPSG:4326), not %.100s; save the file in that".formatted(name));
        }
    }

    static Shape read(Fields geometry, Fields properties) {
        double radiusM = properties.number("radius_m", 0, MOST_RADIUS_M, 0);
        double minAltM = properties.number("min_alt_m", -MOST_ALT_M, MOST_ALT_M, Double.NEGATIVE_INFINITY);
        double maxAltM = properties.number("max_alt_m", -MOST_ALT_M, MOST_ALT_M, Double.POSITIVE_INFINITY);
        if (minAltM > maxAltM) {
            throw properties.wrong("min_alt_m", "below max_alt_m");
        }
        var reader = new ShapeJson(geometry);
        List<Figure> figures = reader.figures();
        long print = reader.print
                .putDouble(radiusM)
                .putDouble(minAltM)
                .putDouble(maxAltM)
                .hash()
                .asLong();
        var shape = new Shape(figures, radiusM, minAltM, maxAltM, print);
        if (!shape.hasArea() && !shape.isLine()) {
            throw properties.wrong("radius_m", "above 0 for a Point");
        }
        return shape;
    }

    private List<Figure> figures() {
        JsonNode coordinates = geometry.json().path("coordinates");
        return switch (geometry.oneOf(
                "type", List.of("Polygon", "MultiPolygon", "LineString", "Point"), type -> type)) {
            case "Point" -> List.of(Figure.point(position(coordinates)));
            case "LineString" -> List.of(Figure.line(each(coordinates, 2, MOST_VERTICES, "positions", this::position)));
            case "Polygon" -> List.of(polygon(coordinates));
            default -> each(coordinates, 1, MOST_POLYGONS, "polygons", this::polygon);
        };
    }

    private Figure polygon(JsonNode rings) {
        return Figure.polygon(each(rings, 1, MOST_VERTICES, "rings", this::ring));
    }

    private List<S2Point> ring(JsonNode positions) {
        List<S2Point> ring = each(positions, 4, MOST_VERTICES, "positions for each ring", this::position);
        if (!ring.getFirst().equalsPoint(ring.getLast())) {
            throw geometry.wrong("coordinates", "closed rings, which end where they begin");
        }
        return ring;
    }

    private S2Point position(JsonNode position) {
        double lon = position.path(0).doubleValue(Double.NaN);
        double lat = position.path(1).doubleValue(Double.NaN);
        if (!(Math.abs(lon) <= 180 && Math.abs(lat) <= 90)) {
            throw geometry.wrong("coordinates", "[lon,lat] within 180 and 90 degrees, not %.60s".formatted(position));
        }
        if (++vertices > MOST_VERTICES) {
            throw geometry.wrong("coordinates", "at most %d positions".formatted(MOST_VERTICES));
        }
        print.putDouble(lon).putDouble(lat);
        return Globe.at(lat, lon == -180 ? 180 : lon);
    }

    private <T> List<T> each(JsonNode list, int least, int most, String what, Function<JsonNode, T> reader) {
        if (!list.isArray() || list.size() < least || list.size() > most) {
            throw geometry.wrong("coordinates", "a list of %d to %d %s".formatted(least, most, what));
        }
        return list.valueStream().map(reader).toList();
    }
}
