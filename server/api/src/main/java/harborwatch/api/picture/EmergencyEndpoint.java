package harborwatch.api.picture;

import com.google.common.base.Suppliers;
import harborwatch.api.access.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.model.Condition;
import harborwatch.model.Identity;
import harborwatch.model.Name;
import harborwatch.model.TrackRows;
import harborwatch.picture.view.TrackList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * {@code GET /v1/emergencies}, which every console polls. All share one search of the picture, so the reply may be a little
 * old. It therefore names tracks, and leaves their versions and positions to reads that are never old. Each has
 * its time, by which a console knows a casualty that is heard again after a silence.
 */
public final class EmergencyEndpoint implements Endpoints {
    private static final long SHARED_FOR_S = 2;
    private static final int MAX_LISTED = 1_000;

    private record Signal(
            String track,
            String emergency,
            long time,
            long episode,
            @Nullable String identity,
            @Nullable String name) {}

    private record Unplaced(
            String emergency,
            long time,
            long episode,
            String identity,
            @Nullable String name) {}

    private record Reply(int count, List<Signal> emergencies, List<Unplaced> unplaced, List<Integer> missingShards) {}

    private final Supplier<CompletableFuture<TrackList>> latest;
    private final CallList calls;
    private final LongFunction<@Nullable Name> names;

    /** {@code inDistress} is {@link harborwatch.picture.Picture#emergencies}. */
    public EmergencyEndpoint(
            Supplier<CompletableFuture<TrackList>> inDistress, CallList calls, LongFunction<@Nullable Name> names) {
        latest = Suppliers.memoizeWithExpiration(inDistress::get, SHARED_FOR_S, TimeUnit.SECONDS);
        this.calls = calls;
        this.names = names;
    }

    @Override
    public void addTo(Routes routes) {
        routes.get(
                "/v1/emergencies",
                Access.READ,
                request -> Replies.when(request, latest.get(), tracks -> Replies.json(request, replyOf(tracks))));
    }

    private Reply replyOf(TrackList tracks) {
        List<Signal> signals = IntStream.range(0, Math.min(tracks.size(), MAX_LISTED))
                .mapToObj(row -> signalOf(tracks.rows(), row, tracks.names()[row]))
                .toList();
        List<Unplaced> unplaced = calls.open().stream()
                .filter(call ->
                        signals.stream().noneMatch(signal -> call.identity().equals(signal.identity())))
                .limit(MAX_LISTED)
                .map(call -> new Unplaced(
                        call.emergency().label(),
                        call.timeMs(),
                        calls.lastCancelledMs(call.identity()),
                        call.identity(),
                        titleOf(names.apply(Identity.keyOf(call.identity())))))
                .toList();
        return new Reply(tracks.size(), signals, unplaced, tracks.missingShards());
    }

    private static Signal signalOf(TrackRows rows, int row, @Nullable Name name) {
        return new Signal(
                TrackRows.idText(rows.id(row)),
                Condition.emergency(rows.condition(row)).label(),
                rows.time(row),
                rows.episode(row),
                Identity.text(rows.identity(row), rows.identityText(row)),
                titleOf(name));
    }

    private static @Nullable String titleOf(@Nullable Name name) {
        return name == null ? null : name.name() == null ? name.callsign() : name.name();
    }
}
