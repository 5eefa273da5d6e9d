package harborwatch.api.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import harborwatch.control.Refusal;
import harborwatch.model.FormatException;
import harborwatch.model.SpareTime;
import harborwatch.picture.port.PictureException;
import harborwatch.stream.gateway.UnavailableException;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.RoutingContext;
import io.vertx.ext.web.handler.HttpException;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Ends requests. */
public final class Replies {
    /** Writes a record's {@code lagMs} as {@code lag_ms}, and leaves nulls out. */
    public static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .changeDefaultPropertyInclusion(value -> value.withValueInclusion(JsonInclude.Include.NON_NULL))
            .build();

    /** For making long replies, off the event loops that take observations. */
    public static final Executor SPARE_TIME = SpareTime.pool("replies-");

    private static final int SLICE_BYTES = 256 << 10;
    private static final Logger LOG = LoggerFactory.getLogger(Replies.class);

    private Replies() {}

    public static void json(RoutingContext request, Object value) {
        bytes(request, "application/json", JSON.writeValueAsBytes(value));
    }

    public static void bytes(RoutingContext request, String contentType, byte[] body) {
        var _ = send(request, contentType, body);
    }

    /** Completes when the reply has left this node's memory, which a slow reader can put off. */
    public static Future<Void> send(RoutingContext request, String contentType, byte[] body) {
        request.response()
                .putHeader(HttpHeaders.CONTENT_TYPE, contentType)
                .putHeader(HttpHeaders.CONTENT_LENGTH, Integer.toString(body.length));
        return sendFrom(request, body, 0);
    }

    /** A slice at each turn of the event loop, since copying and encrypting a long body would hold its other requests up. */
    private static Future<Void> sendFrom(RoutingContext request, byte[] body, int from) {
        int length = Math.min(SLICE_BYTES, body.length - from);
        Buffer slice = Buffer.buffer(length).appendBytes(body, from, length);
        if (from + length == body.length) {
            return request.response().end(slice);
        }
        return request.response()
                .write(slice)
                .compose(_ -> request.vertx().timer(1))
                .compose(_ -> sendFrom(request, body, from + length));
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

    /** Makes a large reply if there is a permit, and holds that until the reply has left this node's memory. */
    public static void bounded(
            RoutingContext request, Semaphore permits, String contentType, Supplier<CompletableFuture<byte[]>> body) {
        if (!permits.tryAcquire()) {
            throw new ApiException(429, "this node is reading as much history as it can");
        }
        Future.fromCompletionStage(body.get(), request.vertx().getOrCreateContext())
                .compose(bytes -> send(request, contentType, bytes))
                .andThen(sent -> permits.release())
                .onFailure(request::fail);
    }

    /** Answers a failed request. */
    public static void error(RoutingContext request) {
        HttpServerResponse response = request.response();
        if (response.ended() || response.closed()) {
            return;
        }
        ApiException error = explain(request, request.failure());
        if (response.headWritten()) {
            // Only a broken connection tells the client that what it has is incomplete.
            response.reset();
            return;
        }
        switch (error.status()) {
            case 401 -> response.putHeader("WWW-Authenticate", "Bearer");
            case 429, 503 -> response.putHeader(HttpHeaders.RETRY_AFTER, "1");
            default -> {}
        }
        response.setStatusCode(error.status());
        json(request, Map.of("error", String.valueOf(error.getMessage())));
    }

    private static ApiException explain(RoutingContext request, @Nullable Throwable failure) {
        return switch (failure) {
            // A path that cannot be decoded comes with neither a cause nor a status.
            case null -> unrouted(request, request.statusCode() < 0 ? 400 : request.statusCode());
            case HttpException e -> unrouted(request, e.getStatusCode());
            case ApiException e -> e;
            case CompletionException e -> explain(request, e.getCause());
            case FormatException e -> new ApiException(400, String.valueOf(e.getMessage()));
            case Refusal e -> new ApiException(409, String.valueOf(e.getMessage()));
            case UnavailableException e -> new ApiException(503, e.getMessage() + "; send this again, to any node");
            case PictureException e -> new ApiException(status(e.reason()), String.valueOf(e.getMessage()));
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
            case UNAVAILABLE -> 503;
        };
    }

    private static ApiException unrouted(RoutingContext request, int status) {
        String what = request.request().method() + " " + request.request().path();
        return new ApiException(status, HttpResponseStatus.valueOf(status).reasonPhrase() + ": " + what);
    }
}
