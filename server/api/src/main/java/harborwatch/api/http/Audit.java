package harborwatch.api.http;

import com.google.common.cache.CacheBuilder;
import harborwatch.services.Json;
import harborwatch.services.access.Grant;
import harborwatch.services.audit.AuditEvent;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs who asks for the past, and tells of each {@link AuditEvent}, before it is done. Thread-safe. */
final class Audit {
    private static final Logger LOG = LoggerFactory.getLogger(Audit.class);

    /** An officer makes these at every click. */
    private static final Set<String> LOOKS = Set.of("/v1/tracks/:id", "/v1/search");

    /** Each console asks for its selected track every few seconds, so repeats of a read are left out for a while. */
    private final Map<String, Boolean> recent = CacheBuilder.newBuilder()
            .maximumSize(2_000)
            .expireAfterWrite(Duration.ofMinutes(10))
            .<String, Boolean>build()
            .asMap();

    private final LoggedExports exports = new LoggedExports();
    private volatile Function<AuditEvent, CompletableFuture<Void>> auditEvents = _ -> CompletableFuture.allOf();
    private volatile BiConsumer<RoutingContext, AuditEvent> check = (_, _) -> {};
    private volatile InstantSource clock = InstantSource.system();

    void tell(Function<AuditEvent, CompletableFuture<Void>> listener, InstantSource clusterClock) {
        clock = clusterClock;
        auditEvents = listener;
    }

    void checkWith(BiConsumer<RoutingContext, AuditEvent> mayRefuse) {
        check = mayRefuse;
    }

    /** The audit event is on record before it is done, so a kill cannot leave a change or an export that nobody made. */
    void noteAuditEvent(RoutingContext context, Grant doer, Runnable doIt) {
        HttpServerRequest request = context.request();
        long nowMs = clock.millis();
        var auditEvent = new AuditEvent(
                AuditEvent.firstIdAt(nowMs) + "-"
                        + Integer.toHexString(ThreadLocalRandom.current().nextInt()),
                nowMs,
                doer.id(),
                doer.name(),
                request.remoteAddress().hostAddress(),
                AuditText.lineOf(request),
                AuditText.bodyOf(context),
                null);
        check.accept(context, auditEvent);
        CompletableFuture<Void> recorded = auditEvents.apply(auditEvent);
        context.addHeadersEndHandler(_ -> {
            var _ = auditEvents.apply(auditEvent.answered(context.response().getStatusCode()));
        });
        Replies.when(context, recorded, _ -> {
            // A handler gives back what it holds when the request ends, which must still be to come.
            if (!context.response().closed()) {
                Routes.checkBeforeChange(context);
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
                        Json.MAPPER.writeValueAsString(caller.name()),
                        request.remoteAddress().hostAddress(),
                        Json.MAPPER.writeValueAsString(AuditText.lineOf(request)));
        if (!request.method().equals(HttpMethod.GET) || recent.putIfAbsent(line, true) == null) {
            LOG.info("{}", line);
        }
        String route = context.currentRoute().getPath();
        // Any other method's audit event is noted once its body has come.
        if (request.method().equals(HttpMethod.GET) && !LOOKS.contains(route)) {
            noteExport(context);
        } else {
            context.next();
        }
    }

    void noteExport(RoutingContext context) {
        if (exports.isContinuedBy(context)) {
            context.next();
        } else {
            exports.addOnceGranted(context);
            noteAuditEvent(context, Routes.caller(context), context::next);
        }
    }
}
