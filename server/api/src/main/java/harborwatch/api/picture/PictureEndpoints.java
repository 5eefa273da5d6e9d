package harborwatch.api.picture;

import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Outlet;
import harborwatch.api.http.Params;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.model.Bbox;
import harborwatch.model.UpdateFrame;
import harborwatch.picture.Picture;
import harborwatch.picture.port.Subscriber;
import harborwatch.picture.updates.Cursor;
import harborwatch.picture.updates.UpdateQuery;
import harborwatch.picture.view.Layer;
import harborwatch.picture.view.ViewQuery;
import harborwatch.services.ApiException;
import io.vertx.ext.web.RoutingContext;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** The update stream, views and the current tracks. */
public final class PictureEndpoints implements Endpoints {
    private final Picture picture;
    private final OpenViews openViews = new OpenViews();
    private final Compressor compressor = new Compressor();
    private final TrackReplies replies = new TrackReplies(compressor);

    public PictureEndpoints(Picture picture) {
        this.picture = picture;
        picture.deliverThrough(compressor);
    }

    /** For an endless reply in JSON Lines. */
    public static Subscriber linesTo(RoutingContext request, Outlet outlet) {
        return new HttpSubscriber(request, outlet, ChunkedReply.plain(request, "application/x-ndjson"));
    }

    @Override
    public void addTo(Routes routes) {
        routes.subscription("/v1/updates", Access.READ, this::updates);
        routes.subscription("/v1/view", Access.READ_IN_AREA, this::view);
        routes.get("/v1/tracks", Access.READ_IN_AREA, this::tracks);
    }

    private void updates(RoutingContext request, Outlet outlet) {
        String after = request.queryParams().get("after");
        var query = new UpdateQuery(
                isBinary(request),
                (int) Params.number(
                        request, "version", UpdateFrame.FIXED_ROWS, UpdateFrame.WITH_SOURCES, UpdateFrame.FIXED_ROWS),
                Params.flag(request, "lineage"),
                shards(request),
                after == null ? null : Cursor.parse(after.strip()));
        picture.subscribe(query, subscriber(request, outlet, query.binary()));
    }

    private void view(RoutingContext request, Outlet outlet) {
        Set<Layer> layers = EnumSet.of(Layer.LIVE);
        boolean plots = Params.flag(request, "plots");
        if (plots) {
            layers.add(Layer.PLOTS);
        }
        // A binary reader gets a kind of section only by asking for it, since it cannot skip one that it does not know.
        if (Params.flag(request, "unconfirmed") || (plots && !isBinary(request))) {
            layers.add(Layer.UNCONFIRMED);
        }
        var query = new ViewQuery(
                Params.bbox(request),
                layers,
                isBinary(request),
                !isBinary(request) || Params.flag(request, "overload"),
                Params.flag(request, "coarse"));
        if (query.coarse() && !query.binary()) {
            throw new ApiException(400, "coarse needs format=binary");
        }
        openViews.add(query.box(), Params.flag(request, "if_room"), Params.flag(request, "if_near"));
        request.addEndHandler(_ -> openViews.remove(query.box()));
        picture.subscribe(query, subscriber(request, outlet, query.binary()));
    }

    /**
     * Compression makes JSON about six times smaller, so a reader on a slow link should ask for it. It is off unless asked
     * for: many libraries accept gzip unasked, and some then hold a quiet stream's lines back. The binary forms would shrink
     * by only a third (journal/update-stream.md).
     */
    private HttpSubscriber subscriber(RoutingContext request, Outlet outlet, boolean binary) {
        String type = binary ? "application/octet-stream" : "application/x-ndjson";
        ChunkedReply reply = Params.flag(request, "compress") && !binary
                ? ChunkedReply.negotiated(request, type, compressor)
                : ChunkedReply.plain(request, type);
        return new HttpSubscriber(request, outlet, reply);
    }

    private void tracks(RoutingContext request) {
        Bbox box = Params.bbox(request);
        boolean partial = Params.flag(request, "partial");
        Replies.whileWanted(
                request,
                Params.flag(request, "unconfirmed")
                        ? picture.tracksWithUnconfirmed(box, partial)
                        : picture.tracks(box, partial),
                tracks -> replies.geoJson(request, tracks));
    }

    private static boolean isBinary(RoutingContext request) {
        return switch (Objects.requireNonNullElse(request.queryParams().get("format"), "json")) {
            case "binary" -> true;
            case "json" -> false;
            default -> throw new ApiException(400, "format must be json or binary");
        };
    }

    private static SortedSet<Integer> shards(RoutingContext request) {
        var shards = new TreeSet<Integer>();
        for (String list : request.queryParams().getAll("shards")) {
            for (String shard : list.split(",", -1)) {
                if (!shard.strip().matches("\\d{1,9}")) {
                    throw new ApiException(400, "shards must be shard numbers between commas, as in 1,4");
                }
                shards.add(Integer.valueOf(shard.strip()));
            }
        }
        return shards;
    }
}
