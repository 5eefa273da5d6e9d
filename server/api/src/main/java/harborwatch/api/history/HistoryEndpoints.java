package harborwatch.api.history;

import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Params;
import harborwatch.api.http.Permits;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.control.registry.Registry;
import harborwatch.history.History;
import harborwatch.model.Bbox;
import harborwatch.model.SearchText;
import harborwatch.model.SearchText.Match;
import harborwatch.model.TrackRows;
import harborwatch.model.TypedIdentity;
import harborwatch.picture.Picture;
import harborwatch.services.ApiException;
import harborwatch.services.incidents.Closures;
import harborwatch.services.incidents.HistoryJson;
import harborwatch.services.names.NameDirectory;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** One track's trail, and playback of an area. */
public final class HistoryEndpoints implements Endpoints {
    private static final int TRAILS_AT_ONCE = 256;
    /** Each can take some tens of megabytes until its client has read it. */
    private static final int PLAYBACKS_AT_ONCE = 4;

    private static final long LAST_TIME = 999_999_999_999_999L;
    private static final int MAX_IDENTITIES = 100;

    private final History history;
    private final Picture picture;
    private final NameDirectory names;
    private final Registry registry;
    private final HistoryJson json;
    private final Permits trails = new Permits(TRAILS_AT_ONCE);
    private final Permits playbacks = new Permits(PLAYBACKS_AT_ONCE);

    public HistoryEndpoints(History history, Picture picture, NameDirectory names, Registry registry) {
        this.registry = registry;
        this.picture = picture;
        this.names = names;
        this.history = history;
        json = new HistoryJson(Optional.of(names));
    }

    @Override
    public void addTo(Routes routes) {
        routes.get("/v1/tracks/:id", Access.HISTORY, this::trail);
        routes.get("/v1/history", Access.HISTORY, this::playback);
        // The console writes an export from what it has loaded, and says so here, for the node's log alone.
        routes.post("/v1/exports", Access.HISTORY, request -> Replies.json(request, Map.of()));
    }

    private void trail(RoutingContext request) {
        String id = request.pathParam("id");
        var unknown = new ApiException(
                404,
                "no such track: it was never live, or its history is no longer kept, or a release before 0.5.0 did not store its last updates");
        if (!id.matches("\\p{XDigit}{1,16}")) {
            throw unknown;
        }
        long track = TrackRows.parseId(id);
        OptionalLong from = Params.time(request, "from");
        OptionalLong to = Params.time(request, "to");
        checkOrder(from.orElse(0), to.orElse(Long.MAX_VALUE));
        Replies.bounded(
                request,
                trails,
                "application/json",
                () -> history.currentTrail(track, from, to, () -> versionInPicture(track))
                        .thenApply(trail -> json.trail(trail.orElseThrow(() -> unknown))));
    }

    private CompletableFuture<OptionalLong> versionInPicture(long track) {
        return picture.fate(track)
                .thenApply(fate -> fate.own().size() == 0
                        ? OptionalLong.empty()
                        : OptionalLong.of(fate.own().rows().version(0)));
    }

    private void playback(RoutingContext request) {
        Bbox box = Params.bbox(request);
        List<String> identities = identities(request);
        long from = end(request, "from", identities, 0);
        long to = end(request, "to", identities, LAST_TIME);
        long stepMs = Params.number(request, "step_ms", 1, Duration.ofDays(1).toMillis(), 1_000);
        checkOrder(from, to);
        Replies.bounded(
                request,
                playbacks,
                "application/json",
                () -> history.playback(box, identities, from, to, stepMs)
                        .thenCompose(playback -> Replies.inSpareTime(
                                () -> json.playback(Closures.markedIn(playback, box, registry), from, to, stepMs))));
    }

    /** Those that were given, and those that have a given name or callsign. */
    private List<String> identities(RoutingContext request) {
        var identities = new ArrayList<String>();
        for (String identity : request.queryParams().getAll("identity")) {
            identities.addAll(new SearchText(identity).asIdentities());
        }
        String name = request.queryParams().get("name");
        if (name != null && !identities.isEmpty()) {
            throw new ApiException(400, "give either identity or name");
        }
        if (name != null) {
            identities.addAll(names.identities(new SearchText(name), Match.WHOLE, MAX_IDENTITIES + 1));
            if (identities.isEmpty()) {
                throw new ApiException(404, "no object is known by that name or callsign");
            }
        }
        if (identities.size() > MAX_IDENTITIES) {
            throw new ApiException(400, "that is too many identities for one request");
        }
        return identities.stream()
                .flatMap(one -> TypedIdentity.spellings(one).stream())
                .distinct()
                .toList();
    }

    /** One object's past may be asked for whole. */
    private static long end(RoutingContext request, String name, List<String> identities, long otherwise) {
        OptionalLong time = Params.time(request, name);
        if (time.isEmpty() && identities.isEmpty()) {
            throw new ApiException(400, name + " is missing");
        }
        return time.orElse(otherwise);
    }

    private static void checkOrder(long from, long to) {
        if (from > to) {
            throw new ApiException(400, "from is after to");
        }
    }
}
