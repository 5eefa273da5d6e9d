package harborwatch.api.http;

import harborwatch.services.ApiException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.vertx.core.Context;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.internal.buffer.BufferInternal;
import io.vertx.ext.web.RoutingContext;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Receives one request's body within the limits, and does not look into it. After a refusal the rest is read and thrown away:
 * closing the connection instead could destroy the reply before the sender has read it.
 *
 * <p>Vert.x's BodyHandler would take a body that curl -d sends for a form, and counts no memory.
 */
final class Upload {
    private static final int BEGINNING_BYTES = 256;
    private static final int FIRST_BYTES = 4 << 10;
    /** A body of a stated length gets up to so many times the room that it has filled, so that little of it is copied twice. */
    private static final int GROWTH = 8;

    private static final long DEADLINE_S = 30;
    /** For a body that may be larger than one of observations, such as a part of a backup. */
    private static final long LONG_DEADLINE_S = 600;

    /** A body of this size comes in one read. */
    private static final int SMALL_BYTES = 32 << 10;

    private final RoutingContext request;
    /** Null if the body need not wait for a turn, or has asked for it. */
    private Routes.@Nullable Turnstile turnstile;

    private boolean hasHadTurn;
    private boolean isWaiting;
    private long statedBytes;
    private final int maxBytes;
    private final ClientMemory.Claim claim;
    private byte[] bytes = {};
    private int received;

    private boolean isOver;
    private long timer = -1;

    private Upload(RoutingContext request, int maxBytes, Routes.@Nullable Turnstile turnstile, ClientMemory memory) {
        this.turnstile = turnstile;
        this.request = request;
        this.maxBytes = maxBytes;
        Context eventLoop = request.vertx().getOrCreateContext();
        claim = memory.open(Client.of(request).token(), () -> eventLoop.runOnContext(_ -> refuse(noRoom())));
    }

    /** Passes the request on once its body is whole: see {@link Params#body}. */
    static void receive(
            RoutingContext request, int maxBytes, Routes.@Nullable Turnstile turnstile, ClientMemory memory) {
        var upload = new Upload(request, maxBytes, turnstile, memory);
        request.addEndHandler(_ -> {
            upload.finish();
            upload.claim.close();
        });
        HttpServerRequest http = request.request();
        Client.of(request).divertBody(piece -> upload.attempt(() -> upload.onPiece(piece)));
        http.handler(piece -> upload.attempt(() -> upload.onPiece(((BufferInternal) piece).getByteBuf())));
        http.endHandler(_ -> upload.attempt(upload::onEnd));
        http.exceptionHandler(_ -> upload.refuse(new ApiException(400, "the body was cut short")));
        upload.attempt(upload::onHead);
        // Most bodies come with their head, and are spared the timer.
        request.vertx().runOnContext(_ -> upload.attempt(upload::setDeadline));
    }

    private void setDeadline() {
        long seconds = maxBytes > Limits.MAX_OBSERVATION_BODY_BYTES ? LONG_DEADLINE_S : DEADLINE_S;
        timer = request.vertx()
                .setTimer(
                        seconds * 1000,
                        _ -> refuse(new ApiException(408, "the body took over " + seconds + " s to come")));
    }

    private void onHead() {
        if (!header(HttpHeaders.CONTENT_ENCODING, "identity").equalsIgnoreCase("identity")) {
            throw new ApiException(415, "send the body without compression");
        }
        statedBytes = Long.parseLong(header(HttpHeaders.CONTENT_LENGTH, "0"));
        checkLength(statedBytes);
    }

    private void onPiece(ByteBuf piece) {
        int from = received;
        received += piece.readableBytes();
        checkLength(received);
        if (turnstile != null && (statedBytes == 0 ? received : statedBytes - received) > SMALL_BYTES) {
            Routes.Turnstile asked = turnstile;
            turnstile = null;
            request.put(
                    Params.BEGINNING,
                    from > 0
                            ? bytes
                            : ByteBufUtil.getBytes(piece, piece.readerIndex(), Math.min(received, BEGINNING_BYTES)));
            asked.await(request, Math.max(statedBytes, received), () -> isOver, this::onTurn);
            setWaiting(!hasHadTurn);
        }
        // A trickle is no progress.
        if (from == 0 || from / FIRST_BYTES != received / FIRST_BYTES) {
            claim.onProgress(!isWaiting);
        }
        if (received > bytes.length) {
            grow();
        }
        piece.readBytes(bytes, from, received - from);
    }

    private void grow() {
        long room = statedBytes >= received ? statedBytes : maxBytes;
        if (isWaiting || statedBytes < received) {
            room = Math.min(room, Math.max(received, 2L * bytes.length));
        }
        while (room / GROWTH >= Math.max(received, FIRST_BYTES)) {
            room /= GROWTH;
        }
        if (!claim.findRoom(room - bytes.length)) {
            throw noRoom();
        }
        claim.add(room - bytes.length);
        bytes = Arrays.copyOf(bytes, (int) room);
    }

    private void onTurn() {
        hasHadTurn = true;
        setWaiting(false);
    }

    /** Vert.x's own pause would first read a megabyte more. */
    private void setWaiting(boolean waits) {
        if (waits != isWaiting) {
            isWaiting = waits;
            // A body that waits for its turn has not stalled, and must not be the first to be evicted.
            claim.onProgress(!waits && !isOver);
            Client.contextOf(request.request().connection()).channel().config().setAutoRead(!waits);
        }
    }

    private void onEnd() {
        byte[] body = bytes.length == received ? bytes : Arrays.copyOf(bytes, received);
        finish();
        claim.pin();
        request.put(Routes.BODY, body).next();
    }

    private void attempt(Runnable step) {
        try {
            if (!isOver) {
                step.run();
            }
        } catch (RuntimeException e) {
            refuse(e);
        }
    }

    private void refuse(RuntimeException reason) {
        if (!isOver) {
            finish();
            claim.close();
            request.fail(reason);
        }
    }

    private void finish() {
        isOver = true;
        setWaiting(false);
        bytes = new byte[0];
        if (timer >= 0) {
            request.vertx().cancelTimer(timer);
        }
    }

    private void checkLength(long bytes) {
        if (bytes > maxBytes) {
            throw new ApiException(413, "the body is over " + maxBytes + " bytes; nothing was saved");
        }
    }

    private String header(CharSequence name, String ifAbsent) {
        return Objects.requireNonNullElse(request.request().getHeader(name), ifAbsent);
    }

    private static ApiException noRoom() {
        return new ApiException(
                429, "this node holds all the bodies and replies that it can; this attempt saved nothing");
    }
}
