package harborwatch.services.signin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import harborwatch.model.Bbox;
import harborwatch.services.ApiException;
import harborwatch.services.access.FoundingToken;
import harborwatch.services.access.Grant;
import harborwatch.services.access.Role;
import harborwatch.services.access.Tokens;
import harborwatch.services.fakes.FakeNode;
import harborwatch.services.fakes.FakeSpool;
import harborwatch.testing.KnownBug;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Against a provider that the test plays, with a clock that it sets. */
final class SessionsTest {
    // The example of RFC 7636.
    private static final String VERIFIER = "dBjftJeZ4CVP-mB92K27uhbUJU1p1r_wW1gFWFOEjXk";
    private static final String CHALLENGE = "E9Melhoa2OwvFrEMTJguCHaoeK1t8URWbuGJSstw-cM";
    private static final long MINUTE_MS = 60_000;
    private static final String REFUSAL = "{'error':'invalid_grant'}";
    private static final long HOUR_MS = 3_600_000;

    private final RSAKey key = new RSAKeyGenerator(2048).generate();
    private final HttpServer provider =
            HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final String issuer = "http://127.0.0.1:" + provider.getAddress().getPort();
    private final FakeNode node = new FakeNode();
    private final AtomicLong nowMs = new AtomicLong(1_800_000_000_000L);
    private final InstantSource clock = () -> Instant.ofEpochMilli(nowMs.get());
    private final Tokens tokens = new Tokens(new FoundingToken(1, Tokens.hash("admin"), true, node), node, clock);
    private final Sessions sessions = new Sessions(node, tokens, clock);
    private final FakeSpool disk = new FakeSpool();
    private final SessionReview review = newNode();
    private final AtomicInteger refreshes = new AtomicInteger();
    private final AtomicInteger probes = new AtomicInteger();
    private final AtomicInteger rotations = new AtomicInteger();
    private final AtomicInteger revocations = new AtomicInteger();
    private final CompletableFuture<Void> asked = new CompletableFuture<>();
    private volatile CompletableFuture<Void> mayAnswer = CompletableFuture.allOf();
    private volatile boolean rotates;
    private volatile boolean losesAnswers;
    private volatile String userInfo = "";
    private volatile int status = 200;
    private volatile String answer = "";

    SessionsTest() throws IOException, JOSEException {}

    @BeforeEach
    void start() throws JOSEException {
        provider.createContext("/", exchange -> {
            String path = exchange.getRequestURI().getPath();
            String form = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            String body = switch (path) {
                case "/token" -> form.contains("refresh_token") ? refresh(form) : answer;
                case "/user" -> userInfo;
                case "/revoke" -> String.valueOf(revocations.incrementAndGet());
                case "/keys" -> new JWKSet(key).toString();
                default ->
                    ("{'issuer':'@','authorization_endpoint':'@/page','token_endpoint':'@/token','jwks_uri':'@/keys',"
                                    + "'userinfo_endpoint':'@/user','revocation_endpoint':'@/revoke',"
                                    + "'subject_types_supported':['public']}")
                            .replace("@", issuer);
            };
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.sendResponseHeaders(
                    losesAnswers ? 504 : body.equals(REFUSAL) ? 400 : path.equals("/token") ? status : 200, 0);
            exchange.getResponseBody().write(body.replace('\'', '"').getBytes(UTF_8));
            exchange.close();
        });
        provider.start();
        name(issuer, "console");
        answerWith(signed(claims("north"), key));
    }

    @AfterEach
    void stop() {
        mayAnswer.complete(null);
        provider.stop(0);
    }

    @Test
    void anIdTokenThatIsForgedOldOrMeantForAnotherOpensNothing() throws JOSEException {
        for (String idToken : List.of(
                signed(claims("north"), new RSAKeyGenerator(2048).generate()),
                new PlainJWT(claims("north").build()).serialize(),
                signed(claims("north").audience("another"), key),
                signed(claims("north").issuer("https://example.org"), key),
                signed(claims("north").claim("nonce", "another"), key),
                signed(claims("north").claim("exp", 1), key),
                signed(claims("canteen"), key))) {
            answerWith(idToken);
            assertThatThrownBy(this::signIn).hasCauseInstanceOf(ApiException.class);
        }
        assertThat(tokens.all()).noneMatch(Grant::isSession);
    }

    @Test
    void aSignOutEndsThePersonsSessionsInThatBrowserAtEveryHostAndNoOthers() throws JOSEException {
        Browser desk = Browser.of("one.example", "a", "10.0.0.1", "Firefox");
        String own = signIn(desk);
        List<String> otherTabs = List.of(signIn(desk), signIn(Browser.of("two.example", "b", "10.0.0.1", "Firefox")));
        List<String> elsewhere = List.of(
                signIn(Browser.of("one.example", "c", "10.0.0.1", "Firefox")),
                signIn(Browser.of("two.example", "d", "10.0.0.2", "Firefox")),
                signIn());
        answerWith(signed(claims("north").subject("relief"), key));
        String relief = signIn(desk);

        sessions.signOut(grantOf(own)).join();

        assertThat(tokens.isValid(own)).isFalse();
        assertThat(otherTabs).noneMatch(tokens::isValid);
        assertThat(elsewhere).allMatch(tokens::isValid);
        assertThat(tokens.isValid(relief)).isTrue();
    }

    @Test
    void soItDoesThoseFromBeforeAnUpgradeWhichNameNoBrowser() {
        Browser desk = Browser.of("one.example", "a", "10.0.0.1", "Firefox");
        String program = signIn();
        for (boolean isOwnOld : List.of(true, false)) {
            String old = signIn(desk);
            String row = Objects.requireNonNull(node.table(Session.TABLE).get(old));
            node.update(Session.TABLE, Map.of(old, row.replaceFirst(",\"browser\":\\{.*?}", "")), Set.of())
                    .join();
            String fresh = signIn(desk);

            sessions.signOut(grantOf(isOwnOld ? old : fresh)).join();

            assertThat(List.of(old, fresh)).noneMatch(tokens::isValid);
        }
        assertThat(tokens.isValid(program)).isTrue();
    }

    @Test
    void aRenewedSessionOutlastsAFailingProviderForThreeDays() {
        String hash = signIn();
        answer = "{'error':'temporarily_unavailable'}";
        status = 503;
        for (long hours = 0; hours < SessionReview.UNVOUCHED_MS / HOUR_MS; hours++) {
            pass(HOUR_MS);
            sessions.renew(grantOf(hash)).join();
        }
        pass(HOUR_MS);
        assertThat(tokens.isValid(hash)).isFalse();
    }

    @Test
    void aSessionEndsIfItIsIdleOrRefusedOrItsProviderIsReplaced() throws JOSEException {
        String idle = signIn();
        pass(Sessions.IDLE_MS);
        assertThat(tokens.isValid(idle)).isFalse();

        String refused = signIn();
        answer = "{'error':'invalid_grant'}";
        status = 400;
        pass(HOUR_MS);
        assertThat(tokens.isValid(refused)).isFalse();

        answerWith(signed(claims("north"), key));
        String orphaned = signIn();
        name(issuer, "another");
        pass(HOUR_MS);
        assertThat(tokens.isValid(orphaned)).isFalse();
        pass(HOUR_MS);
        assertThat(node.table("sessions")).isEmpty();
    }

    @Test
    void aSessionFollowsItsPersonsGroups() throws JOSEException {
        String hash = signIn();
        answerWith(signed(claims("north", "south"), key));
        pass(HOUR_MS);
        assertThat(grantOf(hash).sectors()).containsExactly("North", "South");

        answerWith(signed(claims("north", "chiefs"), key));
        pass(HOUR_MS);
        assertThat(grantOf(hash).role()).isEqualTo(Role.SUPERVISOR);

        answerWith(signed(claims("customs"), key));
        pass(HOUR_MS);
        assertThat(tokens.isValid(hash)).isFalse();
    }

    @Test
    void aPersonsIdlestSessionMakesRoomAndNoneIsBackedUp() {
        String first = signIn();
        for (int more = 0; more < Sessions.MOST_OF_A_PERSON; more++) {
            nowMs.incrementAndGet();
            signIn();
        }
        assertThat(tokens.all())
                .filteredOn(Grant::isSession)
                .map(Grant::hash)
                .hasSize(Sessions.MOST_OF_A_PERSON)
                .doesNotContain(first);
        assertThat(tokens.encodeAll()).containsOnlyKeys(Tokens.hash("admin"));
    }

    @Test
    void anIssuerMustBeTheOneThatAnswers() {
        assertThatThrownBy(() -> name(issuer + "/other", "console")).hasMessageContaining("it calls itself " + issuer);
    }

    @Test
    void anotherNodeTakesUpWhatTheFirstCouldNotAsk() {
        String hash = signIn();
        status = 502;
        pass(MINUTE_MS);
        answer = REFUSAL;
        SessionReview second = newNode();
        second.run(1).join();
        assertThat(tokens.isValid(hash)).as("before its turn").isTrue();
        nowMs.addAndGet(2_000);
        second.run(1).join();
        assertThat(tokens.isValid(hash)).isFalse();
    }

    @Test
    void everyRefusalOfThePersonEndsTheSession() throws JOSEException {
        for (String error : List.of("interaction_required", "access_denied", "login_required", "consent_required")) {
            answerWith(signed(claims("north"), key));
            String hash = signIn();
            answer = "{'error':'%s'}".formatted(error);
            status = 400;
            pass(MINUTE_MS);
            assertThat(tokens.isValid(hash)).as(error).isFalse();
            assertThatThrownBy(this::signIn).hasMessageContaining("did not accept");
        }
    }

    @Test
    void aWrongSecretEndsNothingAndIsCounted() throws JOSEException {
        String hash = signIn();
        answer = "{'error':'invalid_client'}";
        status = 401;
        pass(2 * MINUTE_MS);
        assertThat(review.unchecked()).isOne();
        answerWith(signed(claims("north"), key));
        assertGoesOn(hash);
    }

    @Test
    void withoutAnIdTokenGroupsComeFromUserInfo() {
        String hash = signIn();
        answer = "{'token_type':'Bearer','access_token':'a'}";
        userInfo = "{'sub':'7','groups':['south']}";
        pass(MINUTE_MS);
        assertThat(grantOf(hash).sectors()).containsExactly("South");
        userInfo = "{'sub':'7'}";
        pass(MINUTE_MS);
        assertThat(tokens.isValid(hash)).isFalse();
    }

    @Test
    void aSlowAnswerIsAwaited() {
        String hash = signIn();
        CompletableFuture<Void> round = beginSlowRefresh();
        mayAnswer.completeOnTimeout(null, 6, TimeUnit.SECONDS).join();
        round.join();
        assertGoesOn(hash);
    }

    @Test
    void aSilentProviderIsAskedAboutOneSessionAtATime() {
        signIn();
        signIn();
        status = 504;
        pass(MINUTE_MS);
        refreshes.set(0);
        probes.set(0);
        pass(MINUTE_MS);
        pass(SessionReview.REST_MS - 1);
        assertThat(refreshes).hasValue(1);
        assertThat(probes).hasValue(1);
    }

    @Test
    void aNewRefreshTokenIsKeptThoughItsIdTokenCannotBeVerified() throws JOSEException {
        String hash = signIn();
        rotates = true;
        answerWith(signed(claims("chiefs"), new RSAKeyGenerator(2048).generate()));
        pass(2 * MINUTE_MS);
        assertThat(grantOf(hash).role()).isEqualTo(Role.OFFICER);
        assertThat(review.unchecked()).isOne();
        answerWith(signed(claims("north"), key));
        assertGoesOn(hash);
    }

    @Test
    void noNodeSendsATokenThatAnotherIsUsing() {
        String hash = signIn();
        CompletableFuture<Void> first = beginSlowRefresh();
        CompletableFuture<Void> second = newNode().run(0);
        second.copy().completeOnTimeout(null, 2, TimeUnit.SECONDS).join();
        mayAnswer.complete(null);
        CompletableFuture.allOf(first, second).join();
        assertThat(refreshes).hasValue(1);
        assertGoesOn(hash);
    }

    @Test
    void aNodeThatStopsSavesTheAnswersOnTheirWay() {
        String hash = signIn();
        CompletableFuture<Void> round = beginSlowRefresh();
        var _ = mayAnswer.completeOnTimeout(null, 300, TimeUnit.MILLISECONDS);
        review.close();
        assertThat(round).isDone();
        assertGoesOn(hash);
    }

    @Test
    @KnownBug("lost-refresh-ends-session")
    void aSessionOutlivesAnAnswerThatIsLost() {
        String hash = signIn();
        rotates = true;
        status = 504;
        pass(MINUTE_MS);
        status = 200;
        assertGoesOn(hash);
    }

    @Test
    void anAnswerThatComesOnceTheControllerHasStoppedIsSavedAtTheNextStart() throws InterruptedException {
        String hash = signIn();
        var _ = beginSlowRefresh();
        node.commit = new CompletableFuture<>();
        mayAnswer.complete(null);
        while (node.commit.getNumberOfDependents() == 0) {
            Thread.sleep(10);
        }
        node.commit = CompletableFuture.allOf();

        assertGoesOn(hash);
    }

    @Test
    void whileAnswersGoOnBeingLostNoFurtherTokenIsSpent() {
        String hash = signIn();
        losesAnswers = true;
        pass(MINUTE_MS);
        rotates = true;
        pass(MINUTE_MS);
        losesAnswers = false;
        assertGoesOn(hash);
    }

    @Test
    void onlyAPersonsLastSessionIsRevokedAtTheProvider() {
        String first = signIn();
        String last = signIn();
        sessions.end(grantOf(first), "signed out").join();
        pass(MINUTE_MS);
        assertThat(node.table(Session.TABLE)).containsOnlyKeys(last);
        assertThat(revocations).hasValue(0);
        sessions.end(grantOf(last), "signed out").join();
        pass(MINUTE_MS);
        assertThat(revocations).hasValue(1);
    }

    @Test
    void aNewListOfGroupsIsHeldAgainstTheProvidersWordOrElseTheLastKnown() throws JOSEException {
        answerWith(signed(claims("north", "coast"), key));
        String hash = signIn();
        name(issuer, "console", List.of(new Group("coast", Role.OFFICER, Bbox.WORLD, List.of())));
        assertGoesOn(hash);

        name(issuer, "console");
        status = 503;
        pass(2 * MINUTE_MS);
        assertThat(tokens.isValid(hash)).isFalse();
    }

    @Test
    void theSignInPageAsksForAFreshLoginWithOnePrompt() {
        assertThat(sessions.provider().orElseThrow().signInPage())
                .hasParameter("prompt", "consent")
                .hasParameter("max_age", "0");
    }

    private SessionReview newNode() {
        return new SessionReview(sessions, tokens, disk, clock, new PrometheusRegistry());
    }

    private void assertGoesOn(String hash) {
        nowMs.addAndGet(2 * MINUTE_MS);
        newNode().run(0).join();
        assertThat(tokens.isValid(hash)).isTrue();
        assertThat(review.unchecked()).isZero();
    }

    /** Returns once the provider has spent the token. */
    private CompletableFuture<Void> beginSlowRefresh() {
        rotates = true;
        mayAnswer = new CompletableFuture<>();
        nowMs.addAndGet(MINUTE_MS);
        CompletableFuture<Void> round = review.run(0);
        asked.orTimeout(1, TimeUnit.MINUTES).join();
        return round;
    }

    private String refresh(String form) {
        (form.contains("probe") ? probes : refreshes).incrementAndGet();
        if (!form.contains("refresh_token=r" + rotations.get())) {
            return REFUSAL;
        }
        String reply = rotates ? answer.replace("'r0'", "'r" + rotations.incrementAndGet() + "'") : answer;
        asked.complete(null);
        mayAnswer.join();
        return reply;
    }

    private void name(String address, String client) {
        List<Group> groups = List.of(
                new Group("north", Role.OFFICER, Bbox.WORLD, List.of("North")),
                new Group("south", Role.OFFICER, Bbox.WORLD, List.of("South")),
                new Group("chiefs", Role.SUPERVISOR, Bbox.WORLD, List.of()),
                new Group("customs", Role.PARTNER, Bbox.ofDegrees(1, 1, 2, 2), List.of()));
        name(address, client, groups);
    }

    private void name(String address, String client, List<Group> groups) {
        sessions.setProvider(new ProviderSetting(
                        address, client, "secret", null, "offline_access", "groups", 60, groups, ""))
                .join();
    }

    private String signIn() {
        return signIn(null);
    }

    private String signIn(@Nullable Browser browser) {
        return sessions.open("code", VERIFIER, URI.create(issuer), browser)
                .join()
                .grant()
                .hash();
    }

    private Grant grantOf(String hash) {
        return Objects.requireNonNull(tokens.withHash(hash));
    }

    private void pass(long ms) {
        nowMs.addAndGet(ms);
        review.run(0).join();
    }

    private JWTClaimsSet.Builder claims(String... groups) {
        long nowS = Instant.now().getEpochSecond();
        return new JWTClaimsSet.Builder()
                .issuer(issuer)
                .audience("console")
                .subject("7")
                .claim("iat", nowS)
                .claim("exp", nowS + 3600)
                .claim("nonce", CHALLENGE)
                .claim("groups", List.of(groups));
    }

    private static String signed(JWTClaimsSet.Builder claims, RSAKey signer) throws JOSEException {
        var token = new SignedJWT(new JWSHeader(JWSAlgorithm.RS256), claims.build());
        token.sign(new RSASSASigner(signer));
        return token.serialize();
    }

    private void answerWith(String idToken) {
        status = 200;
        answer = "{'token_type':'Bearer','access_token':'a','refresh_token':'r0','id_token':'%s'}".formatted(idToken);
    }
}
