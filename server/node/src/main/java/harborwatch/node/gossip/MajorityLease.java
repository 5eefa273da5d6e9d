package harborwatch.node.gossip;

import harborwatch.control.state.StateCopy;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Levels;
import harborwatch.stream.cluster.ClusterLevel;
import harborwatch.stream.cluster.Lane;
import harborwatch.stream.cluster.Peers;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Lets a node trust its copy of the state without the controller. It asks the members for their versions, and holds the lease
 * while most of them, each a sound {@link Witness}, have lately had none that it lacks. A revocation is confirmed only once half
 * of the members have had it for as long as a lease lasts, so every lease since then rests on one of those. Thread-safe.
 */
public final class MajorityLease {
    /** From when the question was sent, so that no delay or pause can lengthen it. */
    static final long LASTS_MS = Gossip.DOWN_AFTER_MS;

    private static final String CHANNEL = Lane.HEARTBEAT.channel("state-version");

    /** A node that has just started may have forgotten a revocation that the others have yet to get. */
    private static final long FIRST_ASKED_AFTER_MS = 1000;

    private record Answer(long version, long askedAtMs) {}

    private final Peers peers;
    private final StateCopy copy;
    private final Witness witness;
    private final ClusterLevel level;
    private final LongSupplier monotonicMs;
    private final long mayAskAtMs;
    private final Map<Integer, Answer> toCatchUpWith = new HashMap<>();
    private final Map<Integer, Long> agreedAtMs = new HashMap<>();
    private volatile long endsAtMs = Long.MIN_VALUE;

    public MajorityLease(Peers peers, StateCopy copy, Witness witness, ClusterLevel level, LongSupplier monotonicMs) {
        this.peers = peers;
        this.copy = copy;
        this.witness = witness;
        this.level = level;
        this.monotonicMs = monotonicMs;
        mayAskAtMs = monotonicMs.getAsLong() + FIRST_ASKED_AFTER_MS;
        peers.respond(CHANNEL, (_, _) -> CompletableFuture.completedFuture(answer()));
    }

    boolean holds() {
        return monotonicMs.getAsLong() < endsAtMs;
    }

    void onConfirmed() {
        witness.onConfirmed(copy.get().version());
    }

    void renew() {
        long askedAtMs = monotonicMs.getAsLong();
        if (askedAtMs < mayAskAtMs || !isInUse()) {
            return;
        }
        Set<Integer> members = copy.get().topology().members().keySet();
        var answers = new AtomicInteger();
        for (int node : members) {
            var _ = peers.request(node, CHANNEL, ByteBuffer.allocate(0), LASTS_MS)
                    .thenAccept(reply -> {
                        if (reply.hasRemaining()) {
                            onAnswer(node, new Answer(new ByteReader(reply).getVarint(), askedAtMs));
                            if (answers.incrementAndGet() == members.size() / 2 + 1) {
                                count();
                            }
                        }
                    });
        }
        count();
    }

    /** A node of 0.13.0 would confirm a revocation that most members lack. */
    private boolean isInUse() {
        return level.get() >= Levels.FOURTH;
    }

    private ByteBuffer answer() {
        long version = copy.get().version();
        return isInUse() && witness.isSoundAt(version)
                ? new ByteWriter(16).putVarint(version).view()
                : ByteBuffer.allocate(0);
    }

    /** An earlier answer is kept until it is reached, or a state that keeps changing would never be. */
    private void onAnswer(int node, Answer answer) {
        synchronized (this) {
            toCatchUpWith.merge(node, answer, (old, next) -> next.askedAtMs - old.askedAtMs < LASTS_MS ? old : next);
            credit(node);
        }
        copy.onPeerAt(node, answer.version);
    }

    private void credit(int node) {
        Answer answer = toCatchUpWith.get(node);
        if (answer != null && answer.version <= copy.get().version()) {
            toCatchUpWith.remove(node);
            agreedAtMs.merge(node, answer.askedAtMs, Math::max);
        }
    }

    /**
     * The members that agree must also hold some log. Others may have counted more members than this node knows of, and then
     * learn from that log that a revocation may not have reached here.
     */
    private synchronized void count() {
        var topology = copy.get().topology();
        topology.members().keySet().forEach(this::credit);
        long sinceMs = topology.members().keySet().stream()
                .map(node -> agreedAtMs.getOrDefault(node, Long.MIN_VALUE))
                .sorted(Comparator.reverseOrder())
                .skip(topology.members().size() / 2)
                .findFirst()
                .orElse(Long.MIN_VALUE);
        long nowMs = monotonicMs.getAsLong();
        var agreeing = new Part(topology, node -> nowMs < agreedAtMs.getOrDefault(node, Long.MIN_VALUE) + LASTS_MS);
        if (nowMs < sinceMs + LASTS_MS && agreeing.holdsSomeLog()) {
            endsAtMs = sinceMs + LASTS_MS;
            onConfirmed();
        }
    }
}
