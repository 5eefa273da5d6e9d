package harborwatch.services.overflow;

import harborwatch.control.registry.Registry;
import harborwatch.history.gaps.Period;
import harborwatch.services.Json;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** When shards may have lost what they had saved. Alerts and audit events were on the same disks, and their readers ask no shard's history. */
public record Outages(Registry registry) {
    public static final long REVIEW_EVERY_MS = 1_000;
    static final String TABLE = "outages";

    public Stream<Period> all() {
        return registry.table(TABLE).values().stream().map(row -> Json.MAPPER.readValue(row, Period.class));
    }

    /** Given all that this node knows of, so a call that fails needs no repeat. It does not block. */
    public void note(List<Period> known) {
        Map<String, String> news = known.stream()
                .filter(outage -> all().noneMatch(noted -> noted.encloses(outage)))
                .distinct()
                .collect(
                        Collectors.toMap(outage -> outage.from() + "-" + outage.to(), Json.MAPPER::writeValueAsString));
        if (!news.isEmpty()) {
            var _ = registry.update(TABLE, news, Set.of());
        }
    }
}
