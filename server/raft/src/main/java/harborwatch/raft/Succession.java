package harborwatch.raft;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Who should take each log of a lost node, so that the survivors end up with equal shares. Each of them works out the
 * same answer from the logs that it hosts. Setting an uneven share right later would cost a second takeover.
 */
final class Succession {
    /** Logs that were taken this recently still count as the lost node's, so that all get the same answer. */
    private static final long SAME_LOSS_MS = 2000;

    private record Lead(int node, int formerNode, long sinceMs) {}

    private final Map<Integer, Lead> leads = new TreeMap<>();

    /** A negative log, such as the controller's, is no work to speak of. */
    synchronized void onLeader(int group, int node, long nowMs) {
        Lead known = leads.get(group);
        if (group >= 0 && (known == null || known.node != node)) {
            leads.put(group, new Lead(node, known == null ? node : known.node, nowMs));
        }
    }

    synchronized void forget(int group) {
        leads.remove(group);
    }

    /** The voters but the lost one, the best heir of this log first. */
    synchronized List<Integer> heirs(int group, int lost, Collection<Integer> voters, long nowMs) {
        var led = new HashMap<Integer, Integer>();
        int earlierLogs = 0;
        for (Map.Entry<Integer, Lead> log : leads.entrySet()) {
            Lead lead = log.getValue();
            boolean justTaken = lead.formerNode == lost && nowMs - lead.sinceMs < SAME_LOSS_MS;
            if (lead.node != lost && !justTaken) {
                led.merge(lead.node, 1, Integer::sum);
            } else if (log.getKey() < group) {
                earlierLogs++;
            }
        }
        List<Integer> heirs = idlestFirst(voters, lost, led);
        for (int given = 0; given < earlierLogs && !heirs.isEmpty(); given++) {
            led.merge(heirs.getFirst(), 1, Integer::sum);
            heirs = idlestFirst(voters, lost, led);
        }
        return heirs;
    }

    private static List<Integer> idlestFirst(Collection<Integer> voters, int lost, Map<Integer, Integer> led) {
        return voters.stream()
                .filter(node -> node != lost)
                .sorted(Comparator.<Integer>comparingInt(node -> led.getOrDefault(node, 0))
                        // Nodes that are lost together must not all pick the same heirs.
                        .thenComparing(node -> node < lost)
                        .thenComparing(Comparator.naturalOrder()))
                .toList();
    }
}
