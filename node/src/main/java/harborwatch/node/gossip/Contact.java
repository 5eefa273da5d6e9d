package harborwatch.node.gossip;

import static harborwatch.node.gossip.Gossip.BEAT_EVERY_MS;
import static harborwatch.node.gossip.Gossip.DOWN_AFTER_MS;

import harborwatch.api.access.Freshness;
import harborwatch.control.state.StateCopy;
import harborwatch.control.topology.Placement;
import harborwatch.control.topology.Topology;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices when this node may have missed a decision, because it was paused or cut off. It is cut off while it hears a
 * majority of no log, so it gives up nothing by refusing work then. If it hears a shard's majority but not the
 * controller's, it cannot tell a split from an outage: it keeps the picture live, and asks for no change. Thread-safe.
 */
public final class Contact implements Freshness {
    private static final Logger log = LoggerFactory.getLogger(Contact.class);
    // The first heartbeats on a link that returns are old ones, which know of nothing new.
    private static final long CATCH_UP_MS = 1000;

    private final Gossip gossip;
    private final StateCopy copy;
    private final LongSupplier monotonicMs;
    private final LongFunction<Executor> afterMs;
    private volatile long reviewedAtMs;
    private volatile long caughtUpAtMs;
    private volatile boolean cutOff = true;
    private volatile boolean withoutController = true;

    /** {@code afterMs} gives an executor that runs its tasks that much later. */
    public Contact(Gossip gossip, StateCopy copy, LongSupplier monotonicMs, LongFunction<Executor> afterMs) {
        this.gossip = gossip;
        this.copy = copy;
        this.monotonicMs = monotonicMs;
        this.afterMs = afterMs;
        reviewedAtMs = monotonicMs.getAsLong();
        caughtUpAtMs = reviewedAtMs;
    }

    /** To be called with each heartbeat. */
    public synchronized void review() {
        long nowMs = monotonicMs.getAsLong();
        boolean inTouch = isInTouch();
        boolean withController = hearsController();
        if (nowMs - reviewedAtMs >= DOWN_AFTER_MS || (cutOff && inTouch) || (withoutController && withController)) {
            caughtUpAtMs = nowMs + CATCH_UP_MS;
        } else if (nowMs < caughtUpAtMs && gossip.isBehind()) {
            caughtUpAtMs = Math.max(caughtUpAtMs, nowMs + 2 * BEAT_EVERY_MS);
        }
        if (!cutOff && !inTouch) {
            log.warn("cut-off");
        }
        cutOff = !inTouch;
        withoutController = !withController;
        reviewedAtMs = nowMs;
    }

    @Override
    public boolean isCutOff() {
        return cutOff && !isInTouch();
    }

    @Override
    public long catchingUpForMs() {
        long lastMs = reviewedAtMs;
        long nowMs = monotonicMs.getAsLong();
        boolean backSinceReview =
                nowMs - lastMs >= DOWN_AFTER_MS || (cutOff && isInTouch()) || (withoutController && hearsController());
        return backSinceReview ? CATCH_UP_MS : Math.max(0, caughtUpAtMs - nowMs);
    }

    /** A node that does not answer needs time to notice that it is cut off. */
    @Override
    public CompletableFuture<Void> reachAll() {
        return copy.spread()
                .thenCompose(allHaveIt -> allHaveIt
                        ? CompletableFuture.allOf()
                        : CompletableFuture.runAsync(() -> {}, afterMs.apply(DOWN_AFTER_MS + CATCH_UP_MS)));
    }

    /** Whether no revocation can have passed this node by. Else a change that it asks for may be a revoked token's. */
    public boolean mayAskForChanges() {
        return hearsController() && catchingUpForMs() == 0;
    }

    public Optional<String> whyNotReady() {
        if (isCutOff()) {
            return Optional.of("this node hears too few of the others");
        }
        return catchingUpForMs() > 0 ? Optional.of("this node is catching up with the others") : Optional.empty();
    }

    private boolean isInTouch() {
        return copy.get().topology().groups().values().stream().anyMatch(this::hearsMajority);
    }

    private boolean hearsController() {
        Placement controller = copy.get().topology().groups().get(Topology.CONTROLLER);
        return controller != null && hearsMajority(controller);
    }

    private boolean hearsMajority(Placement placement) {
        return hearsMajority(placement.replicas()) || hearsMajority(placement.target());
    }

    private boolean hearsMajority(List<Integer> nodes) {
        return 2 * nodes.stream().filter(gossip::isUp).count() > nodes.size();
    }
}
