package harborwatch.control;

import harborwatch.control.plan.GroupReport;
import harborwatch.control.state.Upgrade;
import harborwatch.control.topology.Topology;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** The cluster as an operator sees and steers it from one node. Thread-safe, and no call blocks. */
public interface Cluster {
    int self();

    Topology topology();

    boolean isUp(int node);

    /** Whether a node is up but wants no work, because it is warming up or stopping. */
    boolean isStandingBy(int node);

    Upgrade upgrade();

    /** What a node runs, or if it is down, what it last ran. */
    Optional<Upgrade.Program> program(int node);

    /** Why some of a node's replicas may not vote yet, if any may not. */
    Optional<String> waiting(int node);

    /** How far a node's clock is ahead of this one's. */
    long clockOffsetMs(int node);

    /** The newest report of a group's newest leader. If that has gone silent, the lag includes the silence. */
    Optional<GroupReport> lastReport(int group);

    /** Whether a group has a leader that is up. */
    boolean isLed(int group);

    /** The newest leader that is known, or 0 if that is down. It is known from its election, before it has reported. */
    int leader(int group);

    Workers workers();

    CompletableFuture<Void> submit(Request request);

    /** Completes once this node's topology passes a test. */
    CompletableFuture<Void> await(Predicate<Topology> test, long timeoutMs);

    /** Takes the operator's word that a node's disk is current. Gives the number of replicas that were waiting. */
    CompletableFuture<Integer> recoverUnsafely(int node);

    /** False until this node has heard enough clocks to know the cluster's time. */
    boolean knowsTime();
}
