package harborwatch.control;

import harborwatch.control.topology.Placement;
import harborwatch.control.topology.Topology;
import java.io.IOException;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the replicas on one node, and the members of the logs that it leads, match the topology. One thread starts and
 * follows; any may read.
 */
public final class LocalReplicas<R extends LocalReplicas.Replica> {
    private static final Logger log = LoggerFactory.getLogger(LocalReplicas.class);

    /** A log as its leader sees it. */
    public record Lead(long term, List<Integer> members, List<Integer> caughtUp) {}

    /** No call blocks. */
    public interface Replica {
        /** Empty unless it leads. */
        Optional<Lead> lead();

        /** The nodes that hold the log now, in place of those that it was started with. */
        default void onPlaced(List<Integer> nodes) {}

        /** The nodes that hold the log or are being given it, by the newest topology at hand, current or not. */
        default void onHolders(List<Integer> nodes) {}

        /** Completes once those members are committed. */
        CompletableFuture<Void> setMembers(List<Integer> nodes);

        CompletableFuture<Void> transferLeader(int node);
    }

    /** Where the replicas run. Calls may block on the disk. */
    public interface Host<R> {
        R start(int group, List<Integer> members) throws IOException;

        /** Runs each start. Every shard waits for the last to open, so they open side by side. */
        default Executor starter() {
            return start -> Thread.ofPlatform().name("replica-start").daemon().start(start);
        }

        /** Comes before the start of a replica whose log is not moving, and so may be new. */
        default void declareIfNew(int group) throws IOException {}

        /** A current topology has no log of this number or above. */
        default void onNoLogFrom(int group) {}

        /** False while too little is known of the log for its replica here to be given up. Asked just before each drop. */
        default boolean mayDrop(int group) {
            return true;
        }

        /** Stops the replica if it runs, and deletes it. */
        void drop(int group) throws IOException;
    }

    /** What a leader was last asked to do toward a target. It gives true if that was all there was to do. */
    private record Step(long term, List<Integer> target, Set<Integer> heirsTried, CompletableFuture<Boolean> finished) {
        boolean hasFinished() {
            return finished.getNow(false);
        }
    }

    private final int self;
    private final Host<R> host;
    private final Set<Integer> leftovers;

    private final Map<Integer, R> replicas = new ConcurrentSkipListMap<>();
    private final Map<Integer, String> failures = new ConcurrentSkipListMap<>();
    private final Map<Integer, Step> steps = new ConcurrentHashMap<>();

    public LocalReplicas(int self, Host<R> host, Collection<Integer> groupsOnDisk) {
        this.self = self;
        this.host = host;
        leftovers = new TreeSet<>(groupsOnDisk);
    }

    public Map<Integer, R> running() {
        return Collections.unmodifiableMap(replicas);
    }

    /** Why each replica that belongs here could not be started. */
    public Map<Integer, String> failures() {
        return Collections.unmodifiableMap(failures);
    }

    /** Whether this leader has itself committed the target of a move that it knows to be under way. */
    public boolean hasFinishedMove(int group, Lead lead) {
        Step step = steps.get(group);
        return step != null
                && step.term == lead.term
                && step.hasFinished()
                && Set.copyOf(step.target).equals(Set.copyOf(lead.members));
    }

    public void startMissing(Topology topology) {
        CompletableFuture.allOf(topology.groupsOn(self).stream()
                        .filter(group -> !replicas.containsKey(group))
                        .map(group -> startSoon(group, topology.placement(group)))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
        replicas.forEach((group, replica) -> {
            Placement placement = topology.groups().get(group);
            if (placement != null) {
                replica.onHolders(placement.holders());
            }
        });
    }

    /** Deletes the replicas that belong elsewhere, and moves logs on. Only for a topology that no live peer knows to be old. */
    public void follow(Topology topology) {
        leftovers.addAll(replicas.keySet());
        host.onNoLogFrom(topology.shardCount());
        topology.groups().forEach((group, placement) -> {
            R replica = replicas.get(group);
            if (!placement.includes(self)) {
                failures.remove(group);
                if (leftovers.contains(group) && host.mayDrop(group)) {
                    leftovers.remove(group);
                    drop(group);
                }
            } else if (replica != null) {
                replica.onPlaced(placement.replicas());
                replica.lead().ifPresent(lead -> steer(group, replica, lead, placement));
            }
        });
    }

    private CompletableFuture<Void> startSoon(int group, Placement placement) {
        return CompletableFuture.runAsync(() -> start(group, placement), host.starter());
    }

    private void start(int group, Placement placement) {
        try {
            // A replica that has promised nothing need not hear from all the others, so a majority can begin the log.
            if (placement.settled()) {
                host.declareIfNew(group);
            }
            replicas.put(group, host.start(group, placement.replicas()));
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
        steps.remove(group);
        try {
            host.drop(group);
        } catch (IOException e) {
            log.warn("replica-not-deleted group={} reason=\"{}\"", group, e.getMessage());
        }
    }

    /** A leader that is to leave hands over first, so that the log never waits for an election. */
    private void steer(int group, R replica, Lead lead, Placement placement) {
        Step last = steps.get(group);
        boolean underWay = last != null && last.term == lead.term && !last.finished.isDone();
        if (!underWay && placement.settled() && placement.isDoneWith(lead.members)) {
            steps.remove(group);
            return;
        }
        if (last != null && last.target.equals(placement.target()) && (underWay || hasFinishedMove(group, lead))) {
            return;
        }
        var members = new TreeSet<>(placement.target());
        boolean leaving = members.add(self);
        var tried = new TreeSet<>(last != null && last.term == lead.term ? last.heirsTried : Set.of());
        Optional<Integer> heir = lead.caughtUp.stream()
                .filter(node -> leaving && placement.target().contains(node) && !tried.contains(node))
                .findFirst();
        heir.ifPresent(tried::add);
        // If none is fit to lead, the log itself adds the newcomers, and then chooses among all that stay.
        CompletableFuture<Void> done = heir.map(replica::transferLeader)
                .orElseGet(() -> replica.setMembers(tried.isEmpty() ? List.copyOf(members) : placement.target()));
        steps.put(group, new Step(lead.term, placement.target(), tried, done.handle((_, failure) -> {
            if (failure == null) {
                log.info("members-changing group={} from={} to={}", group, lead.members, placement.target());
            }
            return failure == null && !leaving;
        })));
    }
}
