package harborwatch.api.ingest;

import harborwatch.api.http.Routes;
import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.RoutingContext;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Objects;

/** Tells apart those who share the cluster's capacity under overload. */
final class Senders {
    private Senders() {}

    /** A sender is a token, a machine and a user agent. The Java client's names its own instance. */
    static int idOf(RoutingContext request) {
        return HashCommon.mix(Objects.hash(
                Routes.caller(request).hash(),
                request.request().connection().remoteAddress().hostAddress(),
                request.request().getHeader(HttpHeaders.USER_AGENT)));
    }
}
