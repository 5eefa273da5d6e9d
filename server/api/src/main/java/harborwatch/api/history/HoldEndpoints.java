package harborwatch.api.history;

import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Params;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.history.archive.Extent;
import harborwatch.history.gaps.Period;
import harborwatch.model.Bbox;
import harborwatch.services.ApiException;
import harborwatch.services.holds.Holds;
import io.vertx.ext.web.RoutingContext;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** Lists, places and releases {@link Holds}. */
public record HoldEndpoints(Holds holds, boolean hasArchive, InstantSource clock) implements Endpoints {
    private static final Logger LOG = LoggerFactory.getLogger(HoldEndpoints.class);
    private static final int MOST_BODY_BYTES = 4 << 10;
    private static final long LAST_TIME = 999_999_999_999_999L;

    @Override
    public void addTo(Routes routes) {
        routes.get("/v1/holds", Access.READ, this::list);
        routes.put("/v1/holds/:id", Access.CORRECT, MOST_BODY_BYTES, this::place);
        routes.delete("/v1/holds/:id", Access.CORRECT, this::release);
    }

    private void list(RoutingContext request) {
        Replies.when(request, holds.all(), all -> Replies.json(request, Map.of("holds", all)));
    }

    private void place(RoutingContext request) {
        JsonNode body = Params.order(request, "bbox", "from", "to", "note");
        Bbox box = Bbox.parse(
                body.path("bbox").valueStream().map(JsonNode::toString).collect(Collectors.joining(",")));
        var period = new Period(body.path("from").longValue(-1), body.path("to").longValue(-1));
        if (period.from() < 0 || period.from() > period.to() || period.to() > LAST_TIME) {
            throw new ApiException(400, "from and to must be milliseconds since 1970, and from must not be after to");
        }
        String note = body.path("note").stringValue(null);
        if (body.hasNonNull("note") && (note == null || !note.matches("[^\\p{Cc}\\p{Cs}]{0,200}"))) {
            throw new ApiException(400, "note must be one line of up to 200 characters");
        }
        String id = idIn(request);
        if (!hasArchive) {
            throw new ApiException(409, "this cluster has no archive, so nothing can be held; export the incident now");
        }
        if (!holds.hasRoomFor(id)) {
            throw new ApiException(409, "there are " + Holds.MOST + " holds already");
        }
        listAfter(
                request,
                "placed",
                holds.place(new Holds.Hold(
                        id,
                        new Extent(box, period),
                        note,
                        Routes.caller(request).name(),
                        clock.millis())));
    }

    private void release(RoutingContext request) {
        String id = idIn(request);
        Replies.when(request, holds.registry().sync(), _ -> {
            Routes.checkBeforeChange(request);
            listAfter(request, "released", holds.release(id, clock.millis()));
        });
    }

    private void listAfter(RoutingContext request, String auditEvent, CompletableFuture<Void> done) {
        Replies.when(request, done, _ -> {
            LOG.info(
                    "hold-{} token={} id={}", auditEvent, Routes.caller(request).id(), idIn(request));
            list(request);
        });
    }

    private static String idIn(RoutingContext request) {
        String id = request.pathParam("id");
        if (!id.matches("\\w[\\w.-]{0,63}")) {
            throw new ApiException(400, "a hold's id has up to 64 letters, digits, dots and hyphens");
        }
        return id;
    }
}
