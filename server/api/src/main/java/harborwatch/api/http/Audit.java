package harborwatch.api.http;

import com.google.common.cache.CacheBuilder;
import harborwatch.api.access.Grant;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.node.ObjectNode;

/** Logs who asks for the past, and tells of each {@link Deed}, before it is done. Thread-safe. */
final class Audit {
    private static final Logger LOG = LoggerFactory.getLogger(Audit.class);
    private static final Set<String> SECRETS = Set.of("secret", "url", "client_secret", "ca_pem", "code", "verifier");

    /** Enough for the most alerts that one request can name. */
    private static final int LONGEST = 3_000;

    /** An officer makes these at every click. */
    private static final Set<String> LOOKS = Set.of("/v1/tracks/:id", "/v1/search");

    /** Each console asks for its selected track every few seconds, so repeats of a read are left out for a while. */
    private final Map<String, Boolean> recent = CacheBuilder.newBuilder()
            .maximumSize(2_000)
            .expireAfterWrite(Duration.ofMinutes(10))
            .<String, Boolean>build()
            .asMap();

    private volatile Function<Deed, CompletableFuture<Void>> deeds = _ -> CompletableFuture.allOf();
    private volatile InstantSource clock = InstantSource.system();

    void tell(Function<Deed, CompletableFuture<Void>> listener, InstantSource clusterClock) {
        clock = clusterClock;
        deeds = listener;
    }

    /** The deed is on record before it is done, so a kill cannot leave a change or an export that nobody made. */
    void noteDeed(RoutingContext context, Grant doer, Runnable doIt) {
        HttpServerRequest request = context.request();
        long nowMs = clock.millis();
        var deed = new Deed(
                Deed.firstIdAt(nowMs) + "-"
                        + Integer.toHexString(ThreadLocalRandom.current().nextInt()),
                nowMs,
                doer.id(),
                doer.name(),
                request.remoteAddress().hostAddress(),
                shortened(request.method() + " " + request.uri()),
                bodyOf(context),
                null);
        CompletableFuture<Void> recorded = deeds.apply(deed);
        context.addHeadersEndHandler(_ -> {
            var _ = deeds.apply(deed.answered(context.response().getStatusCode()));
        });
        Replies.when(context, recorded, _ -> {
            // A handler gives back what it holds when the request ends, which must still be to come.
            if (!context.response().closed()) {
                doIt.run();
            }
        });
    }

    void recordRead(RoutingContext context) {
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
        String route = context.currentRoute().getPath();
        if (Routes.isRead(context) && !LOOKS.contains(route)) {
            // An export is one deed, however many pages or parts it has.
            String whole = caller.id() + route + String.valueOf(request.query()).replaceAll("(^|&)after=[^&]*", "");
            if (recent.putIfAbsent(whole, true) == null) {
                noteDeed(context, caller, context::next);
                return;
            }
        }
        context.next();
    }

    private static @Nullable String bodyOf(RoutingContext context) {
        byte[] bytes = context.get(Routes.BODY, new byte[0]);
        try {
            return bytes.length <= Limits.MAX_OTHER_BODY_BYTES
                            && Replies.JSON.readTree(bytes) instanceof ObjectNode body
                    ? shortened(body.remove(SECRETS).toString())
                    : null;
        } catch (JacksonException _) {
            return null;
        }
    }

    private static String shortened(String text) {
        return text.codePointCount(0, text.length()) <= LONGEST
                ? text
                : text.substring(0, text.offsetByCodePoints(0, LONGEST)) + "…";
    }
}
