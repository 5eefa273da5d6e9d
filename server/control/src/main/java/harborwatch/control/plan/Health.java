package harborwatch.control.plan;

import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The cluster as one node hears it.
 *
 * @param upForMs the nodes that are up and want work
 * @param downForMs the nodes that are silent, counted from this node's own start at the earliest
 * @param reports by group, for those groups whose newest leader is up and still leads
 */
public record Health(
        Map<Integer, Long> upForMs,
        Map<Integer, Long> downForMs,
        Map<Integer, GroupReport> reports,
        Map<Integer, Capacity> capacities) {
    /** A node that has just come up is still catching up and compiling, and others may be about to follow it. */
    public static final long WARM_UP_MS = 5000;

    /** Of nodes that could all take any copy. */
    public Health(Map<Integer, Long> upForMs, Map<Integer, Long> downForMs, Map<Integer, GroupReport> reports) {
        this(upForMs, downForMs, reports, Map.of());
    }

    /** Whether a move of that log to that node could be finished, as far as the node and the log's leader know. */
    boolean takesCopy(int node, int group) {
        GroupReport report = reports.get(group);
        return isUp(node)
                && capacities.getOrDefault(node, Capacity.AMPLE).takes(group)
                && (report == null || !report.unreached().contains(node));
    }

    boolean isTight(int node) {
        return capacities.getOrDefault(node, Capacity.AMPLE).space() != Capacity.Space.AMPLE;
    }

    /** The nodes that have a worker which does not keep up. */
    Set<Integer> laggingNodes() {
        return reports.values().stream()
                .filter(report -> report.lagMs() > GroupReport.KEEPING_UP_MS)
                .map(GroupReport::leader)
                .collect(Collectors.toSet());
    }

    public boolean isWarm(int node) {
        return upForMs.getOrDefault(node, 0L) >= WARM_UP_MS;
    }

    public boolean isUp(int node) {
        return upForMs.containsKey(node);
    }
}
