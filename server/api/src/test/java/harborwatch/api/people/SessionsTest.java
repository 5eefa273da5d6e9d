package harborwatch.api.people;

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
import harborwatch.api.FakeNode;
import harborwatch.api.access.FoundingToken;
import harborwatch.api.access.Grant;
import harborwatch.api.access.Role;
import harborwatch.api.access.Tokens;
import harborwatch.api.http.ApiException;
import harborwatch.model.Bbox;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Against a provider that the test plays, with a clock that it sets. */
final class SessionsTest {
    // The example of RFC 7636.
    private static final String VERIFIER = "dBjftJeZ4CVP-mB92K27uhbUJU1p1r_wW1gFWFOEjXk";
    private static final String CHALLENGE = "E9Melhoa2OwvFrEMTJguCHaoeK1t8URWbuGJSstw-cM";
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
    private volatile int status = 200;
    private volatile String answer = "";

    SessionsTest() throws IOException, JOSEException {}

    @BeforeEach
    void start() throws JOSEException {
        provider.createContext("/", exchange -> {
            String path = exchange.getRequestURI().getPath();
            String body = switch (path) {
                case "/token" -> answer;
                case "/keys" -> new JWKSet(key).toString();
                default ->
                    ("{'issuer':'@','authorization_endpoint':'@/page','token_endpoint':'@/token','jwks_uri':'@/keys',"
                                    + "'subject_types_supported':['public']}")
                            .replace("@", issuer);
            };
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.sendResponseHeaders(path.equals("/token") ? status : 200, 0);
            exchange.getResponseBody().write(body.replace('\'', '"').getBytes(UTF_8));
            exchange.close();
        });
        provider.start();
        name(issuer, "console");
        answerWith(signed(claims("north"), key));
    }

    @AfterEach
    void stop() {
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
    void aRenewedSessionOutlastsAFailingProviderForThreeDays() {
        String hash = signIn();
        answer = "{'error':'temporarily_unavailable'}";
        status = 503;
        for (long hours = 0; hours < Sessions.UNVOUCHED_MS / HOUR_MS; hours++) {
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

    private void name(String address, String client) {
        List<Group> groups = List.of(
                new Group("north", Role.OFFICER, Bbox.WORLD, List.of("North")),
                new Group("south", Role.OFFICER, Bbox.WORLD, List.of("South")),
                new Group("chiefs", Role.SUPERVISOR, Bbox.WORLD, List.of()),
                new Group("customs", Role.PARTNER, Bbox.ofDegrees(1, 1, 2, 2), List.of()));
        sessions.setProvider(new ProviderSetting(address, client, "secret", null, "openid", "groups", 60, groups, ""))
                .join();
    }

    private String signIn() {
        return sessions.open("code", VERIFIER, URI.create(issuer))
                .join()
                .grant()
                .hash();
    }

    private Grant grantOf(String hash) {
        return Objects.requireNonNull(tokens.withHash(hash));
    }

    private void pass(long ms) {
        nowMs.addAndGet(ms);
        sessions.review().join();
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
        answer = "{'token_type':'Bearer','access_token':'a','refresh_token':'r','id_token':'%s'}".formatted(idToken);
    }
}
