package harborwatch.node;

import harborwatch.control.plan.GroupReport;
import harborwatch.control.plan.Health;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides whether a node that has just started should get its code compiled first, and for how long. */
final class WarmUp {
    private static final Logger log = LoggerFactory.getLogger(WarmUp.class);
    private static final int LOAD_FOR_A_COLD_WORKER = 10_000;
    private static final long LONGEST_FOR_PORT_MS = 20_000;
    /** However light its load, a worker whose code has never run takes over a second for its first step. */
    private static final long LONGEST_BESIDE_LIGHT_LOAD_MS = 5_000;
    /** A node that is short of CPU would take minutes, while the others met the next fault alone. */
    private static final long LONGEST_AMID_LOAD_MS = 60_000;
    /** With the rehearsal's own time. Under a load the compilers are never quite idle, and they get to the hottest code first. */
    private static final long USUAL_AMID_LOAD_MS = 9_000;
    // A node that never gets prompt is still better than none.
    private static final long LONGEST_PROBE_MS = 30_000;

    private final Supplier<Health> health;
    private final BooleanSupplier hasWorker;
    private final LongSupplier monotonicMs;
    private final Compilation compilation;
    private volatile boolean isReturning;
    private volatile boolean busy;
    private volatile boolean done;

    WarmUp(Supplier<Health> health, BooleanSupplier hasWorker, LongSupplier monotonicMs, Compilation compilation) {
        this.health = health;
        this.hasWorker = hasWorker;
        this.monotonicMs = monotonicMs;
        this.compilation = compilation;
    }

    /**
     * For before the port opens. Senders come back to a node as soon as it answers, and a cold one would keep them waiting until they give
     * up. So it stays shut while the others carry a load without it.
     *
     * @return whether the rehearsal has been run
     */
    boolean rehearseShutPort(Consumer<BooleanSupplier> ofPort) {
        busy = highestLoad() > LOAD_FOR_A_COLD_WORKER;
        if (busy) {
            long endMs = monotonicMs.getAsLong() + LONGEST_FOR_PORT_MS;
            ofPort.accept(() -> monotonicMs.getAsLong() > endMs || hasWorker.getAsBoolean() || highestLoad() == 0);
        }
        return busy;
    }

    /**
     * In a busy cluster the whole rehearsal is run, within a limit, while the others carry the load. Beside a light load its start is enough, and
     * ends if a worker comes. In an idle one it runs beside a
     * probe, which goes on until it is passed. At a time limit the node is ready if the probe is passed, and rehearses on; if not,
     * the rehearsal gives way to the probe. Both end when real work comes.
     *
     * @param ofPort comes first, outside the time limit: a cold port cannot even refuse in time
     * @param rehearsal runs until it ends or its argument turns true
     */
    void run(Consumer<BooleanSupplier> ofPort, Consumer<BooleanSupplier> rehearsal, CommitProbe probe) {
        long startedMs = monotonicMs.getAsLong();
        busy = highestLoad() > LOAD_FOR_A_COLD_WORKER;
        boolean mayEndOutage = isReturning && highestLoad() == 0;
        ofPort.accept(
                () -> monotonicMs.getAsLong() > startedMs + LONGEST_FOR_PORT_MS || (mayEndOutage && highestLoad() > 0));
        if (busy) {
            rehearsal.accept(() -> monotonicMs.getAsLong() >= startedMs + LONGEST_AMID_LOAD_MS);
            long endMs = startedMs + compiledWithinMs(monotonicMs.getAsLong() - startedMs);
            Compilation.awaitIdleCompilers(() -> monotonicMs.getAsLong() >= endMs);
        } else if (highestLoad() == 0) {
            runWhileIdle(rehearsal.andThen(Compilation::awaitIdleCompilers), probe, startedMs);
        } else if (!hasWorker.getAsBoolean()) {
            busy = true;
            long endMs = monotonicMs.getAsLong() + LONGEST_BESIDE_LIGHT_LOAD_MS;
            rehearsal
                    .andThen(Compilation::awaitIdleCompilers)
                    .accept(() -> monotonicMs.getAsLong() >= endMs || hasWorker.getAsBoolean());
        }
        finish(startedMs);
    }

    /** A rehearsal that took longer than usual was short of CPU. So were the compilers, and so would a cold worker be. */
    static long compiledWithinMs(long rehearsedMs) {
        return USUAL_AMID_LOAD_MS + 3 * Math.max(0, rehearsedMs - USUAL_AMID_LOAD_MS);
    }

    /** If the whole cluster was down, its senders are waiting, and not even the port's rehearsal may hold them up. */
    void onReturning() {
        isReturning = true;
    }

    boolean isDone() {
        return done;
    }

    /** Whether others carry a load that this node could not yet take from them. */
    boolean isColdAmidLoad() {
        return busy && !done;
    }

    /** A node in a busy cluster can pass observations on meanwhile. */
    Optional<String> whyNotReady() {
        return done || busy ? Optional.empty() : Optional.of("this node is warming up");
    }

    private void runWhileIdle(Consumer<BooleanSupplier> rehearsal, CommitProbe probe, long startedMs) {
        long rehearsedAtMs = monotonicMs.getAsLong() + compilation.longestIdleRehearsalMs;
        rehearsal.accept(() -> {
            if (!done) {
                probe.keepUp();
            }
            if (monotonicMs.getAsLong() > rehearsedAtMs && probe.isPassed()) {
                finish(startedMs);
            }
            return !isIdleBefore(done ? Long.MAX_VALUE : rehearsedAtMs);
        });
        while (!probe.isPassed() && isIdleBefore(rehearsedAtMs + LONGEST_PROBE_MS)) {
            probe.finishRound();
        }
    }

    private void finish(long startedMs) {
        if (!done) {
            log.info("warmed-up took_ms={}", monotonicMs.getAsLong() - startedMs);
            done = true;
        }
    }

    private boolean isIdleBefore(long deadlineMs) {
        return highestLoad() == 0 && monotonicMs.getAsLong() <= deadlineMs;
    }

    private int highestLoad() {
        return health.get().reports().values().stream()
                .mapToInt(GroupReport::load)
                .max()
                .orElse(0);
    }
}
