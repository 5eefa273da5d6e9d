package harborwatch.services.zones;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.function.ToLongFunction;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The keys of a zone's rules, in their order. A rule's alerts last as long as its key, so it keeps that when only its exceptions change. */
final class RuleKeys {
    private RuleKeys() {}

    /** For a zone with no past. Two equal rules each have their own alerts. */
    static List<Long> of(String zone, JsonNode feature) {
        Multiset<Long> alike = HashMultiset.create();
        var keys = new ArrayList<Long>();
        for (long print : prints(feature, Fields::print)) {
            keys.add(Fields.print(zone + " " + print + " " + alike.add(print, 1)));
        }
        return keys;
    }

    /** For a zone that replaces another. */
    static List<Long> after(JsonNode former, List<Long> formerKeys, String zone, JsonNode feature) {
        List<Long> fresh = of(zone, feature);
        long[] keys = new long[fresh.size()];
        var unused = new HashSet<>(formerKeys);
        for (var likeness : List.<ToLongFunction<JsonNode>>of(Fields::print, RuleKeys::printWithoutExceptions)) {
            long[] before = prints(former, likeness);
            long[] now = prints(feature, likeness);
            for (int rule = 0; rule < now.length; rule++) {
                for (int old = 0; old < before.length && keys[rule] == 0; old++) {
                    if (now[rule] == before[old] && unused.remove(formerKeys.get(old))) {
                        keys[rule] = formerKeys.get(old);
                    }
                }
            }
        }
        for (int rule = 0; rule < keys.length; rule++) {
            for (long key = fresh.get(rule); keys[rule] == 0; key++) {
                keys[rule] = formerKeys.contains(key) ? 0 : key;
            }
        }
        return Arrays.stream(keys).boxed().toList();
    }

    private static long[] prints(JsonNode feature, ToLongFunction<JsonNode> print) {
        return feature.path("properties")
                .path("rules")
                .valueStream()
                .mapToLong(print)
                .toArray();
    }

    private static long printWithoutExceptions(JsonNode rule) {
        return Fields.print(((ObjectNode) rule).deepCopy().without("except"));
    }
}
