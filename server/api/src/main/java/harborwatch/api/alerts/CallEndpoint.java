package harborwatch.api.alerts;

import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Params;
import harborwatch.api.http.Permits;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.model.Degrees;
import harborwatch.model.Emergency;
import harborwatch.model.ObservationRules;
import harborwatch.model.TrackRows;
import harborwatch.model.UnknownKeys;
import harborwatch.model.alert.AlertCommand;
import harborwatch.model.alert.AlertOutcome;
import harborwatch.model.alert.Place;
import harborwatch.model.alert.Signal;
import harborwatch.services.ApiException;
import harborwatch.services.access.Grant;
import harborwatch.stream.gateway.AlertDesk;
import io.vertx.ext.web.RoutingContext;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Takes the word on distress that cannot be an observation, and hands it to the alerts: a sensor's that has no position or is too late,
 * and what an officer has heard by voice.
 */
public final class CallEndpoint implements Endpoints {
    private static final int MOST_CALLS = 50;
    private static final int MOST_BYTES = 256 << 10;
    /** A call can wait for a takeover, so some seconds' worth must fit. */
    private static final int POSTS_AT_ONCE = 128;

    private static final List<String> KEYS =
            List.of("sensor", "identity", "emergency", "time", "age_ms", "lat", "lon", "err_m", "text", "track");
    private static final String CANCELLED = "cancelled";
    private static final String MENTIONED = "mentioned";
    private static final String UNDATED = "undated";
    private static final double UNSTATED_ERROR_M = 200;
    private static final double MOST_ERROR_M = 1_000_000;

    private final AlertDesk desk;
    private final Predicate<String> isMuted;
    private final InstantSource clock;
    private final Permits posts = new Permits(POSTS_AT_ONCE, 503);

    public CallEndpoint(AlertDesk desk, Predicate<String> isMuted, InstantSource clock) {
        this.desk = desk;
        this.isMuted = isMuted;
        this.clock = clock;
    }

    @Override
    public void addTo(Routes routes) {
        routes.post("/v1/calls", Access.CALL, MOST_BYTES, request -> post(request, routes));
    }

    private void post(RoutingContext request, Routes routes) {
        JsonNode body = Params.jsonBody(request);
        JsonNode entries = body.path("calls");
        if (!entries.isArray() || entries.size() > MOST_CALLS) {
            throw new ApiException(400, "calls must be a list of up to " + MOST_CALLS + " objects");
        }
        UnknownKeys unknown = Params.unknownKeys(request, body, "calls", KEYS);
        long nowMs = clock.millis();
        Grant caller = Routes.caller(request);
        var outcomes = new ArrayList<String>(Collections.nCopies(entries.size(), ""));
        var commands = new ArrayList<AlertCommand>();
        boolean isAudited = false;
        for (int i = 0; i < entries.size(); i++) {
            JsonNode entry = entries.get(i);
            boolean isByPerson = isByPerson(entry, caller);
            isAudited |= isByPerson;
            Signal signal = isByPerson
                    ? signalOf(entry, Signal.OFFICER + caller.name(), trackOf(entry), nowMs)
                    : signalOf(entry, name(entry, "sensor"), 0, nowMs);
            if (!isByPerson && !caller.mayWriteAs(signal.sensor())) {
                outcomes.set(i, "forbidden");
            } else if (!isByPerson && isMuted.test(signal.sensor())) {
                outcomes.set(i, "muted");
            } else if (signal.type() == Signal.Type.CANCELLATION && !entry.has("time")) {
                // It may have been held up, and its arrival would date it after the calls that were made meanwhile.
                outcomes.set(i, UNDATED);
            } else {
                commands.add(new AlertCommand.Hear(signal, caller.id()));
            }
        }
        if (isAudited) {
            routes.noteAuditEvent(request, caller, () -> submit(request, commands, outcomes, unknown));
        } else {
            submit(request, commands, outcomes, unknown);
        }
    }

    private static boolean isByPerson(JsonNode entry, Grant caller) {
        if (entry.has("sensor") && !Access.WRITE.allows(caller.role())) {
            throw new ApiException(403, "an officer's call is signed with the token's name, so leave out sensor");
        }
        boolean isByPerson = !entry.has("sensor") && Access.ACKNOWLEDGE.allows(caller.role());
        if (isByPerson && entry.path("emergency").stringValue("").equals(CANCELLED)) {
            throw new ApiException(400, "a cancellation needs sensor; an officer ends a call by closing its alert");
        }
        return isByPerson;
    }

    private static long trackOf(JsonNode entry) {
        String id = entry.hasNonNull("track") ? entry.path("track").stringValue("") : "0";
        if (!id.matches("\\p{XDigit}{1,16}")) {
            throw new ApiException(400, "track must be a track's id, as text");
        }
        return TrackRows.parseId(id);
    }

    private void submit(
            RoutingContext request, List<AlertCommand> commands, List<String> outcomes, UnknownKeys unknown) {
        Runnable release = posts.acquire(request);
        request.addEndHandler(_ -> release.run());
        CompletableFuture<List<AlertOutcome>> heard =
                commands.isEmpty() ? CompletableFuture.completedFuture(List.of()) : desk.submit(commands);
        Replies.when(request, heard, results -> {
            for (AlertOutcome outcome : results) {
                outcomes.set(outcomes.indexOf(""), outcome.result().name().toLowerCase(Locale.ROOT));
            }
            if (!outcomes.isEmpty() && outcomes.stream().allMatch(UNDATED::equals)) {
                throw new ApiException(
                        400, "a cancellation needs time, in milliseconds since 1970, or it could end a later call");
            }
            if (!outcomes.isEmpty() && outcomes.stream().allMatch("full"::equals)) {
                throw new ApiException(429, "this token has too many open alerts; send these again");
            }
            Replies.json(request, unknown.addTo(Map.of("outcomes", outcomes)));
        });
    }

    private static Signal signalOf(JsonNode entry, String sensor, long track, long arrivalMs) {
        String label = name(entry, "emergency");
        Signal.Type type = switch (label) {
            case CANCELLED -> Signal.Type.CANCELLATION;
            case MENTIONED -> Signal.Type.MENTION;
            default -> Signal.Type.CALL;
        };
        Place place = placeOf(entry);
        String text = AlertEndpoints.freeText(entry, "text");
        if (type == Signal.Type.MENTION && text == null) {
            throw new ApiException(400, "a mention needs its words, as text");
        }
        long latestMs = Math.max(0, arrivalMs - milliseconds(entry, "age_ms", 0));
        return new Signal(
                type,
                type == Signal.Type.CALL ? emergencyOf(label) : Emergency.NONE,
                sensor,
                place != null && !entry.hasNonNull("identity") ? null : name(entry, "identity"),
                milliseconds(entry, "time", latestMs),
                latestMs,
                place,
                text,
                track);
    }

    private static Emergency emergencyOf(String label) {
        return Stream.of(Emergency.values())
                .filter(one -> one != Emergency.NONE && label.equals(one.label()))
                .findAny()
                .orElseThrow(() -> new ApiException(
                        400, "emergency must be as in an observation, or " + CANCELLED + ", or " + MENTIONED));
    }

    private static @Nullable Place placeOf(JsonNode entry) {
        if (!entry.hasNonNull("lat") && !entry.hasNonNull("lon")) {
            return null;
        }
        double errM = entry.hasNonNull("err_m") ? number(entry, "err_m", 0, MOST_ERROR_M) : UNSTATED_ERROR_M;
        return new Place(
                Degrees.toE7(number(entry, "lat", -90, 90)), Degrees.toE7(number(entry, "lon", -180, 180)), (float)
                        errM);
    }

    private static double number(JsonNode entry, String field, double least, double most) {
        JsonNode value = entry.path(field);
        double number = value.isNumber() ? value.doubleValue(Double.NaN) : Double.NaN;
        if (!(number >= least && number <= most)) {
            throw new ApiException(400, "%s must be a number from %.0f to %.0f".formatted(field, least, most));
        }
        return number;
    }

    private static long milliseconds(JsonNode entry, String field, long ifAbsent) {
        JsonNode value = entry.path(field);
        if (!value.isMissingNode() && (!value.isIntegralNumber() || !value.canConvertToLong() || value.asLong() < 0)) {
            throw new ApiException(400, field + " must be a whole number of milliseconds, from 0");
        }
        return value.asLong(ifAbsent);
    }

    private static String name(JsonNode entry, String field) {
        if (!entry.path(field).isString()) {
            throw new ApiException(400, "each call needs " + field + ", as text");
        }
        String text = entry.path(field).asString();
        ObservationRules.checkText(field, text);
        return text;
    }
}
