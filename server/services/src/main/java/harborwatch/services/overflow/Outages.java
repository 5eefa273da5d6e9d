package harborwatch.services.overflow;

import harborwatch.control.registry.Registry;
import harborwatch.history.History;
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

    /** By shard, a time at which its log has run. A row is written once, and shows a later log to have replaced that one. */
    private static final String LOGS = "logs";

    /** {@link Long#MAX_VALUE} if none has been noted. */
    public long ranAt(int shard) {
        String row = registry.table(LOGS).get(Integer.toString(shard));
        return row == null ? Long.MAX_VALUE : Long.parseLong(row);
    }

    /** For each node to call every {@link #REVIEW_EVERY_MS}. It does not block. */
    public void review(History history) {
        note(history.outages());
        noteLogs(history.workersTimes());
    }

    void noteLogs(Map<Integer, Long> times) {
        Map<String, String> news = times.entrySet().stream()
                .filter(time -> ranAt(time.getKey()) == Long.MAX_VALUE)
                .collect(Collectors.toMap(time -> "" + time.getKey(), time -> "" + time.getValue()));
        if (!news.isEmpty()) {
            var _ = registry.update(
                    LOGS,
                    news,
                    Set.of(),
                    news.keySet().stream()
                            .map(shard -> new Registry.Expected(LOGS, shard, null))
                            .toList());
        }
    }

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
