package harborwatch.services.zones;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.services.Json;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class AllowanceTest {
    private final Allowance allowance = new Allowance(new Allowance.Bulk(2_000, 10, 5));
    private final Map<String, String> table = new HashMap<>();

    @Test
    void eachLimitCountsWhatIsStoredAndWhatIsUnderWay() {
        table.put("a", list(5, 1));
        put("b", list(5, 1));
        assertThatThrownBy(() -> put("c", list(1, 1))).hasMessageContaining("10 rules and entries");
        allowance.onDecided(Set.of("b"));
        assertThatThrownBy(() -> put("c", list(5, 400))).hasMessageContaining("2000 bytes");

        String line = Shelf.ZONES.pack("z", Json.MAPPER.readTree("""
                {"type":"Feature","geometry":{"type":"LineString","coordinates":[[0,0],[1,1],[2,1]]}}"""), null, 1);
        put("y", line);
        assertThatThrownBy(() -> put("z", line)).hasMessageContaining("5 vertices");
    }

    @Test
    void whatAnEarlierReleaseTookCanShrinkButNotGrow() {
        table.put("a", list(20, 1));
        assertThatThrownBy(() -> put("a", list(21, 1))).hasMessageContaining("entries");
        put("a", list(19, 1));
    }

    private void put(String key, String value) {
        allowance.admit(() -> table, Map.of(key, value));
    }

    private static String list(int size, int reasonLength) {
        var entries = IntStream.range(0, size)
                .mapToObj(n -> Map.of("identity", "uas:" + n, "reason", "x".repeat(reasonLength)))
                .toList();
        return Shelf.WATCH_LISTS.pack("w", Json.MAPPER.valueToTree(Map.of("entries", entries)), null, 1);
    }
}
