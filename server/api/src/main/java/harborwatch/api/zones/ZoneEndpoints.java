package harborwatch.api.zones;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Maps;
import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Params;
import harborwatch.api.http.Precondition;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.control.registry.Registry;
import harborwatch.control.registry.Tables;
import harborwatch.model.Bbox;
import harborwatch.model.alert.AlertCommand;
import harborwatch.services.ApiException;
import harborwatch.services.Json;
import harborwatch.services.zones.Allowance;
import harborwatch.services.zones.Editions;
import harborwatch.services.zones.Fields;
import harborwatch.services.zones.FormerShapeTrimmer;
import harborwatch.services.zones.OrderListing;
import harborwatch.services.zones.ShapeJson;
import harborwatch.services.zones.Shelf;
import harborwatch.services.zones.UnknownKeys;
import harborwatch.stream.gateway.AlertDesk;
import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.RoutingContext;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** Reads and writes zones and watch lists. A write is answered once every shard has committed to judging by it. */
public final class ZoneEndpoints implements Endpoints {
    static final int MOST_BODY_BYTES = 8 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(ZoneEndpoints.class);
    private static final int MOST_ORDERS = 50_000;
    private static final String JSON = "application/json";

    private record Checked(Map<String, String> puts, Set<String> unknownKeys) {}

    private record Saved(
            int saved,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> unknownKeys) {}

    private final Registry registry;
    private final Editions editions;
    private final AlertDesk desk;
    private final FormerShapeTrimmer trimmer;
    private final Allowance allowance = new Allowance(Allowance.MOST);

    public ZoneEndpoints(Registry registry, Editions editions, AlertDesk desk) {
        this.registry = registry;
        this.editions = editions;
        this.desk = desk;
        trimmer = new FormerShapeTrimmer(registry, editions::newestBook);
    }

    public static Optional<String> nameOf(Registry registry, String zone) {
        return Optional.ofNullable(registry.table(Tables.ORDERS).get(Shelf.ZONES.keyOf(zone)))
                .flatMap(row -> Json.MAPPER
                        .readTree(Shelf.jsonOf(Shelf.unstamped(row)))
                        .at("/properties/name")
                        .stringValueOpt());
    }

    @Override
    public void addTo(Routes routes) {
        add(routes, "/v1/zones", "zone", Shelf.ZONES, OrderListing.OF_ZONES);
        add(routes, "/v1/watchlists", "list", Shelf.WATCH_LISTS, "{\"watchlists\":[");
        routes.post("/v1/zones", Access.CORRECT, MOST_BODY_BYTES, this::putAll);
    }

    private void add(Routes routes, String path, String parameter, Shelf shelf, String opening) {
        String one = path + "/:" + parameter;
        routes.getRegistered(path, Access.READ, request -> list(request, shelf, opening));
        routes.get(one, Access.READ, request -> get(request, shelf.keyOf(request.pathParam(parameter))));
        routes.put(one, Access.CORRECT, MOST_BODY_BYTES, request -> put(request, shelf, request.pathParam(parameter)));
        routes.delete(one, Access.CORRECT, request -> delete(request, shelf.keyOf(request.pathParam(parameter))));
    }

    private void delete(RoutingContext request, String key) {
        Replies.when(
                request,
                registry.sync(),
                _ -> Replies.when(
                        request, write(request, Map.of(), Set.of(key)), _ -> Replies.json(request, Map.of())));
    }

    private void get(RoutingContext request, String key) {
        Replies.when(request, registry.sync(), _ -> {
            String stored = Optional.ofNullable(registry.table(Tables.ORDERS).get(key))
                    .orElseThrow(() -> new ApiException(404, "there is no " + key));
            request.response().putHeader(HttpHeaders.ETAG, Precondition.tagOf(stored, Shelf::unstamped));
            Replies.after(
                    request, Replies.IN_TURN, () -> Shelf.jsonOf(stored), json -> Replies.bytes(request, JSON, json));
        });
    }

    private void list(RoutingContext request, Shelf shelf, String opening) {
        record Found(Collection<String> values, String tag) {}
        Bbox box = Params.bbox(request);
        int limit = (int) Params.number(request, "limit", 1, MOST_ORDERS, MOST_ORDERS);
        Map<String, String> table = registry.table(Tables.ORDERS);
        Map<String, String> wanted = Maps.filterKeys(table, key -> shelf.has(key) && editions.mayMeet(key, box));
        Replies.after(
                request,
                Replies.IN_TURN,
                () -> new Found(new TreeMap<>(wanted).values(), Precondition.tagOfAll(table)),
                found -> {
                    request.response().putHeader(HttpHeaders.ETAG, found.tag);
                    Replies.inParts(request, JSON, new OrderListing(opening, found.values, limit));
                });
    }

    private void put(RoutingContext request, Shelf shelf, String id) {
        String key = shelf.keyOf(id);
        save(request, shelf, body -> Map.of(key, pack(shelf, id, body)));
    }

    private void putAll(RoutingContext request) {
        save(request, Shelf.ZONES, body -> {
            var collection = new Fields("the body", body);
            var _ = collection.oneOf("type", List.of("FeatureCollection"), type -> type);
            ShapeJson.checkDatum(collection);
            var puts = new HashMap<String, String>();
            for (Fields feature : collection.objects("features", MOST_ORDERS)) {
                String id = feature.json().path("id").asString("");
                if (!feature.has("id")
                        || puts.put(Shelf.ZONES.keyOf(id), pack(Shelf.ZONES, id, feature.json())) != null) {
                    throw feature.wrong("id", "given, and unlike the others");
                }
            }
            return puts;
        });
    }

    private String pack(Shelf shelf, String id, JsonNode json) {
        return editions.pack(shelf, id, json, registry.table(Tables.ORDERS).get(shelf.keyOf(id)));
    }

    private void save(RoutingContext request, Shelf shelf, Function<JsonNode, Map<String, String>> pack) {
        Replies.when(
                request,
                registry.sync(),
                _ -> Replies.after(
                        request,
                        Replies.IN_TURN,
                        () -> check(shelf, Params.jsonBody(request), pack),
                        checked -> Replies.when(
                                request,
                                CompletableFuture.allOf()
                                        .thenCompose(_ -> write(request, checked.puts, Set.of()))
                                        .whenComplete((_, _) -> allowance.onDecided(checked.puts.keySet())),
                                _ -> Replies.json(request, new Saved(checked.puts.size(), checked.unknownKeys)))));
    }

    private Checked check(Shelf shelf, JsonNode body, Function<JsonNode, Map<String, String>> pack) {
        Map<String, String> puts = editions.fit(pack.apply(body));
        editions.checkRoomFor(puts);
        allowance.admit(() -> registry.table(Tables.ORDERS), puts);
        // A watch list with an unknown key has been refused.
        return new Checked(puts, shelf == Shelf.ZONES ? UnknownKeys.in(body) : Set.of());
    }

    private CompletableFuture<?> write(RoutingContext request, Map<String, String> puts, Set<String> removals) {
        Precondition condition = Precondition.of(request, Shelf::unstamped);
        return trimmer.write(puts, rows -> attempt(request, condition, rows, removals))
                .thenCompose(_ -> desk.submit(List.of(new AlertCommand.Heed(editions.newestVersion()))));
    }

    /** A second one may come much later, when its sender has given up and made a newer change elsewhere. */
    private CompletableFuture<Void> attempt(
            RoutingContext request, Precondition condition, Map<String, String> puts, Set<String> removals) {
        Routes.checkBeforeChange(request);
        Map<String, String> table = registry.table(Tables.ORDERS);
        long added =
                puts.keySet().stream().filter(key -> !table.containsKey(key)).count();
        if (added > 0 && table.size() + added > MOST_ORDERS) {
            throw new ApiException(409, "a cluster holds at most " + MOST_ORDERS + " zones and watch lists");
        }
        LOG.info(
                "orders-written token={} put={} deleted={}",
                Routes.caller(request).id(),
                puts.keySet(),
                removals);
        return condition.update(registry, Tables.ORDERS, puts, removals);
    }
}
