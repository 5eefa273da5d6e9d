package harborwatch.api.picture;

import harborwatch.api.access.Access;
import harborwatch.api.access.Grant;
import harborwatch.api.http.ApiException;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Params;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.model.Condition;
import harborwatch.model.Correction;
import harborwatch.model.Correction.Action;
import harborwatch.model.Correction.Target;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.ObservationRules;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import harborwatch.picture.Picture;
import harborwatch.picture.view.TrackList;
import harborwatch.stream.gateway.Outcome;
import io.vertx.ext.web.RoutingContext;
import java.security.SecureRandom;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** Takes a supervisor's {@link Correction}, and answers once the picture shows it. */
public final class CorrectionEndpoint implements Endpoints {
    private static final Logger LOG = LoggerFactory.getLogger(CorrectionEndpoint.class);
    /** An identity or a name may read the same as a track's id. */
    private static final int MATCHES = 8;

    private static final int CHECKS = 15;
    private static final long CHECK_EVERY_MS = 200;
    private static final int MOST_NAME_POINTS = 48;

    private final Picture picture;
    private final Function<Observations, CompletableFuture<Outcome>> save;
    private final SecureRandom random = new SecureRandom();

    private record Found(TrackList list, int row) {
        Target target() {
            return new Target(list.rows().id(row), list.shards()[row]);
        }
    }

    public CorrectionEndpoint(Picture picture, Function<Observations, CompletableFuture<Outcome>> save) {
        this.picture = picture;
        this.save = save;
    }

    @Override
    public void addTo(Routes routes) {
        routes.post("/v1/corrections", Access.CORRECT, this::correct);
    }

    private void correct(RoutingContext request) {
        JsonNode body = Params.jsonBody(request);
        Action action = Stream.of(Action.values())
                .filter(one -> one.label().equals(body.path("action").asString("")))
                .findAny()
                .orElseThrow(() -> new ApiException(400, "action must be merge, end or identify"));
        long id = trackId(body, "track");
        long intoId = action == Action.MERGE ? trackId(body, "into") : id;
        String identity = action == Action.IDENTIFY ? identity(body) : null;
        if (action == Action.MERGE && intoId == id) {
            throw new ApiException(400, "track and into must differ");
        }
        Grant caller = Routes.caller(request);
        CompletableFuture<Map<String, Object>> done = find(id).thenCompose(track -> find(intoId)
                .thenCompose(into -> {
                    Target survivor = action == Action.MERGE ? into.target() : Target.NONE;
                    return carryOut(new Correction(action, track.target(), survivor, identity), track, caller);
                }));
        Replies.when(request, done, reply -> Replies.json(request, reply));
    }

    private CompletableFuture<Map<String, Object>> carryOut(Correction correction, Found track, Grant caller) {
        TrackRows rows = track.list.rows();
        if (correction.action() != Action.IDENTIFY
                && Condition.emergency(rows.condition(track.row)) != Emergency.NONE) {
            throw new ApiException(409, "a track that signals distress cannot be ended, nor merged into another");
        }
        int[] name = caller.name().codePoints().limit(MOST_NAME_POINTS).toArray();
        Observations order = correction.toObservation(
                caller.id() + ":" + new String(name, 0, name.length),
                random.nextLong(1L << 53),
                track.list.logTime(),
                rows.latE7(track.row),
                rows.lonE7(track.row));
        return save.apply(order).thenCompose(outcome -> {
            if (!outcome.refusals().isEmpty()) {
                throw new ApiException(503, "the track's shard is behind; nothing was changed, so send this again");
            }
            LOG.info("track-corrected token={} order={}", caller.id(), order.identityText[0]);
            return awaitEffect(correction, CHECKS)
                    .thenApply(_ -> Map.of("sensor", order.sensor[0], "seq", order.seq[0], "time", order.time[0]));
        });
    }

    private CompletableFuture<Boolean> awaitEffect(Correction correction, int checksLeft) {
        var later = CompletableFuture.delayedExecutor(CHECK_EVERY_MS, TimeUnit.MILLISECONDS);
        return search(correction.track().id())
                .thenComposeAsync(
                        list -> {
                            if (shows(list, correction)) {
                                return CompletableFuture.completedFuture(true);
                            }
                            if (checksLeft == 0) {
                                throw new ApiException(
                                        503,
                                        "the correction is saved, but the picture does not show it; look at the track, and send it again");
                            }
                            return awaitEffect(correction, checksLeft - 1);
                        },
                        later);
    }

    private static boolean shows(TrackList list, Correction correction) {
        int row = rowOf(list, correction.track().id());
        if (correction.action() != Action.IDENTIFY) {
            return row < 0 && list.missingShards().isEmpty();
        }
        long wanted = correction.identity() == null
                ? Identity.NONE
                : Identity.keyOf(Objects.requireNonNull(correction.identity()));
        return row >= 0
                && (list.rows().flags(row) & TrackRows.FLAG_IDENTITY_CORRECTED) != 0
                && list.rows().identity(row) == wanted;
    }

    private CompletableFuture<Found> find(long id) {
        return search(id).thenApply(list -> {
            int row = rowOf(list, id);
            if (row >= 0) {
                return new Found(list, row);
            }
            throw list.missingShards().isEmpty()
                    ? new ApiException(404, "no live or unconfirmed track has the id " + TrackRows.idText(id))
                    : new ApiException(503, "some shards do not answer; send this again, to any node");
        });
    }

    private CompletableFuture<TrackList> search(long id) {
        return picture.search(TrackRows.idText(id), MATCHES);
    }

    private static int rowOf(TrackList list, long id) {
        int row = list.size() - 1;
        while (row >= 0 && list.rows().id(row) != id) {
            row--;
        }
        return row;
    }

    private static long trackId(JsonNode body, String field) {
        JsonNode value = body.path(field);
        if (!value.isString() || !value.asString().matches("\\p{XDigit}{1,16}")) {
            throw new ApiException(400, field + " must be a track's id, as text");
        }
        return TrackRows.parseId(value.asString());
    }

    private static @Nullable String identity(JsonNode body) {
        JsonNode value = body.path("identity");
        if (value.isNull()) {
            return null;
        }
        if (!value.isString() || value.asString().length() > Correction.MAX_IDENTITY_LENGTH) {
            throw new ApiException(
                    400, "identity must be null, or text of up to " + Correction.MAX_IDENTITY_LENGTH + " characters");
        }
        ObservationRules.checkText("identity", value.asString());
        return value.asString();
    }
}
