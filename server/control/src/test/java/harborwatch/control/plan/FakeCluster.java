package harborwatch.control.plan;

import harborwatch.control.topology.Member;
import harborwatch.control.topology.Placement;
import harborwatch.control.topology.Topology;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Logs that do at once whatever is planned for them, if they have a quorum. */
final class FakeCluster {
    static final long REBUILD_AFTER_MS = 60_000;
    static final Placer.Policy POLICY = new Placer.Policy(2, 5, REBUILD_AFTER_MS);
    private static final int MAX_ROUNDS = 500;

    final Set<Integer> down = new HashSet<>();
    final Map<Integer, Integer> leaders = new HashMap<>();
    final Map<Integer, Capacity> capacities = new HashMap<>();
    final Set<Integer> unreached = new HashSet<>();
    final Map<Integer, Long> lagsMs = new HashMap<>();
    final int zones;
    Topology topology;
    long downForMs;
    boolean hasFilesElsewhere = true;
    int load;
    int copiesMade;
    int handovers;

    FakeCluster(int nodes, int zones) {
        this.zones = zones;
        topology = Placer.found(
                IntStream.rangeClosed(1, nodes).mapToObj(this::member).toList(), 9, POLICY);
    }

    Member member(int id) {
        return new Member(id, "zone-" + id % zones, "http://node" + id, "node" + id + ":1");
    }

    /** Runs until nothing more is planned, and fails if that never happens. */
    void settle() {
        for (int round = 0; round < MAX_ROUNDS; round++) {
            Topology next = Placer.next(topology, health(), POLICY, _ -> hasFilesElsewhere);
            next.groups()
                    .values()
                    .forEach(placement -> copiesMade += placement.joining().size());
            boolean placed = next.equals(topology);
            topology = next;
            var planned = WorkerSpread.plan(topology, health(), Set.of());
            planned.forEach(handover -> leaders.put(handover.group(), handover.to()));
            handovers += planned.size();
            if (placed && planned.isEmpty()) {
                return;
            }
        }
        throw new AssertionError("the plans never end");
    }

    Health health() {
        var upForMs = new HashMap<Integer, Long>();
        var silentForMs = new HashMap<Integer, Long>();
        for (int node : topology.members().keySet()) {
            var _ = down.contains(node) ? silentForMs.put(node, downForMs) : upForMs.put(node, Health.WARM_UP_MS);
        }
        var reports = new HashMap<Integer, GroupReport>();
        topology.groups().forEach((group, placement) -> {
            List<Integer> members = members(group, placement);
            List<Integer> up = members.stream().filter(upForMs::containsKey).toList();
            if (up.size() > members.size() / 2) {
                int leader = leaders.compute(group, (_, old) -> old != null && up.contains(old) ? old : up.getFirst());
                List<Integer> others =
                        up.stream().filter(node -> node != leader).toList();
                reports.put(
                        group,
                        new GroupReport(group, leader, 1, members, others, 0, 0, load, lagsMs.getOrDefault(leader, 0L))
                                .withMoved(placement.isDoneWith(members))
                                .withTrouble(true, List.copyOf(unreached)));
            }
        });
        return new Health(upForMs, silentForMs, reports, capacities);
    }

    long workersOn(int node) {
        return health().reports().values().stream()
                .filter(report -> report.group() >= 0 && report.leader() == node)
                .count();
    }

    private List<Integer> members(int group, Placement placement) {
        return placement.joining().stream()
                        .anyMatch(node -> down.contains(node)
                                || unreached.contains(node)
                                || !capacities
                                        .getOrDefault(node, Capacity.AMPLE)
                                        .takes(group))
                ? placement.replicas()
                : placement.target();
    }
}
