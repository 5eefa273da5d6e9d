package harborwatch.api.ingest;

import harborwatch.api.http.ApiException;
import harborwatch.api.http.Limits;
import harborwatch.model.ObservationFormat;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Receives one request's body within the limits. After a refusal the rest is read and thrown away: closing the
 * connection instead could destroy the reply before the sender has read it.
 */
final class Upload {
    private static final long DEADLINE_S = 30;
    /** The request's own objects. */
    private static final int FIXED_BYTES = 4 << 10;

    private final MemoryBudget.Claim memory;
    private final BooleanSupplier hasCredit;
    private final CompletableFuture<Submission> result = new CompletableFuture<>();
    private @Nullable Body body;
    private long received;

    private Upload(MemoryBudget.Claim memory, BooleanSupplier hasCredit, Body body) {
        this.hasCredit = hasCredit;
        this.memory = memory;
        this.body = body;
    }

    /** Completes on the request's event loop. */
    static CompletableFuture<Submission> receive(
            RoutingContext context, MemoryBudget.Claim memory, BooleanSupplier hasCredit) {
        HttpServerRequest request = context.request();
        boolean binary = header(request, HttpHeaders.CONTENT_TYPE, "").startsWith(ObservationFormat.BINARY_TYPE);
        var upload = new Upload(memory, hasCredit, binary ? new BinaryBody(memory) : new JsonBody(memory));
        request.handler(upload::onPiece).endHandler(end -> upload.onEnd());
        request.exceptionHandler(failure -> upload.refuse(new ApiException(400, "the body was cut short")));
        upload.onHead(request);
        // Most bodies come with their head, and are spared the timer.
        context.vertx().runOnContext(_ -> upload.setDeadline(context.vertx()));
        return upload.result;
    }

    private void setDeadline(Vertx vertx) {
        if (!result.isDone()) {
            long timer = vertx.setTimer(
                    DEADLINE_S * 1000,
                    _ -> refuse(new ApiException(408, "the body took over " + DEADLINE_S + " s to come")));
            var _ = result.whenComplete((_, _) -> vertx.cancelTimer(timer));
        }
    }

    private void onHead(HttpServerRequest request) {
        try {
            if (!header(request, HttpHeaders.CONTENT_ENCODING, "identity").equalsIgnoreCase("identity")) {
                throw new ApiException(415, "send the body without compression");
            }
            checkLength(Long.parseLong(header(request, HttpHeaders.CONTENT_LENGTH, "0")));
            checkCredit();
            memory.add(FIXED_BYTES);
        } catch (RuntimeException e) {
            refuse(e);
        }
    }

    private void onPiece(Buffer piece) {
        try {
            if (body != null) {
                received += piece.length();
                checkLength(received);
                memory.add(piece.length());
                body.add(piece);
            }
        } catch (RuntimeException e) {
            refuse(e);
        }
    }

    private void onEnd() {
        try {
            if (body != null) {
                // Many bodies may have been on their way in together.
                checkCredit();
                result.complete(body.finish());
                body = null;
            }
        } catch (RuntimeException e) {
            refuse(e);
        }
    }

    private void refuse(RuntimeException reason) {
        body = null;
        result.completeExceptionally(reason);
    }

    private void checkCredit() {
        if (!hasCredit.getAsBoolean()) {
            throw new ApiException(429, "the cluster is receiving more than it can publish in time");
        }
    }

    private static void checkLength(long bytes) {
        if (bytes > Limits.MAX_OBSERVATION_BODY_BYTES) {
            throw new ApiException(
                    413, "the body is over " + Limits.MAX_OBSERVATION_BODY_BYTES + " bytes; nothing was saved");
        }
    }

    private static String header(HttpServerRequest request, CharSequence name, String ifAbsent) {
        return Objects.requireNonNullElse(request.getHeader(name), ifAbsent);
    }
}
