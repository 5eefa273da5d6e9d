package harborwatch.node.hosting;

import harborwatch.control.LocalReplicas;
import harborwatch.control.plan.Capacity;
import harborwatch.control.plan.GroupReport;
import harborwatch.control.topology.Topology;
import harborwatch.model.OverloadedAreas;
import harborwatch.node.gossip.Heartbeat.Condition;
import harborwatch.storage.LogServer;
import harborwatch.storage.Replica;
import harborwatch.storage.ReplicaStatus;
import harborwatch.stream.log.ReplicatedLog;
import harborwatch.stream.shard.ShardReport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs this node's {@link LocalReplicas} on its log server, and says how they are. */
public final class Hosting {
    /** Puts machines on the log server, and takes them off whatever else they were attached to. */
    public interface Machines {
        Replica<?> start(int group, List<Integer> members) throws IOException;

        void detach(int group);

        /** The term of the log's leader, if one is heard. */
        Optional<Long> termOf(int group);
    }

    private static final Logger log = LoggerFactory.getLogger(Hosting.class);
    private static final long FAILING_COPY_TOLERATED_MS = 15_000;

    private static final class Hosted implements LocalReplicas.Replica {
        final Replica<?> replica;
        final Setbacks unreached = new Setbacks(0, Hosting::nowMs);
        private volatile List<Integer> wanted = List.of();

        Hosted(Replica<?> replica) {
            this.replica = replica;
        }

        @Override
        public Optional<LocalReplicas.Lead> lead() {
            return leadOf(replica.status());
        }

        @Override
        public CompletableFuture<Void> setMembers(List<Integer> nodes) {
            wanted = nodes;
            return replica.setMembers(nodes).whenComplete((_, failure) -> {
                ReplicaStatus status = replica.status();
                if (failure != null && status.leads() && wanted.equals(nodes)) {
                    nodes.stream()
                            .filter(node -> !status.members().contains(node))
                            .forEach(unreached::onFailing);
                }
            });
        }

        @Override
        public void onPlaced(List<Integer> nodes) {
            replica.onPlaced(nodes);
        }

        @Override
        public void onHolders(List<Integer> nodes) {
            replica.onHolders(nodes);
        }

        @Override
        public CompletableFuture<Void> transferLeader(int node) {
            return replica.transferLeader(node);
        }
    }

    private final int self;
    private final LogServer logs;
    private final Setbacks failedCopies = new Setbacks(FAILING_COPY_TOLERATED_MS, Hosting::nowMs);
    private volatile Capacity.Space space = Capacity.Space.AMPLE;
    private volatile boolean sawFounding;
    private final HostedShards shards;
    private final HeapBudget heap;
    private final LocalReplicas<Hosted> replicas;

    public Hosting(int self, LogServer logs, Machines machines, HostedShards shards, HeapBudget heap)
            throws IOException {
        this.self = self;
        this.logs = logs;
        this.shards = shards;
        this.heap = heap;
        var host = new LocalReplicas.Host<Hosted>() {
            private long term;

            @Override
            public Hosted start(int group, List<Integer> members) throws IOException {
                return new Hosted(machines.start(group, members));
            }

            @Override
            public void declareIfNew(int group) throws IOException {
                // Only a controller that may have lost entries can make a log of the same number twice.
                boolean isOriginal = machines.termOf(Topology.CONTROLLER)
                        .map(controllers -> !ReplicatedLog.hasNewEraBetween(0, controllers))
                        .orElse(sawFounding);
                if ((logs.declareIfNew(group) || sawFounding) && isOriginal) {
                    logs.declareOriginal(group);
                }
            }

            @Override
            public void onNoLogFrom(int group) {
                noteNoLogFrom(group);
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

    /**
     * The cluster is being founded.
     *
     * @param isBeforeAnyShard no replica of the controller has committed a state yet
     */
    public void onFounding(boolean isBeforeAnyShard) {
        sawFounding = true;
        if (isBeforeAnyShard) {
            noteNoLogFrom(0);
        }
    }

    private void noteNoLogFrom(int group) {
        try {
            logs.onNoLogFrom(group);
        } catch (IOException e) {
            log.warn("mark-not-saved reason=\"{}\"", e.getMessage());
        }
    }

    /** Starts the replicas that belong here. Blocks on the disk, so it has a thread of its own. */
    public void startMissing(Topology topology) {
        replicas.startMissing(topology);
        space = logs.hasRoom() ? Capacity.Space.AMPLE : logs.isFull() ? Capacity.Space.FULL : Capacity.Space.TIGHT;
        for (int group : topology.groupsOn(self)) {
            Hosted hosted = replicas.running().get(group);
            if (topology.placement(group).joining().contains(self)
                    && (hosted == null || hosted.replica.status().failing())) {
                failedCopies.onFailing(group);
            }
        }
    }

    private static long nowMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    /** See {@link LocalReplicas#follow}. */
    public void follow(Topology topology) {
        replicas.follow(topology);
    }

    public Condition condition(boolean standingBy) {
        var waiting = new ArrayList<String>();
        var reports = new ArrayList<GroupReport>();
        heap.review(replicas.running().keySet());
        heap.warning().ifPresent(waiting::add);
        replicas.failures().forEach((group, reason) -> waiting.add(nameOf(group) + ": " + reason));
        replicas.running().forEach((group, hosted) -> {
            ReplicaStatus status = hosted.replica.status();
            if (!status.gate().isEmpty()) {
                waiting.add(nameOf(group) + ": " + status.gate());
            }
            leadOf(status).ifPresent(lead -> {
                List<Integer> unreached = hosted.unreached.recent().stream()
                        .filter(node -> !lead.members().contains(node))
                        .toList();
                if (!unreached.isEmpty()) {
                    waiting.add(nameOf(group) + ": a move was called off, since nodes " + unreached
                            + " took no entries from here");
                }
                reports.add(report(group, status, shards.lastReport(group))
                        .withMoved(replicas.hasFinishedMove(group, lead))
                        .withTrouble(status.hasRoom(), unreached));
            });
        });
        var capacity = new Capacity(space, failedCopies.recent(), heap.isFull());
        if (capacity.space() != Capacity.Space.AMPLE && waiting.isEmpty()) {
            waiting.add("its disk is too full to be given its share of copies");
        }
        capacity.failedGroups()
                .forEach(group -> waiting.add(nameOf(group) + ": it could not be copied here; see this node's log"));
        String more = waiting.size() > 1 ? " (and " + (waiting.size() - 1) + " more)" : "";
        return new Condition(standingBy, waiting.isEmpty() ? "" : waiting.getFirst() + more, reports, capacity);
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
            return new GroupReport(
                    group,
                    self,
                    status.term(),
                    members,
                    status.caughtUp(),
                    0,
                    0,
                    0,
                    0,
                    OverloadedAreas.NONE,
                    false,
                    true,
                    List.of(),
                    heap.heldBy(group));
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
                load.overloaded(),
                false,
                true,
                List.of(),
                heap.heldBy(group));
    }

    private static String nameOf(int group) {
        return group == Topology.CONTROLLER ? "the controller" : "shard " + group;
    }
}
