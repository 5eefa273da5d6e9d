package harborwatch.api.http;

import com.google.common.cache.CacheBuilder;
import harborwatch.api.access.Grant;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs who asks for the past, before it is given. Thread-safe. */
final class Audit {
    private static final Logger LOG = LoggerFactory.getLogger(Audit.class);

    /** Each console asks for its selected track every few seconds, so repeats of a read are left out for a while. */
    private final Map<String, Boolean> recent = CacheBuilder.newBuilder()
            .maximumSize(2_000)
            .expireAfterWrite(Duration.ofMinutes(10))
            .<String, Boolean>build()
            .asMap();

    void record(RoutingContext context) {
        Grant caller = Routes.caller(context);
        HttpServerRequest request = context.request();
        // Quoted as JSON, so that no text can pass for another field or line.
        String line = "history-access token=%s name=%s from=%s request=%s"
                .formatted(
                        caller.id(),
                        Replies.JSON.writeValueAsString(caller.name()),
                        request.remoteAddress().hostAddress(),
                        Replies.JSON.writeValueAsString(request.method() + " " + request.uri()));
        if (!request.method().equals(HttpMethod.GET) || recent.putIfAbsent(line, true) == null) {
            LOG.info("{}", line);
        }
        context.next();
    }
}
