package harborwatch.api.http;

import harborwatch.services.ApiException;
import harborwatch.services.access.Tokens;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.AttributeKey;
import io.netty.util.ReferenceCountUtil;
import io.vertx.core.Future;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;
import io.vertx.ext.web.RoutingContext;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One connection, with its claim on the {@link ClientMemory}. It sits in the connection's pipeline, so it counts every head
 * and every write, whatever the endpoint. An endpoint adds what it keeps for the reply. For the connection's event loop.
 */
public final class Client extends ChannelDuplexHandler {
    private static final AttributeKey<Client> KEY = AttributeKey.valueOf(Client.class, "client");
    /** Linux would otherwise take megabytes for a client that does not read. What is in flight is not limited. */
    private static final long UNSENT_IN_KERNEL_BYTES = 64 << 10;

    /** In one read. Thousands fit in it, and answering them all would hold up the event loop. */
    private static final int MOST_HEADS_WITHOUT_TOKEN = 64;

    // What the objects around the bytes take.
    private static final long MESSAGE_BYTES = 512;
    private static final long HEADER_BYTES = 128;

    private final ChannelHandlerContext connection;
    private final ClientMemory.Claim claim;
    /** What each request takes that has no whole reply yet, the oldest first. A client may send many ahead. */
    private final LongArrayFIFOQueue unanswered = new LongArrayFIFOQueue();

    private String token = ClientMemory.NO_TOKEN;
    private byte[] lastSecret = {};
    private String lastHash = Tokens.hash("");
    private boolean isReading;
    private boolean hasBodyBegun;
    private @Nullable Consumer<ByteBuf> bodyReader;
    private int headsWithoutToken;
    private int unfinishedWrites;
    /** Most writes go straight into the socket, and hold nothing. So the newest is counted only if it outlasts its flush. */
    private @Nullable ChannelPromise uncountedWrite;

    private long uncountedBytes;
    private volatile boolean isIdle = true;

    Client(HttpConnection http, ClientMemory memory) {
        connection = contextOf(http);
        claim = memory.open(token, this::cut);
        connection.channel().config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, UNSENT_IN_KERNEL_BYTES);
        connection.channel().attr(KEY).set(this);
        var _ = connection.channel().closeFuture().addListener(_ -> claim.close());
    }

    public static Client of(RoutingContext request) {
        return contextOf(request.request().connection()).channel().attr(KEY).get();
    }

    static ChannelHandlerContext contextOf(HttpConnection http) {
        return ((ConnectionBase) http).channelHandlerContext();
    }

    /** As {@link #hold}, but refuses the request if there is no room. */
    public void reserve(Object thing, long bytes) {
        if (!claim.findRoomFor(thing, bytes)) {
            throw new ApiException(
                    429, "this node holds all that it can for its clients; ask for less, later, or on another node");
        }
        hold(thing, bytes);
    }

    /** As {@link #reserve}, until the reply has begun. From then on it cannot be refused. */
    public static void keepFor(RoutingContext request, Object thing, long bytes) {
        if (request.response().headWritten()) {
            of(request).hold(thing, bytes);
        } else {
            of(request).reserve(thing, bytes);
        }
    }

    /** Counts a thing until it is released or the reply has ended. One that several clients hold counts once. */
    public void hold(Object thing, long bytes) {
        claim.hold(thing, bytes);
    }

    public void release(Object thing) {
        claim.release(thing);
    }

    /**
     * Writes more of a reply whose earlier writes have all completed. The pieces are copied once, to where the socket can read
     * them, and Vert.x's queues are passed by.
     */
    public Future<Void> continueReply(List<byte[]> pieces) {
        int bytes = 0;
        for (byte[] piece : pieces) {
            bytes += piece.length;
        }
        ByteBuf chunk = connection.alloc().directBuffer(bytes);
        pieces.forEach(chunk::writeBytes);
        ChannelFuture written = connection.writeAndFlush(new DefaultHttpContent(chunk));
        if (written.isSuccess()) {
            return Future.succeededFuture();
        }
        return Future.future(promise -> written.addListener(_ -> promise.complete(null, written.cause())));
    }

    /** From any thread: breaks the connection. */
    public void cut() {
        connection.executor().execute(this::cutNow);
    }

    /** From any thread. A request that changes something is left to finish, since it may be the revocation. */
    void cutIfReadingAs(String revokedToken) {
        connection.executor().execute(() -> {
            if (isReading && token.equals(revokedToken)) {
                cutNow();
            }
        });
    }

    /** The hash of the last good token that came on this connection. */
    String token() {
        return token;
    }

    /** {@link Tokens#hash}, which is worked out once for the requests that show the same token. */
    String hashOf(String secret) {
        byte[] bytes = secret.getBytes(StandardCharsets.UTF_8);
        // In constant time, since a proxy may bring several people's requests.
        if (!MessageDigest.isEqual(bytes, lastSecret)) {
            lastSecret = bytes;
            lastHash = Tokens.hash(secret);
        }
        return lastHash;
    }

    void onAuthorised(String tokenHash, boolean isRead) {
        isReading = isRead;
        if (!token.equals(tokenHash)) {
            token = tokenHash;
            claim.passTo(tokenHash);
        }
    }

    /**
     * Lends the pieces of the request's body to a reader, which spares them Vert.x's copy. Its handler still gets them all if some have
     * come already.
     */
    void divertBody(Consumer<ByteBuf> reader) {
        bodyReader = unanswered.size() == 1 && !hasBodyBegun ? reader : null;
    }

    /** From any thread. */
    boolean isIdle() {
        return isIdle;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof HttpRequest && token.equals(ClientMemory.NO_TOKEN)) {
            headsWithoutToken++;
        }
        if (headsWithoutToken > MOST_HEADS_WITHOUT_TOKEN) {
            ReferenceCountUtil.release(message);
            cutNow();
            return;
        }
        if (message instanceof HttpRequest head) {
            long bytes = MESSAGE_BYTES + head.uri().length();
            for (var headers = head.headers().iteratorCharSequence(); headers.hasNext(); ) {
                Map.Entry<CharSequence, CharSequence> header = headers.next();
                bytes += HEADER_BYTES
                        + header.getKey().length()
                        + header.getValue().length();
            }
            if (head.protocolVersion().equals(HttpVersion.HTTP_1_0)
                    && head.method().equals(HttpMethod.GET)) {
                // It has no chunks, so only closing can end a reply of unknown length.
                HttpUtil.setKeepAlive(head, false);
            }
            isIdle = false;
            hasBodyBegun = false;
            bodyReader = null;
            unanswered.enqueue(bytes);
            claim.add(bytes);
        } else if (unanswered.size() > 1 && message instanceof HttpContent piece) {
            // Until its turn comes, no Upload counts this body.
            long bytes = HEADER_BYTES + piece.content().readableBytes();
            unanswered.enqueue(unanswered.dequeueLastLong() + bytes);
            claim.add(bytes);
        }
        if (message instanceof HttpContent piece) {
            onPiece(context, piece);
        } else {
            context.fireChannelRead(message);
        }
    }

    private void onPiece(ChannelHandlerContext context, HttpContent piece) {
        hasBodyBegun = true;
        if (bodyReader == null || piece.decoderResult().isFailure()) {
            context.fireChannelRead(piece);
            return;
        }
        bodyReader.accept(piece.content());
        piece.release();
        if (piece instanceof LastHttpContent) {
            bodyReader = null;
            context.fireChannelRead(LastHttpContent.EMPTY_LAST_CONTENT);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        headsWithoutToken = 0;
        context.fireChannelReadComplete();
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        long bytes = MESSAGE_BYTES
                + (message instanceof HttpContent piece ? piece.content().readableBytes() : 0);
        boolean isInterim =
                message instanceof HttpResponse head && head.status().codeClass() == HttpStatusClass.INFORMATIONAL;
        if (message instanceof LastHttpContent && !isInterim && !unanswered.isEmpty()) {
            claim.releaseAllThings();
            claim.add(-unanswered.dequeueLong());
            isReading = false;
            isIdle = unanswered.isEmpty();
        }
        countLastWrite();
        ChannelPromise written = promise.unvoid();
        uncountedWrite = written;
        uncountedBytes = bytes;
        var _ = context.write(message, written);
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        context.flush();
        countLastWrite();
    }

    private void countLastWrite() {
        ChannelPromise write = uncountedWrite;
        long bytes = uncountedBytes;
        uncountedWrite = null;
        if (write == null || write.isDone()) {
            return;
        }
        if (unfinishedWrites++ == 0) {
            claim.onProgress(true);
        }
        claim.add(bytes);
        var _ = write.addListener(_ -> {
            claim.onProgress(--unfinishedWrites > 0);
            claim.add(-bytes);
        });
    }

    /** Each public way to close first waits for the client to read what was written, and so would the kernel. */
    private void cutNow() {
        if (connection.channel().isOpen()) {
            connection.channel().config().setOption(ChannelOption.SO_LINGER, 0);
            var _ = connection.close();
        }
    }
}
