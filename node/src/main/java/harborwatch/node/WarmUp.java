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

/** Decides whether a node that has just started should get the workers' code compiled first, and for how long. */
final class WarmUp {
    private static final Logger log = LoggerFactory.getLogger(WarmUp.class);
    private static final int LOAD_FOR_A_COLD_WORKER = 10_000;
    private static final int CORES_TO_SPARE = 4;
    private static final long IDLE_LIMIT_MS = 5000;

    private final Supplier<Health> health;
    private final LongSupplier monotonicMs;
    private final int cores;
    private volatile boolean busy;
    private volatile boolean done;

    WarmUp(Supplier<Health> health, LongSupplier monotonicMs, int cores) {
        this.health = health;
        this.monotonicMs = monotonicMs;
        this.cores = cores;
    }

    /**
     * In a busy cluster the whole rehearsal is run, while the others carry the load. In an idle one it is run briefly,
     * and only until real work comes.
     *
     * @param rehearsal runs until it ends or its argument turns true
     */
    void run(Consumer<BooleanSupplier> rehearsal) {
        long startedMs = monotonicMs.getAsLong();
        busy = highestLoad() > LOAD_FOR_A_COLD_WORKER;
        if (busy || (cores >= CORES_TO_SPARE && highestLoad() == 0)) {
            rehearsal.accept(() -> !busy && (highestLoad() > 0 || monotonicMs.getAsLong() - startedMs > IDLE_LIMIT_MS));
            log.info("warmed-up took_ms={}", monotonicMs.getAsLong() - startedMs);
        }
        done = true;
    }

    boolean isDone() {
        return done;
    }

    /** A node in a busy cluster can pass observations on meanwhile. */
    Optional<String> whyNotReady() {
        return done || busy ? Optional.empty() : Optional.of("this node is warming up");
    }

    private int highestLoad() {
        return health.get().reports().values().stream()
                .mapToInt(GroupReport::load)
                .max()
                .orElse(0);
    }
}
