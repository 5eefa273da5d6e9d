package harborwatch.control.plan;

import harborwatch.control.plan.WorkerSpread.Handover;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Remembers nodes that lose workers while they are up, as one with a slow disk does. Giving such a node its share
 * back at once would stall a shard again and again, so it waits: twice as long each time.
 */
public final class Probation {
    private static final long FIRST_TERM_MS = 15_000;
    private static final long LONGEST_TERM_MS = 600_000;

    private record Term(long untilMs, long lengthMs) {}

    private final Map<Integer, Term> terms = new HashMap<>();
    private final Map<Integer, Integer> leaders = new HashMap<>();

    /** The nodes that are to get no workers now. */
    public Set<Integer> review(Health health, long nowMs) {
        health.reports().forEach((group, report) -> {
            Integer before = leaders.put(group, report.leader());
            if (group >= 0 && before != null && before != report.leader()) {
                impose(before, nowMs);
            }
        });
        // Being down explains the loss, and a restart may have cured its cause.
        terms.entrySet()
                .removeIf(term ->
                        !health.isWarm(term.getKey()) || nowMs - term.getValue().untilMs() > LONGEST_TERM_MS);
        return terms.entrySet().stream()
                .filter(term -> nowMs < term.getValue().untilMs())
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    /** From now on each receiver answers for its worker, even if it has lost it again by the next review. */
    public void expect(List<Handover> handovers) {
        handovers.forEach(handover -> leaders.put(handover.group(), handover.to()));
    }

    private void impose(int node, long nowMs) {
        Term last = terms.get(node);
        if (last == null || nowMs >= last.untilMs()) {
            long lengthMs = last == null ? FIRST_TERM_MS : Math.min(2 * last.lengthMs(), LONGEST_TERM_MS);
            terms.put(node, new Term(nowMs + lengthMs, lengthMs));
        }
    }
}
