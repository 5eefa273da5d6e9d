package harborwatch.api.alerts;

import com.google.common.hash.Hashing;
import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Outlet;
import harborwatch.api.http.Params;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.api.picture.PictureEndpoints;
import harborwatch.history.gaps.Period;
import harborwatch.model.Names;
import harborwatch.model.TrackRows;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCommand;
import harborwatch.model.alert.AlertCommand.Act;
import harborwatch.model.alert.AlertCommand.Action;
import harborwatch.model.alert.AlertOutcome;
import harborwatch.model.alert.PublishedAlert;
import harborwatch.picture.alerts.AlertCursor;
import harborwatch.picture.alerts.AlertList;
import harborwatch.picture.alerts.AlertSource;
import harborwatch.picture.port.Subscriber;
import harborwatch.services.ApiException;
import harborwatch.services.Json;
import harborwatch.services.alerts.AlertJson;
import harborwatch.services.alerts.OldAlerts;
import harborwatch.stream.gateway.AlertDesk;
import io.vertx.ext.web.RoutingContext;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** The list of alerts, their stream, and what officers do to them. */
public final class AlertEndpoints implements Endpoints {
    private static final Logger LOG = LoggerFactory.getLogger(AlertEndpoints.class);
    private static final int MOST_IN_A_SPAN = 50_000;
    private static final int MOST_PARTS = 10_000;
    private static final int MOST_AT_ONCE = 100;

    private static final Comparator<Alert> MOST_URGENT_FIRST = Comparator.comparing(Alert::priority)
            .reversed()
            .thenComparing(alert -> alert.acknowledged() != null)
            .thenComparingLong(Alert::raisedMs)
            .thenComparingLong(Alert::id);

    private record Listing(
            List<PublishedAlert> alerts,
            String cursor,
            List<Integer> missingShards,
            List<PublishedAlert> lastKnown,
            @Nullable List<Period> gaps) {}

    private record Handled(List<PublishedAlert> alerts, Map<String, String> refused) {}

    private final AlertSource alerts;
    private final OldAlerts old;
    private final AlertDesk desk;
    private final AlertJson json;
    private final InstantSource clock;

    public AlertEndpoints(AlertSource alerts, OldAlerts old, AlertDesk desk, Names names, InstantSource clock) {
        this.clock = clock;
        this.alerts = alerts;
        this.old = old;
        this.desk = desk;
        json = new AlertJson(names);
    }

    @Override
    public void addTo(Routes routes) {
        routes.getOrExport(
                "/v1/alerts", Access.READ, request -> request.queryParams().contains("from"), this::list);
        routes.subscription("/v1/alerts/stream", Access.READ, this::stream);
        routes.post("/v1/alerts", Access.ACKNOWLEDGE, this::actOnMany);
        routes.post("/v1/alerts/:id", Access.ACKNOWLEDGE, this::act);
    }

    private void list(RoutingContext request) {
        OptionalLong from = Params.time(request, "from");
        OptionalLong to = Params.time(request, "to");
        if (from.isPresent() != to.isPresent() || from.orElse(0) > to.orElse(0)) {
            throw new ApiException(400, "give both from and to, or neither; from must not be after to");
        }
        int parts = (int) Params.number(request, "parts", 1, MOST_PARTS, 1);
        long part = Params.number(request, "part", 1, parts, 0);
        if (part == 0 && parts > 1) {
            throw new ApiException(400, "parts needs part, a whole number from 1 to " + parts);
        }
        Predicate<Alert> isWanted = alert -> parts == 1 || Hashing.consistentHash(alert.id(), parts) == part - 1;
        CompletableFuture<OldAlerts.Found> read = from.isEmpty()
                ? open(isWanted)
                : old.openIn(new Period(from.orElse(0), to.orElse(0)), isWanted, MOST_IN_A_SPAN + 1, alerts);
        Replies.whileWanted(request, read, found -> {
            if (from.isPresent() && found.list().alerts().size() > MOST_IN_A_SPAN) {
                throw new ApiException(
                        400,
                        "over " + MOST_IN_A_SPAN
                                + " alerts were open then; ask for a shorter span, or for more parts, as in parts="
                                + 2 * parts + "&part=1");
            }
            Replies.after(
                    request,
                    Replies.IN_TURN,
                    () -> Json.MAPPER.writeValueAsBytes(
                            listingOf(found, from.isEmpty() ? json::published : json::recalled)),
                    body -> Replies.bytes(request, "application/json", body));
        });
    }

    private CompletableFuture<OldAlerts.Found> open(Predicate<Alert> isWanted) {
        CompletableFuture<AlertList> read = alerts.read(alert -> !alert.isClosed() && isWanted.test(alert));
        CompletableFuture<OldAlerts.Found> found = read.thenApply(list -> new OldAlerts.Found(list, List.of()));
        var _ = found.whenComplete((_, _) -> read.cancel(false));
        return found;
    }

    private Listing listingOf(OldAlerts.Found found, Function<Alert, PublishedAlert> named) {
        AlertList list = found.list();
        return new Listing(
                inOrder(list.alerts(), named),
                list.cursor(),
                list.missingShards(),
                inOrder(list.lastKnown(), named),
                found.gaps().isEmpty() ? null : found.gaps());
    }

    private static List<PublishedAlert> inOrder(List<Alert> found, Function<Alert, PublishedAlert> named) {
        return found.stream().sorted(MOST_URGENT_FIRST).map(named).toList();
    }

    private void stream(RoutingContext request, Outlet outlet) {
        String after = request.queryParams().get("after");
        if (after == null) {
            Replies.whileWanted(request, alerts.read(_ -> false), now -> follow(request, outlet, now.cursor()));
        } else {
            follow(request, outlet, after.strip());
        }
    }

    private void follow(RoutingContext request, Outlet outlet, String after) {
        AlertCursor cursor = AlertCursor.parse(after);
        Subscriber subscriber = PictureEndpoints.linesTo(request, outlet);
        alerts.subscribe(cursor, json, subscriber);
    }

    private void act(RoutingContext request) {
        JsonNode body = Params.order(request, "action", "version", "note", "for_s");
        Act command = commandOf(request, body, request.pathParam("id"), body.path("version"));
        Replies.when(
                request,
                desk.submit(List.of(command)),
                outcomes -> Replies.json(request, handled(request, command, outcomes.getFirst())));
    }

    private void actOnMany(RoutingContext request) {
        JsonNode body = Params.order(request, "action", "versions", "note", "for_s");
        JsonNode versions = body.path("versions");
        if (!versions.isObject() || versions.size() > MOST_AT_ONCE) {
            throw new ApiException(
                    400, "versions must be an object with the ids and versions of up to " + MOST_AT_ONCE + " alerts");
        }
        List<Act> commands = versions.propertyStream()
                .map(seen -> commandOf(request, body, seen.getKey(), seen.getValue()))
                .toList();
        Replies.when(request, desk.submit(List.copyOf(commands)), outcomes -> {
            var reply = new Handled(new ArrayList<>(), new LinkedHashMap<>());
            for (int each = 0; each < commands.size(); each++) {
                try {
                    reply.alerts.add(handled(request, commands.get(each), outcomes.get(each)));
                } catch (ApiException refusal) {
                    reply.refused.put(
                            TrackRows.idText(commands.get(each).alert()), String.valueOf(refusal.getMessage()));
                }
            }
            Replies.json(request, reply);
        });
    }

    private Act commandOf(RoutingContext request, JsonNode body, String id, JsonNode version) {
        Action action = switch (body.path("action").stringValue("")) {
            case "acknowledge" -> Action.ACKNOWLEDGE;
            case "close" -> Action.CLOSE;
            case "note" -> Action.NOTE;
            case "shelve" -> Action.SHELVE;
            default -> throw new ApiException(400, "action must be acknowledge, close, note or shelve");
        };
        boolean isVersion = version.isIntegralNumber() && version.canConvertToLong() && version.asLong() > 0;
        if (!isVersion && !(action == Action.NOTE && version.isMissingNode())) {
            throw new ApiException(400, "version must be that of the alert as you saw it, a whole number from 1");
        }
        String note = freeText(body, "note");
        if (note == null && action == Action.NOTE) {
            throw new ApiException(400, "note must have some text");
        }
        int forS = body.path("for_s").intValue(-1);
        if (action == Action.SHELVE ? forS < 0 || forS > AlertCommand.LONGEST_SHELVING_S : body.has("for_s")) {
            throw new ApiException(
                    400,
                    "shelve, and no other action, needs for_s: seconds from 0 to " + AlertCommand.LONGEST_SHELVING_S);
        }
        if (!id.matches("\\p{XDigit}{1,16}")) {
            throw unknown();
        }
        long untilMs = forS > 0 ? clock.millis() + 1000L * forS : 0;
        return new Act(
                action,
                TrackRows.parseId(id),
                version.asLong(0),
                Routes.caller(request).name(),
                note,
                untilMs);
    }

    private PublishedAlert handled(RoutingContext request, Act command, AlertOutcome outcome) {
        Alert alert = resultOf(outcome);
        LOG.info(
                "alert-handled token={} alert={} action={}",
                Routes.caller(request).id(),
                TrackRows.idText(command.alert()),
                command.action());
        return json.published(alert);
    }

    private static Alert resultOf(AlertOutcome outcome) {
        return switch (outcome.result()) {
            case DONE -> Objects.requireNonNull(outcome.alert());
            case ESCALATED ->
                throw new ApiException(
                        409,
                        "the alert has become graver, or has new words or another shelving, since that version; look at it again");
            case STILL_ACTIVE -> throw new ApiException(409, "the alert is still active, so it cannot be closed");
            case MERGED ->
                throw new ApiException(
                        409,
                        "the alert has been merged into %s; look at that one"
                                .formatted(TrackRows.idText(
                                        Objects.requireNonNull(outcome.alert()).into())));
            case FULL ->
                throw new ApiException(
                        409, "the alert has all the notes that it can hold; write this one in the notes of its craft");
            case TOO_GRAVE -> throw new ApiException(409, "an emergency cannot be shelved");
            default -> throw unknown();
        };
    }

    private static ApiException unknown() {
        return new ApiException(404, "no alert has that id");
    }

    /** Null if there is none, or only blanks. It may have several lines. */
    static @Nullable String freeText(JsonNode body, String field) {
        JsonNode value = body.path(field);
        if (value.isMissingNode() || value.isNull()) {
            return null;
        }
        if (!value.isString() || value.asString().length() > AlertCommand.LONGEST_TEXT) {
            throw new ApiException(400, field + " must be text of up to " + AlertCommand.LONGEST_TEXT + " characters");
        }
        if (value.asString().codePoints().anyMatch(AlertEndpoints::isUnprintable)) {
            throw new ApiException(400, field + " must have no control characters but tabs and line ends");
        }
        return value.asString().isBlank() ? null : value.asString().strip();
    }

    private static boolean isUnprintable(int point) {
        return (Character.isISOControl(point) && "\t\r\n".indexOf(point) < 0)
                || Character.getType(point) == Character.SURROGATE;
    }
}
