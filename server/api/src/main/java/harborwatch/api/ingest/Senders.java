package harborwatch.api.ingest;

import harborwatch.api.http.Routes;
import harborwatch.services.access.Grant;
import harborwatch.services.access.Role;
import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.RoutingContext;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Objects;

/** Tells apart those who share the cluster's capacity under overload. */
final class Senders {
    private Senders() {}

    /**
     * A sender is a token, since all else in a request is the sender's to choose. Only an admin's is told apart by machine and
     * user agent, as it may write as anyone anyway. The Java client's names its own instance.
     */
    static int idOf(RoutingContext request) {
        Grant caller = Routes.caller(request);
        return HashCommon.mix(
                caller.role() == Role.ADMIN
                        ? Objects.hash(
                                caller.hash(),
                                request.request().connection().remoteAddress().hostAddress(),
                                request.request().getHeader(HttpHeaders.USER_AGENT))
                        : caller.hash().hashCode());
    }
}
