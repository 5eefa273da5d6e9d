package harborwatch.services.signin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jwt.JWT;
import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.AuthorizationGrant;
import com.nimbusds.oauth2.sdk.AuthorizationRequest;
import com.nimbusds.oauth2.sdk.ErrorObject;
import com.nimbusds.oauth2.sdk.ParseException;
import com.nimbusds.oauth2.sdk.RefreshTokenGrant;
import com.nimbusds.oauth2.sdk.ResponseType;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.TokenResponse;
import com.nimbusds.oauth2.sdk.TokenRevocationRequest;
import com.nimbusds.oauth2.sdk.auth.ClientSecretBasic;
import com.nimbusds.oauth2.sdk.auth.Secret;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.http.HTTPResponse;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.oauth2.sdk.pkce.CodeChallenge;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.oauth2.sdk.token.AccessToken;
import com.nimbusds.oauth2.sdk.token.RefreshToken;
import com.nimbusds.oauth2.sdk.util.tls.TLSUtils;
import com.nimbusds.openid.connect.sdk.Nonce;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.UserInfoRequest;
import com.nimbusds.openid.connect.sdk.claims.ClaimsSet;
import com.nimbusds.openid.connect.sdk.claims.UserInfo;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderConfigurationRequest;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import com.nimbusds.openid.connect.sdk.token.OIDCTokens;
import com.nimbusds.openid.connect.sdk.validators.IDTokenValidator;
import harborwatch.services.ApiException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Talks to an OpenID Connect provider. Its calls block, and throw {@link IOException} if they get no sound answer. Thread-safe. */
public final class Provider {
    /** Long, since the answer may hold the only refresh token that still works. */
    static final int REFRESH_TIMEOUT_MS = 60_000;

    /** The errors that are about the person, and not about this client or the provider. */
    private static final Set<String> REFUSALS = Set.of(
            "invalid_grant",
            "access_denied",
            "interaction_required",
            "login_required",
            "consent_required",
            "account_selection_required");

    private static final Set<Integer> UNAVAILABLE = Set.of(429, 502, 503, 504);
    private static final int TIMEOUT_MS = 5_000;
    private static final int MOST_BYTES_OF_KEYS = 256 << 10;

    /** @param groups only those that have a role */
    record Person(String subject, String name, List<String> groups) {}

    /** A yes that has yet to be verified. When it refreshes, a provider may give only the access token. */
    record Word(
            AccessToken accessToken,
            @Nullable JWT idToken,
            @Nullable String refreshToken,
            @Nullable Nonce nonce) {}

    /** The provider cannot be reached, or takes no requests. */
    static final class Silence extends IOException {
        private static final long serialVersionUID = 1;

        Silence(IOException cause) {
            super(cause);
        }
    }

    private final ProviderSetting setting;
    private final ClientID client;
    private final @Nullable ClientSecretBasic credentials;
    private final SSLSocketFactory sockets;
    private final OIDCProviderMetadata metadata;
    private final IDTokenValidator validator;

    Provider(ProviderSetting setting) throws IOException {
        this.setting = setting;
        client = new ClientID(setting.clientId());
        String secret = setting.clientSecret();
        credentials = secret == null ? null : new ClientSecretBasic(client, new Secret(secret));
        sockets = socketsFor(setting);
        metadata = parse(setting.metadata());
        var keys = JWKSourceBuilder.<SecurityContext>create(
                        metadata.getJWKSetURI().toURL(),
                        new DefaultResourceRetriever(TIMEOUT_MS, TIMEOUT_MS, MOST_BYTES_OF_KEYS, true, sockets))
                .refreshAheadCache(false)
                .build();
        validator = new IDTokenValidator(
                new Issuer(setting.issuer()),
                client,
                new JWSVerificationKeySelector<>(JWSAlgorithm.Family.SIGNATURE, keys),
                null);
    }

    /** Asks a provider to describe itself. */
    static ProviderSetting discover(ProviderSetting setting) throws IOException {
        checkPrivate(setting.issuer());
        HTTPResponse reply = send(
                new OIDCProviderConfigurationRequest(new Issuer(setting.issuer())).toHTTPRequest(),
                socketsFor(setting),
                TIMEOUT_MS);
        if (!reply.indicatesSuccess()) {
            throw new IOException("its description has status " + reply.getStatusCode());
        }
        OIDCProviderMetadata metadata = parse(reply.getBody());
        if (!metadata.getIssuer().getValue().equals(setting.issuer())) {
            throw new IOException("it calls itself " + metadata.getIssuer());
        }
        Stream.of(
                        metadata.getAuthorizationEndpointURI(),
                        metadata.getTokenEndpointURI(),
                        metadata.getJWKSetURI(),
                        Objects.requireNonNullElse(metadata.getRevocationEndpointURI(), metadata.getJWKSetURI()))
                .forEach(address -> checkPrivate(String.valueOf(address)));
        return setting.with(metadata.toString());
    }

    public ProviderSetting setting() {
        return setting;
    }

    /** The page adds its own address, its state and its challenge. */
    public URI signInPage() {
        Scope scope = Scope.parse("openid " + setting.scope());
        var request = new AuthorizationRequest.Builder(ResponseType.CODE, client)
                .scope(scope)
                .endpointURI(metadata.getAuthorizationEndpointURI());
        // A desk's browser is shared, so the last officer's cookie must not do. Offline access needs the consent, and
        // not
        // every provider takes two prompts. A max_age of 0 stands for the prompt to log in: OpenID Connect Core,
        // 3.1.2.1.
        return request.customParameter("prompt", scope.contains("offline_access") ? "consent" : "login")
                .customParameter("max_age", "0")
                .build()
                .toURI();
    }

    /** Empty if the provider says no. The page's challenge is also its nonce, so nothing is kept between its two requests. */
    Optional<Word> redeem(String code, String verifier, URI page) throws IOException {
        var proof = new CodeVerifier(verifier);
        return ask(
                new AuthorizationCodeGrant(new AuthorizationCode(code), page, proof),
                new Nonce(CodeChallenge.compute(CodeChallengeMethod.S256, proof).getValue()),
                TIMEOUT_MS);
    }

    /** Empty if the provider no longer vouches for the person. */
    Optional<Word> refresh(String refreshToken) throws IOException {
        return ask(new RefreshTokenGrant(new RefreshToken(refreshToken)), null, REFRESH_TIMEOUT_MS);
    }

    /** Shows that answers come through, with a token that costs nobody a session. */
    void probe() throws Silence {
        var _ = reach(new RefreshTokenGrant(new RefreshToken("harbor-watch-probe")), REFRESH_TIMEOUT_MS);
    }

    void revoke(String refreshToken) throws IOException {
        URI address = metadata.getRevocationEndpointURI();
        if (address != null) {
            var token = new RefreshToken(refreshToken);
            var request = credentials == null
                    ? new TokenRevocationRequest(address, client, token)
                    : new TokenRevocationRequest(address, credentials, token);
            send(request.toHTTPRequest(), sockets, TIMEOUT_MS);
        }
    }

    /** By the ID token, or else by the provider's user info. */
    Person personIn(Word word) throws IOException {
        try {
            JWT idToken = word.idToken();
            return personWith(
                    idToken == null ? userInfo(word.accessToken()) : validator.validate(idToken, word.nonce()));
        } catch (ParseException | BadJOSEException | JOSEException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private UserInfo userInfo(AccessToken token) throws IOException, ParseException {
        URI address = metadata.getUserInfoEndpointURI();
        if (address == null) {
            throw new IOException("the provider gives neither an ID token nor user info, so groups cannot be checked");
        }
        checkPrivate(address.toString());
        HTTPResponse reply = send(new UserInfoRequest(address, token).toHTTPRequest(), sockets, TIMEOUT_MS);
        reply.ensureStatusCode(HTTPResponse.SC_OK);
        return UserInfo.parse(reply.getBody());
    }

    private HTTPResponse reach(AuthorizationGrant grant, int timeoutMs) throws Silence {
        URI address = metadata.getTokenEndpointURI();
        var request = credentials == null
                ? new TokenRequest.Builder(address, client, grant)
                : new TokenRequest.Builder(address, credentials, grant);
        try {
            HTTPResponse reply = send(request.build().toHTTPRequest(), sockets, timeoutMs);
            if (UNAVAILABLE.contains(reply.getStatusCode())) {
                throw new IOException("status " + reply.getStatusCode());
            }
            return reply;
        } catch (IOException e) {
            throw new Silence(e);
        }
    }

    private Optional<Word> ask(AuthorizationGrant grant, @Nullable Nonce nonce, int timeoutMs) throws IOException {

        try {
            TokenResponse reply = OIDCTokenResponseParser.parse(reach(grant, timeoutMs));
            if (!reply.indicatesSuccess()) {
                ErrorObject error = reply.toErrorResponse().getErrorObject();
                if (error.getHTTPStatusCode() < HTTPResponse.SC_SERVER_ERROR
                        && REFUSALS.contains(String.valueOf(error.getCode()))) {
                    return Optional.empty();
                }
                throw new IOException("status %d, %s: %s"
                        .formatted(error.getHTTPStatusCode(), error.getCode(), error.getDescription()));
            }
            OIDCTokens tokens = reply.toSuccessResponse().getTokens().toOIDCTokens();
            RefreshToken next = tokens.getRefreshToken();
            return Optional.of(new Word(
                    tokens.getAccessToken(), tokens.getIDToken(), next == null ? null : next.getValue(), nonce));
        } catch (ParseException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private Person personWith(ClaimsSet claims) {
        String subject = claims.getStringClaim("sub");
        Object groups = claims.getClaim(setting.groupsClaim());
        Collection<?> memberships = groups instanceof Collection<?> several ? several : Collections.singleton(groups);
        return new Person(
                subject,
                Objects.requireNonNullElse(claims.getStringClaim("preferred_username"), subject),
                setting.groups().stream()
                        .map(Group::group)
                        .filter(memberships::contains)
                        .toList());
    }

    private static HTTPResponse send(HTTPRequest request, SSLSocketFactory sockets, int timeoutMs) throws IOException {
        request.setConnectTimeout(TIMEOUT_MS);
        request.setReadTimeout(timeoutMs);
        request.setFollowRedirects(false);
        request.setSSLSocketFactory(sockets);
        return request.send();
    }

    private static OIDCProviderMetadata parse(String metadata) throws IOException {
        try {
            return OIDCProviderMetadata.parse(metadata);
        } catch (ParseException e) {
            throw new IOException("its description is not that of a provider: " + e.getMessage(), e);
        }
    }

    private static SSLSocketFactory socketsFor(ProviderSetting setting) throws IOException {
        String pem = setting.caPem();
        try {
            if (pem == null) {
                return SSLContext.getDefault().getSocketFactory();
            }
            KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
            trusted.load(null);
            for (Certificate authority : CertificateFactory.getInstance("X.509")
                    .generateCertificates(new ByteArrayInputStream(pem.getBytes(UTF_8)))) {
                trusted.setCertificateEntry("authority-" + trusted.size(), authority);
            }
            return TLSUtils.createSSLSocketFactory(trusted);
        } catch (GeneralSecurityException e) {
            throw new ApiException(400, "ca_pem must hold certificates: " + e.getMessage());
        }
    }

    private static void checkPrivate(String address) {
        if (!address.matches(
                "(https://[\\w.:\\[\\]-]+|http://(localhost|127\\.0\\.0\\.1)(:\\d+)?)(/[\\w./%~?&=:-]*)?")) {
            throw new ApiException(
                    400, "the issuer and its endpoints must be https addresses, unless on loopback: " + address);
        }
    }
}
