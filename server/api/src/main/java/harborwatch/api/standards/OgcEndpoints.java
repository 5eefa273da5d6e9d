package harborwatch.api.standards;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Params;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.api.picture.TrackReplies;
import harborwatch.model.TrackRows;
import harborwatch.picture.view.TrackList;
import harborwatch.services.ApiException;
import io.vertx.core.Handler;
import io.vertx.core.net.HostAndPort;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The live picture as OGC API Features, part 1, for GDAL and QGIS. Pages go by track id, so no track is listed twice
 * or passed over while others come and go. They come from one snapshot while this node still has it.
 */
public final class OgcEndpoints implements Endpoints {
    static final String ROOT = "/v1/ogc";
    static final String COLLECTION = ROOT + "/collections/tracks";

    private static final int DEFAULT_LIMIT = 1_000;
    private static final int MAX_LIMIT = 10_000;
    private static final long MAX_SNAPSHOT_BYTES = Runtime.getRuntime().maxMemory() / 24;

    private final TrackSource picture;
    private final Cache<String, Selection> snapshots = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .expireAfterAccess(Duration.ofSeconds(30))
            .maximumWeight(MAX_SNAPSHOT_BYTES >> 10)
            .weigher((String _, Selection selection) -> 10 + (int) (selection.bytes() >> 10))
            .build();

    public OgcEndpoints(TrackSource picture) {
        this.picture = picture;
    }

    @Override
    public void addTo(Routes routes) {
        add(routes, ROOT, request -> Replies.json(request, documents(request).landingPage()));
        add(routes, ROOT + "/conformance", request -> Replies.json(request, OgcDocuments.CONFORMANCE));
        add(routes, ROOT + "/collections", request -> describe(request, true));
        add(routes, COLLECTION, request -> describe(request, false));
        add(
                routes,
                COLLECTION + "/schema.xsd",
                request -> Replies.bytes(request, "application/xml", OgcDocuments.xmlSchema()));
        add(routes, COLLECTION + "/items", this::items);
        add(routes, COLLECTION + "/items/:id", this::item);
    }

    private static void add(Routes routes, String path, Handler<RoutingContext> handler) {
        routes.getOrHead(path, Access.READ_IN_AREA, request -> {
            if (!request.request().getParam("f", "json").matches("(?i)(application/)?(geo\\+?)?json")) {
                throw new ApiException(400, "f must be json");
            }
            handler.handle(request);
        });
    }

    private void describe(RoutingContext request, boolean asList) {
        OgcDocuments documents = documents(request);
        fromTracks(
                request,
                picture.tracks(Routes.caller(request).area(), true),
                tracks -> documents.collection(tracks.rows()),
                collection -> Replies.json(request, asList ? documents.collections(collection) : collection));
    }

    private void items(RoutingContext request) {
        FeatureQuery query = FeatureQuery.of(request);
        int limit = (int) Math.min(MAX_LIMIT, Params.number(request, "limit", 1, Long.MAX_VALUE, DEFAULT_LIMIT));
        String after = request.queryParams().get("after");
        long afterId = after == null ? Long.MIN_VALUE : trackId(after, 400);
        String named = String.valueOf(request.queryParams().get("snapshot"));
        Selection found = snapshots.getIfPresent(named);
        Selection kept = found != null && found.query().equals(query) ? found : null;
        String snapshot = kept != null ? named : UUID.randomUUID().toString();
        OgcDocuments documents = documents(request);
        Map<String, String> parameters = new TreeMap<>();
        request.queryParams().forEach(parameters::putIfAbsent);
        fromTracks(
                request,
                kept != null ? CompletableFuture.completedFuture(kept.tracks()) : picture.tracks(query.box(), false),
                tracks -> {
                    Selection selection = kept != null ? kept : Selection.of(query, tracks);
                    int from = selection.indexAfter(afterId);
                    int to = Math.min(selection.size(), from + limit);
                    if (to < selection.size()) {
                        snapshots.put(snapshot, selection);
                    }
                    return documents.page(selection, from, to, parameters, snapshot);
                },
                page -> Replies.bytes(request, OgcDocuments.GEOJSON, page));
    }

    private void item(RoutingContext request) {
        long id = trackId(request.pathParam("id"), 404);
        OgcDocuments documents = documents(request);
        fromTracks(
                request,
                picture.tracks(Routes.caller(request).area(), false),
                tracks -> {
                    int row = IntStream.range(0, tracks.size())
                            .filter(candidate -> tracks.rows().id(candidate) == id)
                            .findFirst()
                            .orElseThrow(
                                    () -> new ApiException(404, "the picture has no track " + TrackRows.idText(id)));
                    return documents.item(TrackProperties.of(tracks, row));
                },
                item -> Replies.bytes(request, OgcDocuments.GEOJSON, item));
    }

    private static <T> void fromTracks(
            RoutingContext request, CompletableFuture<TrackList> read, Function<TrackList, T> work, Consumer<T> next) {
        TrackReplies.workOn(request, read, Replies.IN_TURN, work, next);
    }

    private static long trackId(String text, int statusIfNone) {
        if (!text.matches("\\p{XDigit}{1,16}")) {
            throw new ApiException(statusIfNone, "a track's id is up to 16 hex digits");
        }
        return TrackRows.parseId(text);
    }

    /** Links must be absolute, and lead back the way that the client came. */
    private static OgcDocuments documents(RoutingContext request) {
        boolean secure =
                request.request().isSSL() || "https".equals(request.request().getHeader("X-Forwarded-Proto"));
        // Each proxy adds its own after the first.
        String forwarded = Objects.toString(request.request().getHeader("X-Forwarded-Host"), "")
                .replaceFirst(",.*", "")
                .strip();
        HostAndPort host = forwarded.isEmpty() ? null : HostAndPort.parseAuthority(forwarded, -1);
        return new OgcDocuments((secure ? "https://" : "http://")
                + (host == null ? request.request().authority() : host));
    }
}
