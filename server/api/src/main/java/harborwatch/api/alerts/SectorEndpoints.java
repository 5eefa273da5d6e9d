package harborwatch.api.alerts;

import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Params;
import harborwatch.api.http.Precondition;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.control.registry.Registry;
import harborwatch.services.ApiException;
import harborwatch.services.Json;
import harborwatch.services.access.Grant;
import harborwatch.services.access.Tokens;
import io.vertx.ext.web.RoutingContext;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** The parts of the coast that officers hold. Consoles sound an alert for the holder of its sector. */
public record SectorEndpoints(Registry registry, Tokens tokens, InstantSource clock) implements Endpoints {
    /** By name, the corners as JSON. */
    public static final String TABLE = "sectors";

    private static final Logger LOG = LoggerFactory.getLogger(SectorEndpoints.class);
    private static final String HOLDERS = "sector-holders";
    private static final int MOST = 500;
    private static final int MOST_CORNERS = 100;

    private record Holder(String token, String by, long time) {}

    private record Sector(
            String name,
            JsonNode corners,
            String etag,
            @Nullable Holder held) {}

    @Override
    public void addTo(Routes routes) {
        routes.getRegistered("/v1/sectors", Access.READ, this::list);
        routes.post("/v1/sectors/:name", Access.CORRECT, this::draw);
        routes.delete("/v1/sectors/:name", Access.CORRECT, this::delete);
        routes.post("/v1/sectors/:name/holder", Access.ACKNOWLEDGE, this::hold);
    }

    private void list(RoutingContext request) {
        Map<String, Holder> holders = holders();
        List<Sector> all = new TreeMap<>(registry.table(TABLE))
                .entrySet().stream()
                        .map(row -> new Sector(
                                row.getKey(),
                                Json.MAPPER.readTree(row.getValue()),
                                Precondition.tagOf(row.getValue(), String::strip),
                                holders.get(row.getKey())))
                        .toList();
        Replies.json(request, Map.of("sectors", all));
    }

    /** By sector, those who could still take it. They are judged when read, since a token can lapse with no write. */
    private Map<String, Holder> holders() {
        var holders = new HashMap<String, Holder>();
        registry.table(HOLDERS).forEach((sector, row) -> holders.put(sector, holderIn(row)));
        Map<String, Grant> grants =
                tokens.workingAmong(holders.values().stream().map(Holder::token).collect(Collectors.toSet()));
        holders.entrySet().removeIf(held -> {
            Grant grant = grants.get(held.getValue().token);
            return grant == null || !grant.mayHold(held.getKey());
        });
        return holders;
    }

    private void draw(RoutingContext request) {
        JsonNode body = Params.jsonBody(request);
        Json.refuseOtherKeys(body, "corners");
        JsonNode corners = body.path("corners");
        if (!corners.isArray()
                || corners.size() < 3
                || corners.size() > MOST_CORNERS
                || !corners.valueStream().allMatch(SectorEndpoints::isPlace)) {
            throw new ApiException(400, "corners must be 3 to " + MOST_CORNERS + " pairs of longitude and latitude");
        }
        String name = nameIn(request);
        if (registry.table(TABLE).size() >= MOST && !registry.table(TABLE).containsKey(name)) {
            throw new ApiException(409, "there are " + MOST + " sectors already");
        }
        listAfter(request, "drawn", write(request, Map.of(name, rowOf(corners)), Set.of()));
    }

    private CompletableFuture<Void> write(RoutingContext request, Map<String, String> puts, Set<String> removals) {
        Precondition condition = Precondition.of(request, String::strip);
        return (condition.isGiven() ? registry.sync() : CompletableFuture.allOf())
                .thenCompose(_ -> condition.update(registry, TABLE, puts, removals));
    }

    /** Each row is unlike the last, so that a backup sees that a sector was drawn again. Every release passes over white space. */
    static String rowOf(JsonNode corners) {
        String stamp = Integer.toBinaryString(ThreadLocalRandom.current().nextInt());
        return corners + stamp.replace('0', ' ').replace('1', '\t');
    }

    private void delete(RoutingContext request) {
        Set<String> name = Set.of(nameIn(request));
        listAfter(
                request,
                "deleted",
                write(request, Map.of(), name).thenCompose(_ -> registry.update(HOLDERS, Map.of(), name)));
    }

    private void hold(RoutingContext request) {
        String name = nameIn(request);
        Grant caller = Routes.caller(request);
        JsonNode body = Params.jsonBody(request);
        Json.refuseOtherKeys(body, "action");
        Precondition seen = Precondition.of(request, UnaryOperator.identity());
        switch (body.path("action").stringValue("")) {
            case "take" -> listAfter(request, "taken", registry.sync().thenCompose(_ -> take(name, caller, seen)));
            case "leave" -> listAfter(request, "left", registry.sync().thenCompose(_ -> leave(name, caller)));
            default -> throw new ApiException(400, "action must be take or leave");
        }
    }

    private CompletableFuture<Void> take(String name, Grant caller, Precondition seen) {
        if (!registry.table(TABLE).containsKey(name)) {
            throw new ApiException(404, "no sector has that name");
        }
        if (!caller.mayHold(name)) {
            throw new ApiException(409, "your groups let you hold only " + String.join(", ", caller.sectors()));
        }
        var holder = new Holder(caller.id(), caller.name(), clock.millis());
        Map<String, String> puts = Map.of(name, Json.MAPPER.writeValueAsString(holder));
        if (!seen.isGiven()) {
            return registry.update(HOLDERS, puts, Set.of());
        }
        var unchanged =
                new Registry.Expected(HOLDERS, name, registry.table(HOLDERS).get(name));
        checkHolder(name, caller, seen);
        return registry.update(HOLDERS, puts, Set.of(), List.of(unchanged))
                // A colleague may have come between the check and the decision.
                .exceptionallyCompose(failure -> registry.sync().thenCompose(_ -> {
                    checkHolder(name, caller, seen);
                    return CompletableFuture.failedFuture(failure);
                }));
    }

    /** Throws if a colleague holds a sector whom the caller has not named, by the id of their token, as the one to relieve. */
    private void checkHolder(String name, Grant caller, Precondition seen) {
        Holder held = holders().get(name);
        if (held != null && !held.token.equals(caller.id()) && !('"' + held.token + '"').equals(seen.ifMatch())) {
            throw new ApiException(412, "%s has taken %s meanwhile, and still holds it".formatted(held.by, name));
        }
    }

    public CompletableFuture<Void> leaveAll(Grant caller) {
        return registry.sync()
                .thenCompose(_ -> CompletableFuture.allOf(registry.table(HOLDERS).keySet().stream()
                        .map(name -> leave(name, caller))
                        .toArray(CompletableFuture[]::new)));
    }

    /** One who has been relieved meanwhile must not take it from the relief. */
    private CompletableFuture<Void> leave(String name, Grant caller) {
        String row = registry.table(HOLDERS).get(name);
        return row == null || !holderIn(row).token.equals(caller.id())
                ? CompletableFuture.allOf()
                : registry.update(HOLDERS, Map.of(), Set.of(name), List.of(new Registry.Expected(HOLDERS, name, row)));
    }

    private void listAfter(RoutingContext request, String auditEvent, CompletableFuture<Void> done) {
        Replies.when(request, done, _ -> {
            LOG.info(
                    "sector-{} token={} name=\"{}\"",
                    auditEvent,
                    Routes.caller(request).id(),
                    nameIn(request));
            list(request);
        });
    }

    private static Holder holderIn(String row) {
        return Json.MAPPER.readValue(row, Holder.class);
    }

    private static boolean isPlace(JsonNode corner) {
        return corner.size() == 2
                && Math.abs(corner.path(0).doubleValue(Double.NaN)) <= 180
                && Math.abs(corner.path(1).doubleValue(Double.NaN)) <= 90;
    }

    private static String nameIn(RoutingContext request) {
        String name = request.pathParam("name");
        if (!name.matches("[\\p{L}\\p{N}][\\p{L}\\p{M}\\p{N} _.'-]{0,63}")) {
            throw new ApiException(400, "a sector's name has up to 64 letters, digits, spaces and hyphens");
        }
        return name;
    }
}
