package harborwatch.api.picture;

import harborwatch.api.http.Outlet;
import harborwatch.picture.port.PictureException;
import harborwatch.picture.port.Subscriber;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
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
    /** Linux would otherwise take megabytes for a client that does not read. What is in flight is not limited. */
    private static final long UNSENT_IN_KERNEL_BYTES = 64 << 10;

    private final RoutingContext request;
    private final Outlet outlet;
    private final Context eventLoop;
    private final UnreadBytes unread;
    private final ChunkedReply reply;
    private final AtomicLong unsentBytes = new AtomicLong();
    private volatile boolean closed;
    // The rest belongs to the event loop.
    private final Deque<byte[]> waiting = new ArrayDeque<>();
    private int writingBytes;
    private boolean isEnding;

    HttpSubscriber(RoutingContext request, Outlet outlet, ChunkedReply reply, UnreadBytes unread) {
        this.request = request;
        this.outlet = outlet;
        this.reply = reply;
        this.unread = unread;
        eventLoop = request.vertx().getOrCreateContext();
        connection().channel().config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, UNSENT_IN_KERNEL_BYTES);
        request.addEndHandler(_ -> close());
    }

    @Override
    public void send(List<byte[]> pieces) {
        unsentBytes.addAndGet(bytesOf(pieces));
        reply.prepare(pieces);
        eventLoop.runOnContext(_ -> outlet.pass(() -> {
            if (!closed && !isEnding) {
                waiting.addAll(pieces);
                unread.hold(this, pieces, writingBytes);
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
            if (writingBytes > 0 || request.response().headWritten()) {
                writeNext();
            } else {
                request.fail(reason);
            }
        });
    }

    /** From any thread: breaks the connection. */
    void cut() {
        closed = true;
        eventLoop.runOnContext(_ -> {
            close();
            // Each public way to close first waits for the client to read what was written, and so would the kernel.
            if (connection().channel().isOpen()) {
                connection().channel().config().setOption(ChannelOption.SO_LINGER, 0);
            }
            var _ = connection().close();
        });
    }

    private ChannelHandlerContext connection() {
        return ((ConnectionBase) request.request().connection()).channelHandlerContext();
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
        unread.hold(this, List.of(), bytes);
        reply.write(slice).onComplete(_ -> eventLoop.runOnContext(_ -> onWritten(slice)), _ -> close());
    }

    private void onWritten(List<byte[]> slice) {
        writingBytes = 0;
        if (!closed) {
            unsentBytes.addAndGet(-bytesOf(slice));
            unread.release(this, slice.size());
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
        unread.release(this, Integer.MAX_VALUE);
    }
}
