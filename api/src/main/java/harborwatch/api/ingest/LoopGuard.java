package harborwatch.api.ingest;

import io.vertx.core.Vertx;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** Runs one event loop's {@link Throttle}, with a timer that sleeps while no observations come. */
final class LoopGuard {
    private static final long PROBE_MS = 25;
    private static final ThreadLocal<LoopGuard> OF_LOOP = ThreadLocal.withInitial(LoopGuard::new);

    private final Throttle throttle = new Throttle(new SplittableRandom());
    private boolean probing;

    private LoopGuard() {}

    static boolean admits(Vertx vertx, long bytes) {
        LoopGuard guard = OF_LOOP.get();
        if (!guard.probing) {
            guard.probe(vertx);
        }
        return guard.throttle.admits(bytes);
    }

    private void probe(Vertx vertx) {
        probing = true;
        long start = System.nanoTime();
        vertx.setTimer(PROBE_MS, timer -> {
            throttle.onLag(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start) - PROBE_MS);
            probing = false;
            if (!throttle.isAtRest()) {
                probe(vertx);
            }
        });
    }
}
