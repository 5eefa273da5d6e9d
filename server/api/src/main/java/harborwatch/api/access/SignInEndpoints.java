package harborwatch.api.access;

import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Limits;
import harborwatch.api.http.Params;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.services.ApiException;
import harborwatch.services.access.Grant;
import harborwatch.services.access.Role;
import harborwatch.services.signin.Browser;
import harborwatch.services.signin.Group;
import harborwatch.services.signin.Provider;
import harborwatch.services.signin.ProviderSetting;
import harborwatch.services.signin.Sessions;
import io.vertx.core.http.Cookie;
import io.vertx.ext.web.RoutingContext;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Sign-in through OpenID Connect, with a code and PKCE. The page holds the verifier, so any node can finish a sign-in. */
public final class SignInEndpoints implements Endpoints {
    private static final String PROVIDER = "/v1/sign-in/provider";
    private static final String BROWSER_COOKIE = "harbor-watch-browser";
    private static final Pattern PAGE = Pattern.compile("https?://([\\w.-]+|\\[[\\p{XDigit}:]+])(:\\d+)?/");

    private record Offer(@Nullable URI url) {}

    private record ShownGroup(
            String group,
            String role,
            @Nullable String area,
            @Nullable List<String> sectors) {
        static ShownGroup of(Group group) {
            return new ShownGroup(
                    group.group(),
                    group.role().label(),
                    group.role() == Role.PARTNER ? group.area().text() : null,
                    group.sectors().isEmpty() ? null : group.sectors());
        }
    }

    /** It has no secret. */
    private record Shown(
            String issuer,
            String clientId,
            String scope,
            String groupsClaim,
            int checkEveryS,
            List<ShownGroup> groups) {
        static Shown of(ProviderSetting setting) {
            return new Shown(
                    setting.issuer(),
                    setting.clientId(),
                    setting.scope(),
                    setting.groupsClaim(),
                    setting.checkEveryS(),
                    setting.groups().stream().map(ShownGroup::of).toList());
        }
    }

    private final Sessions sessions;
    private final Function<Grant, CompletableFuture<Void>> leaveSectors;
    private final SignInRoom signIns = new SignInRoom();

    public SignInEndpoints(Sessions sessions, Function<Grant, CompletableFuture<Void>> leaveSectors) {
        this.leaveSectors = leaveSectors;
        this.sessions = sessions;
    }

    @Override
    public void addTo(Routes routes) {
        routes.getRegistered(PROVIDER, Access.MANAGE, this::showProvider);
        routes.put(PROVIDER, Access.MANAGE, Limits.MAX_OTHER_BODY_BYTES, this::setProvider);
        routes.delete(PROVIDER, Access.MANAGE, request -> replyAfter(request, sessions.removeProvider()));
        routes.get(
                "/v1/sign-in",
                Access.PUBLIC,
                request -> Replies.json(
                        request,
                        new Offer(sessions.provider().map(Provider::signInPage).orElse(null))));
        routes.post("/v1/sign-in", Access.PUBLIC, request -> signIn(request, routes));
        routes.post(
                "/v1/session",
                Access.ANY_TOKEN,
                request -> replyAfter(request, sessions.renew(Routes.caller(request))));
        routes.getRegistered(
                "/v1/session",
                Access.ANY_TOKEN,
                request -> Replies.json(request, Map.of("others", sessions.beside(Routes.caller(request)))));
        routes.delete("/v1/session", Access.ANY_TOKEN, this::signOut);
    }

    private void showProvider(RoutingContext request) {
        Replies.json(
                request,
                sessions.provider()
                        .<Object>map(provider -> Shown.of(provider.setting()))
                        .orElse(Map.of()));
    }

    private void setProvider(RoutingContext request) {
        JsonNode body = Params.order(
                request,
                "issuer",
                "client_id",
                "client_secret",
                "ca_pem",
                "scope",
                "groups_claim",
                "check_every_s",
                "groups");
        Replies.when(request, sessions.setProvider(ProviderSetting.of(body)), _ -> showProvider(request));
    }

    private void signIn(RoutingContext request, Routes routes) {
        JsonNode body = Params.order(request, "code", "verifier", "redirect_uri");
        String code = body.path("code").stringValue("");
        String verifier = body.path("verifier").stringValue("");
        String page = body.path("redirect_uri").stringValue("");
        Matcher address = PAGE.matcher(page);
        if (code.isBlank() || !verifier.matches("[\\w.~-]{43,128}") || !address.matches()) {
            throw new ApiException(
                    400,
                    "this needs the provider's code, the verifier of 43 to 128 characters, and the page's redirect_uri");
        }
        String from = request.request().remoteAddress().hostAddress();
        Cookie mark = request.request().getCookie(BROWSER_COOKIE);
        Browser browser = mark == null
                ? null
                : Browser.of(
                        address.group(1),
                        mark.getValue(),
                        from,
                        String.valueOf(request.request().getHeader("User-Agent")));
        CompletableFuture<Void> turn = signIns.enter(from);
        request.addEndHandler(_ -> turn.cancel(false));
        CompletableFuture<Sessions.Opened> opened = turn.thenComposeAsync(
                _ -> CompletableFuture.completedFuture(page)
                        .thenCompose(text -> sessions.open(code, verifier, URI.create(text), browser))
                        .whenComplete((_, _) -> signIns.leave(from)),
                Sessions.WAITING);
        Replies.when(
                request,
                opened,
                session -> routes.noteAuditEvent(
                        request, session.grant(), () -> Replies.json(request, Map.of("token", session.token()))));
    }

    /** A token that an admin issued is not its holder's to end, so its sectors would not lapse by themselves. */
    private void signOut(RoutingContext request) {
        Grant caller = Routes.caller(request);
        replyAfter(request, caller.isSession() ? sessions.signOut(caller) : leaveSectors.apply(caller));
    }

    private static void replyAfter(RoutingContext request, CompletableFuture<Void> done) {
        Replies.when(request, done, _ -> Replies.json(request, Map.of()));
    }
}
