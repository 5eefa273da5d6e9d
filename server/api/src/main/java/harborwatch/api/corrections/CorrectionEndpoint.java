package harborwatch.api.corrections;

import harborwatch.api.alerts.NoteEndpoints;
import harborwatch.api.http.Access;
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
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.TypedIdentity;
import harborwatch.picture.Picture;
import harborwatch.picture.view.Fate;
import harborwatch.picture.view.TrackList;
import harborwatch.services.ApiException;
import harborwatch.services.access.Grant;
import harborwatch.stream.gateway.Outcome;
import io.vertx.ext.web.RoutingContext;
import java.security.SecureRandom;
import java.util.Map;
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
    private static final int CHECKS = 15;
    private static final long CHECK_EVERY_MS = 200;
    private static final long BEQUEST_MS = 2_000;
    private static final int MOST_NAME_POINTS = 48;

    private final Picture picture;
    private final NoteEndpoints notes;
    private final Function<Observations, CompletableFuture<Outcome>> save;
    private final SecureRandom random = new SecureRandom();

    public CorrectionEndpoint(
            Picture picture, Function<Observations, CompletableFuture<Outcome>> save, NoteEndpoints notes) {
        this.notes = notes;
        this.picture = picture;
        this.save = save;
    }

    @Override
    public void addTo(Routes routes) {
        routes.post("/v1/corrections", Access.CORRECT, this::correct);
    }

    private void correct(RoutingContext request) {
        JsonNode body = Params.order(request, "action", "track", "into", "identity");
        Action action = Stream.of(Action.values())
                .filter(one -> one.label().equals(body.path("action").asString("")))
                .findAny()
                .orElseThrow(
                        () -> new ApiException(400, "action must be merge, end, undo, identify or reset_identity"));
        long id = trackId(body, "track");
        long intoId = action == Action.MERGE ? trackId(body, "into") : id;
        String identity = action == Action.IDENTIFY ? identity(body) : null;
        if (action == Action.MERGE && intoId == id) {
            throw new ApiException(400, "track and into must differ");
        }
        CompletableFuture<Map<String, Object>> done = action == Action.UNDO
                ? bequeath(id)
                        .thenCompose(_ -> findSuppressed(id))
                        .thenCompose(track ->
                                carryOut(new Correction(action, target(track), Target.NONE, null), track, request))
                : find(id).thenCompose(track -> find(intoId).thenCompose(into -> {
                    if (action == Action.MERGE && isSilentCasualty(into.rows())) {
                        throw new ApiException(
                                409, "nothing can be merged into a track in distress that has fallen silent");
                    }
                    Target survivor = action == Action.MERGE ? target(into) : Target.NONE;
                    return carryOut(new Correction(action, target(track), survivor, identity), track, request);
                }));
        Replies.when(request, done, reply -> Replies.json(request, reply));
    }

    /** A correction must work while the controller is away, so this is tried both after it and before its undoing. */
    private CompletableFuture<Void> bequeath(long id) {
        return triedFor(
                id,
                picture.fate(id)
                        .thenCompose(fate -> fate.suppressed().size() == 0
                                ? CompletableFuture.allOf()
                                : notes.bequeath(id, fate.suppressed().rows().id(0))));
    }

    private CompletableFuture<Void> tellNotes(Correction correction) {
        long id = correction.track().id();
        return switch (correction.action()) {
            case MERGE, END -> bequeath(id);
            case IDENTIFY, RESET_IDENTITY -> triedFor(id, notes.dropFormerIdentity(id));
            case UNDO -> CompletableFuture.allOf();
        };
    }

    private static CompletableFuture<Void> triedFor(long id, CompletableFuture<Void> change) {
        return change.orTimeout(BEQUEST_MS, TimeUnit.MILLISECONDS).exceptionally(failure -> {
            LOG.warn("notes-left-behind track={} cause=\"{}\"", TrackRows.idText(id), failure.toString());
            return null;
        });
    }

    /** It would have to move to the other track's reports, and take its alarm along. */
    private static boolean isSilentCasualty(TrackRows rows) {
        return Condition.emergency(rows.condition(0)) != Emergency.NONE
                && (rows.flags(0) & TrackRows.FLAG_COASTING) != 0;
    }

    private static Target target(TrackList track) {
        return new Target(track.rows().id(0), track.shards()[0]);
    }

    private CompletableFuture<Map<String, Object>> carryOut(
            Correction correction, TrackList track, RoutingContext request) {
        // Finding the tracks can take seconds.
        Routes.checkBeforeChange(request);
        Grant caller = Routes.caller(request);
        TrackRows rows = track.rows();
        boolean removes = correction.action() == Action.MERGE || correction.action() == Action.END;
        if (removes && Condition.emergency(rows.condition(0)) != Emergency.NONE) {
            throw new ApiException(409, "a track that signals distress cannot be ended, nor merged into another");
        }
        int[] name = caller.name().codePoints().limit(MOST_NAME_POINTS).toArray();
        Observations order = correction.toObservation(
                caller.id() + ":" + new String(name, 0, name.length),
                random.nextLong(1L << 53),
                track.logTime(),
                rows.latE7(0),
                rows.lonE7(0));
        return save.apply(order).thenCompose(outcome -> {
            if (!outcome.refusals().isEmpty()) {
                throw new ApiException(503, "the track's shard is behind; nothing was changed, so send this again");
            }
            LOG.info("track-corrected token={} order={}", caller.id(), order.identityText[0]);
            return awaitEffect(correction, CHECKS)
                    .thenCompose(_ -> tellNotes(correction))
                    .thenApply(_ -> Map.of("sensor", order.sensor[0], "seq", order.seq[0], "time", order.time[0]));
        });
    }

    private CompletableFuture<Boolean> awaitEffect(Correction correction, int checksLeft) {
        var later = CompletableFuture.delayedExecutor(CHECK_EVERY_MS, TimeUnit.MILLISECONDS);
        return picture.fate(correction.track().id())
                .thenComposeAsync(
                        fate -> {
                            if (shows(fate, correction)) {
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

    /** Throws if the track has gone some other way. */
    private static boolean shows(Fate fate, Correction correction) {
        TrackRows rows = fate.own().rows();
        boolean shows = switch (correction.action()) {
            case MERGE ->
                fate.last() == Status.MERGED
                        && fate.survivor() == correction.into().id();
            case END -> fate.last() == Status.ENDED;
            // One whose object is not being reported just ends.
            case UNDO ->
                rows.size() > 0 ? (rows.flags(0) & TrackRows.FLAG_SUPPRESSED) == 0 : fate.last() == Status.ENDED;
            case IDENTIFY -> rows.size() > 0 && isIdentified(rows, correction.identity());
            case RESET_IDENTITY -> rows.size() > 0 && !isCorrected(rows);
        };
        if (!shows && fate.last() != null) {
            String how =
                    fate.last() == Status.MERGED ? "was merged into " + TrackRows.idText(fate.survivor()) : "ended";
            throw new ApiException(409, "the correction was not carried out, since the track " + how + " meanwhile");
        }
        return shows;
    }

    private static boolean isIdentified(TrackRows rows, @Nullable String identity) {
        return isCorrected(rows) && rows.identity(0) == (identity == null ? Identity.NONE : Identity.keyOf(identity));
    }

    private static boolean isCorrected(TrackRows rows) {
        return (rows.flags(0) & TrackRows.FLAG_IDENTITY_CORRECTED) != 0;
    }

    private CompletableFuture<TrackList> find(long id) {
        return picture.fate(id).thenApply(fate -> {
            if (fate.isOnScreen()) {
                return fate.own();
            }
            throw notFound(fate, "no live or unconfirmed track has the id " + TrackRows.idText(id));
        });
    }

    private CompletableFuture<TrackList> findSuppressed(long id) {
        return picture.fate(id).thenApply(fate -> {
            if (fate.suppressed().size() > 0) {
                return fate.suppressed();
            }
            throw notFound(
                    fate,
                    "there is nothing to undo: no correction is keeping reports of " + TrackRows.idText(id)
                            + " off the screen");
        });
    }

    private static ApiException notFound(Fate fate, String message) {
        // A read that finds the track does not wait for the other shards.
        return fate.isOnScreen() || fate.own().missingShards().isEmpty()
                ? new ApiException(404, message)
                : new ApiException(503, "some shards do not answer; send this again, to any node");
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
        if (!value.isString()
                || value.asString().isBlank()
                || value.asString().length() > Correction.MAX_IDENTITY_LENGTH) {
            throw new ApiException(
                    400, "identity must be null, or text of up to " + Correction.MAX_IDENTITY_LENGTH + " characters");
        }
        ObservationRules.checkText("identity", value.asString());
        return TypedIdentity.read(value.asString())
                .orElseThrow(() -> new ApiException(400, "identity must be " + TypedIdentity.WANTED));
    }
}
