package harborwatch.control.plan;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import harborwatch.control.topology.Member;
import harborwatch.control.topology.Topology;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/**
 * Who should take each shard if its worker's node, or that node's whole site, is lost, so that the survivors get equal shares. Setting
 * an uneven share right later would cost a second takeover. Every node works out the same answer in advance, from what all of them know.
 */
public final class Heirs {
    public static final long REVIEW_EVERY_MS = 1_000;

    /** With fewer, a site's loss stops some shard whoever stands. */
    private static final int FEWEST_SITES = 3;

    /** @param leaders the node of each shard */
    private record Facts(Topology topology, Map<Integer, Integer> leaders, Set<Integer> up) {}

    private List<Object> lastSeen = List.of();
    private List<Object> plannedFor = List.of();
    private volatile Map<Integer, Integer> byShard = Map.of();

    /** The plan stays as it is while workers are changing, so that all elections of one loss follow it. */
    public void review(Topology topology, Health health) {
        Map<Integer, Integer> leaders = new TreeMap<>(Maps.transformValues(health.reports(), GroupReport::leader));
        leaders.remove(Topology.CONTROLLER);
        var facts = new Facts(topology, leaders, Set.copyOf(health.upForMs().keySet()));
        List<Object> seen = List.of(topology.groups(), topology.members(), leaders, facts.up);
        if (seen.equals(lastSeen) && !seen.equals(plannedFor)) {
            plannedFor = seen;
            byShard = plan(facts);
        }
        lastSeen = seen;
    }

    /** From any thread. */
    public boolean isHeir(int node, int shard) {
        return byShard.getOrDefault(shard, 0) == node;
    }

    private static Map<Integer, Integer> plan(Facts facts) {
        Map<Integer, Member> members = facts.topology.members();
        boolean hasSites =
                members.values().stream().map(Member::zone).distinct().count() >= FEWEST_SITES;
        var heirs = new HashMap<Integer, Integer>();
        members.values().stream()
                .collect(Collectors.groupingBy(
                        member -> hasSites ? member.zone() : member.id(),
                        Collectors.mapping(Member::id, Collectors.toSet())))
                .values()
                .forEach(lost -> heirs.putAll(shareOut(facts, lost)));
        return heirs;
    }

    private static Map<Integer, Integer> shareOut(Facts facts, Set<Integer> lost) {
        var shares = new Shares(
                shard -> facts.topology.placement(shard).replicas().stream()
                        .filter(node -> facts.up.contains(node) && !lost.contains(node))
                        .toList(),
                HashMultiset.create(facts.leaders.values()),
                new TreeMap<>());
        Maps.filterValues(facts.leaders, lost::contains).keySet().forEach(shares::add);
        return shares.heirs;
    }

    private record Shares(
            IntFunction<List<Integer>> survivors, Multiset<Integer> workers, Map<Integer, Integer> heirs) {
        void add(int shard) {
            int most = 1;
            while (!survivors.apply(shard).isEmpty() && !give(shard, most, new HashSet<>())) {
                most++;
            }
        }

        /** The node with room may lack a copy of this shard, and have one of a shard that another can then do without. */
        private boolean give(int shard, int most, Set<Integer> tried) {
            for (int node : survivors.apply(shard).stream()
                    .sorted(Comparator.comparingInt(workers::count))
                    .toList()) {
                if (tried.add(node) && (workers.count(node) < most || passOn(node, most, tried))) {
                    workers.add(node);
                    heirs.put(shard, node);
                    return true;
                }
            }
            return false;
        }

        private boolean passOn(int node, int most, Set<Integer> tried) {
            return workers.count(node) == most
                    && List.copyOf(heirs.keySet()).stream()
                            .anyMatch(shard -> heirs.getOrDefault(shard, 0) == node && give(shard, most, tried))
                    && workers.remove(node);
        }
    }
}
