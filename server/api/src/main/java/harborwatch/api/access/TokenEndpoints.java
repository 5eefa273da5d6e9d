package harborwatch.api.access;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Params;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.model.ObservationRules;
import harborwatch.services.ApiException;
import harborwatch.services.access.Confirmation;
import harborwatch.services.access.Grant;
import harborwatch.services.access.Role;
import harborwatch.services.access.Tokens;
import io.vertx.ext.web.RoutingContext;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** Issues, lists and revokes tokens. */
public final class TokenEndpoints implements Endpoints {
    private static final Logger LOG = LoggerFactory.getLogger(TokenEndpoints.class);

    /** The token itself is shown once, when it is issued. */
    private record Shown(
            String id,
            String name,
            String role,
            List<String> sensors,
            @Nullable Long issuedAt,
            @Nullable Long expiresAt,
            @Nullable String area,
            @Nullable List<String> sectors,
            @Nullable Boolean session,
            @Nullable String token) {
        static Shown of(Grant grant, @Nullable String token) {
            Long issuedAt = grant.issuedAt() == 0 ? null : grant.issuedAt();
            Long expiresAt = grant.expiresAt() == Grant.NEVER ? null : grant.expiresAt();
            return new Shown(
                    grant.id(),
                    grant.name(),
                    grant.role().label(),
                    grant.sensors(),
                    issuedAt,
                    expiresAt,
                    grant.role() == Role.PARTNER ? grant.area().text() : null,
                    grant.sectors().isEmpty() ? null : grant.sectors(),
                    grant.isSession() ? true : null,
                    token);
        }
    }

    private record Caller(
            @JsonUnwrapped Shown token, @Nullable Long now) {}

    private record Revoked(
            @JsonUnwrapped Shown token, @JsonUnwrapped Confirmation confirmation) {}

    private final Tokens tokens;
    private final InstantSource clock;
    private final BooleanSupplier knowsTime;

    public TokenEndpoints(Tokens tokens, InstantSource clock, BooleanSupplier knowsTime) {
        this.knowsTime = knowsTime;
        this.tokens = tokens;
        this.clock = clock;
    }

    @Override
    public void addTo(Routes routes) {
        routes.get("/v1/whoami", Access.ANY_TOKEN, this::whoAmI);
        routes.getRegistered("/v1/tokens", Access.MANAGE, this::list);
        routes.post("/v1/tokens", Access.MANAGE, this::issue);
        routes.delete("/v1/tokens/:id", Access.MANAGE, this::revoke);
    }

    /**
     * Feeds put their clocks forward to this time, and the cluster holds to a time that their reports bear out. So it is
     * never ahead of this machine's clock, or a wrong time would outlast the mending of the nodes' clocks.
     */
    private void whoAmI(RoutingContext request) {
        Long nowMs = knowsTime.getAsBoolean() ? Math.min(clock.millis(), System.currentTimeMillis()) : null;
        Replies.json(request, new Caller(Shown.of(Routes.caller(request), null), nowMs));
    }

    private void list(RoutingContext request) {
        Replies.json(
                request,
                Map.of(
                        "tokens",
                        tokens.all().stream()
                                .map(grant -> Shown.of(grant, null))
                                .toList()));
    }

    private void issue(RoutingContext request) {
        JsonNode body = Params.order(request, "name", "role", "sensors", "area", "expires_in_s");
        Role role = Role.parse(text(body.path("role"), "role"));
        String token = Tokens.mint();
        var grant = new Grant(
                Tokens.hash(token),
                text(body.path("name"), "name"),
                role,
                sensors(body.path("sensors"), role),
                clock.millis(),
                expiry(body.path("expires_in_s")),
                role.areaIn(body.path("area")),
                List.of(),
                false);
        Replies.when(request, tokens.add(grant, Routes.caller(request)), added -> {
            LOG.info(
                    "token-issued id={} role={} by={}",
                    grant.id(),
                    role.label(),
                    Routes.caller(request).id());
            request.response().setStatusCode(201);
            Replies.json(request, Shown.of(grant, token));
        });
    }

    private void revoke(RoutingContext request) {
        Params.order(request);
        // The token may be too new for this node's list.
        Replies.when(
                request,
                tokens.freshness().confirm(),
                _ -> revoke(
                        request,
                        tokens.withId(request.pathParam("id"))
                                .orElseThrow(() -> new ApiException(404, "no token has that id"))));
    }

    private void revoke(RoutingContext request, Grant grant) {
        // Whoever revokes keeps a token that is known to work, so the cluster is not locked by mistake.
        if (grant.equals(Routes.caller(request))) {
            throw new ApiException(409, "a token cannot revoke itself; issue another admin token and use that");
        }
        Replies.when(request, tokens.revoke(grant, Routes.caller(request)), confirmation -> {
            LOG.info(
                    "token-revoked id={} by={} unconfirmed=\"{}\"",
                    grant.id(),
                    Routes.caller(request).id(),
                    confirmation.unconfirmedNodes());
            Replies.json(request, new Revoked(Shown.of(grant, null), confirmation));
        });
    }

    private long expiry(JsonNode seconds) {
        if (seconds.isMissingNode() || seconds.isNull()) {
            return Grant.NEVER;
        }
        if (!seconds.isInt() || seconds.asInt() < 1) {
            throw new ApiException(400, "expires_in_s must be a whole number of seconds, from 1 to 68 years' worth");
        }
        return clock.millis() + 1000L * seconds.asInt();
    }

    private static List<String> sensors(JsonNode names, Role role) {
        if (role != Role.SENSOR) {
            if (!names.isMissingNode() && !(names.isArray() && names.isEmpty())) {
                throw new ApiException(400, "only a sensor token has sensors");
            }
            return List.of();
        }
        if (!names.isArray() || names.isEmpty()) {
            throw new ApiException(400, "a sensor token needs sensors: a list of names, or of prefixes that end in *");
        }
        return names.valueStream().map(name -> text(name, "sensor")).toList();
    }

    private static String text(JsonNode value, String field) {
        if (!value.isString()) {
            throw new ApiException(400, field + " must be a string");
        }
        ObservationRules.checkText(field, value.asString());
        return value.asString();
    }
}
