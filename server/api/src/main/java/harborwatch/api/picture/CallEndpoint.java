package harborwatch.api.picture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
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
import harborwatch.model.Degrees;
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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Takes distress calls that have no position. One whose identity has a track becomes an observation there. Any other goes
 * on the {@link CallList}, and its sender offers it again until the craft has a track. Each observation says when its
 * call or cancellation was made, so the tracker alone decides which came last.
 */
public final class CallEndpoint implements Endpoints {
    private static final int MOST_CALLS = 50;
    private static final int POSTS_AT_ONCE = 16;
    private static final String CANCELLED = "cancelled";

    /** So rough that the tracker takes the signal from it, and not the position. */
    private static final float LEAST_ERROR_M = 200;

    /** A sender whose clock is this far behind the age that it states has a wrong clock. A call must not lapse for that. */
    private static final long LONGEST_TRANSIT_MS = 300_000;

    /** A cancellation that has not ended an alarm is most likely older than that, but it may have missed the track. */
    private static final long CANCELS_AGAIN_MS = 30_000;

    private static final long CLOCKS_DIFFER_MS = 1_000;
    private static final int MOST_DELIVERIES = 10_000;

    /** Tracks that are closer than this, besides their errors, may be doubles of one craft. */
    private static final double ONE_CRAFT_M = 600;

    /** A cancellation at one track. */
    private record Delivery(long track, boolean isInDistress, long saidMs) {}

    /**
     * @param mayLackItsTrack if none was found, and a shard did not answer
     * @param isAmbiguous if it is a cancellation that either of two craft may have sent
     */
    private record Placing(
            Observations signals, List<Delivery> deliveries, boolean mayLackItsTrack, boolean isAmbiguous) {}

    /** When each was saved. A sender offers a cancellation again and again, and a track needs it once. */
    private final Cache<Delivery, Long> delivered =
            CacheBuilder.newBuilder().maximumSize(MOST_DELIVERIES).build();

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
        long nowMs = clock.millis();
        List<UnplacedCall> calls = IntStream.range(0, entries.size())
                .mapToObj(i -> callOf(entries.get(i), isCancelledBelow(entries, i) ? nowMs - 1 : nowMs))
                .toList();
        Runnable release = posts.acquire(request);
        request.addEndHandler(_ -> release.run());
        TrackReplies.workOn(
                request,
                picture.tracks(Bbox.WORLD, true),
                Replies.IN_TURN,
                tracks -> calls.stream().map(call -> atItsTracks(call, tracks)).toList(),
                placings -> take(request, calls, placings));
    }

    private void take(RoutingContext request, List<UnplacedCall> calls, List<Placing> placings) {
        Routes.checkAgain(request);
        Grant caller = Routes.caller(request);
        var outcomes = new ArrayList<String>();
        var signals = new Observations();
        var deliveries = new ArrayList<Delivery>();
        var listed = new ArrayList<UnplacedCall>();
        var placed = new HashSet<String>();
        var undelivered = new ArrayList<UnplacedCall>();
        for (int i = 0; i < calls.size(); i++) {
            UnplacedCall call = calls.get(i);
            Placing placing = placings.get(i);
            if (!caller.mayWriteAs(call.sensor())) {
                outcomes.add("forbidden");
            } else if (isMuted.test(call.sensor())) {
                outcomes.add("muted");
            } else if (list.isOver(call)) {
                outcomes.add("over");
            } else if (placing.isAmbiguous) {
                outcomes.add("ambiguous");
            } else {
                if (call.cancels() && placing.mayLackItsTrack) {
                    undelivered.add(call);
                }
                signals.addAll(placing.signals);
                deliveries.addAll(placing.deliveries);
                boolean isPlaced = placing.signals.size() > 0 && !call.cancels();
                var _ = isPlaced ? placed.add(call.identity()) : listed.add(call);
                outcomes.add(call.cancels() ? "over" : isPlaced ? "placed" : "listed");
            }
        }
        CompletableFuture<Set<UnplacedCall>> unlisted = saveAll(signals).thenCompose(_ -> {
            deliveries.forEach(delivery -> delivered.put(delivery, clock.millis()));
            return list.update(caller.id(), listed, placed);
        });
        Replies.when(
                request,
                unlisted.thenApply(refused -> {
                    if (!undelivered.isEmpty()) {
                        throw new ApiException(
                                503, "a shard that may have a cancelled alarm is down; send these again");
                    }
                    return withFull(outcomes, calls, refused);
                }),
                answers -> Replies.json(request, Map.of("outcomes", answers)));
    }

    private static List<String> withFull(List<String> outcomes, List<UnplacedCall> calls, Set<UnplacedCall> unlisted) {
        if (!calls.isEmpty() && unlisted.containsAll(calls)) {
            throw new ApiException(
                    429, "a token may have " + CallList.MOST_OF_A_TOKEN + " calls without a position at once");
        }
        return IntStream.range(0, calls.size())
                .mapToObj(i -> unlisted.contains(calls.get(i)) ? "full" : outcomes.get(i))
                .toList();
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

    /** At each, since an identity may be shared. A track with no alarm gets a cancellation too, as the call may yet come. */
    private Placing atItsTracks(UnplacedCall call, TrackList tracks) {
        TrackRows rows = tracks.rows();
        long identity = Identity.keyOf(call.identity());
        long nowMs = clock.millis();
        // A track that a supervisor has ended or merged counts only if no other shows the craft.
        int[] shown = IntStream.range(0, rows.size())
                .filter(row -> rows.answersTo(row, identity) && rows.isOnScreen(row))
                .toArray();
        boolean isShown = shown.length > 0;
        boolean isAmbiguous = call.cancels()
                && IntStream.of(shown)
                        .anyMatch(one -> IntStream.of(shown).anyMatch(other -> areTwoCraft(rows, one, other)));
        boolean mayLackItsTrack = !tracks.missingShards().isEmpty() && !isShown;
        var placing = new Placing(new Observations(1), new ArrayList<>(), mayLackItsTrack, isAmbiguous);
        for (int row = 0; row < rows.size(); row++) {
            if (rows.answersTo(row, identity) && rows.isOnScreen(row) == isShown) {
                var delivery = new Delivery(
                        rows.id(row), Condition.emergency(rows.condition(row)) != Emergency.NONE, call.timeMs());
                if (!call.cancels()) {
                    addSignal(call, rows, row, nowMs, placing.signals);
                } else if (isDue(delivery, nowMs)) {
                    addSignal(call, rows, row, nowMs, placing.signals);
                    placing.deliveries.add(delivery);
                }
            }
        }
        return placing;
    }

    /** A track that only a call has started may be a wrong place of the ship that sends its identity. */
    private static boolean areTwoCraft(TrackRows rows, int one, int other) {
        boolean isCorrected = ((rows.flags(one) | rows.flags(other)) & TrackRows.FLAG_IDENTITY_CORRECTED) != 0;
        if (!isCorrected && (rows.isOnlyCalled(one) || rows.isOnlyCalled(other))) {
            return false;
        }
        double sailedM = Math.max(sailedM(rows, one, rows.time(other)), sailedM(rows, other, rows.time(one)));
        return Degrees.metresBetween(rows.latE7(one), rows.lonE7(one), rows.latE7(other), rows.lonE7(other))
                > ONE_CRAFT_M + rows.errM(one) + rows.errM(other) + sailedM;
    }

    private static double sailedM(TrackRows rows, int row, long atMs) {
        double metres = Math.hypot(rows.eastMps(row), rows.northMps(row)) * Math.abs(atMs - rows.time(row)) / 1000;
        return Double.isNaN(metres) ? 0 : metres;
    }

    private boolean isDue(Delivery delivery, long nowMs) {
        Long savedMs = delivered.getIfPresent(delivery);
        return savedMs == null || (delivery.isInDistress && nowMs - savedMs >= CANCELS_AGAIN_MS);
    }

    private void addSignal(UnplacedCall call, TrackRows rows, int row, long nowMs, Observations signals) {
        int signal = signals.add(call.sensor(), random.nextLong(1L << 53), nowMs, rows.latE7(row), rows.lonE7(row));
        signals.setIdentity(signal, call.identity());
        signals.kind[signal] = rows.kind(row).code();
        signals.errM[signal] = Math.round(LEAST_ERROR_M + sailedM(rows, row, nowMs));
        signals.condition[signal] = call.cancels()
                ? Condition.with(Condition.NONE, NavStatus.DISTRESS_CANCELLED)
                : Condition.with(Condition.NONE, call.emergency());
        signals.setSignalTime(signal, call.timeMs());
        ObservationRules.enforce(signals, signal);
    }

    /** Entries that state no time count in the order of the list. */
    private static boolean isCancelledBelow(JsonNode entries, int index) {
        return entries.valueStream()
                .skip(index + 1L)
                .anyMatch(later ->
                        later.path("identity").equals(entries.get(index).path("identity"))
                                && CANCELLED.equals(later.path("emergency").stringValue(null)));
    }

    private UnplacedCall callOf(JsonNode entry, long arrivalMs) {
        String label = text(entry, "emergency");
        Emergency emergency = Stream.of(Emergency.values())
                .filter(one -> label.equals(one == Emergency.NONE ? CANCELLED : one.label()))
                .findAny()
                .orElseThrow(() -> new ApiException(400, "emergency must be as in an observation, or " + CANCELLED));
        JsonNode age = entry.path("age_ms");
        if (!age.isMissingNode() && (!age.isInt() || age.asInt() < 0)) {
            throw new ApiException(400, "age_ms must be a whole number of milliseconds, from 0");
        }
        JsonNode time = entry.path("time");
        if (!time.isMissingNode() && (!time.isIntegralNumber() || !time.canConvertToLong() || time.asLong() < 0)) {
            throw new ApiException(400, "time must be a whole number of milliseconds since 1970");
        }
        long byAgeMs = arrivalMs - age.asInt(0);
        long statedMs = time.isMissingNode() ? byAgeMs : time.asLong();
        // A fast clock would date a cancellation after calls that follow it.
        statedMs = statedMs > byAgeMs + CLOCKS_DIFFER_MS ? byAgeMs : Math.min(statedMs, clock.millis());
        boolean hasWrongClock =
                !age.isMissingNode() && emergency != Emergency.NONE && byAgeMs - statedMs > LONGEST_TRANSIT_MS;
        return new UnplacedCall(
                text(entry, "sensor"), text(entry, "identity"), emergency, hasWrongClock ? byAgeMs : statedMs);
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
