package harborwatch.api.picture;

import harborwatch.api.access.Access;
import harborwatch.api.access.Grant;
import harborwatch.api.http.ApiException;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Params;
import harborwatch.api.http.Permits;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.api.standards.TrackSource;
import harborwatch.model.Bbox;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.NavStatus;
import harborwatch.model.ObservationRules;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import harborwatch.model.UnplacedCall;
import harborwatch.picture.view.TrackList;
import harborwatch.stream.gateway.Outcome;
import io.vertx.ext.web.RoutingContext;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Takes distress calls that have no position. One whose identity has a track becomes an observation there. Any other goes
 * on the {@link CallList}, and its sender offers it again until the craft has a track.
 */
public final class CallEndpoint implements Endpoints {
    private static final int MOST_CALLS = 50;
    private static final int POSTS_AT_ONCE = 16;
    private static final String CANCELLED = "cancelled";

    /** So rough that the tracker takes the signal from it, and not the position. */
    private static final float LEAST_ERROR_M = 200;

    /** A cancellation is saved under its own time, so that it ends no later call. An older one would be refused. */
    private static final long CANCELS_FOR_MS = 25_000;

    private final TrackSource picture;
    private final Function<Observations, CompletableFuture<Outcome>> save;
    private final CallList list;
    private final Predicate<String> isMuted;
    private final InstantSource clock;
    private final Permits posts = new Permits(POSTS_AT_ONCE);
    private final SecureRandom random = new SecureRandom();

    public CallEndpoint(
            TrackSource picture,
            Function<Observations, CompletableFuture<Outcome>> save,
            CallList list,
            Predicate<String> isMuted,
            InstantSource clock) {
        this.picture = picture;
        this.save = save;
        this.list = list;
        this.isMuted = isMuted;
        this.clock = clock;
    }

    @Override
    public void addTo(Routes routes) {
        routes.post("/v1/calls", Access.WRITE, this::post);
    }

    private void post(RoutingContext request) {
        JsonNode entries = Params.jsonBody(request).path("calls");
        if (!entries.isArray() || entries.size() > MOST_CALLS) {
            throw new ApiException(400, "calls must be a list of up to " + MOST_CALLS + " objects");
        }
        List<UnplacedCall> calls = entries.valueStream().map(this::callOf).toList();
        Runnable release = posts.acquire(request);
        request.addEndHandler(_ -> release.run());
        TrackReplies.workOn(
                request,
                picture.tracks(Bbox.WORLD, true),
                Replies.IN_TURN,
                tracks -> calls.stream().map(call -> atItsTracks(call, tracks)).toList(),
                placings -> take(request, calls, placings));
    }

    private void take(RoutingContext request, List<UnplacedCall> calls, List<Observations> placings) {
        Routes.checkAgain(request);
        Grant caller = Routes.caller(request);
        var outcomes = new ArrayList<String>();
        var signals = new Observations();
        var listed = new ArrayList<UnplacedCall>();
        var placed = new HashSet<String>();
        for (int i = 0; i < calls.size(); i++) {
            UnplacedCall call = calls.get(i);
            Observations placing = placings.get(i);
            if (!caller.mayWriteAs(call.sensor())) {
                outcomes.add("forbidden");
            } else if (isMuted.test(call.sensor())) {
                outcomes.add("muted");
            } else if (list.isOver(call)) {
                outcomes.add("over");
            } else {
                for (int row = 0; row < placing.size(); row++) {
                    signals.add(placing, row);
                }
                boolean isPlaced = placing.size() > 0 && !call.cancels();
                var _ = isPlaced ? placed.add(call.identity()) : listed.add(call);
                outcomes.add(call.cancels() ? "over" : isPlaced ? "placed" : "listed");
            }
        }
        Replies.when(
                request,
                saveAll(signals).thenCompose(_ -> list.update(caller.id(), listed, placed)),
                _ -> Replies.json(request, Map.of("outcomes", outcomes)));
    }

    private CompletableFuture<Void> saveAll(Observations signals) {
        return signals.size() == 0
                ? CompletableFuture.allOf()
                : save.apply(signals).thenAccept(outcome -> {
                    if (!outcome.refusals().isEmpty()) {
                        throw new ApiException(503, "a caller's shard is behind; send these again");
                    }
                });
    }

    /** At each, since an identity may be shared. */
    private Observations atItsTracks(UnplacedCall call, TrackList tracks) {
        TrackRows rows = tracks.rows();
        long identity = Identity.keyOf(call.identity());
        long nowMs = clock.millis();
        var signals = new Observations(1);
        for (int row = 0; row < rows.size(); row++) {
            if (rows.identity(row) == identity && (!call.cancels() || ends(call, rows.condition(row), nowMs))) {
                int signal = signals.add(
                        call.sensor(),
                        random.nextLong(1L << 53),
                        call.cancels() ? call.timeMs() : nowMs,
                        rows.latE7(row),
                        rows.lonE7(row));
                double sailedM =
                        Math.hypot(rows.eastMps(row), rows.northMps(row)) * Math.abs(nowMs - rows.time(row)) / 1000;
                signals.setIdentity(signal, call.identity());
                signals.kind[signal] = rows.kind(row).code();
                signals.errM[signal] = Math.round(LEAST_ERROR_M + (Double.isNaN(sailedM) ? 0 : sailedM));
                signals.condition[signal] = call.cancels()
                        ? Condition.with(Condition.NONE, NavStatus.DISTRESS_CANCELLED)
                        : Condition.with(Condition.NONE, call.emergency());
                ObservationRules.enforce(signals, signal);
            }
        }
        return signals;
    }

    private static boolean ends(UnplacedCall cancellation, char condition, long nowMs) {
        return Condition.emergency(condition) != Emergency.NONE && nowMs - cancellation.timeMs() <= CANCELS_FOR_MS;
    }

    private UnplacedCall callOf(JsonNode entry) {
        String label = text(entry, "emergency");
        Emergency emergency = Stream.of(Emergency.values())
                .filter(one -> label.equals(one == Emergency.NONE ? CANCELLED : one.label()))
                .findAny()
                .orElseThrow(() -> new ApiException(400, "emergency must be as in an observation, or " + CANCELLED));
        JsonNode age = entry.path("age_ms");
        if (!age.isMissingNode() && (!age.isInt() || age.asInt() < 0)) {
            throw new ApiException(400, "age_ms must be a whole number of milliseconds, from 0");
        }
        return new UnplacedCall(
                text(entry, "sensor"), text(entry, "identity"), emergency, clock.millis() - age.asInt(0));
    }

    private static String text(JsonNode entry, String field) {
        if (!entry.path(field).isString()) {
            throw new ApiException(400, "each call needs " + field + ", as text");
        }
        String text = entry.path(field).asString();
        ObservationRules.checkText(field, text);
        return text;
    }
}
