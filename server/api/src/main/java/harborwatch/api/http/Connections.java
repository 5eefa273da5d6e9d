package harborwatch.api.http;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.RoutingContext;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Holds the number of connections to a limit. One past it lives just long enough to be told why. */
final class Connections {
    private static final long GRACE_MS = 2_000;

    private final int limit;
    private final AtomicInteger admitted = new AtomicInteger();
    private final Set<HttpConnection> surplus = ConcurrentHashMap.newKeySet();

    Connections(int limit) {
        this.limit = limit;
    }

    void onConnection(HttpConnection connection) {
        if (admitted.incrementAndGet() <= limit) {
            connection.closeHandler(closed -> admitted.decrementAndGet());
            return;
        }
        admitted.decrementAndGet();
        surplus.add(connection);
        connection.closeHandler(closed -> surplus.remove(connection));
        Vertx.currentContext().owner().setTimer(GRACE_MS, timer -> connection.close());
    }

    void refuseSurplus(RoutingContext request) {
        if (surplus.contains(request.request().connection())) {
            request.response().putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
            throw new ApiException(429, "this node serves its limit of " + limit + " connections; use another");
        }
        request.next();
    }

    int count() {
        return admitted.get();
    }
}
