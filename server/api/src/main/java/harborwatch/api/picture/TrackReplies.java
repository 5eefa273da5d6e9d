package harborwatch.api.picture;

import static harborwatch.model.JsonBytes.literal;

import harborwatch.api.http.ApiException;
import harborwatch.api.http.Replies;
import harborwatch.model.JsonBytes;
import harborwatch.model.TrackRows;
import harborwatch.picture.view.TrackList;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** Sends lists of tracks. A long one goes a slice at a time, as the client takes it and as the node has time. */
public final class TrackReplies {
    /** About 200 MB of copies. */
    private static final int MAX_ROWS_IN_FLIGHT = 2_000_000;

    private static final int SLICE_BYTES = 256 << 10;
    private static final int DEGREE_DECIMALS = 7;
    private static final byte[] FEATURE = literal("{\"type\":\"Feature\",\"id\":");
    private static final byte[] GEOMETRY = literal(",\"geometry\":{\"type\":\"Point\",\"coordinates\":[");
    private static final byte[] PROPERTIES = literal("]},\"properties\":");

    private final Semaphore rowsInFlight = new Semaphore(MAX_ROWS_IN_FLIGHT);
    private final Compressor compressor;

    TrackReplies(Compressor compressor) {
        this.compressor = compressor;
    }

    void geoJson(RoutingContext request, TrackList tracks) {
        int rows = Math.min(tracks.size(), MAX_ROWS_IN_FLIGHT);
        if (request.response().closed()) {
            return;
        }
        if (!rowsInFlight.tryAcquire(rows)) {
            throw new ApiException(429, "this node is sending too many large pictures; use a bbox, or /v1/view");
        }
        request.addEndHandler(_ -> rowsInFlight.release(rows));
        var reply = ChunkedReply.negotiated(request, "application/geo+json", compressor);
        var out = new JsonBytes().put(literal("{\"type\":\"FeatureCollection\"," + about(tracks) + ",\"features\":["));
        sendFeatures(request, reply, tracks, 0, out);
    }

    static String about(TrackList tracks) {
        String missing = tracks.missingShards().isEmpty() ? "" : ",\"missing_shards\":" + tracks.missingShards();
        return "\"log_time\":" + tracks.logTime() + missing;
    }

    private static void sendFeatures(
            RoutingContext request, ChunkedReply reply, TrackList tracks, int from, JsonBytes out) {
        Replies.when(
                request,
                CompletableFuture.supplyAsync(() -> writeSlice(tracks, from, out), Replies.SPARE_TIME),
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
