package harborwatch.api.http;

import harborwatch.api.access.Tokens;
import io.vertx.core.Context;
import io.vertx.ext.web.RoutingContext;
import java.util.HashMap;
import java.util.Map;

/** The endless replies that are open. Those of a revoked token are cut, also if they have nothing to send. */
final class Subscriptions {
    private record Open(String tokenHash, Context eventLoop) {}

    private final Tokens tokens;
    private final int limit;
    private final Map<RoutingContext, Open> open = new HashMap<>();

    Subscriptions(Tokens tokens, int limit) {
        this.tokens = tokens;
        this.limit = limit;
    }

    synchronized Outlet open(RoutingContext request) {
        if (open.size() >= limit) {
            throw new ApiException(429, "this node serves its limit of " + limit + " subscriptions; use another");
        }
        var subscription =
                new Open(Routes.caller(request).hash(), request.vertx().getOrCreateContext());
        open.put(request, subscription);
        request.addEndHandler(outcome -> close(request));
        // The token may have been revoked since it was checked.
        cutIfRevoked(request, subscription);
        return new Outlet(request, tokens);
    }

    synchronized int count() {
        return open.size();
    }

    synchronized void cutRevoked() {
        open.forEach(this::cutIfRevoked);
    }

    private void cutIfRevoked(RoutingContext request, Open subscription) {
        if (!tokens.isValid(subscription.tokenHash)) {
            subscription.eventLoop.runOnContext(now -> request.response().reset());
        }
    }

    private synchronized void close(RoutingContext request) {
        open.remove(request);
    }
}
