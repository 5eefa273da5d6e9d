package harborwatch.services.zones;

import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import tools.jackson.databind.JsonNode;

/**
 * Finds the keys of GeoJSON that have no effect on a zone, for the reply to name. They cannot be refused, as those of a rule are,
 * since mapping programs write their own.
 */
public final class UnknownKeys {
    private static final Set<String> OF_COLLECTION = Set.of("type", "features", "name", "bbox", "crs");
    private static final Set<String> OF_FEATURE = Set.of("type", "id", "geometry", "properties", "bbox", "crs");
    private static final Set<String> OF_GEOMETRY = Set.of("type", "coordinates", "bbox", "crs");
    private static final Set<String> OF_PROPERTIES =
            Set.of("name", "rules", "radius_m", "min_alt_m", "max_alt_m", "schedule", OrderJson.MASK);

    private UnknownKeys() {}

    /** Each once, by its path from a Feature, such as {@code properties.rule}. One whose value is null counts as absent. */
    public static SortedSet<String> in(JsonNode featureOrCollection) {
        var found = new TreeSet<String>();
        if (featureOrCollection.path("type").stringValue("").equals("FeatureCollection")) {
            collect(featureOrCollection, "", OF_COLLECTION, found);
            featureOrCollection.path("features").forEach(feature -> collect(feature, found));
        } else {
            collect(featureOrCollection, found);
        }
        return found;
    }

    private static void collect(JsonNode feature, Set<String> found) {
        collect(feature, "", OF_FEATURE, found);
        collect(feature.path("geometry"), "geometry.", OF_GEOMETRY, found);
        collect(feature.path("properties"), "properties.", OF_PROPERTIES, found);
    }

    private static void collect(JsonNode object, String path, Set<String> known, Set<String> found) {
        object.forEachEntry((key, value) -> {
            if (!known.contains(key) && !value.isNull()) {
                found.add(path + key);
            }
        });
    }
}
