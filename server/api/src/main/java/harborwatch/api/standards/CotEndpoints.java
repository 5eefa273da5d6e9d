package harborwatch.api.standards;

import com.google.common.base.Splitter;
import harborwatch.api.http.Access;
import harborwatch.api.http.Client;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Outlet;
import harborwatch.api.http.Params;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.model.Bbox;
import harborwatch.model.TrackRows;
import harborwatch.model.alert.Alert;
import harborwatch.picture.alerts.AlertList;
import harborwatch.picture.view.TrackList;
import harborwatch.services.ApiException;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.RoutingContext;
import java.time.InstantSource;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The picture as a Cursor-on-Target stream. A round begins only when the last is sent, so a slow client gets fewer. */
public final class CotEndpoints implements Endpoints {
    private static final int DEFAULT_INTERVAL_S = 5;
    private static final int MAX_INTERVAL_S = 10;
    private static final int SLICE_CHARS = 128 << 10;
    /** What {@link CotChanges} keeps of a track, for this round and the one before. */
    private static final long BYTES_PER_TRACK = 88;

    private final TrackSource picture;
    private final Supplier<CompletableFuture<AlertList>> emergencies;
    private final InstantSource clock;

    public CotEndpoints(TrackSource picture, Supplier<CompletableFuture<AlertList>> emergencies, InstantSource clock) {
        this.emergencies = emergencies;
        this.picture = picture;
        this.clock = clock;
    }

    @Override
    public void addTo(Routes routes) {
        routes.subscription(
                "/v1/cot", Access.READ_IN_AREA, (request, outlet) -> new Subscription(request, outlet).beginRound());
    }

    private final class Subscription {
        private final RoutingContext request;
        private final Outlet outlet;
        private final Bbox box;
        private final long intervalMs;
        private final CotChanges changes;
        private int toldTracks;

        Subscription(RoutingContext request, Outlet outlet) {
            this.request = request;
            this.outlet = outlet;
            box = Params.bbox(request);
            changes = new CotChanges(casualtiesIn(request));
            intervalMs = 1000 * Params.number(request, "interval_s", 1, MAX_INTERVAL_S, DEFAULT_INTERVAL_S);
        }

        void beginRound() {
            Replies.whileWanted(request, picture.tracks(box, true), tracks -> {
                Client client = Client.of(request);
                long kept = BYTES_PER_TRACK * Math.max(tracks.size(), toldTracks);
                toldTracks = tracks.size();
                client.release(changes);
                Client.keepFor(request, changes, kept);
                Client.keepFor(request, tracks, tracks.bytes());
                Replies.whileWanted(
                        request,
                        alarms(),
                        mayBeInDistress -> Replies.after(
                                request,
                                Replies.IN_TURN,
                                () -> changes.eventsFor(tracks, mayBeInDistress, clock.millis()),
                                events -> outlet.pass(() -> sendSlice(tracks, events))));
            });
        }

        /** If the alerts cannot all be read, no alarm is taken to be over. */
        private CompletableFuture<LongPredicate> alarms() {
            if (!changes.hasCasualties()) {
                return CompletableFuture.completedFuture(_ -> false);
            }
            return emergencies
                    .get()
                    .handle((found, failure) ->
                            (failure != null || !found.missingShards().isEmpty())
                                    ? _ -> true
                                    : found.alerts().stream().map(Alert::track).collect(Collectors.toSet())::contains);
        }

        private void sendSlice(TrackList tracks, Iterator<String> events) {
            Replies.after(request, Replies.IN_TURN, () -> sliceOf(events), slice -> {
                HttpServerResponse response = request.response();
                if (!response.headWritten()) {
                    response.setChunked(true).putHeader(HttpHeaders.CONTENT_TYPE, "text/plain; charset=utf-8");
                    response.putHeader("X-Accel-Buffering", "no");
                }
                response.write(slice).onSuccess(_ -> {
                    if (events.hasNext()) {
                        sendSlice(tracks, events);
                    } else {
                        Client.of(request).release(tracks);
                        awaitRound();
                    }
                });
            });
        }

        /** The timer must not keep what a client that has gone was told. */
        private void awaitRound() {
            var isDue = new CompletableFuture<Boolean>();
            Replies.whileWanted(
                    request, isDue.completeOnTimeout(true, intervalMs, TimeUnit.MILLISECONDS), _ -> beginRound());
        }
    }

    private static Set<Long> casualtiesIn(RoutingContext request) {
        List<String> ids = Splitter.on(',')
                .omitEmptyStrings()
                .splitToList(request.request().getParam("casualties", ""));
        if (!ids.stream().allMatch(id -> id.matches("[0-9a-f]{1,16}"))) {
            throw new ApiException(400, "casualties must be the ids of tracks, with commas between them");
        }
        return ids.stream().map(TrackRows::parseId).collect(Collectors.toSet());
    }

    private static Buffer sliceOf(Iterator<String> events) {
        var slice = new StringBuilder();
        while (events.hasNext() && slice.length() < SLICE_CHARS) {
            slice.append(events.next());
        }
        return Buffer.buffer(slice.toString());
    }
}
