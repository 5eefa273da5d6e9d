package harborwatch.api.picture;

import harborwatch.picture.port.PictureException;
import harborwatch.picture.port.Subscriber;
import io.netty.buffer.Unpooled;
import io.vertx.core.Context;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.internal.buffer.BufferInternal;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Carries a subscription from the picture's thread to its connection. The status goes out with the first bytes. */
final class HttpSubscriber implements Subscriber {
    private final RoutingContext request;
    private final Context eventLoop;
    private final String contentType;
    private final AtomicLong unsentBytes = new AtomicLong();
    private volatile boolean closed;

    HttpSubscriber(RoutingContext request, boolean binary) {
        this.request = request;
        eventLoop = request.vertx().getOrCreateContext();
        contentType = binary ? "application/octet-stream" : "application/x-ndjson";
        request.addEndHandler(_ -> closed = true);
    }

    @Override
    public void send(List<byte[]> pieces) {
        // Buffer's public factories copy, and the pieces are shared so as to avoid that.
        Buffer bytes = BufferInternal.buffer(Unpooled.wrappedBuffer(pieces.toArray(byte[][]::new)));
        int length = bytes.length();
        unsentBytes.addAndGet(length);
        eventLoop.runOnContext(_ -> {
            HttpServerResponse response = request.response();
            if (closed) {
                return;
            }
            if (!response.headWritten()) {
                response.setChunked(true).putHeader(HttpHeaders.CONTENT_TYPE, contentType);
                // Asks a reverse proxy not to hold lines back.
                response.putHeader("X-Accel-Buffering", "no");
            }
            response.write(bytes).onComplete(_ -> unsentBytes.addAndGet(-length), _ -> closed = true);
        });
    }

    @Override
    public long unsentBytes() {
        return unsentBytes.get();
    }

    @Override
    public boolean isClosed() {
        return closed;
    }

    @Override
    public void end(PictureException reason) {
        eventLoop.runOnContext(_ -> {
            if (!request.response().headWritten()) {
                request.fail(reason);
            } else if (!closed) {
                request.response().end();
            }
        });
    }
}
