package harborwatch.api.http;

import com.google.common.base.Suppliers;
import harborwatch.model.UnknownKeys;
import harborwatch.services.ApiException;
import io.vertx.core.http.HttpMethod;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Holds a request's query against the {@link OpenApi} description. A filter that was passed over would give a wrong answer. */
public final class QueryParameters {
    private static final Supplier<JsonNode> DESCRIPTION = Suppliers.memoize(OpenApi::read);

    private QueryParameters() {}

    /** Reading the description takes too long for an event loop. */
    static void readAhead() {
        var _ = CompletableFuture.supplyAsync(DESCRIPTION);
    }

    public static void refuseUnknown(RoutingContext request) {
        List<String> unheeded = unheededIn(request);
        if (!unheeded.isEmpty()) {
            String name = unheeded.getFirst();
            Map<String, String> known = typesFor(request);
            throw new ApiException(
                    400,
                    known.containsKey(name)
                            ? name + " is given more than once"
                            : "unknown parameter \"%s\"; this request takes %s in its address"
                                    .formatted(
                                            UnknownKeys.shown(name),
                                            known.isEmpty() ? "none" : "only " + String.join(", ", known.keySet())));
        }
    }

    /** Those that the request does not take, or takes only once. One that takes an object takes any. */
    static List<String> unheededIn(RoutingContext request) {
        if (request.request().query() == null || !operationOf(request).isObject()) {
            return List.of();
        }
        Map<String, String> known = typesFor(request);
        return request.queryParams().names().stream()
                .filter(name -> !known.containsValue("object") && !"array".equals(known.get(name)))
                .filter(name -> !known.containsKey(name)
                        || request.queryParams().getAll(name).size() > 1)
                .toList();
    }

    /** By name, in any case, as they are read. */
    private static Map<String, String> typesFor(RoutingContext request) {
        var types = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
        Stream.of(pathOf(request), operationOf(request))
                .flatMap(part -> part.path("parameters").valueStream())
                .map(one -> one.has("$ref")
                        ? DESCRIPTION.get().at(one.path("$ref").asString().substring(1))
                        : one)
                .forEach(one -> {
                    String name = one.path("name").asString();
                    if (one.path("in").asString().equals("query")) {
                        types.put(name, one.at("/schema/type").asString(""));
                    } else if (name.startsWith("If-")) {
                        // A client adds it to a condition, so that a node which would pass over that refuses.
                        types.put("conditional", "boolean");
                    }
                });
        return types;
    }

    private static JsonNode operationOf(RoutingContext request) {
        HttpMethod method = request.request().method();
        return pathOf(request).path(OpenApi.nameOf(method.equals(HttpMethod.HEAD) ? HttpMethod.GET : method));
    }

    private static JsonNode pathOf(RoutingContext request) {
        return DESCRIPTION
                .get()
                .path("paths")
                .path(OpenApi.nameOf(request.currentRoute().getPath()));
    }
}
