package harborwatch.api.http;

import harborwatch.services.ApiException;
import harborwatch.services.access.Freshness;
import harborwatch.services.access.Grant;
import harborwatch.services.access.Tokens;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.ext.web.RoutingContext;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Decides whether a request's token lets it in. */
final class TokenCheck {
    static final long LONGEST_WAIT_MS = 3000;

    private static final String SCHEME = "Bearer ";
    private static final String HASH = "token-hash";
    private static final String WAS_SOUGHT = "token-was-sought";
    private static final String UNCONFIRMED =
            "this node cannot check the token with the cluster's controller; use another";

    private final Tokens tokens;

    TokenCheck(Tokens tokens) {
        this.tokens = tokens;
    }

    /** A node that was down, paused or cut off would otherwise honour a revoked token, or refuse a new one. */
    void awaitTokens(RoutingContext request, Access access) {
        String header = Objects.requireNonNullElse(request.request().getHeader(HttpHeaders.AUTHORIZATION), "");
        if (!header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
            throw new ApiException(401, "send a token, in the header Authorization: Bearer TOKEN");
        }
        request.put(
                HASH,
                Client.of(request).hashOf(header.substring(SCHEME.length()).strip()));
        awaitTokens(request, access, 0);
    }

    private void awaitTokens(RoutingContext request, Access access, long waitedMs) {
        long waitMs = tokens.freshness().catchingUpForMs();
        if (waitMs == 0) {
            confirmIfInDoubt(request, access);
        } else if (waitedMs >= LONGEST_WAIT_MS) {
            request.fail(new ApiException(503, "this node is catching up with the others; use another"));
        } else {
            request.request().pause();
            request.vertx().setTimer(waitMs, _ -> {
                request.request().resume();
                if (!request.response().closed()) {
                    awaitTokens(request, access, waitedMs + waitMs);
                }
            });
        }
    }

    /** A token that is unknown here may have been issued a moment ago, behind a link that has just failed. */
    private void confirmIfInDoubt(RoutingContext request, Access access) {
        Freshness freshness = tokens.freshness();
        String hash = request.get(HASH);
        boolean inDoubt = tokens.isValid(hash)
                ? access.needsConfirmedTokens() && !freshness.isCurrent()
                : !tokens.isRevoked(hash);
        if (!inDoubt || freshness.isCutOff()) {
            request.next();
            return;
        }
        request.request().pause();
        CompletableFuture<Void> sought = freshness
                .confirm()
                // Whoever repeats a sign-out takes 401 to mean that the session is over on every node.
                .thenCompose(_ -> isSignOut(request, access) && tokens.isEndedSession(hash)
                        ? tokens.confirmEndings()
                        : CompletableFuture.allOf());
        Replies.when(request, sought.handle((_, failure) -> failure == null), confirmed -> {
            request.request().resume();
            if (!request.response().closed()) {
                request.put(WAS_SOUGHT, confirmed).next();
            }
        });
    }

    /** It is the only thing that any token may delete. */
    private static boolean isSignOut(RoutingContext request, Access access) {
        return access == Access.ANY_TOKEN && request.request().method().equals(HttpMethod.DELETE);
    }

    /** After {@link #awaitTokens}, and as often as the request needs. Only what is sure gets 401, which clients take as final. */
    Grant authorise(RoutingContext request, Access access) {
        Freshness freshness = tokens.freshness();
        // Before the list is read, since one that is current by now may not have been a moment ago.
        boolean isCurrent = freshness.isCurrent();
        boolean isCutOff = !isCurrent && freshness.isCutOff();
        String hash = request.get(HASH);
        Grant grant = tokens.withHash(hash);
        if (grant == null && (tokens.isRevoked(hash) || request.get(WAS_SOUGHT, false))) {
            throw new ApiException(401, "the token is unknown, or has been revoked");
        }
        if (isCutOff && (grant == null || tokens.hasExpired(grant) || access.needsFreshTokens())) {
            throw new ApiException(503, "this node is cut off from the others; use another");
        }
        if (grant == null || (!isCurrent && access.needsConfirmedTokens())) {
            throw new ApiException(503, UNCONFIRMED);
        }
        if (tokens.hasExpired(grant)) {
            throw new ApiException(401, "the token expired at " + Instant.ofEpochMilli(grant.expiresAt()));
        }
        if (!access.allows(grant.role())) {
            throw new ApiException(403, "a token with the role " + grant.role().label() + " may not do this");
        }
        return grant;
    }
}
