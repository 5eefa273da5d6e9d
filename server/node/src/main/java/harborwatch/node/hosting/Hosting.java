package harborwatch.node.hosting;

import harborwatch.control.plan.GroupReport;
import harborwatch.control.topology.Placement;
import harborwatch.control.topology.Topology;
import harborwatch.node.gossip.Heartbeat.Condition;
import harborwatch.storage.LogServer;
import harborwatch.storage.Replica;
import harborwatch.storage.ReplicaStatus;
import harborwatch.stream.shard.ShardReport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the replicas on this node, and the members of the logs that it leads, match the topology. */
public final class Hosting {
    private static final Logger log = LoggerFactory.getLogger(Hosting.class);

    /** Puts machines on the log server, and takes them off whatever else they were attached to. */
    public interface Machines {
        Replica<?> start(int group, List<Integer> members) throws IOException;

        void detach(int group);
    }

    private final int self;
    private final LogServer logs;
    private final Machines machines;
    private final HostedShards shards;
    private final Map<Integer, Replica<?>> replicas = new ConcurrentSkipListMap<>();
    private final Set<Integer> changingMembers = ConcurrentHashMap.newKeySet();
    private final Map<Integer, String> failures = new ConcurrentSkipListMap<>();
    private final Set<Integer> leftovers;

    public Hosting(int self, LogServer logs, Machines machines, HostedShards shards) throws IOException {
        this.self = self;
        this.logs = logs;
        this.machines = machines;
        this.shards = shards;
        leftovers = new TreeSet<>(logs.groupsOnDisk());
    }

    /** Starts the replicas that belong here. Blocks on the disk, so it has a thread of its own. */
    public void startMissing(Topology topology) {
        topology.groupsOn(self).stream()
                .filter(group -> !replicas.containsKey(group))
                .forEach(group -> start(group, topology.placement(group)));
    }

    /** Deletes the replicas that do not, and moves logs on. Only for a topology that no live peer knows to be old. */
    public void follow(Topology topology) {
        leftovers.addAll(replicas.keySet());
        topology.groups().forEach((group, placement) -> {
            Replica<?> replica = replicas.get(group);
            if (!placement.includes(self)) {
                failures.remove(group);
                if (leftovers.contains(group)) {
                    drop(group);
                }
            } else if (replica != null) {
                steer(group, replica, placement);
            }
        });
    }

    public Condition condition(boolean standingBy) {
        var waiting = new ArrayList<String>();
        var reports = new ArrayList<GroupReport>();
        failures.forEach((group, reason) -> waiting.add(nameOf(group) + ": " + reason));
        replicas.forEach((group, replica) -> {
            ReplicaStatus status = replica.status();
            if (!status.gate().isEmpty()) {
                waiting.add(nameOf(group) + ": " + status.gate());
            }
            if (status.leads()) {
                reports.add(report(group, status, shards.lastReport(group)));
            }
        });
        String more = waiting.size() > 1 ? " (and " + (waiting.size() - 1) + " more)" : "";
        return new Condition(standingBy, waiting.isEmpty() ? "" : waiting.getFirst() + more, reports);
    }

    private void start(int group, Placement placement) {
        try {
            replicas.put(group, machines.start(group, placement.replicas()));
            failures.remove(group);
        } catch (IOException e) {
            if (failures.put(group, "cannot start: " + e.getMessage()) == null) {
                log.error("replica-failed group={} reason=\"{}\"", group, e.getMessage());
            }
        }
    }

    private void drop(int group) {
        log.info("dropping-replica group={}", group);
        replicas.remove(group);
        machines.detach(group);
        leftovers.remove(group);
        try {
            logs.drop(group);
        } catch (IOException e) {
            log.warn("replica-not-deleted group={} reason=\"{}\"", group, e.getMessage());
        }
    }

    /** A leader that is to leave hands over first, so that the log never waits for an election. */
    private void steer(int group, Replica<?> replica, Placement placement) {
        ReplicaStatus status = replica.status();
        if (!status.leads() || placement.isDoneWith(status.members()) || !changingMembers.add(group)) {
            return;
        }
        var members = new TreeSet<>(placement.target());
        boolean leaving = members.add(self);
        var step = status.caughtUp().stream()
                .filter(node -> leaving && placement.target().contains(node))
                .findFirst()
                .map(replica::transferLeader)
                .orElseGet(() -> replica.setMembers(List.copyOf(members)));
        var _ = step.whenComplete((_, failure) -> {
            changingMembers.remove(group);
            if (failure == null) {
                log.info("members-changing group={} from={} to={}", group, status.members(), placement.target());
            }
        });
    }

    private GroupReport report(int group, ReplicaStatus status, @Nullable ShardReport report) {
        List<Integer> members = changingMembers.contains(group) ? List.of() : status.members();
        ShardReport.Load load = report == null ? null : report.load();
        if (report == null || load == null) {
            return new GroupReport(group, self, status.term(), members, status.caughtUp(), 0, 0, 0, 0);
        }
        long cells = Arrays.stream(load.sampledLeaves())
                .map(report.ownership()::cellAround)
                .distinct()
                .count();
        return new GroupReport(
                group,
                self,
                status.term(),
                members,
                status.caughtUp(),
                report.liveTracks(),
                (int) cells,
                Math.round(load.observationsPerSecond()),
                load.lagMs(),
                load.strained());
    }

    private static String nameOf(int group) {
        return group == Topology.CONTROLLER ? "the controller" : "shard " + group;
    }
}
