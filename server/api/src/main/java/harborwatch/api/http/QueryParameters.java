package harborwatch.api.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multisets;
import com.google.common.collect.Sets;
import harborwatch.model.UnknownKeys;
import harborwatch.services.ApiException;
import io.vertx.core.http.HttpMethod;
import io.vertx.ext.web.RoutingContext;
import java.net.URLEncoder;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Holds a request's query against the {@link OpenApi} description. A filter that was passed over would give a wrong answer. */
public final class QueryParameters {
    private static final String HEADER = "Unknown-Parameters";

    /** The OGC's standard asks for status 400 on any parameter that the description does not list. */
    private static final String STRICT_PATH = "/v1/ogc";

    /** So many reads take these that they may be expected of any. */
    private static final Set<String> FILTERS = Set.of("bbox", "from", "to", "identity", "track", "sensor");

    private static final Supplier<JsonNode> DESCRIPTION = Suppliers.memoize(OpenApi::read);

    private QueryParameters() {}

    /** Reading the description takes too long for an event loop. */
    static void readAhead() {
        var _ = CompletableFuture.supplyAsync(DESCRIPTION);
    }

    /** A read goes on if it has only such as tools add, to get past a cache for example. Its reply names those. */
    static void check(RoutingContext request, Access access) {
        List<String> unheeded = unheededIn(request);
        if (unheeded.isEmpty()) {
            return;
        }
        if (!methodOf(request).equals(HttpMethod.GET)
                || request.currentRoute().getPath().startsWith(STRICT_PATH)) {
            refuseUnknown(request);
        } else if (access != Access.PUBLIC) {
            var meant = Sets.union(typesFor(request).keySet(), FILTERS);
            unheeded.stream()
                    .filter(name -> meant.stream().anyMatch(one -> mayBeMeantAs(name, one)))
                    .forEach(name -> refuse(request, name));
        }
        var unknown = new UnknownKeys();
        unheeded.forEach(unknown::add);
        request.response()
                .putHeader(
                        HEADER,
                        unknown.list().stream()
                                .map(name -> URLEncoder.encode(name, UTF_8))
                                .collect(joining(", ")));
    }

    public static void refuseUnknown(RoutingContext request) {
        unheededIn(request).forEach(name -> refuse(request, name));
    }

    private static void refuse(RoutingContext request, String name) {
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

    /** With its letters in any order, and one of them missing, added or changed. Cache-busters have the shortest names. */
    private static boolean mayBeMeantAs(String given, String name) {
        var letters = HashMultiset.create(Lists.charactersOf(Ascii.toLowerCase(given)));
        var wanted = HashMultiset.create(Lists.charactersOf(name));
        int slips = given.length() < 3 ? 0 : 1;
        return Multisets.difference(letters, wanted).size() <= slips
                && Multisets.difference(wanted, letters).size() <= slips;
    }

    /** Those that the request does not take, or takes with only one value. One that takes an object takes any. */
    static List<String> unheededIn(RoutingContext request) {
        if (request.request().query() == null || !operationOf(request).isObject()) {
            return List.of();
        }
        Map<String, String> known = typesFor(request);
        return request.queryParams().names().stream()
                .filter(name -> !known.containsValue("object") && !"array".equals(known.get(name)))
                .filter(name -> !known.containsKey(name)
                        || Set.copyOf(request.queryParams().getAll(name)).size() > 1)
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
        return pathOf(request).path(OpenApi.nameOf(methodOf(request)));
    }

    private static HttpMethod methodOf(RoutingContext request) {
        HttpMethod method = request.request().method();
        return method.equals(HttpMethod.HEAD) ? HttpMethod.GET : method;
    }

    private static JsonNode pathOf(RoutingContext request) {
        return DESCRIPTION
                .get()
                .path("paths")
                .path(OpenApi.nameOf(request.currentRoute().getPath()));
    }
}
