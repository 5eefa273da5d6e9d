package harborwatch.api.picture;

import harborwatch.api.http.ApiException;
import harborwatch.api.http.Client;
import harborwatch.api.http.Outlet;
import harborwatch.picture.port.PictureException;
import harborwatch.picture.port.Subscriber;
import io.vertx.core.Context;
import io.vertx.ext.web.RoutingContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Carries a subscription from the picture's thread to its connection. The status goes out with the first bytes.
 * Pieces stay shared with other subscribers until their turn comes, so only one slice at a time is copied.
 */
final class HttpSubscriber implements Subscriber {
    /** What the connection counts for a piece besides its bytes. */
    private static final long PIECE_BYTES = 32;

    private final RoutingContext request;
    private final Outlet outlet;
    private final Context eventLoop;
    private final Client client;
    private final ChunkedReply reply;
    private final AtomicLong unsentBytes = new AtomicLong();
    private volatile boolean closed;
    // The rest belongs to the event loop.
    private final Deque<byte[]> waiting = new ArrayDeque<>();
    private int writingBytes;
    private boolean isEnding;

    HttpSubscriber(RoutingContext request, Outlet outlet, ChunkedReply reply) {
        this.request = request;
        this.outlet = outlet;
        this.reply = reply;
        client = Client.of(request);
        eventLoop = request.vertx().getOrCreateContext();
        request.addEndHandler(_ -> close());
    }

    @Override
    public void send(List<byte[]> pieces) {
        unsentBytes.addAndGet(bytesOf(pieces));
        reply.prepare(pieces);
        onEventLoop(() -> {
            if (!closed && !isEnding) {
                pieces.forEach(piece -> client.hold(piece, PIECE_BYTES + piece.length));
                outlet.pass(() -> {
                    if (!closed && !isEnding) {
                        waiting.addAll(pieces);
                        writeNext();
                    }
                });
            }
        });
    }

    @Override
    public void onKept(long bytes) {
        onEventLoop(() -> {
            if (closed) {
                return;
            }
            client.release(this);
            try {
                if (request.response().headWritten()) {
                    client.hold(this, bytes);
                } else {
                    client.reserve(this, bytes);
                }
            } catch (ApiException noRoom) {
                request.fail(noRoom);
                close();
            }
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
        onEventLoop(() -> {
            isEnding = true;
            if (writingBytes > 0 || request.response().headWritten()) {
                writeNext();
            } else {
                request.fail(reason);
            }
        });
    }

    /** A node that is stopping can end its event loops amid the picture's round. */
    private void onEventLoop(Runnable task) {
        try {
            eventLoop.runOnContext(_ -> task.run());
        } catch (RejectedExecutionException stopped) {
            closed = true;
        }
    }

    private void writeNext() {
        if (writingBytes > 0 || closed) {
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
        writingBytes = Math.max(1, bytes);
        reply.write(slice).onComplete(_ -> eventLoop.runOnContext(_ -> onWritten(slice)), _ -> close());
    }

    private void onWritten(List<byte[]> slice) {
        writingBytes = 0;
        if (!closed) {
            unsentBytes.addAndGet(-bytesOf(slice));
            slice.forEach(client::release);
            writeNext();
        }
    }

    private static long bytesOf(List<byte[]> pieces) {
        long bytes = 0;
        for (byte[] piece : pieces) {
            bytes += piece.length;
        }
        return bytes;
    }

    private void close() {
        closed = true;
        waiting.clear();
    }
}
