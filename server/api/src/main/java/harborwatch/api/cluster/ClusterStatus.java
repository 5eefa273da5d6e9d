package harborwatch.api.cluster;

import harborwatch.control.Cluster;
import harborwatch.control.plan.GroupReport;
import harborwatch.control.state.Upgrade;
import harborwatch.control.topology.Member;
import harborwatch.control.topology.Placement;
import harborwatch.control.topology.Standing;
import harborwatch.control.topology.Topology;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The reply to {@code GET /v1/cluster}.
 *
 * @param node the one that answers
 * @param removed the ids of all former members, which 0.8.0 and earlier do not give
 * @param level the cluster's, which says what its nodes write. It is absent from the replies of 0.9.0 and earlier.
 */
public record ClusterStatus(
        int node,
        List<Node> nodes,
        @Nullable List<Integer> removed,
        List<Shard> shards,
        Controller controller,
        @Nullable Integer level) {
    /**
     * One node.
     *
     * @param waiting why some of its replicas may not vote yet, or what ails them
     * @param standingBy true while it is warming up or stopping; else absent
     * @param version the release that it runs, or last ran
     * @param highestLevel the highest that that release can run at
     */
    public record Node(
            int id,
            boolean up,
            String url,
            String zone,
            String standing,
            long clockOffsetMs,
            @Nullable String waiting,
            @Nullable Boolean standingBy,
            @Nullable String version,
            @Nullable Integer highestLevel) {}

    /**
     * One shard.
     *
     * @param worker 0 while the shard has none that is up
     * @param cells those in which the worker saw observations in its last second
     * @param movingTo the nodes that are to hold it, while they differ from {@code replicas}
     */
    public record Shard(
            int id,
            int worker,
            long epoch,
            int cells,
            int tracks,
            long lagMs,
            int load,
            int thinnedAreas,
            int closedAreas,
            List<Integer> replicas,
            @Nullable List<Integer> movingTo) {}

    /** The controller, whose {@code leader} is 0 while it has none that is up. */
    public record Controller(
            int leader,
            boolean balancing,
            List<Integer> replicas,
            @Nullable List<Integer> movingTo) {}

    public Optional<Node> member(int id) {
        return nodes.stream().filter(each -> each.id() == id).findAny();
    }

    /** A view from before a node joined does not list it either. */
    public boolean hasRemoved(int id) {
        return removed == null ? member(id).isEmpty() : removed.contains(id);
    }

    /** The level, and the next step of an upgrade if one is under way. */
    public String describeLevel() {
        int current = Objects.requireNonNullElse(level, 0);
        List<Integer> behind = nodes.stream()
                .filter(each -> Objects.requireNonNullElse(each.highestLevel(), 0) <= current)
                .map(Node::id)
                .toList();
        String next = behind.isEmpty()
                ? "; every node can run at a higher one, so run finalize to end the upgrade"
                : "; start nodes " + behind + " with the new release, and then run finalize";
        return "level: " + current + (behind.size() == nodes.size() ? "" : next);
    }

    /** How many logs a node holds or is being given, the controller's included. */
    public long copiesOn(int id) {
        return Stream.concat(
                        shards.stream().map(shard -> holds(id, shard.replicas(), shard.movingTo())),
                        Stream.of(holds(id, controller.replicas(), controller.movingTo())))
                .filter(held -> held)
                .count();
    }

    private static boolean holds(int id, List<Integer> replicas, @Nullable List<Integer> movingTo) {
        return replicas.contains(id) || (movingTo != null && movingTo.contains(id));
    }

    static ClusterStatus of(Cluster cluster) {
        Topology topology = cluster.topology();
        Placement controller = topology.groups().getOrDefault(Topology.CONTROLLER, Placement.on(List.of()));
        return new ClusterStatus(
                cluster.self(),
                topology.members().values().stream()
                        .map(member -> node(cluster, topology, member))
                        .toList(),
                topology.nodesThatAre(Standing.REMOVED),
                IntStream.range(0, topology.shardCount())
                        .mapToObj(shard -> shard(cluster, shard, topology.placement(shard)))
                        .toList(),
                new Controller(
                        leader(cluster, Topology.CONTROLLER),
                        topology.balancing(),
                        sorted(controller.replicas()),
                        movingTo(controller)),
                cluster.upgrade().level());
    }

    /** Empty while this node can save observations anywhere on Earth. */
    public static Optional<String> whyNotReady(Cluster cluster) {
        return whyNotJoined(cluster).or(() -> whyAShardCannotSave(cluster));
    }

    public static Optional<String> whyNotJoined(Cluster cluster) {
        return cluster.topology().members().containsKey(cluster.self())
                ? Optional.empty()
                : Optional.of("this node has not joined the cluster");
    }

    private static Optional<String> whyAShardCannotSave(Cluster cluster) {
        return of(cluster).shards().stream()
                .filter(shard -> shard.worker() == 0
                        || !cluster.lastReport(shard.id())
                                .map(GroupReport::hasRoom)
                                .orElse(true))
                .map(shard ->
                        "shard " + shard.id() + (shard.worker() == 0 ? " has no worker" : " has no room on its disks")
                                + troubles(cluster, shard))
                .findFirst();
    }

    private static String troubles(Cluster cluster, Shard shard) {
        return shard.replicas().stream()
                .flatMap(node -> cluster.isUp(node)
                        ? cluster.waiting(node).map(why -> "; node " + node + " is waiting: " + why).stream()
                        : Stream.of("; node " + node + " is down"))
                .collect(Collectors.joining());
    }

    static int leader(Cluster cluster, int group) {
        return cluster.isLed(group)
                ? cluster.lastReport(group).map(GroupReport::leader).orElse(0)
                : 0;
    }

    private static Node node(Cluster cluster, Topology topology, Member member) {
        int id = member.id();
        return new Node(
                id,
                cluster.isUp(id),
                member.url(),
                member.zone(),
                String.valueOf(topology.standings().get(id)).toLowerCase(Locale.ROOT),
                cluster.clockOffsetMs(id),
                cluster.waiting(id).orElse(null),
                cluster.isStandingBy(id) ? true : null,
                cluster.program(id).map(Upgrade.Program::release).orElse(null),
                cluster.program(id).map(program -> program.levels().highest()).orElse(null));
    }

    private static Shard shard(Cluster cluster, int id, Placement placement) {
        GroupReport report = cluster.lastReport(id).orElse(new GroupReport(id, 0, 0, List.of(), List.of(), 0, 0, 0, 0));
        return new Shard(
                id,
                // From the same report as the epoch, or a handover could pair one worker with another's epoch.
                cluster.isLed(id) ? report.leader() : 0,
                report.epoch(),
                report.cells(),
                report.tracks(),
                report.lagMs(),
                report.load(),
                report.overloaded().thinned().size(),
                report.overloaded().closed().size(),
                sorted(placement.replicas()),
                movingTo(placement));
    }

    private static @Nullable List<Integer> movingTo(Placement placement) {
        return placement.settled() ? null : sorted(placement.target());
    }

    private static List<Integer> sorted(List<Integer> nodes) {
        return nodes.stream().sorted().toList();
    }
}
