package harborwatch.api.zones;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import harborwatch.alerts.patrol.DryRun;
import harborwatch.alerts.rules.Globe;
import harborwatch.alerts.rules.Order.Zone;
import harborwatch.alerts.rules.Rulebook;
import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Params;
import harborwatch.api.http.Permits;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.history.Chunk;
import harborwatch.history.History;
import harborwatch.history.Playback;
import harborwatch.history.Point;
import harborwatch.history.gaps.Period;
import harborwatch.model.Identity;
import harborwatch.model.Names;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackedObservations;
import harborwatch.model.alert.Cause;
import harborwatch.services.ApiException;
import harborwatch.services.Json;
import harborwatch.services.zones.OrderJson;
import harborwatch.services.zones.UnknownKeys;
import io.vertx.ext.web.RoutingContext;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Says how many alerts a zone would have raised, by the stored trails. Those are thinner than updates, so it is an estimate. */
public final class PreviewEndpoint implements Endpoints {
    private static final long HOUR_MS = 3_600_000;
    private static final int MOST_HOURS = 6;
    /** For the way in, and for the other of a pair. */
    private static final double AROUND_M = 3_000;

    /** Trails keep no errors. */
    private static final float ERROR_M = 10;
    /** A trail with a longer gap has been out of the area, or silent. */
    private static final long GAP_MS = 75_000;

    /** There is no count for a rule that trails cannot tell. */
    private record Count(String on, @Nullable Integer alerts) {}

    private record Reply(
            long from,
            long to,
            List<Period> gaps,
            List<Count> rules,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> unknownKeys) {}

    private record Draft(Zone zone, Set<String> unknownKeys) {
        static Draft of(JsonNode feature) {
            return new Draft(OrderJson.zone("preview", feature), UnknownKeys.in(feature));
        }
    }

    private final History history;
    private final Names names;
    private final InstantSource clock;
    private final Permits previews = new Permits(2);

    public PreviewEndpoint(History history, Names names, InstantSource clock) {
        this.history = history;
        this.names = names;
        this.clock = clock;
    }

    @Override
    public void addTo(Routes routes) {
        routes.post("/v1/zones/preview", Access.HISTORY, ZoneEndpoints.MOST_BODY_BYTES, this::preview);
    }

    private void preview(RoutingContext request) {
        long to = Params.time(request, "to").orElse(clock.millis());
        long from = Params.time(request, "from").orElse(Math.max(0, to - HOUR_MS));
        if (from > to || to - from > MOST_HOURS * HOUR_MS) {
            throw new ApiException(400, "from must be at most " + MOST_HOURS + " hours before to");
        }
        Replies.after(
                request,
                Replies.IN_TURN,
                () -> Draft.of(Params.jsonBody(request)),
                draft -> Replies.bounded(
                        request,
                        previews,
                        "application/json",
                        () -> history.playback(draft.zone.shape().box(AROUND_M), List.of(), from, to, 5_000)
                                .thenCompose(past ->
                                        Replies.inSpareTime(() -> Json.MAPPER.writeValueAsBytes(judge(draft, past))))));
    }

    private Reply judge(Draft draft, Playback past) {
        Zone zone = draft.zone;
        var bySecond = new TreeMap<Long, TrackRows>();
        past.tracks()
                .forEach(trail ->
                        add(trail, zone, timeMs -> bySecond.computeIfAbsent(timeMs / 1_000, _ -> new TrackRows(1))));
        Multiset<Long> raised = HashMultiset.create();
        var run = new DryRun(new Rulebook(List.of(zone), names), (rule, _, _) -> raised.add(rule.key()));
        var none = new TrackedObservations();
        bySecond.forEach((second, rows) -> run.step(rows, none, List.of(), 1_000 * second));
        List<Count> counts = zone.rules().stream()
                .map(rule -> new Count(
                        rule.on().label(),
                        rule.on() == Cause.DARK || rule.on() == Cause.SPOOF ? null : raised.count(rule.key())))
                .toList();
        return new Reply(
                past.coveredFrom(),
                past.coveredTo(),
                past.gaps().stream()
                        .filter(gap -> gap.to() >= past.coveredFrom() && gap.from() <= past.coveredTo())
                        .toList(),
                counts,
                draft.unknownKeys);
    }

    private static void add(Chunk trail, Zone zone, LongFunction<TrackRows> stepAt) {
        List<Point> points = trail.points();
        for (int i = 0; i < points.size(); i++) {
            Point point = points.get(i);
            add(trail, point, Status.LIVE, stepAt.apply(point.time()));
            if (i == points.size() - 1) {
                add(
                        trail,
                        point,
                        trail.last().status(0) == Status.MERGED ? Status.MERGED : Status.ENDED,
                        stepAt.apply(point.time() + 1_000));
            } else if (points.get(i + 1).time() - point.time() > GAP_MS
                    && zone.shape().depthM(Globe.atE7(10 * point.latE6(), 10 * point.lonE6())) < -AROUND_M / 2) {
                // It may come back on the other side, and has then not passed through.
                add(trail, point, Status.ENDED, stepAt.apply(point.time() + 1_000));
            }
        }
    }

    private static void add(Chunk trail, Point point, Status status, TrackRows rows) {
        int row = rows.add(trail.id());
        rows.setHead(row, 1, status, trail.last().kind(0), 0);
        rows.setPosition(
                row,
                point.time(),
                10 * point.latE6(),
                10 * point.lonE6(),
                ERROR_M,
                point.altM() == Point.NO_ALTITUDE ? Float.NaN : point.altM());
        rows.setVelocity(row, point.eastDmps() / 10f, point.northDmps() / 10f);
        if (point.identity() != null) {
            rows.setIdentity(row, Identity.keyOf(point.identity()), point.identity());
        }
        if (status == Status.MERGED) {
            rows.setMergedInto(row, trail.last().mergedInto(0));
        }
    }
}
