package harborwatch.api.http;

import harborwatch.api.access.Access;
import harborwatch.api.access.Grant;
import harborwatch.api.access.Tokens;
import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.RoutingContext;
import java.time.Instant;
import java.util.Objects;

/** Decides whether a request's token lets it in. */
final class TokenCheck {
    static final long LONGEST_WAIT_MS = 3000;

    private static final String SCHEME = "Bearer ";

    private final Tokens tokens;

    TokenCheck(Tokens tokens) {
        this.tokens = tokens;
    }

    /** A node that was paused or cut off would otherwise honour a token that was revoked meanwhile. */
    void awaitTokens(RoutingContext request) {
        awaitTokens(request, 0);
    }

    private void awaitTokens(RoutingContext request, long waitedMs) {
        long waitMs = tokens.freshness().catchingUpForMs();
        if (waitMs == 0) {
            request.next();
        } else if (waitedMs >= LONGEST_WAIT_MS) {
            request.fail(new ApiException(503, "this node is catching up with the others; use another"));
        } else {
            request.request().pause();
            request.vertx().setTimer(waitMs, _ -> {
                request.request().resume();
                if (!request.response().closed()) {
                    awaitTokens(request, waitedMs + waitMs);
                }
            });
        }
    }

    Grant authorise(RoutingContext request, Access access) {
        String header = Objects.requireNonNullElse(request.request().getHeader(HttpHeaders.AUTHORIZATION), "");
        if (!header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
            throw new ApiException(401, "send a token, in the header Authorization: Bearer TOKEN");
        }
        Grant grant =
                tokens.withHash(Tokens.hash(header.substring(SCHEME.length()).strip()));
        if (grant == null) {
            throw new ApiException(401, "the token is unknown, or has been revoked");
        }
        if (grant.hasExpired()) {
            throw new ApiException(401, "the token expired at " + Instant.ofEpochMilli(grant.expiresAt()));
        }
        if (!access.allows(grant.role())) {
            throw new ApiException(403, "a token with the role " + grant.role().label() + " may not do this");
        }
        if (access.needsFreshTokens() && tokens.freshness().isCutOff()) {
            throw new ApiException(503, "this node is cut off from the others; use another");
        }
        return grant;
    }
}
