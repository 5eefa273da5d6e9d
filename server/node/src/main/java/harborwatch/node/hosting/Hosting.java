package harborwatch.node.hosting;

import harborwatch.control.LocalReplicas;
import harborwatch.control.plan.GroupReport;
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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs this node's {@link LocalReplicas} on its log server, and says how they are. */
public final class Hosting {
    /** Puts machines on the log server, and takes them off whatever else they were attached to. */
    public interface Machines {
        Replica<?> start(int group, List<Integer> members) throws IOException;

        void detach(int group);

        /** The term of the log's leader, if one is heard. */
        Optional<Long> termOf(int group);
    }

    private record Hosted(Replica<?> replica) implements LocalReplicas.Replica {
        @Override
        public Optional<LocalReplicas.Lead> lead() {
            return leadOf(replica.status());
        }

        @Override
        public CompletableFuture<Void> setMembers(List<Integer> nodes) {
            return replica.setMembers(nodes);
        }

        @Override
        public CompletableFuture<Void> transferLeader(int node) {
            return replica.transferLeader(node);
        }
    }

    private final int self;
    private final HostedShards shards;
    private final LocalReplicas<Hosted> replicas;

    public Hosting(int self, LogServer logs, Machines machines, HostedShards shards) throws IOException {
        this.self = self;
        this.shards = shards;
        var host = new LocalReplicas.Host<Hosted>() {
            private long term;

            @Override
            public Hosted start(int group, List<Integer> members) throws IOException {
                return new Hosted(machines.start(group, members));
            }

            @Override
            public void declareNew(int group) throws IOException {
                logs.declareNew(group);
            }

            @Override
            public boolean mayDrop(int group) {
                Optional<Long> heard = machines.termOf(group);
                term = heard.orElse(0L);
                return heard.isPresent();
            }

            @Override
            public void drop(int group) throws IOException {
                machines.detach(group);
                logs.drop(group, term);
            }
        };
        replicas = new LocalReplicas<>(self, host, logs.groupsOnDisk());
    }

    /** Starts the replicas that belong here. Blocks on the disk, so it has a thread of its own. */
    public void startMissing(Topology topology) {
        replicas.startMissing(topology);
    }

    /** See {@link LocalReplicas#follow}. */
    public void follow(Topology topology) {
        replicas.follow(topology);
    }

    public Condition condition(boolean standingBy) {
        var waiting = new ArrayList<String>();
        var reports = new ArrayList<GroupReport>();
        replicas.failures().forEach((group, reason) -> waiting.add(nameOf(group) + ": " + reason));
        replicas.running().forEach((group, hosted) -> {
            ReplicaStatus status = hosted.replica.status();
            if (!status.gate().isEmpty()) {
                waiting.add(nameOf(group) + ": " + status.gate());
            }
            leadOf(status)
                    .ifPresent(lead -> reports.add(report(group, status, shards.lastReport(group))
                            .withMoved(replicas.hasFinishedMove(group, lead))));
        });
        String more = waiting.size() > 1 ? " (and " + (waiting.size() - 1) + " more)" : "";
        return new Condition(standingBy, waiting.isEmpty() ? "" : waiting.getFirst() + more, reports);
    }

    private static Optional<LocalReplicas.Lead> leadOf(ReplicaStatus status) {
        return status.leads()
                ? Optional.of(new LocalReplicas.Lead(status.term(), status.members(), status.caughtUp()))
                : Optional.empty();
    }

    private GroupReport report(int group, ReplicaStatus status, @Nullable ShardReport report) {
        List<Integer> members = status.members();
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
                load.strained(),
                false);
    }

    private static String nameOf(int group) {
        return group == Topology.CONTROLLER ? "the controller" : "shard " + group;
    }
}
