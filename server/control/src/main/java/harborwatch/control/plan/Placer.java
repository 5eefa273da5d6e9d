package harborwatch.control.plan;

import harborwatch.control.topology.Member;
import harborwatch.control.topology.Placement;
import harborwatch.control.topology.Standing;
import harborwatch.control.topology.Topology;
import harborwatch.model.CellMap;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Decides which nodes hold each replicated log: enough copies first, then spread over zones, then even over nodes.
 * A copy is given up only once those that replace it are whole, and every move is an improvement, so plans end.
 */
public final class Placer {
    /**
     * What the operator has chosen.
     *
     * @param mostCopies of a shard, 3 or 5. The controller's log is small, and has as many as the cluster's size allows.
     * @param rebuildAfterMs how long a node may be down before its copies are made again elsewhere
     */
    public record Policy(int shardsPerNode, int mostCopies, long rebuildAfterMs) {
        /**
         * Three copies save about a quarter of a large cluster's CPU. They are not the default, since two dead nodes
         * then stop some shard. Choose them where one node or one zone is all that must be survived. See
         * journal/placement.md.
         */
        public static final int DEFAULT_MOST_COPIES = 5;
    }

    private static final int MAX_INCOMING_COPIES = 2;
    private static final int FEWEST_COPIES = 3;

    /**
     * A site is waited for so many times as long as one node. Nodes that fall silent together have lost their power or their link,
     * and not their disks. Their copies would cross the remaining links, and cross again on their return.
     */
    private static final int SITE_PATIENCE = 12;

    private final Health health;
    private final Policy policy;
    private final Map<Integer, Integer> copies = new HashMap<>();
    private final Map<Integer, Integer> incoming = new HashMap<>();
    private final int copiesWanted;
    private Topology topology;

    private Placer(Topology topology, Health health, Policy policy) {
        this.topology = topology;
        this.health = health;
        this.policy = policy;
        copiesWanted = copiesFor(topology.nodesThatAre(Standing.ACTIVE).size());
        topology.groups().values().forEach(placement -> count(placement, 1));
    }

    /** Any minority of up to six nodes may fail with these many copies; so may any two nodes of a larger cluster. */
    public static int copiesFor(int nodes) {
        return nodes >= 5 ? 5 : Math.min(nodes, 3);
    }

    /** The topology of a new cluster. The controller's place does not depend on the number of shards. */
    public static Topology found(List<Member> founders, int cellLevel, Policy policy) {
        Topology topology = Topology.empty(new CellMap(cellLevel, policy.shardsPerNode() * founders.size()));
        var up = new HashMap<Integer, Long>();
        for (Member founder : founders) {
            topology = topology.with(founder);
            up.put(founder.id(), Health.WARM_UP_MS);
        }
        return next(topology, new Health(up, Map.of(), Map.of()), policy, _ -> false);
    }

    /**
     * The next step toward a good placement: an equal topology if there is nothing to do.
     *
     * @param isSpare whether the nodes that stay have all that a leaving node holds beside its logs
     */
    public static Topology next(Topology topology, Health health, Policy policy, IntPredicate isSpare) {
        var placer = new Placer(topology, health, policy);
        topology.groups().keySet().forEach(placer::settle);
        topology.groups().keySet().forEach(group -> {
            if (!placer.mustStay(group, isSpare)) {
                placer.repair(group);
            }
        });
        // Nodes are often added together, and placing for the first of them alone would be work to undo.
        if (health.upForMs().keySet().stream().allMatch(health::isWarm)) {
            placer.addGroups();
            topology.groups().keySet().forEach(placer::improve);
        }
        placer.removeEmptyLeavers(isSpare);
        return placer.topology;
    }

    /**
     * Ends a move that is done. One that can no longer be finished is aimed at the members that the log has by now.
     * No node gives up its copy until the leader has confirmed those, since it may still be going on with the move.
     */
    private void settle(int group) {
        Placement placement = topology.placement(group);
        GroupReport report = health.reports().get(group);
        if (placement.settled() || report == null) {
            return;
        }
        boolean feasible = hasQuorum(placement.target())
                && placement.target().stream()
                        .allMatch(node -> report.members().contains(node) || takesCopy(node, group));
        if (!placement.isDoneWith(report.members())) {
            if (!feasible) {
                set(group, placement.stoppedAt(report.members()));
            }
        } else if (report.moved()) {
            set(group, Placement.on(placement.target()));
        }
    }

    /**
     * The nodes that are about to lead new shards, whose cells come to them a slice at a time. Handing them a loaded worker
     * meanwhile would stall its shard on a cold node, and again when it was handed back.
     */
    public static Set<Integer> awaitingShards(Topology topology, Health health, Policy policy) {
        Set<Integer> nodes =
                Set.copyOf(firstLeadersOfMissingGroups(topology, policy).values());
        return nodes.stream().anyMatch(health.downForMs()::containsKey) ? Set.of() : nodes;
    }

    /** A new group's first replica is its first leader, so the newest nodes lead the newest shards. */
    private static Map<Integer, Integer> firstLeadersOfMissingGroups(Topology topology, Policy policy) {
        List<Integer> active = topology.nodesThatAre(Standing.ACTIVE);
        var firsts = new TreeMap<Integer, Integer>();
        int end = policy.shardsPerNode() * active.size();
        for (int group = Topology.CONTROLLER + topology.groups().size(); group < end; group++) {
            firsts.put(group, active.get(Math.max(group, 0) / policy.shardsPerNode()));
        }
        return firsts;
    }

    private void addGroups() {
        List<Integer> active = topology.nodesThatAre(Standing.ACTIVE);
        Map<Integer, Integer> firsts = firstLeadersOfMissingGroups(topology, policy);
        if (!firsts.values().stream().allMatch(health::isUp)
                || active.stream().filter(health::isUp).count() < wanted(Topology.CONTROLLER)
                || !firsts.keySet().stream()
                        .allMatch(group -> active.stream()
                                        .filter(node -> welcomes(node, group))
                                        .count()
                                >= wanted(group))) {
            return;
        }
        firsts.replaceAll((group, node) ->
                welcomes(node, group) ? node : best(List.of(), group, false).orElseThrow());
        firsts.forEach((group, node) -> set(group, Placement.on(List.of(node))));
        firsts.forEach((group, node) -> set(group, Placement.on(filled(List.of(node), group, wanted(group)))));
    }

    /** A lone node keeps the controller until others have its files, since a controller of 0.14.0 would not wait for that. */
    private boolean mustStay(int group, IntPredicate isSpare) {
        return group == Topology.CONTROLLER
                && topology.placement(group).replicas().stream()
                        .allMatch(node -> topology.is(node, Standing.LEAVING) && !isSpare.test(node));
    }

    /** Moves off nodes that are draining or lost, and keeps the number of copies in step with the cluster's size. */
    private void repair(int group) {
        List<Integer> replicas = topology.placement(group).replicas();
        List<Integer> target = aim(group, wanted(group));
        // An even number of copies survives no more failures than one fewer, so growing waits for all of them.
        if (target.size() < wanted(group) && replicas.size() < wanted(group)) {
            target = aim(group, replicas.size());
        }
        // A node that is to go keeps its copy only while the log cannot do without, or another may soon take it.
        for (int node : replicas) {
            boolean needed = target.size() < Math.min(FEWEST_COPIES, wanted(group))
                    || (target.size() < Math.min(replicas.size(), wanted(group))
                            && health.isUp(node)
                            && !awayForNow().isEmpty());
            if (needed && !target.contains(node)) {
                target.add(node);
            }
        }
        // A drain can wait. Otherwise the log would depend on one site from the others' return until it had been moved
        // again.
        if (mostInOneZone(target) <= mostInOneZone(replicas)
                || replicas.stream().noneMatch(this::drainsToAMateThatIsAway)) {
            begin(group, target);
        }
    }

    private boolean drainsToAMateThatIsAway(int node) {
        return topology.is(node, Standing.DRAINING) && zoneMates(node, awayForNow()) > 0;
    }

    private long mostInOneZone(List<Integer> nodes) {
        return nodes.stream().mapToLong(node -> zoneMates(node, nodes)).max().orElse(0);
    }

    /** Up to so many active nodes for a log, with as many as can be of those that hold it. */
    private List<Integer> aim(int group, int size) {
        List<Integer> holders = topology.placement(group).replicas().stream()
                .filter(node -> topology.is(node, Standing.ACTIVE))
                .toList();
        var kept = new ArrayList<>(holders);
        kept.removeIf(this::isLost);
        while (kept.size() > size) {
            kept.remove(/* element */ leastNeeded(kept, group));
        }
        List<Integer> target = filled(kept, group, size);
        // With nowhere else to go, a copy stays where it is: its node may come back.
        target.addAll(holders.stream()
                .filter(node -> !target.contains(node))
                .limit(size - target.size())
                .toList());
        return target;
    }

    private List<Integer> awayForNow() {
        return topology.nodesThatAre(Standing.ACTIVE).stream()
                .filter(node -> !health.isUp(node) && !isLost(node))
                .toList();
    }

    /** Swaps one copy, if that spreads the group over more zones or evens out the nodes. */
    private void improve(int group) {
        List<Integer> replicas = topology.placement(group).replicas();
        if (replicas.size() != wanted(group) || !replicas.stream().allMatch(this::isUsable)) {
            return;
        }
        Integer first = leastNeeded(replicas, group);
        if (swap(group, replicas, first)) {
            return;
        }
        // The fullest node may be alone in its zone, and so unable to give a copy away, while another can.
        int fewest = topology.members().keySet().stream()
                .mapToInt(this::copiesOn)
                .min()
                .orElseThrow();
        for (Integer from : replicas) {
            if (!from.equals(first) && copiesOn(from) - fewest >= 2 && swap(group, replicas, from)) {
                return;
            }
        }
    }

    /** Whether another node would be better than this one. */
    private boolean swap(int group, List<Integer> replicas, Integer from) {
        var others = new ArrayList<>(replicas);
        others.remove(/* element */ from);
        Optional<Integer> better = best(others, group, false).filter(to -> {
            long zoneGain = zoneMates(from, others) - zoneMates(to, others);
            return zoneGain > 0
                    || (zoneGain == 0 && copiesOn(from) - copiesOn(to) >= 2 && !hasLoadedWorker(from, group));
        });
        better.ifPresent(to -> {
            others.add(to);
            begin(group, others);
        });
        return better.isPresent();
    }

    /** A lost node has nothing to hand on, and one that is only restarting may have. */
    private void removeEmptyLeavers(IntPredicate isSpare) {
        for (int node : topology.nodesThatAre(Standing.LEAVING)) {
            if (topology.groupsOn(node).isEmpty() && (isLost(node) || isSpare.test(node))) {
                topology = topology.with(node, Standing.REMOVED);
            }
        }
    }

    private void begin(int group, List<Integer> target) {
        Placement now = topology.placement(group);
        Placement next = now.toward(target);
        boolean room = next.joining().stream().allMatch(node -> incoming.getOrDefault(node, 0) < MAX_INCOMING_COPIES);
        if (now.settled() && !next.settled() && health.reports().containsKey(group) && room && hasQuorum(target)) {
            set(group, next);
        }
    }

    private List<Integer> filled(List<Integer> start, int group, int size) {
        var nodes = new ArrayList<>(start);
        boolean replacing = size <= topology.placement(group).replicas().size();
        for (int missing = size - start.size(); missing > 0; missing--) {
            best(nodes, group, replacing).ifPresent(nodes::add);
        }
        return nodes;
    }

    /** Ties are broken differently for each group, so that a dead node's load falls on many others. */
    private Optional<Integer> best(List<Integer> beside, int group, boolean evenIfTight) {
        return topology.members().keySet().stream()
                .filter(node ->
                        ((evenIfTight ? takesCopy(node, group) : welcomes(node, group)) || isUsableHolder(node, group))
                                && !beside.contains(node))
                .min(Comparator.comparing((Integer node) -> health.isTight(node) && !isUsableHolder(node, group))
                        .thenComparingLong(node -> zoneMates(node, beside))
                        .thenComparingInt(this::copiesOn)
                        .thenComparingInt(node -> HashCommon.murmurHash3(group * 65_599 + node)));
    }

    /** Moving that copy would cost a takeover too. */
    private boolean hasLoadedWorker(int node, int group) {
        GroupReport report = health.reports().get(group);
        return report != null && report.leader() == node && report.load() > 0;
    }

    private Integer leastNeeded(List<Integer> nodes, int group) {
        return nodes.stream()
                .max(Comparator.comparing((Integer node) -> !health.isUp(node))
                        .thenComparingLong(node -> zoneMates(node, nodes))
                        .thenComparing(node -> !hasLoadedWorker(node, group))
                        .thenComparingInt(this::copiesOn))
                .orElseThrow();
    }

    private long zoneMates(int node, List<Integer> nodes) {
        String zone = topology.member(node).zone();
        return nodes.stream()
                .filter(other -> topology.member(other).zone().equals(zone))
                .count();
    }

    private int wanted(int group) {
        return group == Topology.CONTROLLER ? copiesWanted : Math.min(copiesWanted, policy.mostCopies());
    }

    private boolean isUsable(int node) {
        return topology.is(node, Standing.ACTIVE) && health.isUp(node);
    }

    private boolean takesCopy(int node, int group) {
        return isUsable(node) && health.takesCopy(node, group);
    }

    private boolean welcomes(int node, int group) {
        return takesCopy(node, group) && !health.isTight(node);
    }

    private boolean isUsableHolder(int node, int group) {
        Placement placement = topology.groups().get(group);
        return isUsable(node) && placement != null && placement.replicas().contains(node);
    }

    private boolean hasQuorum(List<Integer> nodes) {
        return nodes.stream().filter(health::isUp).count() > nodes.size() / 2;
    }

    private boolean isLost(int node) {
        long downForMs = health.downForMs().getOrDefault(node, -1L);
        return downForMs >= policy.rebuildAfterMs()
                && (downForMs >= SITE_PATIENCE * policy.rebuildAfterMs() || !isWholeSiteDown(node));
    }

    private boolean isWholeSiteDown(int node) {
        List<Integer> active = topology.nodesThatAre(Standing.ACTIVE);
        long mates = zoneMates(node, active);
        return mates > 1
                && zoneMates(
                                node,
                                active.stream()
                                        .filter(health.downForMs()::containsKey)
                                        .toList())
                        == mates;
    }

    private int copiesOn(int node) {
        return copies.getOrDefault(node, 0);
    }

    private void set(int group, Placement placement) {
        if (topology.groups().containsKey(group)) {
            count(topology.placement(group), -1);
        }
        count(placement, 1);
        topology = topology.with(group, placement);
    }

    private void count(Placement placement, int sign) {
        placement.target().forEach(node -> copies.merge(node, sign, Integer::sum));
        placement.joining().forEach(node -> incoming.merge(node, sign, Integer::sum));
    }
}
