package harborwatch.api.zones;

import com.google.common.base.Stopwatch;
import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Params;
import harborwatch.api.http.Permits;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.history.History;
import harborwatch.history.Playback;
import harborwatch.history.gaps.Period;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Name;
import harborwatch.model.TrackRows;
import harborwatch.services.ApiException;
import harborwatch.services.Json;
import harborwatch.services.names.NameDirectory;
import harborwatch.services.zones.OrderJson;
import harborwatch.services.zones.Passages;
import harborwatch.services.zones.Passages.Passage;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** {@code POST /v1/passages}: who was in a shape, or crossed it, in a span. */
public final class PassageEndpoint implements Endpoints {
    /** Well within a client's patience. */
    private static final Duration TIME_PER_REPLY = Duration.ofSeconds(4);

    private static final int TRACKS_PER_REPLY = 20_000;

    private record Row(
            String track,
            @Nullable String kind,
            @Nullable String identity,
            @Nullable String name,
            long first,
            long last,
            double lat,
            double lon,
            double leastSpeedMps) {}

    private record Reply(long from, long to, @Nullable Long next, List<Period> gaps, List<Row> passages) {}

    private final History history;
    private final NameDirectory names;
    private final Permits searches = new Permits(2);

    public PassageEndpoint(History history, NameDirectory names) {
        this.history = history;
        this.names = names;
    }

    @Override
    public void addTo(Routes routes) {
        routes.post("/v1/passages", Access.HISTORY, ZoneEndpoints.MOST_BODY_BYTES, this::search);
    }

    private void search(RoutingContext request) {
        var span = new Period(
                Params.time(request, "from").orElse(Long.MAX_VALUE),
                Params.time(request, "to").orElse(-1));
        if (span.from() > span.to()) {
            throw new ApiException(400, "give from and to; from must not be after to");
        }
        double over = speed(request, "over_mps", -1);
        double under = speed(request, "under_mps", Double.POSITIVE_INFINITY);
        Replies.after(
                request,
                Replies.IN_TURN,
                () -> new Passages(
                        OrderJson.zone("passages", Params.jsonBody(request)).shape(), over, under),
                wanted -> Replies.bounded(
                        request,
                        searches,
                        "application/json",
                        () -> CompletableFuture.supplyAsync(
                                () -> Json.MAPPER.writeValueAsBytes(find(wanted, span)), Thread::startVirtualThread)));
    }

    private Reply find(Passages wanted, Period span) {
        var found = new HashMap<Long, Passage>();
        var gaps = new ArrayList<Period>();
        var watch = Stopwatch.createStarted();
        long next = span.from();
        do {
            Playback past = history.playback(wanted.surroundings(), List.of(), next, span.to(), 1_000)
                    .join();
            wanted.in(past).forEach(passage -> found.merge(passage.track(), passage, Passage::and));
            gaps.addAll(past.gaps());
            next = past.coveredTo() + 1;
        } while (next <= span.to()
                && found.size() < TRACKS_PER_REPLY
                && watch.elapsed().compareTo(TIME_PER_REPLY) < 0);
        var covered = new Period(span.from(), next - 1);
        return new Reply(
                covered.from(),
                covered.to(),
                next <= span.to() ? next : null,
                Period.union(gaps.stream().filter(covered::overlaps)),
                found.values().stream()
                        .map(this::rowOf)
                        .sorted(Comparator.comparingLong(Row::first).thenComparing(Row::track))
                        .toList());
    }

    private Row rowOf(Passage passage) {
        String identity = passage.identity();
        Name name = identity == null
                ? null
                : names.findAt(Identity.keyOf(identity), passage.first().time());
        return new Row(
                TrackRows.idText(passage.track()),
                passage.kind() == Kind.UNKNOWN ? null : passage.kind().label(),
                identity,
                name == null ? null : name.name(),
                passage.first().time(),
                passage.lastMs(),
                passage.first().latE6() / 1e6,
                passage.first().lonE6() / 1e6,
                Math.round(passage.leastMps() * 10) / 10.0);
    }

    private static double speed(RoutingContext request, String name, double ifAbsent) {
        String text = request.queryParams().get(name);
        if (text != null && !text.matches("\\d{1,4}(\\.\\d{1,20})?")) {
            throw new ApiException(400, name + " must be a speed in metres a second, as in 1.5");
        }
        return text == null ? ifAbsent : Double.parseDouble(text);
    }
}
