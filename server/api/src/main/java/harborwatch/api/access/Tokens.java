package harborwatch.api.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import harborwatch.control.registry.Registry;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's tokens. Only hashes are kept. A token is 256 random bits, so a fast unsalted hash is enough.
 * Thread-safe.
 */
public final class Tokens {
    private static final String TABLE = "tokens";
    // The founding token's hash is in every node's configuration, so revoking it takes a record of its own.
    private static final String REVOKED_FOUNDERS = "revoked-founding-tokens";
    private static final int TOKEN_BYTES = 32;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Registry registry;
    private final Grant founder;
    private final Freshness freshness;

    public Tokens(String foundingAdminHash, Registry registry, Freshness freshness) {
        this.freshness = freshness;
        this.registry = registry;
        founder = new Grant(foundingAdminHash, "founding admin", Role.ADMIN, List.of(), 0);
    }

    public static String mint() {
        byte[] secret = new byte[TOKEN_BYTES];
        RANDOM.nextBytes(secret);
        return "hw_" + Base64.getUrlEncoder().withoutPadding().encodeToString(secret);
    }

    public static String hash(String token) {
        return Hashing.sha256().hashString(token, UTF_8).toString();
    }

    /** Whether {@link #withHash} can be trusted to know of every revocation. */
    public Freshness freshness() {
        return freshness;
    }

    /** Whether it was issued and not revoked. Cheaper than {@link #withHash}. */
    public boolean isValid(String hash) {
        return hash.equals(founder.hash())
                ? !registry.table(REVOKED_FOUNDERS).containsKey(hash)
                : registry.table(TABLE).containsKey(hash);
    }

    /** Null if no such token was issued, or it was revoked. */
    public @Nullable Grant withHash(String hash) {
        if (hash.equals(founder.hash())) {
            return isValid(hash) ? founder : null;
        }
        String encoded = registry.table(TABLE).get(hash);
        return encoded == null ? null : Grant.decode(hash, encoded);
    }

    /** Oldest first, with those that have expired. */
    public List<Grant> all() {
        return Stream.concat(Stream.of(founder.hash()), registry.table(TABLE).keySet().stream())
                .flatMap(hash -> Stream.ofNullable(withHash(hash)))
                .sorted(Comparator.comparingLong(Grant::issuedAt))
                .toList();
    }

    public CompletableFuture<Void> add(Grant grant) {
        return registry.update(TABLE, Map.of(grant.hash(), grant.encode()), Set.of());
    }

    /** Every valid token's grant by its hash, the founding one's too, for a backup. */
    public Map<String, String> encodeAll() {
        return all().stream().collect(Collectors.toMap(Grant::hash, Grant::encode, (one, _) -> one));
    }

    /** Takes what {@link #encodeAll} gave, in this cluster or another. */
    public CompletableFuture<Void> addAll(Map<String, String> encoded) {
        var others = new HashMap<>(encoded);
        others.remove(founder.hash());
        others.forEach(Grant::decode);
        return registry.update(TABLE, others, Set.of());
    }

    public CompletableFuture<Confirmation> revoke(Grant grant) {
        CompletableFuture<Void> revoked = grant.equals(founder)
                ? registry.update(REVOKED_FOUNDERS, Map.of(grant.hash(), ""), Set.of())
                : registry.update(TABLE, Map.of(), Set.of(grant.hash()));
        return revoked.thenCompose(_ -> freshness.reachAll());
    }

    /** Calls {@code listener}, which must not block, after each change. */
    public void watch(Runnable listener) {
        registry.watch(TABLE, listener);
        registry.watch(REVOKED_FOUNDERS, listener);
    }
}
