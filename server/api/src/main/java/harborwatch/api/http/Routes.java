package harborwatch.api.http;

import com.google.common.base.Suppliers;
import harborwatch.control.registry.Registry;
import harborwatch.services.ApiException;
import harborwatch.services.access.Grant;
import harborwatch.services.access.Tokens;
import harborwatch.services.audit.AuditEvent;
import io.netty.util.concurrent.EventExecutor;
import io.vertx.core.Handler;
import io.vertx.core.http.HttpMethod;
import io.vertx.ext.web.Route;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Where endpoints are added. Each names the access that it needs, so none can be left open by omission. */
public final class Routes {
    static final String BODY = "body";

    /** Keeps large bodies in their sockets until their turns. */
    public interface Turnstile {
        /** Runs {@code receive} on the request's event loop, perhaps at once, unless the upload is over first. */
        void await(RoutingContext request, long bytes, BooleanSupplier isOver, Runnable receive);
    }

    private static final long LONGEST_DOUBT_MS = 30_000;
    private static final String CALLER = "caller";
    private static final String ACCESS = "access";
    private static final String CHECK = "check";
    private static final String WAS_HELD = "was-held";

    private final Router router;
    private final TokenCheck check;
    private final Registry registry;
    private final Connections connections;
    private final Subscriptions subscriptions;
    private final ClientMemory memory;
    private final Audit audit = new Audit();
    private final List<OpenApi.Route> added = new ArrayList<>();
    private final Supplier<byte[]> description = Suppliers.memoize(() -> OpenApi.describe(added));
    private volatile Supplier<BooleanSupplier> pauseWatch = () -> () -> false;

    Routes(Router router, Tokens tokens, Connections connections, Subscriptions subscriptions, ClientMemory memory) {
        this.router = router;
        check = new TokenCheck(tokens);
        registry = tokens.registry();
        this.connections = connections;
        this.subscriptions = subscriptions;
        this.memory = memory;
        QueryParameters.readAhead();
    }

    /** The token behind a request to an endpoint that is not public. */
    public static Grant caller(RoutingContext request) {
        return request.get(CALLER);
    }

    /** Runs a task on the request's event loop after so many milliseconds, and not before that has looked at its sockets again. */
    public static ObjLongConsumer<Runnable> loopOf(RoutingContext request) {
        EventExecutor loop = Client.contextOf(request.request().connection()).executor();
        return (task, delayMs) -> {
            var _ = loop.schedule(task, delayMs, TimeUnit.MILLISECONDS);
        };
    }

    /** From any thread: throws unless the request's token would still let it in. For after a wait. */
    public static void checkAgain(RoutingContext request) {
        Runnable check = request.get(CHECK);
        if (check != null) {
            check.run();
        }
    }

    /**
     * The same before a further part of a long reply, on its event loop. One that has begun can only be broken off, and
     * not refused, so it waits out the doubt that follows every pause of the node.
     */
    public static CompletableFuture<Void> checkBeforePart(RoutingContext request) {
        var outcome = new CompletableFuture<Void>();
        checkBeforePart(request, request.response().headWritten() ? LONGEST_DOUBT_MS : 0, outcome);
        return outcome;
    }

    private static void checkBeforePart(RoutingContext request, long patienceMs, CompletableFuture<Void> outcome) {
        try {
            checkAgain(request);
            outcome.complete(null);
        } catch (ApiException e) {
            if (e.status() == 503 && patienceMs > 0 && !Replies.isOver(request)) {
                request.vertx()
                        .setTimer(
                                Outlet.LOOK_EVERY_MS,
                                _ -> checkBeforePart(request, patienceMs - Outlet.LOOK_EVERY_MS, outcome));
            } else {
                outcome.completeExceptionally(e);
            }
        }
    }

    /**
     * As {@link #checkAgain}, just before a change. One that has lain in a paused node, or that its
     * sender has given up, could undo a later one.
     */
    public static void checkBeforeChange(RoutingContext request) {
        checkAgain(request);
        if (!Client.contextOf(request.request().connection()).channel().isOpen()) {
            throw new ApiException(503, "the sender of this change has gone");
        }
        BooleanSupplier wasHeld = request.get(WAS_HELD);
        if (wasHeld != null && wasHeld.getAsBoolean()) {
            throw new ApiException(
                    503, "this node has stood still, so this change may be out of date; send it again if it is not");
        }
    }

    /** The watch is called as each request is read. What it gives tells later whether a pause may have held that request. */
    public void refuseHeldChanges(Supplier<BooleanSupplier> watch) {
        pauseWatch = watch;
    }

    /** A path names its parameters as in {@code /v1/tracks/:id}. */
    public void get(String path, Access access, Handler<RoutingContext> handler) {
        add(HttpMethod.GET, path, access).handler(checkingQuery(access, handler));
    }

    /** A GET of what the controller's registry holds. The handler sees every change that any node has confirmed. */
    public void getRegistered(String path, Access access, Handler<RoutingContext> handler) {
        get(path, access, request -> Replies.when(request, registry.sync(), _ -> handler.handle(request)));
    }

    /** A GET that reads the past if its query says so, and is then an export in the audit log. */
    public void getOrExport(
            String path, Access access, Predicate<RoutingContext> isExport, Handler<RoutingContext> handler) {
        add(HttpMethod.GET, path, access)
                .handler(request -> {
                    if (isExport.test(request)) {
                        audit.recordRead(request);
                    } else {
                        request.next();
                    }
                })
                .handler(checkingQuery(access, handler));
    }

    /** A GET with a finite reply, which can also be asked for its headers alone. */
    public void getOrHead(String path, Access access, Handler<RoutingContext> handler) {
        add(HttpMethod.GET, path, access).method(HttpMethod.HEAD).handler(checkingQuery(access, handler));
    }

    public void delete(String path, Access access, Handler<RoutingContext> handler) {
        noteAuditEvents(add(HttpMethod.DELETE, path, access), access).handler(checkingQuery(access, handler));
    }

    /** The handler runs once the body, which must be small, has come: see {@link Params#order}. */
    public void post(String path, Access access, Handler<RoutingContext> handler) {
        post(path, access, Limits.MAX_OTHER_BODY_BYTES, handler);
    }

    /** The same for a larger body: see {@link Params#body}. */
    public void post(String path, Access access, int maxBytes, Handler<RoutingContext> handler) {
        postInTurns(path, access, maxBytes, null, handler);
    }

    /** The same for bodies that can come in floods. */
    public void postInTurns(
            String path, Access access, int maxBytes, @Nullable Turnstile turnstile, Handler<RoutingContext> handler) {
        withBody(HttpMethod.POST, path, access, maxBytes, turnstile).handler(checkingQuery(access, handler));
    }

    public void put(String path, Access access, int maxBytes, Handler<RoutingContext> handler) {
        withBody(HttpMethod.PUT, path, access, maxBytes, null).handler(checkingQuery(access, handler));
    }

    /** A sender's data is never refused for its query: see {@link Params#unknownKeys}. */
    private static Handler<RoutingContext> checkingQuery(Access access, Handler<RoutingContext> handler) {
        return access.isForSensors()
                ? handler
                : request -> {
                    QueryParameters.check(request, access);
                    handler.handle(request);
                };
    }

    private Route withBody(HttpMethod method, String path, Access access, int maxBytes, @Nullable Turnstile turnstile) {
        Route route =
                add(method, path, access).handler(request -> Upload.receive(request, maxBytes, turnstile, memory));
        // A sender can hold a body back until after its token is revoked.
        return noteAuditEvents(checkToken(route, access), access);
    }

    private Route noteAuditEvents(Route route, Access access) {
        return !access.isForAuditEvents()
                ? route
                : route.handler(request -> {
                    if (LoggedExports.isPagedByTime(request)) {
                        audit.noteExport(request);
                    } else {
                        noteAuditEvent(request, caller(request), request::next);
                    }
                });
    }

    /** Tells the listener of each audit event before it is done, and again once it is answered. It must not block or fail. */
    public void onAuditEvent(Function<AuditEvent, CompletableFuture<Void>> listener, InstantSource clock) {
        audit.tell(listener, clock);
    }

    /** The check may refuse an audit event by throwing. It is not asked about an admin's work or a call of distress, which must always go on. */
    public void beforeAuditEvent(Consumer<AuditEvent> check) {
        audit.checkWith((request, auditEvent) -> {
            Access access = request.get(ACCESS);
            if (access != Access.MANAGE && access != Access.RESCUE && access != Access.CALL) {
                check.accept(auditEvent);
            }
        });
    }

    /** For an endpoint that finds out for itself who asks, or whether that belongs in the audit log. */
    public void noteAuditEvent(RoutingContext request, Grant doer, Runnable doIt) {
        audit.noteAuditEvent(request, doer, doIt);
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

    private Route add(HttpMethod method, String path, Access access) {
        added.add(new OpenApi.Route(method, path, access));
        Route route = router.route(method, path);
        if (!method.equals(HttpMethod.GET) && access.isForChanges()) {
            route.handler(request -> request.put(WAS_HELD, pauseWatch.get()).next());
        }
        checkToken(route, access).handler(connections::admit);
        return access.isAudited() ? route.handler(audit::recordRead) : route;
    }

    private Route checkToken(Route route, Access access) {
        if (access == Access.PUBLIC) {
            return route;
        }
        return route.handler(request -> check.awaitTokens(request, access)).handler(request -> {
            Grant caller = check.authorise(request, access);
            request.put(ACCESS, access);
            Client.of(request).onAuthorised(caller.hash(), isRead(request));
            Runnable again = () -> check.authorise(request, access);
            request.put(CALLER, caller).put(CHECK, again).next();
        });
    }

    /** A search of the past is one, though its shape comes by POST. */
    static boolean isRead(RoutingContext request) {
        HttpMethod method = request.request().method();
        return method.equals(HttpMethod.GET)
                || method.equals(HttpMethod.HEAD)
                || request.<Access>get(ACCESS) == Access.HISTORY;
    }
}
