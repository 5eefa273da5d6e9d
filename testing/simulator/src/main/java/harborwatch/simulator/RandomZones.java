package harborwatch.simulator;

import harborwatch.model.Degrees;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Zones that raise an alert for each track that enters. */
public final class RandomZones {
    private static final double METRES_PER_DEGREE = 111_200;

    private RandomZones() {}

    /** The feature, with the id {@code zone-NUMBER}. */
    public static String withId(int number, String feature) {
        return "{\"id\":\"zone-" + number + "\"," + feature.substring(1);
    }

    /** A wavy ring of 100 m to 3 km, with 4 to 5,000 vertices, as a GeoJSON feature. Most have few, and the mean is about 400. */
    public static String near(int latE7, int lonE7, SplittableRandom random) {
        double lat = Degrees.fromE7(latE7) + random.nextGaussian(0, 0.1);
        double lon = Degrees.fromE7(lonE7) + random.nextGaussian(0, 0.1);
        double radius = 100 * Math.pow(30, random.nextDouble()) / METRES_PER_DEGREE;
        int vertices = (int) (4 * Math.pow(1_250, Math.pow(random.nextDouble(), 2)));
        int waves = random.nextInt(2, 12);
        String ring = IntStream.rangeClosed(0, vertices)
                .mapToObj(vertex -> {
                    double angle = 2 * Math.PI * (vertex % vertices) / vertices;
                    double reach = radius * (1 + 0.4 * Math.sin(waves * angle));
                    return String.format(
                            Locale.ROOT, "[%.7f,%.7f]", lon + reach * Math.cos(angle), lat + reach * Math.sin(angle));
                })
                .collect(Collectors.joining(","));
        return """
                {"type":"Feature","geometry":{"type":"Polygon","coordinates":[[%s]]},"properties":{"rules":[{"on":"enter"}]}}""".formatted(ring);
    }
}
