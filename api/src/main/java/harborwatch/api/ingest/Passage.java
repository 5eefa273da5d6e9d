package harborwatch.api.ingest;

import harborwatch.api.http.ApiException;
import io.vertx.ext.web.RoutingContext;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One request's way past its event loop's {@link Throttle}. For that loop's thread. */
final class Passage {
    private Throttle.@Nullable Ticket ticket;

    /** Refuses the request if there is no room for it. */
    void enter(RoutingContext request, long bytes) {
        ticket = LoopGuard.admit(request, bytes);
        if (ticket == null) {
            throw new ApiException(429, "the cluster is receiving more than it can publish in time");
        }
    }

    void onAnswer(long tookNanos, double shedFraction) {
        if (ticket != null) {
            ticket.onAnswer(TimeUnit.NANOSECONDS.toMillis(tookNanos), shedFraction, LoopGuard.now());
        }
    }

    void leave() {
        if (ticket != null) {
            ticket.close();
        }
    }
}
