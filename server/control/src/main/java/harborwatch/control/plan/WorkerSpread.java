package harborwatch.control.plan;

import harborwatch.control.topology.Placement;
import harborwatch.control.topology.Standing;
import harborwatch.control.topology.Topology;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Decides which workers to hand over, until no node runs two more than another that could relieve it. */
public final class WorkerSpread {
    public record Handover(int group, int from, int to) {}

    private final Topology topology;
    private final Health health;
    private final Set<Integer> barred;
    private final Set<Integer> lagging;
    private final Map<Integer, List<GroupReport>> workers = new TreeMap<>();
    // A node takes part in one chain of handovers at a time, so that a round never disturbs much of it.
    private final Set<Integer> busy = new HashSet<>();
    private final List<Handover> handovers = new ArrayList<>();

    private WorkerSpread(Topology topology, Health health, Set<Integer> barred) {
        this.barred = barred;
        this.topology = topology;
        this.health = health;
        lagging = health.laggingNodes();
        new TreeMap<>(health.reports())
                .tailMap(0)
                .values()
                .forEach(report -> workers.computeIfAbsent(report.leader(), _ -> new ArrayList<>())
                        .add(report));
    }

    /** {@code barred} nodes get no workers. */
    public static List<Handover> plan(Topology topology, Health health, Set<Integer> barred) {
        var spread = new WorkerSpread(topology, health, barred);
        spread.workers.keySet().stream()
                .sorted(Comparator.comparingInt(spread::workersOn).reversed())
                .forEachOrdered(spread::relieve);
        return spread.handovers;
    }

    /** Searches breadth first, since the node with room may be reachable only through a chain of handovers. */
    private void relieve(int source) {
        int fewEnough = topology.is(source, Standing.ACTIVE) ? workersOn(source) - 2 : Integer.MAX_VALUE;
        var reachedBy = new HashMap<Integer, Handover>();
        var queue = new ArrayDeque<>(busy.contains(source) ? List.<Integer>of() : List.of(source));
        while (!queue.isEmpty()) {
            for (Handover step : stepsFrom(queue.remove())) {
                if (step.to() == source || reachedBy.putIfAbsent(step.to(), step) != null) {
                    continue;
                }
                if (workersOn(step.to()) <= fewEnough) {
                    for (Handover link = step; link != null; link = reachedBy.get(link.from())) {
                        handovers.add(link);
                        busy.addAll(List.of(link.from(), link.to()));
                    }
                    return;
                }
                queue.add(step.to());
            }
        }
    }

    private List<Handover> stepsFrom(int node) {
        return workers.getOrDefault(node, List.of()).stream()
                .sorted(Comparator.comparingInt(GroupReport::load))
                .flatMap(report -> report.successors().stream()
                        .filter(to -> canTake(to, report.group()) && !doesWorse(to, node))
                        .map(to -> new Handover(report.group(), node, to)))
                .sorted(Comparator.comparingInt(step -> workersOn(step.to())))
                .toList();
    }

    private boolean canTake(int node, int group) {
        Placement placement = topology.groups().get(group);
        return !busy.contains(node)
                && !barred.contains(node)
                && topology.is(node, Standing.ACTIVE)
                && placement != null
                && placement.target().contains(node)
                && health.isWarm(node);
    }

    /** An even count is worth nothing if the node with fewer workers cannot carry those. */
    private boolean doesWorse(int node, int giver) {
        return lagging.contains(node) && !lagging.contains(giver) && topology.is(giver, Standing.ACTIVE);
    }

    private int workersOn(int node) {
        return workers.getOrDefault(node, List.of()).size();
    }
}
