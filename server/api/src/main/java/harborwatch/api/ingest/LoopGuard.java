package harborwatch.api.ingest;

import io.vertx.core.Vertx;
import io.vertx.ext.web.RoutingContext;
import java.util.concurrent.TimeUnit;

/** Runs the current event loop's {@link Throttle}, with a timer that sleeps while no observations come. */
final class LoopGuard {
    private static final long PROBE_MS = 25;
    private static final ThreadLocal<LoopGuard> OF_LOOP = ThreadLocal.withInitial(LoopGuard::new);

    private final Throttle throttle = new Throttle(now());
    private boolean probing;

    private LoopGuard() {}

    static boolean admits(RoutingContext request, long bytes) {
        LoopGuard guard = OF_LOOP.get();
        if (!guard.probing) {
            guard.probe(request.vertx());
        }
        return guard.throttle.admits(Senders.idOf(request), bytes, now());
    }

    static void onAnswer(long tookNanos, double shedFraction) {
        OF_LOOP.get().throttle.onAnswer(TimeUnit.NANOSECONDS.toMillis(tookNanos), shedFraction, now());
    }

    private void probe(Vertx vertx) {
        probing = true;
        long due = now() + PROBE_MS;
        vertx.setTimer(PROBE_MS, timer -> {
            probing = false;
            throttle.onLag(now() - due, now());
        });
    }

    private static long now() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
