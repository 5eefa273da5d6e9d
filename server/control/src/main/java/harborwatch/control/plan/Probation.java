package harborwatch.control.plan;

import harborwatch.control.plan.WorkerSpread.Handover;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Remembers nodes that lose workers while they are up, as one with a slow disk does. Giving such a node its share
 * back at once would stall a shard again and again, so it waits: twice as long each time. And a node that is handed a loaded
 * worker gets no other until it keeps up with that one, since its code may be cold. After a takeover, the survivors get none
 * while its backlog lasts, since a second stop would add to the wait of the same reports.
 */
public final class Probation {
    private static final long FIRST_TERM_MS = 15_000;
    private static final long LONGEST_TERM_MS = 600_000;

    /** By then a new worker has reported on a whole second of steady work. */
    private static final long SHORTEST_TRIAL_MS = 2_500;

    /** In an overload no worker keeps up, and the node is needed all the more. */
    private static final long LONGEST_TRIAL_MS = 10_000;

    /** By then the senders have resent what a lost node had, and the new workers have reported their lag. */
    private static final long SHORTEST_BACKLOG_MS = 5_000;

    private record Term(long untilMs, long lengthMs) {}

    private final Map<Integer, Term> terms = new HashMap<>();
    private final Map<Integer, Integer> leaders = new HashMap<>();
    private final Map<Integer, Long> onTrialSinceMs = new HashMap<>();
    private final Set<Integer> loadedGroups = new HashSet<>();
    private Set<Integer> survivors = Set.of();
    private long takenOverAtMs;
    private long reviewedAtMs;

    /** The nodes that are to get no workers now. */
    public Set<Integer> review(Health health, long nowMs) {
        reviewedAtMs = nowMs;
        // The controller's last leader may have been lost with some workers, before others have noticed that it is
        // down.
        boolean isFirst = leaders.isEmpty();
        health.reports().forEach((group, report) -> {
            Integer before = leaders.put(group, report.leader());
            if (group >= 0 && before != null && before != report.leader()) {
                impose(before, nowMs);
                if (loadedGroups.contains(group)) {
                    noteTakeover(health);
                }
            } else if (isFirst && report.load() > 0) {
                noteTakeover(health);
            }
            var _ = report.load() > 0 ? loadedGroups.add(group) : loadedGroups.remove(group);
        });
        // Being down explains the loss, and a restart may have cured its cause.
        terms.entrySet()
                .removeIf(term ->
                        !health.isWarm(term.getKey()) || nowMs - term.getValue().untilMs() > LONGEST_TERM_MS);
        Set<Integer> lagging = health.laggingNodes();
        onTrialSinceMs
                .entrySet()
                .removeIf(trial -> nowMs - trial.getValue()
                        >= (lagging.contains(trial.getKey()) ? LONGEST_TRIAL_MS : SHORTEST_TRIAL_MS));
        var barred = new HashSet<>(onTrialSinceMs.keySet());
        if (nowMs - takenOverAtMs < (lagging.isEmpty() ? SHORTEST_BACKLOG_MS : LONGEST_TRIAL_MS)) {
            barred.addAll(survivors);
        }
        terms.forEach((node, term) -> {
            // An overload costs every node its workers in turn, and the last to hold them cannot carry them all.
            boolean isNeeded = !lagging.isEmpty() && !lagging.contains(node);
            if (nowMs < (isNeeded ? term.untilMs() - term.lengthMs() + FIRST_TERM_MS : term.untilMs())) {
                barred.add(node);
            }
        });
        return barred;
    }

    /** From now on each receiver answers for its worker, even if it has lost it again by the next review. */
    public void expect(List<Handover> handovers) {
        for (Handover handover : handovers) {
            leaders.put(handover.group(), handover.to());
            if (loadedGroups.contains(handover.group())) {
                onTrialSinceMs.put(handover.to(), reviewedAtMs);
            }
        }
    }

    private void noteTakeover(Health health) {
        survivors = Set.copyOf(health.upForMs().keySet());
        takenOverAtMs = reviewedAtMs;
    }

    private void impose(int node, long nowMs) {
        Term last = terms.get(node);
        if (last == null || nowMs >= last.untilMs()) {
            long lengthMs = last == null ? FIRST_TERM_MS : Math.min(2 * last.lengthMs(), LONGEST_TERM_MS);
            terms.put(node, new Term(nowMs + lengthMs, lengthMs));
        }
    }
}
