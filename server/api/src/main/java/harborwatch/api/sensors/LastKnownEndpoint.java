package harborwatch.api.sensors;

import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Params;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.api.standards.TrackSource;
import harborwatch.model.Bbox;
import harborwatch.model.Degrees;
import harborwatch.model.Identity;
import harborwatch.model.Name;
import harborwatch.model.Names;
import harborwatch.model.TrackRows;
import harborwatch.services.HeavyReads;
import harborwatch.services.sensors.LastKnown;
import io.vertx.ext.web.RoutingContext;
import java.util.ArrayList;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/last-known}: the late positions in a box, but for craft that have a fresher track in or near it. */
public record LastKnownEndpoint(LastKnown lastKnown, TrackSource tracks, Names names) implements Endpoints {
    private static final double NEAR_DEG = 0.5;

    private record Found(Map<String, LastKnown.Position> positions, OptionalLong droppedUntil) {}

    private record Shown(
            String identity,
            @Nullable String name,
            long time,
            double lat,
            double lon,
            @Nullable Float speedMps,
            @Nullable Float courseDeg) {}

    @Override
    public void addTo(Routes routes) {
        routes.getRegistered("/v1/last-known", Access.READ_IN_AREA, request -> {
            Bbox box = Params.bbox(request);
            Replies.after(
                    request, Replies.IN_TURN, () -> new Found(lastKnown.in(box), lastKnown.droppedUntil()), known -> {
                        if (known.positions.isEmpty()) {
                            reply(request, known);
                        } else {
                            Replies.when(
                                    request,
                                    tracks.tracks(
                                                    box.widenedBy(NEAR_DEG)
                                                            .within(Routes.caller(request)
                                                                    .area()),
                                                    true)
                                            .thenAcceptAsync(
                                                    live -> dropTracked(known.positions, live.rows()), HeavyReads.POOL),
                                    _ -> reply(request, known));
                        }
                    });
        });
    }

    private static void dropTracked(Map<String, LastKnown.Position> known, TrackRows rows) {
        for (int row = 0; row < rows.size(); row++) {
            String identity = Identity.text(rows.identity(row), rows.identityText(row));
            long timeMs = rows.time(row);
            if (identity != null) {
                known.computeIfPresent(identity, (_, position) -> position.time() > timeMs ? position : null);
            }
        }
    }

    private void reply(RoutingContext request, Found known) {
        var shown = new ArrayList<Shown>();
        known.positions.forEach((identity, at) -> {
            Name name = names.find(Identity.keyOf(identity));
            shown.add(new Shown(
                    identity,
                    name == null ? null : name.name(),
                    at.time(),
                    Degrees.fromE7(at.latE7()),
                    Degrees.fromE7(at.lonE7()),
                    at.speedMps(),
                    at.courseDeg()));
        });
        Replies.json(
                request,
                known.droppedUntil.isEmpty()
                        ? Map.of("positions", shown)
                        : Map.of("positions", shown, "more", true, "dropped_until", known.droppedUntil.getAsLong()));
    }
}
