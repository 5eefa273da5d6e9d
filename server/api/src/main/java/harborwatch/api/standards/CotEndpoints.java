package harborwatch.api.standards;

import harborwatch.api.access.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Outlet;
import harborwatch.api.http.Params;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.model.Bbox;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.RoutingContext;
import java.time.InstantSource;
import java.util.Iterator;

/** The picture as a Cursor-on-Target stream. A round begins only when the last is sent, so a slow client gets fewer. */
public final class CotEndpoints implements Endpoints {
    private static final int DEFAULT_INTERVAL_S = 5;
    private static final int MAX_INTERVAL_S = 10;
    private static final int SLICE_CHARS = 128 << 10;

    private final TrackSource picture;
    private final InstantSource clock;

    public CotEndpoints(TrackSource picture, InstantSource clock) {
        this.picture = picture;
        this.clock = clock;
    }

    @Override
    public void addTo(Routes routes) {
        routes.subscription(
                "/v1/cot", Access.READ, (request, outlet) -> new Subscription(request, outlet).beginRound());
    }

    private final class Subscription {
        private final RoutingContext request;
        private final Outlet outlet;
        private final Bbox box;
        private final long intervalMs;
        private final CotChanges changes = new CotChanges();

        Subscription(RoutingContext request, Outlet outlet) {
            this.request = request;
            this.outlet = outlet;
            box = Params.bbox(request);
            intervalMs = 1000 * Params.number(request, "interval_s", 1, MAX_INTERVAL_S, DEFAULT_INTERVAL_S);
        }

        void beginRound() {
            Replies.when(
                    request,
                    picture.tracks(box, true).thenApplyAsync(tracks -> changes.eventsFor(tracks, clock.millis())),
                    events -> outlet.pass(() -> send(events)));
        }

        private void send(Iterator<String> events) {
            HttpServerResponse response = request.response();
            if (response.closed() || response.ended()) {
                return;
            }
            if (!response.headWritten()) {
                response.setChunked(true).putHeader(HttpHeaders.CONTENT_TYPE, "text/plain; charset=utf-8");
                response.putHeader("X-Accel-Buffering", "no");
            }
            var slice = new StringBuilder();
            while (events.hasNext() && slice.length() < SLICE_CHARS) {
                slice.append(events.next());
            }
            response.write(slice.toString()).onSuccess(_ -> {
                if (events.hasNext()) {
                    request.vertx().runOnContext(_ -> send(events));
                } else {
                    request.vertx().setTimer(intervalMs, _ -> beginRound());
                }
            });
        }
    }
}
