package harborwatch.api.standards;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import harborwatch.api.access.Access;
import harborwatch.api.http.ApiException;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Params;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.model.Bbox;
import harborwatch.model.TrackRows;
import io.vertx.core.Handler;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The live picture as OGC API Features, part 1, for GDAL and QGIS. Pages go by track id, so no track is listed twice
 * or passed over while others come and go. They come from one snapshot while this node still has it.
 */
public final class OgcEndpoints implements Endpoints {
    static final String ROOT = "/v1/ogc";
    static final String COLLECTION = ROOT + "/collections/tracks";

    private static final int DEFAULT_LIMIT = 1_000;
    private static final int MAX_LIMIT = 10_000;
    /** About 250 MB. */
    private static final long MAX_SNAPSHOT_ROWS = 2_000_000;

    private final TrackSource picture;
    private final Cache<String, Selection> snapshots = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .expireAfterAccess(Duration.ofSeconds(30))
            .maximumWeight(MAX_SNAPSHOT_ROWS)
            .weigher((String _, Selection selection) -> 100 + selection.tracks().size())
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
        add(
                routes,
                COLLECTION + "/items",
                this::items,
                "bbox",
                "datetime",
                "unconfirmed",
                "limit",
                "after",
                "snapshot");
        add(routes, COLLECTION + "/items/:id", this::item);
    }

    /** The standard asks for status 400 on any parameter that the description does not list. */
    private static void add(Routes routes, String path, Handler<RoutingContext> handler, String... parameters) {
        List<String> known =
                Stream.concat(Stream.of(parameters), Stream.of("f")).toList();
        routes.getOrHead(path, Access.READ, request -> {
            request.queryParams().forEach((name, value) -> {
                if (!known.contains(name)) {
                    throw new ApiException(
                            400, name + " is not a parameter here; these are: " + String.join(", ", known));
                }
                if (name.equals("f") && !value.matches("(?i)(application/)?(geo\\+?)?json")) {
                    throw new ApiException(400, "f must be json");
                }
            });
            handler.handle(request);
        });
    }

    private void describe(RoutingContext request, boolean asList) {
        OgcDocuments documents = documents(request);
        Replies.when(
                request,
                picture.tracks(Bbox.WORLD, true).thenApplyAsync(tracks -> documents.collection(tracks.rows())),
                collection -> Replies.json(request, asList ? documents.collections(collection) : collection));
    }

    private void items(RoutingContext request) {
        FeatureQuery query = FeatureQuery.of(request);
        int limit = (int) Math.min(MAX_LIMIT, Params.number(request, "limit", 1, Long.MAX_VALUE, DEFAULT_LIMIT));
        String after = request.queryParams().get("after");
        long afterId = after == null ? Long.MIN_VALUE : trackId(after, 400);
        String named = String.valueOf(request.queryParams().get("snapshot"));
        Selection kept = snapshots.getIfPresent(named);
        boolean reuse = kept != null && kept.query().equals(query);
        String snapshot = reuse ? named : UUID.randomUUID().toString();
        CompletableFuture<Selection> selected = reuse
                ? CompletableFuture.completedFuture(kept)
                : picture.tracks(query.box(), false).thenApplyAsync(tracks -> Selection.of(query, tracks));
        OgcDocuments documents = documents(request);
        Map<String, String> parameters = new TreeMap<>();
        request.queryParams().forEach(parameters::putIfAbsent);
        Replies.when(
                request,
                selected.thenApplyAsync(selection -> {
                    int from = selection.indexAfter(afterId);
                    int to = Math.min(selection.size(), from + limit);
                    if (to < selection.size()) {
                        snapshots.put(snapshot, selection);
                    }
                    return documents.page(selection, from, to, parameters, snapshot);
                }),
                page -> Replies.bytes(request, OgcDocuments.GEOJSON, page));
    }

    private void item(RoutingContext request) {
        long id = trackId(request.pathParam("id"), 404);
        OgcDocuments documents = documents(request);
        Replies.when(request, picture.tracks(Bbox.WORLD, false), tracks -> {
            int row = IntStream.range(0, tracks.size())
                    .filter(candidate -> tracks.rows().id(candidate) == id)
                    .findFirst()
                    .orElseThrow(() -> new ApiException(404, "the picture has no track " + TrackRows.idText(id)));
            Replies.bytes(request, OgcDocuments.GEOJSON, documents.item(TrackProperties.of(tracks, row)));
        });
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
        return new OgcDocuments(
                (secure ? "https://" : "http://") + request.request().authority());
    }
}
