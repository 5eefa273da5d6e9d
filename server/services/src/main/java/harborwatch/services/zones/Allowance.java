package harborwatch.services.zones;

import com.google.common.cache.CacheBuilder;
import harborwatch.services.ApiException;
import harborwatch.services.Json;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamContext;

/** Bounds what all orders take once they are inflated, as every node keeps them. The registry sees only their compressed size. Thread-safe. */
public final class Allowance {
    public static final Bulk MOST = new Bulk(256 << 20, 1_000_000, 10_000_000);

    private static final Set<String> LISTS_OF_RULES = Set.of("entries", "rules");

    record Bulk(long bytes, long rules, long vertices) {
        static final Bulk NONE = new Bulk(0, 0, 0);

        Bulk plus(Bulk other) {
            return new Bulk(bytes + other.bytes, rules + other.rules, vertices + other.vertices);
        }
    }

    private record Weighed(String value, Bulk bulk) {}

    private final Bulk most;
    private final Map<String, Weighed> stored = new HashMap<>();

    /** Puts that have been let in, and may not be in the table yet. A request that is given up does not report back. */
    private final Map<String, Bulk> underWay = CacheBuilder.newBuilder()
            .expireAfterWrite(Duration.ofMinutes(1))
            .<String, Bulk>build()
            .asMap();

    public Allowance(Bulk most) {
        this.most = most;
    }

    /** Throws if the puts would go beyond a limit, or further beyond it. */
    public synchronized void admit(Supplier<Map<String, String>> current, Map<String, String> puts) {
        // In this order, since a put passes from the one to the other.
        var bulks = new HashMap<>(underWay);
        Map<String, String> table = current.get();
        stored.keySet().retainAll(table.keySet());
        table.forEach((key, value) -> bulks.putIfAbsent(key, bulkOf(key, value)));
        Bulk before = bulks.values().stream().reduce(Bulk.NONE, Bulk::plus);
        var added = new HashMap<String, Bulk>();
        puts.forEach((key, value) -> added.put(key, weigh(value)));
        bulks.putAll(added);
        Bulk after = bulks.values().stream().reduce(Bulk.NONE, Bulk::plus);
        check(before.bytes, after.bytes, most.bytes, "bytes of JSON");
        check(before.rules, after.rules, most.rules, "rules and entries");
        check(before.vertices, after.vertices, most.vertices, "vertices");
        underWay.putAll(added);
    }

    public void onDecided(Set<String> keys) {
        keys.forEach(underWay::remove);
    }

    private static void check(long before, long after, long limit, String what) {
        if (after > Math.max(before, limit)) {
            throw new ApiException(
                    409, "zones and watch lists together hold at most %d %s; delete some".formatted(limit, what));
        }
    }

    private Bulk bulkOf(String key, String value) {
        Weighed known = stored.get(key);
        if (known == null || !known.value.equals(value)) {
            known = new Weighed(value, weigh(value));
            stored.put(key, known);
        }
        return known.bulk;
    }

    private static Bulk weigh(String value) {
        byte[] json = Shelf.jsonOf(value);
        long rules = 0;
        long vertices = 0;
        try (JsonParser parser = Json.MAPPER.createParser(json)) {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                TokenStreamContext in = parser.streamReadContext();
                if (token.isNumeric() && in.inArray() && in.getCurrentIndex() == 0) {
                    vertices++;
                } else if (token == JsonToken.START_OBJECT
                        && in.getParent().inArray()
                        && LISTS_OF_RULES.contains(
                                String.valueOf(in.getParent().getParent().currentName()))) {
                    rules++;
                }
            }
        }
        return new Bulk(json.length, rules, vertices);
    }
}
