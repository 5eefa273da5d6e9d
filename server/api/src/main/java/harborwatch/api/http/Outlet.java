package harborwatch.api.http;

import harborwatch.services.ApiException;
import harborwatch.services.access.Grant;
import harborwatch.services.access.Tokens;
import io.vertx.ext.web.RoutingContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;

/**
 * What an endless reply sends must pass here, on its event loop. The token is checked after the news has come, and
 * only against a fresh list, so nothing that happened after a revocation gets out.
 */
public final class Outlet {
    static final long LOOK_EVERY_MS = 50;

    private final RoutingContext request;
    private final Tokens tokens;
    private final Deque<Runnable> held = new ArrayDeque<>();
    private Grant caller;
    private boolean isShut;

    Outlet(RoutingContext request, Tokens tokens) {
        this.request = request;
        this.tokens = tokens;
        caller = Routes.caller(request);
        request.addEndHandler(_ -> shut());
    }

    /** Whether news that has come may be sent right now, with no call to {@link #pass}. */
    public boolean isOpen() {
        return !isShut && held.isEmpty() && tokens.freshness().isCurrent() && isAuthorised();
    }

    /** Runs {@code send} at once on a healthy node; else later and in order, or never if the request fails first. */
    public void pass(Runnable send) {
        if (!isShut) {
            held.add(send);
            if (held.size() == 1) {
                release(0);
            }
        }
    }

    private void release(long waitedMs) {
        if (isShut) {
            return;
        }
        // In this order, since a list that is current by now may not have been a moment ago.
        boolean isStale = !tokens.freshness().isCurrent();
        if (!isAuthorised()) {
            fail(new ApiException(401, "the token has expired, or has been revoked"));
        } else if (!isStale) {
            try {
                while (!held.isEmpty()) {
                    held.remove().run();
                }
            } catch (RuntimeException e) {
                // A timer would only log it, and leave the stream open and silent.
                fail(e);
            }
        } else if (waitedMs >= TokenCheck.LONGEST_WAIT_MS) {
            fail(new ApiException(503, "this node is out of touch with the others; use another"));
        } else {
            request.vertx().setTimer(LOOK_EVERY_MS, _ -> release(waitedMs + LOOK_EVERY_MS));
        }
    }

    private boolean isAuthorised() {
        return tokens.isValid(caller.hash()) && !hasExpired();
    }

    /** A session may have been renewed since the reply began. */
    private boolean hasExpired() {
        if (tokens.hasExpired(caller)) {
            caller = Objects.requireNonNullElse(tokens.withHash(caller.hash()), caller);
        }
        return tokens.hasExpired(caller);
    }

    private void fail(RuntimeException reason) {
        shut();
        request.fail(reason);
    }

    private void shut() {
        isShut = true;
        held.clear();
    }
}
