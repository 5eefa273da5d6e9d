package harborwatch.api.people;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import harborwatch.api.access.Grant;
import harborwatch.api.access.Role;
import harborwatch.api.access.Tokens;
import harborwatch.api.http.ApiException;
import harborwatch.api.http.Replies;
import harborwatch.control.registry.Registry;
import harborwatch.model.ObservationRules;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a person whom the provider vouches for a token like any other, so that no request waits for the provider. One node asks it
 * about each session again and again. Its no ends the session, and its silence does not, for some days. Thread-safe.
 */
public final class Sessions {
    public static final long REVIEW_EVERY_MS = 1_000;

    /** A token lasts this long after it was last renewed. */
    static final long IDLE_MS = Duration.ofHours(12).toMillis();

    static final long UNVOUCHED_MS = Duration.ofDays(3).toMillis();
    static final int MOST_OF_A_PERSON = 10;

    private static final Logger LOG = LoggerFactory.getLogger(Sessions.class);
    private static final String SETTING = "sign-in";
    private static final String PROVIDER = "provider";
    private static final String TABLE = "sessions";
    private static final long RENEWAL_MS = Duration.ofMinutes(30).toMillis();

    /** A session's row is written before its token. */
    private static final long OPENING_MS = 30_000;

    private static final int MOST = 4_000;
    private static final int CHECKS_AT_ONCE = 16;
    private static final Executor WAITING = Executors.newVirtualThreadPerTaskExecutor();

    record Opened(String token, Grant grant) {}

    /** By its token's hash. */
    private record Session(
            String registration, String subject, List<String> groups, String refreshToken, long vouchedMs) {
        static Session decode(String row) {
            return Replies.JSON.readValue(row, Session.class);
        }
    }

    private final Registry registry;
    private final Tokens tokens;
    private final InstantSource clock;
    private final Map<String, Long> askedMs = new ConcurrentHashMap<>();

    /** Refresh tokens that the registry has yet to take. A provider may honour each only once. */
    private final Map<String, String> unsaved = new ConcurrentHashMap<>();

    private final LoadingCache<String, Provider> providers = CacheBuilder.newBuilder()
            .maximumSize(1)
            .build(new CacheLoader<>() {
                @Override
                public Provider load(String row) throws IOException {
                    return new Provider(Replies.JSON.readValue(row, ProviderSetting.class));
                }
            });

    private CompletableFuture<Void> lastReview = CompletableFuture.allOf();

    public Sessions(Registry registry, Tokens tokens, InstantSource clock) {
        this.registry = registry;
        this.tokens = tokens;
        this.clock = clock;
    }

    Optional<Provider> provider() {
        return Optional.ofNullable(registry.table(SETTING).get(PROVIDER)).map(providers::getUnchecked);
    }

    CompletableFuture<Void> setProvider(ProviderSetting named) {
        return CompletableFuture.supplyAsync(() -> discover(named), WAITING)
                .thenCompose(setting ->
                        registry.update(SETTING, Map.of(PROVIDER, Replies.JSON.writeValueAsString(setting)), Set.of()));
    }

    CompletableFuture<Void> removeProvider() {
        return registry.update(SETTING, Map.of(), Set.of(PROVIDER));
    }

    CompletableFuture<Opened> open(String code, String verifier, URI page) {
        Provider provider =
                provider().orElseThrow(() -> new ApiException(404, "this cluster has no provider to sign in with"));
        return CompletableFuture.supplyAsync(() -> open(provider, redeem(provider, code, verifier, page)), WAITING);
    }

    CompletableFuture<Void> renew(Grant grant) {
        long expiresAt = clock.millis() + IDLE_MS;
        return grant.isSession() && expiresAt - grant.expiresAt() > RENEWAL_MS
                ? tokens.replace(grant, grant.until(expiresAt))
                : CompletableFuture.allOf();
    }

    /** The next review tells the provider. */
    CompletableFuture<Void> end(Grant grant, String why) {
        LOG.info("session-ended token={} why=\"{}\"", grant.id(), why);
        return tokens.endSession(grant.hash());
    }

    /** For one node to call every {@link #REVIEW_EVERY_MS}. What fails is tried again. */
    public synchronized CompletableFuture<Void> review() {
        if (lastReview.isDone()
                && !registry.table(TABLE).isEmpty()
                && tokens.freshness().isCurrent()) {
            lastReview = registry.sync().thenRunAsync(this::reviewAll, WAITING);
        }
        return lastReview;
    }

    private static ProviderSetting discover(ProviderSetting named) {
        try {
            return Provider.discover(named);
        } catch (IOException e) {
            throw new ApiException(400, "the issuer does not answer as a provider: " + e.getMessage());
        }
    }

    private static Provider.Word redeem(Provider provider, String code, String verifier, URI page) {
        try {
            return provider.redeem(code, verifier, page)
                    .orElseThrow(() -> new ApiException(401, "the provider did not accept this sign-in; try again"));
        } catch (IOException e) {
            LOG.warn(
                    "sign-in-failed provider=\"{}\" cause={}",
                    provider.setting(),
                    Replies.JSON.writeValueAsString(e.toString()));
            throw new ApiException(424, "the provider gave no usable answer; the node's log has the cause");
        }
    }

    private Opened open(Provider provider, Provider.Word word) {
        Provider.Person person = word.person();
        String refreshToken = word.refreshToken();
        if (person == null || refreshToken == null) {
            throw new ApiException(424, "the provider must give an ID token and a refresh token");
        }
        Group rights = provider.setting()
                .rightsOf(person.groups())
                .orElseThrow(() -> new ApiException(403, "none of your groups has a role here"));
        ObservationRules.checkText("the person's name", person.name());
        makeRoomFor(person);

        String token = Tokens.mint();
        long nowMs = clock.millis();
        Grant grant = rights.grant(Tokens.hash(token), person.name(), nowMs, nowMs + IDLE_MS);
        save(
                grant.hash(),
                new Session(provider.setting().registration(), person.subject(), person.groups(), refreshToken, nowMs));
        tokens.add(grant).join();
        return new Opened(token, grant);
    }

    private void makeRoomFor(Provider.Person person) {
        registry.table(TABLE).entrySet().stream()
                .filter(row -> Session.decode(row.getValue()).subject.equals(person.subject()))
                .flatMap(row -> Stream.ofNullable(tokens.withHash(row.getKey())))
                .sorted(Comparator.comparingLong(Grant::expiresAt).reversed())
                .skip(MOST_OF_A_PERSON - 1)
                .forEach(idlest -> end(idlest, "its person has too many").join());
        if (registry.table(TABLE).size() >= MOST) {
            throw new ApiException(409, "there are " + MOST + " sessions already");
        }
    }

    private void reviewAll() {
        Map<String, String> rows = registry.table(TABLE);
        askedMs.keySet().retainAll(rows.keySet());
        unsaved.keySet().retainAll(rows.keySet());
        long dueMs = clock.millis()
                - 1000L * provider().map(one -> one.setting().checkEveryS()).orElse(0);
        List<String> failures = rows.entrySet().stream()
                .filter(row -> askedMs.getOrDefault(row.getKey(), 0L) <= dueMs)
                .gather(Gatherers.mapConcurrent(CHECKS_AT_ONCE, row -> tryToReview(row.getKey(), row.getValue())))
                .flatMap(Optional::stream)
                .toList();
        if (!failures.isEmpty()) {
            LOG.warn(
                    "sessions-unchecked count={} cause={}",
                    failures.size(),
                    Replies.JSON.writeValueAsString(failures.getFirst()));
        }
    }

    private Optional<String> tryToReview(String hash, String row) {
        askedMs.put(hash, clock.millis());
        try {
            review(hash, Session.decode(row));
            return Optional.empty();
        } catch (IOException | RuntimeException e) {
            return Optional.of(e.toString());
        }
    }

    private void review(String hash, Session session) throws IOException {
        Grant grant = tokens.withHash(hash);
        Provider provider = provider()
                .filter(one -> one.setting().registration().equals(session.registration))
                .orElse(null);
        long unvouchedMs = clock.millis() - session.vouchedMs;
        if (grant == null) {
            if (unvouchedMs > OPENING_MS) {
                registry.update(TABLE, Map.of(), Set.of(hash)).join();
                if (provider != null) {
                    provider.revoke(session.refreshToken);
                }
            }
        } else if (provider == null || unvouchedMs > UNVOUCHED_MS) {
            end(grant, "its provider is gone").join();
        } else if (tokens.hasExpired(grant)) {
            end(grant, "it was not used").join();
        } else if (follow(grant, provider.setting().rightsOf(session.groups))) {
            refresh(provider, grant, session);
        }
    }

    private void refresh(Provider provider, Grant grant, Session session) throws IOException {
        String lastToken = unsaved.getOrDefault(grant.hash(), session.refreshToken);
        Provider.Word word = provider.refresh(lastToken).orElse(null);
        Provider.Person person = word == null ? null : word.person();
        if (word == null || (person != null && !person.subject().equals(session.subject))) {
            end(grant, "the provider no longer vouches for its person").join();
            return;
        }
        List<String> groups = person == null ? session.groups : person.groups();
        String refreshToken = Objects.requireNonNullElse(word.refreshToken(), lastToken);
        unsaved.put(grant.hash(), refreshToken);
        save(grant.hash(), new Session(session.registration, session.subject, groups, refreshToken, clock.millis()));
        unsaved.remove(grant.hash());
        follow(grant, provider.setting().rightsOf(groups));
    }

    /** Returns whether the rights are as before. The session ends if its open streams could give too much. */
    private boolean follow(Grant grant, Optional<Group> rights) {
        Grant due = rights.map(group -> group.grant(grant.hash(), grant.name(), grant.issuedAt(), grant.expiresAt()))
                .orElse(null);
        if (due == null
                || !due.area().equals(grant.area())
                || (due.role() == Role.PARTNER && grant.role() != Role.PARTNER)) {
            end(grant, "its person's groups have changed").join();
        } else if (!due.equals(grant)) {
            tokens.replace(grant, due).join();
        }
        return grant.equals(due);
    }

    private void save(String hash, Session session) {
        registry.update(TABLE, Map.of(hash, Replies.JSON.writeValueAsString(session)), Set.of())
                .join();
    }
}
