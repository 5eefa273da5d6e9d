package harborwatch.api.http;

import com.google.common.base.Suppliers;
import harborwatch.api.access.Access;
import harborwatch.api.access.Grant;
import harborwatch.api.access.Tokens;
import io.vertx.core.Handler;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpMethod;
import io.vertx.ext.web.Route;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** Where endpoints are added. Each names the access that it needs, so none can be left open by omission. */
public final class Routes {
    static final String BODY = "body";

    private static final String CALLER = "caller";

    private final Router router;
    private final TokenCheck check;
    private final Subscriptions subscriptions;
    private final Audit audit = new Audit();
    private final List<OpenApi.Route> added = new ArrayList<>();
    private final Supplier<byte[]> description = Suppliers.memoize(() -> OpenApi.describe(added));

    Routes(Router router, Tokens tokens, Subscriptions subscriptions) {
        this.router = router;
        check = new TokenCheck(tokens);
        this.subscriptions = subscriptions;
    }

    /** The token behind a request to an endpoint that is not public. */
    public static Grant caller(RoutingContext request) {
        return request.get(CALLER);
    }

    /** A path names its parameters as in {@code /v1/tracks/:id}. */
    public void get(String path, Access access, Handler<RoutingContext> handler) {
        add(HttpMethod.GET, path, access, handler);
    }

    /** A GET with a finite reply, which can also be asked for its headers alone. */
    public void getOrHead(String path, Access access, Handler<RoutingContext> handler) {
        add(HttpMethod.GET, path, access, handler).method(HttpMethod.HEAD);
    }

    public void delete(String path, Access access, Handler<RoutingContext> handler) {
        add(HttpMethod.DELETE, path, access, handler);
    }

    /** The handler runs once the body, which must be small, has come: see {@link Params#jsonBody}. */
    public void post(String path, Access access, Handler<RoutingContext> handler) {
        post(path, access, Limits.MAX_OTHER_BODY_BYTES, handler);
    }

    /** The same for a larger body, which only those who are trusted with the node's memory should send. */
    public void post(String path, Access access, int maxBytes, Handler<RoutingContext> handler) {
        upload(
                path,
                access,
                request -> afterBody(request, maxBytes, whole -> {
                    // A sender can hold a body back until after its token is revoked.
                    var _ = check.authorise(whole, access);
                    handler.handle(whole);
                }));
    }

    /** A POST whose handler reads the body itself, as it comes. */
    public void upload(String path, Access access, Handler<RoutingContext> handler) {
        add(HttpMethod.POST, path, access, handler);
    }

    /** Tells of every reply to a POST, also of those that its handler never sees. Call it before adding that. */
    public void onPostStatus(String path, IntConsumer listener) {
        router.post(path).handler(request -> {
            request.addHeadersEndHandler(_ -> listener.accept(request.response().getStatusCode()));
            request.next();
        });
    }

    /**
     * A GET with an endless reply. It counts toward the limit, and is cut if its token is revoked. Clean up in
     * {@link RoutingContext#addEndHandler}: the response's own end and close handlers are taken.
     */
    public void subscription(String path, Access access, BiConsumer<RoutingContext, Outlet> handler) {
        get(path, access, request -> handler.accept(request, subscriptions.open(request)));
    }

    void describeAt(String path) {
        get(
                path,
                Access.PUBLIC,
                request -> Replies.when(
                        request,
                        request.vertx().executeBlocking(description::get).toCompletionStage(),
                        json -> Replies.bytes(request, "application/json", json)));
    }

    private Route add(HttpMethod method, String path, Access access, Handler<RoutingContext> handler) {
        added.add(new OpenApi.Route(method, path, access));
        Route route = router.route(method, path);
        if (access != Access.PUBLIC) {
            route.handler(check::awaitTokens)
                    .handler(request -> request.put(CALLER, check.authorise(request, access))
                            .next());
        }
        if (access.isAudited()) {
            route.handler(audit::record);
        }
        return route.handler(handler);
    }

    // Vert.x's BodyHandler would take a body that curl -d sends for a form, and would read it before the token.
    private static void afterBody(RoutingContext request, int maxBytes, Handler<RoutingContext> handler) {
        Buffer body = Buffer.buffer();
        request.request().handler(piece -> {
            if (body.length() + piece.length() <= maxBytes) {
                body.appendBuffer(piece);
            } else if (!request.failed()) {
                request.fail(new ApiException(413, "the body is over " + maxBytes + " bytes"));
            }
        });
        Replies.when(request, request.request().end().toCompletionStage(), ended -> {
            if (!request.failed()) {
                handler.handle(request.put(BODY, body.getBytes()));
            }
        });
    }
}
