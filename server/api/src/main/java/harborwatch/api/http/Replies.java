package harborwatch.api.http;

import harborwatch.control.Refusal;
import harborwatch.history.archive.ArchiveException;
import harborwatch.model.FormatException;
import harborwatch.model.SpareTime;
import harborwatch.picture.port.PictureException;
import harborwatch.services.ApiException;
import harborwatch.services.HeavyReads;
import harborwatch.services.Json;
import harborwatch.stream.gateway.UnavailableException;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.RoutingContext;
import io.vertx.ext.web.handler.HttpException;
import java.io.IOException;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends requests. */
public final class Replies {
    /** The threads of {@link HeavyReads}, for work of which one token can have much waiting. */
    public static final Turns IN_TURN = new Turns(HeavyReads.POOL);

    private static final long PATIENCE_MS = 10_000;
    private static final int SLICE_BYTES = 64 << 10;
    /** Copying and encrypting more at one turn would hold up the event loop's other requests. */
    private static final int SLICES_A_TURN = 4;

    private static final Logger LOG = LoggerFactory.getLogger(Replies.class);

    private Replies() {}

    public static void json(RoutingContext request, Object value) {
        bytes(request, "application/json", Json.MAPPER.writeValueAsBytes(value));
    }

    /** The body must not change. It counts toward the node's memory for clients until it has been read. */
    public static void bytes(RoutingContext request, String contentType, byte[] body) {
        if (isOver(request)) {
            return;
        }
        boolean isRead = Routes.isRead(request);
        if (isRead) {
            Routes.checkAgain(request);
        }
        if (body.length > SLICE_BYTES && isRead) {
            Client.of(request).reserve(body, body.length);
        } else if (body.length > SLICE_BYTES) {
            // A refusal would be untrue, since the request has been carried out.
            Client.of(request).hold(body, body.length);
        }
        request.response()
                .putHeader(HttpHeaders.CONTENT_TYPE, contentType)
                .putHeader(HttpHeaders.CONTENT_LENGTH, Integer.toString(body.length));
        sendFrom(request, body, 0, request.response()::end);
    }

    /** For a read whose reply may not fit in memory. Each part is made when the client has taken the last. */
    public static void inParts(RoutingContext request, String contentType, Iterator<byte[]> parts) {
        after(request, IN_TURN, parts::next, part -> {
            HttpServerResponse response = request.response();
            if (!parts.hasNext() && !response.headWritten()) {
                bytes(request, contentType, part);
                return;
            }
            Client client = Client.of(request);
            Client.keepFor(request, part, part.length);
            Consumer<Buffer> goOn = slice -> response.write(slice).onSuccess(_ -> {
                client.release(part);
                inParts(request, contentType, parts);
            });
            Consumer<Buffer> sendLast = parts.hasNext() ? goOn : response::end;
            when(request, Routes.checkBeforePart(request), _ -> {
                if (!response.headWritten()) {
                    response.setChunked(true).putHeader(HttpHeaders.CONTENT_TYPE, contentType);
                }
                sendFrom(request, part, 0, sendLast);
            });
        });
    }

    /** Each slice is copied, so the next waits until the client has taken it. */
    private static void sendFrom(RoutingContext request, byte[] body, int from, Consumer<Buffer> sendLast) {
        int length = Math.min(SLICE_BYTES, body.length - from);
        Buffer slice = Buffer.buffer(length).appendBytes(body, from, length);
        int next = from + length;
        if (next == body.length) {
            sendLast.accept(slice);
            return;
        }
        request.response().write(slice).onSuccess(_ -> {
            if (next % (SLICES_A_TURN * SLICE_BYTES) == 0) {
                request.vertx().setTimer(1, _ -> sendFrom(request, body, next, sendLast));
            } else {
                sendFrom(request, body, next, sendLast);
            }
        });
    }

    /** Whether the reply has ended, or the client has gone. */
    public static boolean isOver(RoutingContext request) {
        return request.response().ended() || request.response().closed();
    }

    /** As {@link #when}, for work that is done on {@code threads}. It is dropped if the client goes first, or its token is revoked. */
    public static <T> void after(RoutingContext request, Turns threads, Supplier<T> work, Consumer<T> next) {
        // A stream's outlet waits while the node's tokens are in doubt, and is cut by a revocation.
        Runnable check = request.response().headWritten() ? () -> {} : () -> Routes.checkAgain(request);
        // The queue must not keep what the work would read, which no longer counts once the client has gone.
        var wanted = new AtomicReference<Supplier<T>>(() -> {
            check.run();
            return work.get();
        });
        Supplier<T> ifWanted = () -> Objects.requireNonNull(wanted.get()).get();
        CompletableFuture<T> result = CompletableFuture.supplyAsync(ifWanted, threads.of(request));
        var _ = result.whenComplete((_, _) -> wanted.set(null));
        whileWanted(request, result, value -> {
            check.run();
            next.accept(value);
        });
    }

    /** As {@link #when}, for a result that only this request needs. That is cancelled if the client goes first. */
    public static <T> void whileWanted(RoutingContext request, CompletableFuture<T> result, Consumer<T> next) {
        if (isOver(request)) {
            result.cancel(false);
            return;
        }
        int handler = request.addEndHandler(_ -> result.cancel(false));
        when(request, result, value -> {
            if (!isOver(request)) {
                request.removeEndHandler(handler);
                next.accept(value);
            }
        });
    }

    /**
     * Carries on, on the request's event loop, when a result comes. A failure of either ends the request: a
     * timeout or an I/O failure with 503, a {@link FormatException} with 400, a {@link Refusal} with 409.
     */
    public static <T> void when(RoutingContext request, CompletionStage<T> result, Consumer<T> next) {
        Future.fromCompletionStage(result, request.vertx().getOrCreateContext())
                .map(value -> {
                    next.accept(value);
                    return true;
                })
                .onFailure(request::fail);
    }

    /** Makes the reply to a read of the past, or refuses it with 429 if the node has no time to begin. */
    public static CompletableFuture<byte[]> inSpareTime(Supplier<byte[]> body) {
        return SpareTime.beginWithin(PATIENCE_MS, HeavyReads.POOL, body);
    }

    /** Makes a large reply if there is a permit. Sending it needs none, so a slow reader keeps nobody waiting. */
    public static void bounded(
            RoutingContext request, Permits permits, String contentType, Supplier<CompletableFuture<byte[]>> body) {
        Runnable release = permits.acquire(request);
        when(
                request,
                CompletableFuture.completedFuture(body)
                        .thenCompose(Supplier::get)
                        .whenComplete((_, _) -> release.run()),
                bytes -> bytes(request, contentType, bytes));
    }

    /** Answers a failed request. */
    public static void error(RoutingContext request) {
        if (isOver(request)) {
            return;
        }
        ApiException error = explain(request, request.failure());
        if (request.response().headWritten()) {
            // Only a broken connection tells the client that what it has is incomplete.
            Client.of(request).cut();
        } else {
            error(request.response(), error);
        }
    }

    static void error(HttpServerResponse response, ApiException error) {
        switch (error.status()) {
            case 401 -> response.putHeader("WWW-Authenticate", "Bearer");
            case 429, 503 ->
                response.putHeader(
                        HttpHeaders.RETRY_AFTER,
                        Objects.requireNonNullElse(response.headers().get(HttpHeaders.RETRY_AFTER), "1"));
            default -> {}
        }
        byte[] body = Json.MAPPER.writeValueAsBytes(Map.of("error", String.valueOf(error.getMessage())));
        response.setStatusCode(error.status())
                .putHeader(HttpHeaders.CACHE_CONTROL, "no-store")
                .putHeader(HttpHeaders.CONTENT_TYPE, "application/json")
                .putHeader(HttpHeaders.CONTENT_LENGTH, Integer.toString(body.length))
                .end(Buffer.buffer(body));
    }

    private static ApiException explain(RoutingContext request, @Nullable Throwable failure) {
        return switch (failure) {
            // A path that cannot be decoded comes with neither a cause nor a status.
            case null -> unrouted(request, request.statusCode() < 0 ? 400 : request.statusCode());
            case HttpException e -> unrouted(request, e.getStatusCode());
            case ApiException e -> e;
            case CompletionException e -> explain(request, e.getCause());
            case FormatException e -> new ApiException(400, String.valueOf(e.getMessage()));
            case ArchiveException e -> new ApiException(e.isDamage() ? 500 : 503, String.valueOf(e.getMessage()));
            case Refusal e -> new ApiException(409, String.valueOf(e.getMessage()));
            case UnavailableException e -> new ApiException(503, e.getMessage() + "; send this again, to any node");
            case PictureException e -> new ApiException(status(e.reason()), String.valueOf(e.getMessage()));
            // A reset connection cancels its work before it counts as closed.
            case CancellationException _ ->
                new ApiException(503, "the request was given up; send it again, to any node");
            case RejectedExecutionException _ ->
                new ApiException(429, "this node has too many requests waiting; ask again, on any node");
            case TimeoutException _, IOException _ ->
                new ApiException(503, "the cluster did not answer in time; ask again, on any node");
            default -> {
                if (request.statusCode() / 100 == 4) {
                    yield unrouted(request, request.statusCode());
                }
                LOG.error("request-failed path={}", request.normalizedPath(), failure);
                yield new ApiException(500, "an internal error; this node's log has the details");
            }
        };
    }

    private static int status(PictureException.Reason reason) {
        return switch (reason) {
            case INVALID -> 400;
            case GONE -> 410;
            case BUSY -> 429;
            case UNAVAILABLE -> 503;
        };
    }

    private static ApiException unrouted(RoutingContext request, int status) {
        String what = request.request().method() + " " + request.request().path();
        return new ApiException(status, HttpResponseStatus.valueOf(status).reasonPhrase() + ": " + what);
    }
}
