package harborwatch.api.alerts;

import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Params;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.control.registry.Registry;
import harborwatch.services.ApiException;
import harborwatch.services.webhooks.Webhook;
import harborwatch.services.webhooks.WebhookSender;
import io.vertx.ext.web.RoutingContext;
import java.net.URI;
import java.net.http.HttpRequest;
import java.time.InstantSource;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** Lets an admin say where alerts are sent. {@link WebhookSender} sends them. */
public record WebhookEndpoints(Registry registry, InstantSource clock) implements Endpoints {
    private static final Logger LOG = LoggerFactory.getLogger(WebhookEndpoints.class);
    private static final int MOST = 10;

    private record Listed(String name, String to, long deliveredUntil) {}

    @Override
    public void addTo(Routes routes) {
        routes.get("/v1/webhooks", Access.MANAGE, request -> listAfter(request, registry.sync()));
        routes.post("/v1/webhooks/:name", Access.MANAGE, this::set);
        routes.delete("/v1/webhooks/:name", Access.MANAGE, this::delete);
    }

    private void set(RoutingContext request) {
        JsonNode body = Params.order(request, "url", "secret");
        String name = nameIn(request);
        Map<String, String> all = registry.table(Webhook.TABLE);
        String before = all.get(name);
        if (before == null && all.size() >= MOST) {
            throw new ApiException(409, "there are " + MOST + " webhooks already");
        }
        // One whose address is mended still gets what it has missed.
        long sinceMs = before == null ? clock.millis() : Webhook.decode(before).sinceMs();
        var hook = new Webhook(urlIn(body), AlertEndpoints.freeText(body, "secret"), sinceMs);
        LOG.info("webhook-set token={} name={} to={}", Routes.caller(request).id(), name, hook);
        listAfter(request, registry.update(Webhook.TABLE, Map.of(name, hook.encode()), Set.of()));
    }

    private void delete(RoutingContext request) {
        Set<String> name = Set.of(nameIn(request));
        LOG.info("webhook-deleted token={} name={}", Routes.caller(request).id(), nameIn(request));
        listAfter(
                request,
                registry.update(Webhook.TABLE, Map.of(), name)
                        .thenCompose(_ -> registry.update(
                                Webhook.PROGRESS,
                                Map.of(),
                                Set.of(nameIn(request), Webhook.failuresKey(nameIn(request))))));
    }

    private void listAfter(RoutingContext request, CompletableFuture<Void> done) {
        Replies.when(
                request,
                done,
                _ -> Replies.json(
                        request,
                        Map.of(
                                "webhooks",
                                new TreeMap<>(registry.table(Webhook.TABLE))
                                        .entrySet().stream()
                                                .map(row -> listed(row.getKey(), Webhook.decode(row.getValue())))
                                                .toList())));
    }

    private Listed listed(String name, Webhook hook) {
        return new Listed(name, hook.toString(), WebhookSender.savedProgress(registry, name, hook));
    }

    private static String nameIn(RoutingContext request) {
        String name = request.pathParam("name");
        if (!name.matches("[\\w-]{1,64}")) {
            throw new ApiException(400, "a webhook's name has up to 64 letters, digits, hyphens and underscores");
        }
        return name;
    }

    private static URI urlIn(JsonNode body) {
        try {
            URI url = HttpRequest.newBuilder(URI.create(body.path("url").stringValue("")))
                    .build()
                    .uri();
            if (url.getUserInfo() == null) {
                return url;
            }
        } catch (IllegalArgumentException _) {
            // Refused below.
        }
        throw new ApiException(400, "url must be an http or https address, with no user or password");
    }
}
