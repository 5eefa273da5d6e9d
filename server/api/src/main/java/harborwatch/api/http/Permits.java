package harborwatch.api.http;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import harborwatch.services.ApiException;
import io.vertx.ext.web.RoutingContext;

/**
 * Bounds how many costly requests of one kind are under way. As many again are kept for tokens that have none, so that one
 * token cannot take them all. Thread-safe.
 */
public final class Permits {
    private final int limit;
    private final int refusalStatus;
    private final Multiset<String> holders = HashMultiset.create();

    public Permits(int limit) {
        this(limit, 429);
    }

    public Permits(int limit, int refusalStatus) {
        this.limit = limit;
        this.refusalStatus = refusalStatus;
    }

    /** Returns what gives the permit back, to be run once. Refuses the request if there is none. */
    public synchronized Runnable acquire(RoutingContext request) {
        String token = Routes.caller(request).hash();
        if (holders.size() >= (holders.contains(token) ? limit : 2 * limit)) {
            throw new ApiException(
                    refusalStatus,
                    "this node works on its limit of " + limit + " such requests; ask again, on any node");
        }
        holders.add(token);
        return () -> release(token);
    }

    private synchronized void release(String token) {
        holders.remove(token);
    }
}
