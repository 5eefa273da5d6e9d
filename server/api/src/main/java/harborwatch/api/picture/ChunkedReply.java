package harborwatch.api.picture;

import harborwatch.api.http.Client;
import io.netty.buffer.Unpooled;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.internal.buffer.BufferInternal;
import io.vertx.ext.web.RoutingContext;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * A long reply that is written a slice at a time, on its event loop. The headers go out with the first slice, so until
 * then it can still fail with a status.
 */
final class ChunkedReply {
    private static final int SLICE_BYTES = 256 << 10;
    private static final int USUAL_GZIP_RATIO = 5;
    // The reply is one gzip member (RFC 1952), because many clients stop at the end of the first.
    private static final byte[] GZIP_HEADER = HexFormat.of().parseHex("1f8b08000000000000ff");
    private static final byte[] EMPTY_LAST_BLOCK = {3, 0};

    private final HttpServerResponse response;
    private final Client client;
    private final Context eventLoop;
    private final String contentType;
    private final @Nullable Compressor compressor;
    private final CRC32 checksum = new CRC32();
    private long plainBytes;

    private ChunkedReply(RoutingContext request, String contentType, @Nullable Compressor compressor) {
        response = request.response();
        client = Client.of(request);
        eventLoop = request.vertx().getOrCreateContext();
        this.contentType = contentType;
        this.compressor = compressor;
    }

    static ChunkedReply plain(RoutingContext request, String contentType) {
        return new ChunkedReply(request, contentType, null);
    }

    /** Compressed if the client accepts gzip. */
    static ChunkedReply negotiated(RoutingContext request, String contentType, Compressor compressor) {
        request.response().headers().add(HttpHeaders.VARY, "Accept-Encoding");
        boolean gzip = request.parsedHeaders().acceptEncoding().stream()
                .anyMatch(coding -> coding.value().equalsIgnoreCase("gzip") && coding.weight() > 0);
        return new ChunkedReply(request, contentType, gzip ? compressor : null);
    }

    /** How much to write at once. It bounds the copy that waits for a slow client. */
    int sliceBytes() {
        return compressor == null ? SLICE_BYTES : SLICE_BYTES * USUAL_GZIP_RATIO;
    }

    /** Whether {@link #write} would hand so much to the connection, which counts it, before it returns. */
    boolean takesAtOnce(long bytes) {
        return compressor == null && bytes <= SLICE_BYTES;
    }

    /** From any thread: these pieces are going to be written. */
    void prepare(List<byte[]> pieces) {
        if (compressor != null) {
            compressor.prepare(pieces);
        }
    }

    /** Completes when the slice has left this node's memory. Wait for that before the next call. */
    Future<Void> write(List<byte[]> slice) {
        if (compressor == null) {
            return send(slice);
        }
        for (byte[] piece : slice) {
            checksum.update(piece);
            plainBytes += piece.length;
        }
        return Future.fromCompletionStage(compressor.deflate(slice), eventLoop)
                .onFailure(_ -> response.reset())
                .compose(this::send);
    }

    /** Only after a slice. */
    void end() {
        Buffer last = Buffer.buffer();
        if (compressor != null) {
            last.appendBytes(EMPTY_LAST_BLOCK)
                    .appendIntLE((int) checksum.getValue())
                    .appendIntLE((int) plainBytes);
        }
        response.end(last);
    }

    private Future<Void> send(List<byte[]> pieces) {
        if (response.ended() || response.closed()) {
            return Future.failedFuture("the request has ended");
        }
        if (response.headWritten()) {
            return client.continueReply(pieces);
        }
        var out = new ArrayList<>(pieces);
        response.setChunked(true).putHeader(HttpHeaders.CONTENT_TYPE, contentType);
        // Asks a reverse proxy not to hold lines back.
        response.putHeader("X-Accel-Buffering", "no");
        if (compressor != null) {
            response.putHeader(HttpHeaders.CONTENT_ENCODING, "gzip");
            out.addFirst(GZIP_HEADER);
        }
        // Buffer's public factories would copy the pieces once more.
        return response.write(BufferInternal.buffer(Unpooled.wrappedBuffer(out.toArray(byte[][]::new))));
    }
}
