package harborwatch.services.signin;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Maps;
import harborwatch.control.registry.Registry;
import harborwatch.control.registry.Tables;
import harborwatch.control.state.ClusterState;
import harborwatch.control.state.Leaps;
import harborwatch.model.ObservationRules;
import harborwatch.services.ApiException;
import harborwatch.services.Json;
import harborwatch.services.access.Grant;
import harborwatch.services.access.Tokens;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a person whom the provider vouches for a token like any other, so that no request waits for the provider. Thread-safe.
 */
public final class Sessions {
    /** A token lasts this long after it was last renewed. */
    static final long IDLE_MS = Duration.ofHours(12).toMillis();

    static final int MOST_OF_A_PERSON = 10;
    public static final Executor WAITING = Executors.newVirtualThreadPerTaskExecutor();

    private static final Logger LOG = LoggerFactory.getLogger(Sessions.class);
    private static final String SETTING = "sign-in";
    private static final String PROVIDER = "provider";
    private static final long RENEWAL_MS = Duration.ofMinutes(30).toMillis();

    private static final int MOST = 4_000;

    public record Opened(String token, Grant grant) {}

    record Other(String id, @Nullable URI page) {}

    private final Registry registry;
    private final Tokens tokens;
    private final InstantSource clock;
    private final LoadingCache<String, Provider> providers = CacheBuilder.newBuilder()
            .maximumSize(1)
            .build(new CacheLoader<>() {
                @Override
                public Provider load(String row) throws IOException {
                    return new Provider(Json.MAPPER.readValue(row, ProviderSetting.class));
                }
            });

    public Sessions(Registry registry, Tokens tokens, InstantSource clock) {
        this.registry = registry;
        this.tokens = tokens;
        this.clock = clock;
    }

    /**
     * The sessions that a state has only because it went on from an old disk: those that the other history lacks, and that began
     * before the two parted. This needs no mark of their ending.
     */
    public static Set<String> revivedIn(ClusterState rewound, ClusterState lost) {
        if (rewound.version() < lost.version() || new Leaps(rewound).lineage().includes(lost.version())) {
            return Set.of();
        }
        return Set.copyOf(Maps.filterEntries(rewound.table(Session.TABLE), row -> {
                    Session.Start start = Session.decode(row.getValue()).start();
                    return rewound.table(Tables.TOKENS).containsKey(row.getKey())
                            && !lost.table(Tables.TOKENS).containsKey(row.getKey())
                            && (start == null || new Leaps(lost).lineage().includes(start.leap()));
                })
                .keySet());
    }

    /** The same person's other sessions. */
    public List<Other> beside(Grant grant) {
        Map<String, Session> all = Maps.transformValues(registry.table(Session.TABLE), Session::decode);
        Session own = all.get(grant.hash());
        var others = new ArrayList<Other>();
        if (own != null) {
            all.forEach((hash, session) -> {
                Grant its = session.subject().equals(own.subject()) ? tokens.withHash(hash) : null;
                Session.Start start = session.start();
                if (its != null && !hash.equals(grant.hash())) {
                    others.add(new Other(its.id(), start == null ? null : start.page()));
                }
            });
        }
        return others;
    }

    public Optional<Provider> provider() {
        return Optional.ofNullable(registry.table(SETTING).get(PROVIDER)).map(providers::getUnchecked);
    }

    public CompletableFuture<Void> setProvider(ProviderSetting named) {
        return CompletableFuture.supplyAsync(() -> discover(named), WAITING)
                .thenCompose(setting ->
                        registry.update(SETTING, Map.of(PROVIDER, Json.MAPPER.writeValueAsString(setting)), Set.of()));
    }

    public CompletableFuture<Void> removeProvider() {
        return registry.update(SETTING, Map.of(), Set.of(PROVIDER));
    }

    public CompletableFuture<Opened> open(String code, String verifier, URI page, @Nullable Browser browser) {
        Provider provider =
                provider().orElseThrow(() -> new ApiException(404, "this cluster has no provider to sign in with"));
        return CompletableFuture.supplyAsync(() -> redeem(provider, code, verifier, page, browser), WAITING);
    }

    public CompletableFuture<Void> renew(Grant grant) {
        long expiresAt = clock.millis() + IDLE_MS;
        return grant.isSession() && expiresAt - grant.expiresAt() > RENEWAL_MS
                ? tokens.replace(grant, grant.until(expiresAt))
                : CompletableFuture.allOf();
    }

    /** Ends a session and its person's others in the same browser. Its own goes last, so that it can try again. It is confirmed as a revocation is. */
    public CompletableFuture<Void> signOut(Grant grant) {
        return registry.sync()
                .thenCompose(_ -> CompletableFuture.allOf(inBrowserOf(grant)
                        .map(other -> end(other, "its person signed out in another tab"))
                        .toArray(CompletableFuture[]::new)))
                .thenCompose(_ -> end(grant, "its person signed out"))
                .thenCompose(_ -> tokens.confirmEndings());
    }

    private Stream<Grant> inBrowserOf(Grant grant) {
        Map<String, Session> all = Maps.transformValues(registry.table(Session.TABLE), Session::decode);
        Session own = all.get(grant.hash());
        return all.entrySet().stream()
                .filter(row ->
                        own != null && !row.getKey().equals(grant.hash()) && own.sharesBrowserWith(row.getValue()))
                .flatMap(row -> Stream.ofNullable(tokens.withHash(row.getKey())));
    }

    /** The next review tells the provider. */
    public CompletableFuture<Void> end(Grant grant, String why) {
        LOG.info("session-ended token={} why=\"{}\"", grant.id(), why);
        return tokens.endSession(grant.hash());
    }

    private static ProviderSetting discover(ProviderSetting named) {
        try {
            return Provider.discover(named);
        } catch (IOException e) {
            throw new ApiException(400, "the issuer does not answer as a provider: " + e.getMessage());
        }
    }

    private Opened redeem(Provider provider, String code, String verifier, URI page, @Nullable Browser browser) {
        try {
            Provider.Word word = provider.redeem(code, verifier, page)
                    .orElseThrow(() -> new ApiException(401, "the provider did not accept this sign-in; try again"));
            String refreshToken = word.refreshToken();
            if (word.idToken() == null || refreshToken == null) {
                throw new ApiException(424, "the provider must give an ID token and a refresh token");
            }
            return admit(provider, provider.personIn(word), refreshToken, page, browser);
        } catch (IOException e) {
            LOG.warn(
                    "sign-in-failed provider=\"{}\" cause={}",
                    provider.setting(),
                    Json.MAPPER.writeValueAsString(e.toString()));
            throw new ApiException(424, "the provider gave no usable answer; the node's log has the cause");
        }
    }

    private Opened admit(
            Provider provider, Provider.Person person, String refreshToken, URI page, @Nullable Browser browser) {
        Group rights = provider.setting()
                .rightsOf(person.groups())
                .orElseThrow(() -> new ApiException(403, "none of your groups has a role here"));
        ObservationRules.checkText("the person's name", person.name());
        registry.sync().join();
        makeRoomFor(person);

        String token = Tokens.mint();
        long nowMs = clock.millis();
        Grant grant = rights.grant(Tokens.hash(token), person.name(), nowMs, nowMs + IDLE_MS);
        var session = new Session(
                provider.setting().registration(),
                person.subject(),
                person.groups(),
                refreshToken,
                nowMs,
                null,
                new Session.Start(
                        page,
                        Leaps.lastIn(registry.table(Tables.LEAPS)),
                        Objects.requireNonNullElse(browser, Browser.NONE)));
        registry.update(Session.TABLE, Map.of(grant.hash(), session.encode()), Set.of())
                .join();
        tokens.add(grant).join();
        return new Opened(token, grant);
    }

    private void makeRoomFor(Provider.Person person) {
        registry.table(Session.TABLE).entrySet().stream()
                .filter(row -> Session.decode(row.getValue()).subject().equals(person.subject()))
                .flatMap(row -> Stream.ofNullable(tokens.withHash(row.getKey())))
                .sorted(Comparator.comparingLong(Grant::expiresAt).reversed())
                .skip(MOST_OF_A_PERSON - 1)
                .forEach(idlest -> end(idlest, "its person has too many").join());
        if (registry.table(Session.TABLE).size() >= MOST) {
            throw new ApiException(409, "there are " + MOST + " sessions already");
        }
    }
}
