package harborwatch.api.picture;

import static harborwatch.model.JsonBytes.literal;

import harborwatch.api.http.Client;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.api.http.Turns;
import harborwatch.model.JsonBytes;
import harborwatch.model.TrackRows;
import harborwatch.picture.view.TrackList;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Sends lists of tracks. A long one goes a slice at a time, as the client takes it and as the node has time. */
public final class TrackReplies {
    private static final int SLICE_BYTES = 256 << 10;
    private static final long FEATURE_BYTES = 1 << 10;
    private static final int DEGREE_DECIMALS = 7;
    private static final byte[] FEATURE = literal("{\"type\":\"Feature\",\"id\":");
    private static final byte[] GEOMETRY = literal(",\"geometry\":{\"type\":\"Point\",\"coordinates\":[");
    private static final byte[] PROPERTIES = literal("]},\"properties\":");

    private final Compressor compressor;

    TrackReplies(Compressor compressor) {
        this.compressor = compressor;
    }

    void geoJson(RoutingContext request, TrackList tracks) {
        Routes.checkAgain(request);
        Client.of(request).reserve(tracks, tracks.bytes());
        Client.of(request).reserve(request, Math.min(tracks.size() * FEATURE_BYTES, 2L * SLICE_BYTES));
        var reply = ChunkedReply.negotiated(request, "application/geo+json", compressor);
        var out = new JsonBytes().put(literal("{\"type\":\"FeatureCollection\"," + about(tracks) + ",\"features\":["));
        sendFeatures(request, reply, tracks, 0, out);
    }

    /** Works on a read's tracks on {@code threads}, and counts their memory until then. */
    public static <T> void workOn(
            RoutingContext request,
            CompletableFuture<TrackList> read,
            Turns threads,
            Function<TrackList, T> work,
            Consumer<T> next) {
        Replies.whileWanted(request, read, tracks -> {
            Client.of(request).reserve(tracks, tracks.bytes());
            Replies.after(request, threads, () -> work.apply(tracks), result -> {
                Client.of(request).release(tracks);
                next.accept(result);
            });
        });
    }

    static String about(TrackList tracks) {
        String missing = tracks.missingShards().isEmpty() ? "" : ",\"missing_shards\":" + tracks.missingShards();
        return "\"log_time\":" + tracks.logTime() + missing;
    }

    private static void sendFeatures(
            RoutingContext request, ChunkedReply reply, TrackList tracks, int from, JsonBytes out) {
        Replies.after(
                request,
                Replies.IN_TURN,
                () -> writeSlice(tracks, from, out),
                next -> reply.write(List.of(out.take())).onSuccess(_ -> {
                    if (next == tracks.size()) {
                        reply.end();
                    } else {
                        sendFeatures(request, reply, tracks, next, out);
                    }
                }));
    }

    /** Returns the row to go on from. */
    private static int writeSlice(TrackList tracks, int from, JsonBytes out) {
        int row = from;
        while (row < tracks.size() && out.size() < SLICE_BYTES) {
            writeFeature(row == 0 ? out : out.put(','), tracks, row++);
        }
        if (row == tracks.size()) {
            out.put(']').put('}');
        }
        return row;
    }

    /** One track as a GeoJSON feature. */
    public static void writeFeature(JsonBytes out, TrackList tracks, int row) {
        TrackRows rows = tracks.rows();
        out.put(FEATURE).putId(rows.id(row)).put(GEOMETRY);
        out.putFixed(rows.lonE7(row), DEGREE_DECIMALS).put(',').putFixed(rows.latE7(row), DEGREE_DECIMALS);
        tracks.openObject(out.put(PROPERTIES), row);
        out.put('}').put('}');
    }
}
