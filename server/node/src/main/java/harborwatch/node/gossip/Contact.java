package harborwatch.node.gossip;

import static harborwatch.node.gossip.Gossip.BEAT_EVERY_MS;
import static harborwatch.node.gossip.Gossip.DOWN_AFTER_MS;

import harborwatch.control.state.StateCopy;
import harborwatch.services.ApiException;
import harborwatch.services.access.Confirmation;
import harborwatch.services.access.Freshness;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices when this node may have missed a decision, because it was paused or cut off. It is in touch while it hears the
 * controller's majority. After a start, a pause or a cut, its copy of the cluster's state is current only once
 * the controller's leader has confirmed it: all the nodes that it hears may have copies as old. It stays so for the term of a
 * {@link ControllerLease}. Without the controller, a
 * {@link MajorityLease} does for both. Thread-safe.
 */
public final class Contact implements Freshness {
    private static final Logger log = LoggerFactory.getLogger(Contact.class);
    // The first heartbeats on a link that returns are old ones, which know of nothing new.
    private static final long CATCH_UP_MS = 1000;

    /** Heartbeats may be held up by a pause that is just too short to notice, and then count as long again. */
    static final long LONGEST_UNAWARE_MS = 2 * DOWN_AFTER_MS + 2 * BEAT_EVERY_MS;

    /** Soon enough to have the lease before the controller's nodes count as down. */
    private static final long SEEK_LEASE_AFTER_MS = 600;

    private final Gossip gossip;
    private final ControllerLease controllersLease;
    private final MajorityLease lease;
    private final StateCopy copy;
    private final Supplier<CompletableFuture<Void>> sync;
    private final boolean servesInMinority;
    private final LongSupplier monotonicMs;
    private final LongFunction<Executor> afterMs;
    private final Map<Integer, Long> lastUpAtMs = new ConcurrentHashMap<>();
    private volatile long reviewedAtMs;
    private volatile long caughtUpAtMs;
    private volatile long absences = 1;
    private final AtomicLong confirmedAbsences = new AtomicLong();
    private CompletableFuture<Void> confirming = CompletableFuture.allOf();
    private volatile boolean cutOff = true;
    private volatile boolean withoutController = true;

    /**
     * @param sync as in {@link harborwatch.control.registry.Registry#sync}
     * @param servesInMinority whether any shard's majority is enough to be in touch. That keeps those shards' picture live
     *     with the controller and most nodes gone. It is off because such a node cannot learn of revoked tokens, so turn it on only when
     *     the others are known to be dead (journal/links-and-gossip.md).
     * @param afterMs gives an executor that runs its tasks that much later
     */
    public Contact(
            Gossip gossip,
            StateCopy copy,
            ControllerLease controllersLease,
            MajorityLease lease,
            Supplier<CompletableFuture<Void>> sync,
            boolean servesInMinority,
            LongSupplier monotonicMs,
            LongFunction<Executor> afterMs) {
        this.gossip = gossip;
        this.copy = copy;
        this.controllersLease = controllersLease;
        this.lease = lease;
        this.sync = sync;
        this.servesInMinority = servesInMinority;
        this.monotonicMs = monotonicMs;
        this.afterMs = afterMs;
        reviewedAtMs = monotonicMs.getAsLong();
        caughtUpAtMs = reviewedAtMs;
    }

    /** To be called with each heartbeat. */
    public synchronized void review() {
        long nowMs = monotonicMs.getAsLong();
        controllersLease.renew();
        boolean isRunningOut = controllersLease.leftMs() < DOWN_AFTER_MS;
        if (!isConfirmed()
                || isRunningOut
                || !part(node -> gossip.silentForMs(node) < SEEK_LEASE_AFTER_MS).holdsController()) {
            lease.renew();
        }
        boolean inTouch = isInTouch();
        boolean withController = hearsController();
        boolean controllerIsBack = withoutController && withController;
        if (nowMs - reviewedAtMs >= DOWN_AFTER_MS || (cutOff && inTouch) || (controllerIsBack && servesInMinority)) {
            caughtUpAtMs = nowMs + CATCH_UP_MS;
            absences = absences + 1;
        } else if (controllerIsBack) {
            absences = absences + 1;
        } else if (nowMs < caughtUpAtMs && gossip.isBehind()) {
            caughtUpAtMs = Math.max(caughtUpAtMs, nowMs + 2 * BEAT_EVERY_MS);
        }
        if (!cutOff && !inTouch) {
            log.warn("cut-off");
        }
        copy.get().topology().members().keySet().stream()
                .filter(gossip::isUp)
                .forEach(node -> lastUpAtMs.put(node, nowMs));
        cutOff = !inTouch;
        withoutController = !withController;
        reviewedAtMs = nowMs;
        if ((!isConfirmed() || isRunningOut || copy.hasRival()) && inTouch && confirming.isDone()) {
            confirming = confirm();
        }
    }

    @Override
    public CompletableFuture<Void> confirm() {
        long before = absences;
        long askedAtMs = monotonicMs.getAsLong();
        return sync.get().thenRun(() -> {
            lease.onConfirmed();
            controllersLease.extendFrom(askedAtMs);
            confirmedAbsences.accumulateAndGet(before, Math::max);
        });
    }

    @Override
    public boolean isCurrent() {
        // In this order, since a node goes from cut off, through catching up, to being confirmed.
        return !isCutOff()
                && catchingUpForMs() == 0
                && ((!withoutController && isConfirmed() && controllersLease.leftMs() > 0)
                        || lease.holds()
                        || (servesInMinority && !hearsController()));
    }

    /** Whether the controller's leader has confirmed this node's copy since the node was last away. */
    public boolean isConfirmed() {
        return confirmedAbsences.get() == absences;
    }

    @Override
    public boolean isCutOff() {
        return cutOff && !isInTouch();
    }

    /** Whether routers could reach a worker here. The logs have links of their own, which may work when these do not. */
    public boolean canServe() {
        return !cutOff;
    }

    @Override
    public long catchingUpForMs() {
        long lastMs = reviewedAtMs;
        long nowMs = monotonicMs.getAsLong();
        boolean backSinceReview = nowMs - lastMs >= DOWN_AFTER_MS
                || (cutOff && isInTouch())
                || (servesInMinority && withoutController && hearsController());
        return backSinceReview ? CATCH_UP_MS : Math.max(0, caughtUpAtMs - nowMs);
    }

    /** A node that does not answer needs time to notice that it is cut off. */
    @Override
    public CompletableFuture<Confirmation> reachAll() {
        long version = copy.get().version();
        return spreadToHalf(DOWN_AFTER_MS).thenCompose(silent -> {
            // After a power cut, a node goes by its own disk for status and for a vouch, until the controller is back.
            CompletableFuture<Void> saved = copy.saveOn(copy.get().topology().members().keySet().stream()
                    .filter(node -> !silent.contains(node))
                    .toList());
            CompletableFuture<Confirmation> confirmed = silent.isEmpty()
                    ? CompletableFuture.completedFuture(Confirmation.BY_ALL)
                    : CompletableFuture.supplyAsync(
                            () -> confirmation(silent, version), afterMs.apply(LONGEST_UNAWARE_MS));
            return saved.thenCompose(_ -> confirmed);
        });
    }

    @Override
    public CompletableFuture<?> reachServing() {
        long version = copy.get().version();
        return copy.spread()
                .thenCompose(silent -> outlast(silent, version, DOWN_AFTER_MS + CATCH_UP_MS)
                        .thenRun(() -> requireHalf(silent.stream()
                                .filter(node -> !gossip.isUp(node))
                                .toList())));
    }

    /** Gives the nodes that lack this one's copy, once those are too few to give each other a lease. */
    private CompletableFuture<List<Integer>> spreadToHalf(long withinMs) {
        long endMs = monotonicMs.getAsLong() + withinMs;
        return copy.spread().thenCompose(silent -> {
            if (part(silent::contains).holdsMostMembers() && monotonicMs.getAsLong() < endMs) {
                return CompletableFuture.allOf()
                        .thenComposeAsync(
                                _ -> spreadToHalf(endMs - monotonicMs.getAsLong()), afterMs.apply(BEAT_EVERY_MS));
            }
            requireHalf(silent);
            return CompletableFuture.completedFuture(silent);
        });
    }

    private void requireHalf(List<Integer> lacking) {
        if (part(lacking::contains).holdsMostMembers()) {
            throw new ApiException(
                    503,
                    "the change is saved, but not confirmed: nodes " + lacking
                            + " are most of the cluster, and may be serving"
                            + " without it. Restore their links, or remove them if they are lost, and send it again");
        }
    }

    /** Completes once each of some nodes has a version, or must know that it is cut off. */
    private CompletableFuture<Void> outlast(List<Integer> nodes, long version, long atMostMs) {
        long sinceMs = monotonicMs.getAsLong() - CATCH_UP_MS;
        boolean mayServeOlder = nodes.stream()
                .anyMatch(node -> lacks(node, version) && lastUpAtMs.getOrDefault(node, sinceMs) > sinceMs);
        return !mayServeOlder || atMostMs <= 0
                ? CompletableFuture.allOf()
                : CompletableFuture.allOf()
                        .thenComposeAsync(
                                _ -> outlast(nodes, version, atMostMs - BEAT_EVERY_MS), afterMs.apply(BEAT_EVERY_MS));
    }

    private boolean lacks(int node, long version) {
        return gossip.current(node).map(Heartbeat::stateVersion).orElse(-1L) < version;
    }

    /** Whether no revocation can have passed this node by. Else a change that it asks for may be a revoked token's. */
    public boolean mayAskForChanges() {
        return hearsController() && isCurrent();
    }

    public Optional<String> whyNotReady() {
        if (isCutOff()) {
            return Optional.of("this node hears too few of the others");
        }
        if (catchingUpForMs() > 0) {
            return Optional.of("this node is catching up with the others");
        }
        return isCurrent()
                ? Optional.empty()
                : Optional.of("neither the controller's leader nor most nodes have confirmed this node's tokens");
    }

    /**
     * Any log's majority counts against the silent nodes, though most parts that hold no more stop serving. They may
     * serve in a minority, or count the members by an older list. But no log can move without its majority.
     * A replica of the controller that has caught up since may have given a lease just before.
     */
    private Confirmation confirmation(List<Integer> silent, long version) {
        List<Integer> unconfirmed =
                silent.stream().filter(node -> lacks(node, version)).toList();
        return new Confirmation(
                unconfirmed,
                part(unconfirmed::contains).holdsSomeLog()
                        || (!unconfirmed.isEmpty() && part(silent::contains).holdsController())
                        || unconfirmed.stream().anyMatch(gossip::isUp));
    }

    private boolean isInTouch() {
        Part heard = heard();
        return heard.holdsController() || lease.holds() || (servesInMinority && heard.holdsSomeLog());
    }

    private boolean hearsController() {
        return heard().holdsController();
    }

    private Part heard() {
        return part(gossip::isUp);
    }

    private Part part(IntPredicate includes) {
        return new Part(copy.get().topology(), includes);
    }
}
