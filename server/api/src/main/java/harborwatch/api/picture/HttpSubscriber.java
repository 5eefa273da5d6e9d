package harborwatch.api.picture;

import harborwatch.api.http.Outlet;
import harborwatch.picture.port.PictureException;
import harborwatch.picture.port.Subscriber;
import io.vertx.core.Context;
import io.vertx.core.net.impl.ConnectionBase;
import io.vertx.ext.web.RoutingContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Carries a subscription from the picture's thread to its connection. The status goes out with the first bytes.
 * Pieces stay shared with other subscribers until their turn comes, so only one slice at a time is copied.
 */
final class HttpSubscriber implements Subscriber {
    private final RoutingContext request;
    private final Outlet outlet;
    private final Context eventLoop;
    private final Backlog backlog;
    private final ChunkedReply reply;
    private final AtomicLong unsentBytes = new AtomicLong();
    private volatile boolean closed;
    // The rest belongs to the event loop.
    private final Deque<byte[]> waiting = new ArrayDeque<>();
    private boolean isWriting;
    private boolean isEnding;

    HttpSubscriber(RoutingContext request, Outlet outlet, ChunkedReply reply, Backlog backlog) {
        this.request = request;
        this.outlet = outlet;
        this.reply = reply;
        this.backlog = backlog;
        eventLoop = request.vertx().getOrCreateContext();
        request.addEndHandler(_ -> close());
    }

    @Override
    public void send(List<byte[]> pieces) {
        long bytes = pieces.stream().mapToLong(piece -> piece.length).sum();
        long unsent = unsentBytes.addAndGet(bytes);
        eventLoop.runOnContext(_ -> outlet.pass(() -> {
            if (!closed && !isEnding) {
                waiting.addAll(pieces);
                backlog.hold(this, unsent);
                writeNext();
            }
        }));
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
            isEnding = true;
            if (isWriting || request.response().headWritten()) {
                writeNext();
            } else {
                request.fail(reason);
            }
        });
    }

    /** From any thread: breaks the connection. */
    void cut() {
        eventLoop.runOnContext(_ -> {
            close();
            // Each public way to close first waits for the client to read what was written.
            var _ = ((ConnectionBase) request.request().connection())
                    .channelHandlerContext()
                    .close();
        });
    }

    private void writeNext() {
        if (isWriting || closed) {
            return;
        }
        if (waiting.isEmpty()) {
            if (isEnding) {
                reply.end();
            }
            return;
        }
        var slice = new ArrayList<byte[]>();
        int bytes = 0;
        while (bytes < reply.sliceBytes() && !waiting.isEmpty()) {
            slice.add(waiting.remove());
            bytes += slice.getLast().length;
        }
        int written = bytes;
        isWriting = true;
        reply.write(slice).onComplete(_ -> eventLoop.runOnContext(_ -> onWritten(written)), _ -> close());
    }

    private void onWritten(int bytes) {
        isWriting = false;
        if (!closed) {
            backlog.progress(this, unsentBytes.addAndGet(-bytes));
            writeNext();
        }
    }

    private void close() {
        closed = true;
        waiting.clear();
        backlog.progress(this, 0);
    }
}
