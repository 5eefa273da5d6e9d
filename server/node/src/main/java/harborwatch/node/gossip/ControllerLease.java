package harborwatch.node.gossip;

import harborwatch.control.registry.Tables;
import harborwatch.control.state.ClusterState;
import harborwatch.control.state.StateCopy;
import harborwatch.control.topology.Placement;
import harborwatch.control.topology.Topology;
import harborwatch.model.Levels;
import harborwatch.stream.cluster.ClusterLevel;
import harborwatch.stream.cluster.Peers;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Bounds how long a node trusts its tokens because it hears the controller, since a heartbeat has no age. It asks the controller's
 * replicas for the version at which the tokens last changed, so a slow fetch of anything else does not stop it. Thread-safe.
 */
public final class ControllerLease {
    /** A revocation waits longer than this for a node that does not answer. */
    private static final long LASTS_MS = Contact.LONGEST_UNAWARE_MS - Gossip.BEAT_EVERY_MS;

    private static final long ASKED_EVERY_MS = 500;

    private final StateCopy copy;
    private final Witness witness;
    private final ClusterLevel level;
    private final LongSupplier monotonicMs;
    private final Poll poll;
    private final AtomicLong endsAtMs = new AtomicLong(Long.MIN_VALUE);
    private long asksAtMs = Long.MIN_VALUE;
    private final Map<String, Map<String, String>> lastSeen = new HashMap<>();
    private long tokensVersion;

    public ControllerLease(Peers peers, StateCopy copy, Witness witness, ClusterLevel level, LongSupplier monotonicMs) {
        this.copy = copy;
        this.witness = witness;
        this.level = level;
        this.monotonicMs = monotonicMs;
        poll = new Poll(peers, copy, "tokens-version", LASTS_MS, this::answer);
    }

    long leftMs() {
        long nowMs = monotonicMs.getAsLong();
        return Math.max(nowMs, endsAtMs.get()) - nowMs;
    }

    /** This node has every revocation that was confirmed by then. */
    void extendFrom(long askedAtMs) {
        endsAtMs.accumulateAndGet(askedAtMs + LASTS_MS, Math::max);
    }

    /** Due with each heartbeat, on one thread at a time. */
    void renew() {
        long nowMs = monotonicMs.getAsLong();
        if (level.get() < Levels.FOURTH) {
            // A node of 0.13.0 cannot answer, so heartbeats alone must do.
            extendFrom(nowMs);
        } else if (nowMs >= asksAtMs) {
            asksAtMs = nowMs + ASKED_EVERY_MS;
            replicas(copy.get().topology()).forEach(node -> poll.ask(node, nowMs, this::count));
        } else {
            count();
        }
    }

    private void count() {
        Topology topology = copy.get().topology();
        replicas(topology).stream()
                .mapToLong(poll::agreedAtMs)
                .filter(atMs -> new Part(topology, node -> poll.agreedAtMs(node) >= atMs).holdsController())
                .max()
                .ifPresent(this::extendFrom);
    }

    private static Set<Integer> replicas(Topology topology) {
        var nodes = new TreeSet<Integer>();
        Placement controller = topology.groups().get(Topology.CONTROLLER);
        if (controller != null) {
            nodes.addAll(controller.replicas());
            nodes.addAll(controller.target());
        }
        return nodes;
    }

    /** An edit of another table leaves each of these the same object. */
    @SuppressWarnings("ReferenceEquality")
    private synchronized OptionalLong answer() {
        ClusterState state = copy.get();
        for (String name : Tables.OF_TOKENS) {
            if (lastSeen.getOrDefault(name, Map.of()) != state.table(name)) {
                lastSeen.put(name, state.table(name));
                tokensVersion = state.version();
            }
        }
        return witness.isSoundAt(state.version()) ? OptionalLong.of(tokensVersion) : OptionalLong.empty();
    }
}
