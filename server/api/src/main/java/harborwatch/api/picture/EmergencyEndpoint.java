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
import harborwatch.picture.Picture;
import harborwatch.picture.view.TrackList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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
            @Nullable String identity,
            @Nullable String name) {}

    private record Reply(int count, List<Signal> emergencies, List<Integer> missingShards) {}

    private final Supplier<CompletableFuture<Reply>> latest;

    public EmergencyEndpoint(Picture picture) {
        latest = Suppliers.memoizeWithExpiration(
                () -> picture.emergencies().thenApply(EmergencyEndpoint::replyOf), SHARED_FOR_S, TimeUnit.SECONDS);
    }

    @Override
    public void addTo(Routes routes) {
        routes.get(
                "/v1/emergencies",
                Access.READ,
                request -> Replies.when(request, latest.get(), reply -> Replies.json(request, reply)));
    }

    private static Reply replyOf(TrackList tracks) {
        List<Signal> signals = IntStream.range(0, Math.min(tracks.size(), MAX_LISTED))
                .mapToObj(row -> signalOf(tracks.rows(), row, tracks.names()[row]))
                .toList();
        return new Reply(tracks.size(), signals, tracks.missingShards());
    }

    private static Signal signalOf(TrackRows rows, int row, @Nullable Name name) {
        return new Signal(
                TrackRows.idText(rows.id(row)),
                Condition.emergency(rows.condition(row)).label(),
                rows.time(row),
                Identity.text(rows.identity(row), rows.identityText(row)),
                name == null ? null : name.name() == null ? name.callsign() : name.name());
    }
}
