package harborwatch.api.ingest;

import harborwatch.api.http.ApiException;
import harborwatch.api.http.Limits;
import harborwatch.model.ObservationFormat;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Receives one request's body within the limits, and does not look into it. After a refusal the rest is read and thrown away:
 * closing the connection instead could destroy the reply before the sender has read it.
 */
final class Upload {
    private static final long DEADLINE_S = 30;

    private final MemoryBudget.Claim memory;
    private final boolean isBinary;
    private final Promise<Body> result = Promise.promise();
    private final List<Buffer> pieces = new ArrayList<>();
    private int received;

    private Upload(MemoryBudget.Claim memory, boolean isBinary) {
        this.memory = memory;
        this.isBinary = isBinary;
    }

    /** Completes on the request's event loop. */
    static Future<Body> receive(RoutingContext context, MemoryBudget.Claim memory) {
        HttpServerRequest request = context.request();
        var upload = new Upload(
                memory, header(request, HttpHeaders.CONTENT_TYPE, "").startsWith(ObservationFormat.BINARY_TYPE));
        request.handler(piece -> upload.attempt(() -> upload.onPiece(piece)));
        request.endHandler(_ -> upload.attempt(upload::onEnd));
        request.exceptionHandler(_ -> upload.refuse(new ApiException(400, "the body was cut short")));
        upload.attempt(() -> onHead(request));
        // Most bodies come with their head, and are spared the timer.
        context.vertx().runOnContext(_ -> upload.setDeadline(context.vertx()));
        return upload.result.future();
    }

    private void setDeadline(Vertx vertx) {
        if (!result.future().isComplete()) {
            long timer = vertx.setTimer(
                    DEADLINE_S * 1000,
                    _ -> refuse(new ApiException(408, "the body took over " + DEADLINE_S + " s to come")));
            result.future().onComplete(_ -> vertx.cancelTimer(timer));
        }
    }

    private static void onHead(HttpServerRequest request) {
        if (!header(request, HttpHeaders.CONTENT_ENCODING, "identity").equalsIgnoreCase("identity")) {
            throw new ApiException(415, "send the body without compression");
        }
        checkLength(Long.parseLong(header(request, HttpHeaders.CONTENT_LENGTH, "0")));
    }

    private void onPiece(Buffer piece) {
        received += piece.length();
        checkLength(received);
        memory.add(piece.length());
        pieces.add(piece);
    }

    private void onEnd() {
        byte[] bytes = new byte[received];
        int filled = 0;
        for (Buffer piece : pieces) {
            piece.getBytes(bytes, filled);
            filled += piece.length();
        }
        pieces.clear();
        result.complete(isBinary ? new BinaryBody(bytes) : new JsonBody(bytes));
    }

    private void attempt(Runnable step) {
        try {
            if (!result.future().isComplete()) {
                step.run();
            }
        } catch (RuntimeException e) {
            refuse(e);
        }
    }

    private void refuse(RuntimeException reason) {
        pieces.clear();
        result.tryFail(reason);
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
