package harborwatch.api.picture;

import harborwatch.api.http.Client;
import harborwatch.api.http.Outlet;
import harborwatch.picture.port.PictureException;
import harborwatch.picture.port.Subscriber;
import harborwatch.services.ApiException;
import io.netty.util.concurrent.AbstractEventExecutor;
import io.vertx.core.Future;
import io.vertx.core.internal.ContextInternal;
import io.vertx.ext.web.RoutingContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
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
    private final ContextInternal eventLoop;
    private final Client client;
    private final ChunkedReply reply;
    private final AtomicLong unsentBytes = new AtomicLong();
    private final AtomicInteger queued = new AtomicInteger();
    private volatile boolean closed;
    // The rest belongs to the event loop.
    private final Deque<byte[]> waiting = new ArrayDeque<>();
    private boolean isWriting;
    private boolean isEnding;

    HttpSubscriber(RoutingContext request, Outlet outlet, ChunkedReply reply) {
        this.request = request;
        this.outlet = outlet;
        this.reply = reply;
        client = Client.of(request);
        eventLoop = (ContextInternal) request.vertx().getOrCreateContext();
        request.addEndHandler(_ -> close());
    }

    @Override
    public void send(List<byte[]> pieces) {
        queue(pieces);
        flush();
    }

    @Override
    public void queue(List<byte[]> pieces) {
        unsentBytes.addAndGet(bytesOf(pieces));
        reply.prepare(pieces);
        queued.incrementAndGet();
        try {
            ((AbstractEventExecutor) eventLoop.nettyEventLoop())
                    .lazyExecute(() -> eventLoop.dispatch(pieces, this::take));
        } catch (RejectedExecutionException stopped) {
            closed = true;
        }
    }

    @Override
    public void flush() {
        if (queued.get() > 0) {
            onEventLoop(() -> {});
        }
    }

    @Override
    public void onKept(long bytes) {
        onEventLoop(() -> {
            if (closed) {
                return;
            }
            client.release(this);
            try {
                Client.keepFor(request, this, bytes);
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
            if (isWriting || request.response().headWritten()) {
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

    private void take(List<byte[]> pieces) {
        queued.decrementAndGet();
        if (closed || isEnding) {
            return;
        }
        if (!isWriting && reply.takesAtOnce(bytesOf(pieces)) && outlet.isOpen()) {
            write(pieces, List.of());
            return;
        }
        pieces.forEach(piece -> client.hold(piece, PIECE_BYTES + piece.length));
        outlet.pass(() -> {
            if (!closed && !isEnding) {
                waiting.addAll(pieces);
                writeNext();
            }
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
        write(slice, slice);
    }

    /** {@code held} are the pieces that the connection has been counting. */
    private void write(List<byte[]> slice, List<byte[]> held) {
        isWriting = true;
        Future<Void> written = reply.write(slice);
        if (written.succeeded() && waiting.isEmpty()) {
            onWritten(slice, held);
        } else {
            written.onComplete(_ -> eventLoop.runOnContext(_ -> onWritten(slice, held)), _ -> close());
        }
    }

    private void onWritten(List<byte[]> slice, List<byte[]> held) {
        isWriting = false;
        if (!closed) {
            unsentBytes.addAndGet(-bytesOf(slice));
            held.forEach(client::release);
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
