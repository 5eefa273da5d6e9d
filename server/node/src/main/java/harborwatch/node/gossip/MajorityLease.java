package harborwatch.node.gossip;

import harborwatch.control.state.StateCopy;
import harborwatch.model.Levels;
import harborwatch.stream.cluster.ClusterLevel;
import harborwatch.stream.cluster.Peers;
import java.util.Comparator;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Lets a node trust its copy of the state without the controller. It asks the members for their versions, and holds the lease
 * while most of them, each a sound {@link Witness}, have lately had none that it lacks. A revocation is confirmed only once half
 * of the members have had it for as long as a lease lasts, so every lease since then rests on one of those. Thread-safe.
 */
public final class MajorityLease {
    static final long LASTS_MS = Gossip.DOWN_AFTER_MS;

    /** A node that has just started may have forgotten a revocation that the others have yet to get. */
    private static final long FIRST_ASKED_AFTER_MS = 1000;

    private final StateCopy copy;
    private final Witness witness;
    private final ClusterLevel level;
    private final LongSupplier monotonicMs;
    private final long mayAskAtMs;
    private final Poll poll;
    private volatile long endsAtMs = Long.MIN_VALUE;

    public MajorityLease(Peers peers, StateCopy copy, Witness witness, ClusterLevel level, LongSupplier monotonicMs) {
        this.copy = copy;
        this.witness = witness;
        this.level = level;
        this.monotonicMs = monotonicMs;
        mayAskAtMs = monotonicMs.getAsLong() + FIRST_ASKED_AFTER_MS;
        poll = new Poll(peers, copy, "state-version", LASTS_MS, this::answer);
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
            poll.ask(node, askedAtMs, () -> {
                if (answers.incrementAndGet() == members.size() / 2 + 1) {
                    count();
                }
            });
        }
        count();
    }

    /** A node of 0.13.0 would confirm a revocation that most members lack. */
    private boolean isInUse() {
        return level.get() >= Levels.FOURTH;
    }

    private OptionalLong answer() {
        long version = copy.get().version();
        return isInUse() && witness.isSoundAt(version) ? OptionalLong.of(version) : OptionalLong.empty();
    }

    /**
     * The members that agree must also hold some log. Others may have counted more members than this node knows of, and then
     * learn from that log that a revocation may not have reached here.
     */
    private synchronized void count() {
        var topology = copy.get().topology();
        long sinceMs = topology.members().keySet().stream()
                .map(poll::agreedAtMs)
                .sorted(Comparator.reverseOrder())
                .skip(topology.members().size() / 2)
                .findFirst()
                .orElse(Long.MIN_VALUE);
        long nowMs = monotonicMs.getAsLong();
        var agreeing = new Part(topology, node -> nowMs < poll.agreedAtMs(node) + LASTS_MS);
        if (nowMs < sinceMs + LASTS_MS && agreeing.holdsSomeLog()) {
            endsAtMs = sinceMs + LASTS_MS;
            onConfirmed();
        }
    }
}
