package harborwatch.services.access;

import static harborwatch.control.registry.Tables.ENDED_SESSIONS;
import static harborwatch.control.registry.Tables.FOUNDING_TOKEN;
import static harborwatch.control.registry.Tables.OF_TOKENS;
import static harborwatch.control.registry.Tables.REVOKED_FOUNDING_TOKENS;
import static harborwatch.control.registry.Tables.TOKENS;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import harborwatch.control.registry.Registry;
import harborwatch.control.registry.Registry.Expected;
import harborwatch.control.state.Change;
import harborwatch.control.state.ClusterState;
import harborwatch.services.ApiException;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's tokens. Only hashes are kept. A token is 256 random bits, so a fast unsalted hash is enough.
 * Thread-safe.
 */
public final class Tokens {
    /** A revoked token's grant stays behind this mark, so that any node is sure of it, and it can be revoked again. */
    private static final String REVOKED = "!";

    /** Beyond these, revoked tokens are merely unknown. */
    private static final int REVOKED_KEPT = 1000;

    private static final int TOKEN_BYTES = 32;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** The grants that have been found to work under these very tables. Each request and each frame asks for its own. */
    private record Working(
            Map<String, String> issued,
            Map<String, String> revokedFounders,
            Map<String, String> founders,
            Map<String, Grant> byHash) {
        Working(Registry registry) {
            this(
                    registry.table(TOKENS),
                    registry.table(REVOKED_FOUNDING_TOKENS),
                    registry.table(FOUNDING_TOKEN),
                    new ConcurrentHashMap<>());
        }

        @SuppressWarnings("ReferenceEquality") // A table stays the same object until it changes.
        boolean isAsIn(Registry registry) {
            return issued == registry.table(TOKENS)
                    && revokedFounders == registry.table(REVOKED_FOUNDING_TOKENS)
                    && founders == registry.table(FOUNDING_TOKEN);
        }
    }

    private final Registry registry;
    private final FoundingToken founding;
    private final Freshness freshness;
    private final InstantSource clock;
    private volatile Working working;

    /** {@code clock} is the cluster's. */
    public Tokens(FoundingToken founding, Freshness freshness, InstantSource clock) {
        this.founding = founding;
        this.freshness = freshness;
        this.clock = clock;
        registry = founding.registry();
        working = new Working(registry);
    }

    /** For a server that is alone, and so goes by its own clock. */
    public Tokens(String foundingAdminHash, Registry registry, Freshness freshness) {
        this(new FoundingToken(1, foundingAdminHash, true, registry), freshness, InstantSource.system());
    }

    public Registry registry() {
        return registry;
    }

    public static String mint() {
        byte[] secret = new byte[TOKEN_BYTES];
        RANDOM.nextBytes(secret);
        return "hw_" + Base64.getUrlEncoder().withoutPadding().encodeToString(secret);
    }

    public static String hash(String token) {
        return Hashing.sha256().hashString(token, UTF_8).toString();
    }

    /** The edits that would give a state the revocations of another, which it has lost, and end the sessions that it has revived. */
    public static List<Change.TableEdit> revocationsLost(ClusterState before, ClusterState after, Set<String> revived) {
        Map<String, String> now = after.table(TOKENS);
        Map<String, String> issued = Maps.filterEntries(
                before.table(TOKENS),
                old -> old.getValue().startsWith(REVOKED)
                        && !now.getOrDefault(old.getKey(), REVOKED).startsWith(REVOKED));
        Map<String, String> founders = Maps.filterKeys(
                before.table(REVOKED_FOUNDING_TOKENS),
                hash -> !after.table(REVOKED_FOUNDING_TOKENS).containsKey(hash));
        Set<String> sessions = before.table(ENDED_SESSIONS).keySet().stream()
                .filter(hash ->
                        now.containsKey(hash) && !after.table(ENDED_SESSIONS).containsKey(hash))
                .collect(Collectors.toSet());
        return Stream.of(
                        new Change.TableEdit(
                                TOKENS, issued, Sets.union(sessions, revived).immutableCopy()),
                        new Change.TableEdit(REVOKED_FOUNDING_TOKENS, founders, Set.of()))
                .filter(edit -> !edit.puts().isEmpty() || !edit.removals().isEmpty())
                .toList();
    }

    /** Whether {@link #withHash} can be trusted to know of every revocation. */
    public Freshness freshness() {
        return freshness;
    }

    public boolean hasExpired(Grant grant) {
        return grant.expiresAt() != Grant.NEVER && clock.millis() >= grant.expiresAt();
    }

    /** Whether it was issued and not revoked. */
    public boolean isValid(String hash) {
        return withHash(hash) != null;
    }

    /** True is final, however old this node's list is. */
    public boolean isRevoked(String hash) {
        return registry.table(TOKENS).getOrDefault(hash, "").startsWith(REVOKED)
                || registry.table(REVOKED_FOUNDING_TOKENS).containsKey(hash)
                || founding.wasReplaced(hash);
    }

    /** Null if no such token was issued, or it was revoked. */
    public @Nullable Grant withHash(String hash) {
        Working known = working;
        if (!known.isAsIn(registry)) {
            known = new Working(registry);
            working = known;
        }
        return known.byHash.computeIfAbsent(hash, _ -> isRevoked(hash) ? null : issued(hash));
    }

    /** Also if it has been revoked. */
    public Optional<Grant> withId(String id) {
        return everIssued().filter(grant -> grant.id().equals(id)).findAny();
    }

    /** By id, those that have not ended, expired or been revoked. Consoles ask often, so no others are decoded. */
    public Map<String, Grant> workingAmong(Set<String> ids) {
        return hashes().filter(hash -> ids.contains(Grant.idOf(hash)))
                .flatMap(hash -> Stream.ofNullable(withHash(hash)))
                .filter(grant -> !hasExpired(grant))
                .collect(Collectors.toMap(Grant::id, grant -> grant, (first, _) -> first));
    }

    /** Oldest first, with those that have expired. */
    public List<Grant> all() {
        return everIssued().filter(grant -> !isRevoked(grant.hash())).toList();
    }

    public CompletableFuture<Void> add(Grant grant) {
        return put(Map.of(grant.hash(), grant.encode()), List.of());
    }

    /** Refused if the issuer's own token is revoked first. */
    public CompletableFuture<Void> add(Grant grant, Grant issuer) {
        return put(Map.of(grant.hash(), grant.encode()), stillValid(issuer.hash()));
    }

    /** Every valid token's grant by its hash, the founding one's too, for a backup. No provider would vouch for a restored session. */
    public Map<String, String> encodeAll() {
        return all().stream().filter(grant -> !grant.isSession()).collect(Collectors.toMap(Grant::hash, Grant::encode));
    }

    /**
     * Takes what {@link #encodeAll} gave, in this cluster or another. What was revoked here stays so.
     *
     * @param mayBeRevokedUnmarked whether any may have been revoked here by a release before 0.7.0, which kept no mark
     */
    public CompletableFuture<Void> addAll(Map<String, String> encoded, boolean mayBeRevokedUnmarked) {
        var others = new HashMap<>(encoded);
        others.keySet().removeIf(hash -> hash.equals(founding.hash()) || isRevoked(hash));
        List<String> unknown = others.entrySet().stream()
                .map(entry -> Grant.decode(entry.getKey(), entry.getValue()))
                .filter(grant -> issued(grant.hash()) == null)
                .map(Grant::id)
                .sorted()
                .toList();
        if (!unknown.isEmpty() && (mayBeRevokedUnmarked || revoked().size() >= REVOKED_KEPT)) {
            throw new ApiException(
                    409,
                    "no token was restored: this cluster does not remember every revocation, so these may have been revoked here."
                            + " Issue new ones for those that are still needed: " + String.join(",", unknown));
        }
        return put(others, List.of());
    }

    public CompletableFuture<Confirmation> revoke(Grant grant) {
        return revoke(grant, List.of());
    }

    /** Refused if the revoker's own token is revoked first, so two admins cannot lock each other out. */
    public CompletableFuture<Confirmation> revoke(Grant grant, Grant revoker) {
        return revoke(grant, stillValid(revoker.hash()));
    }

    /** Puts another grant for the same token in the place of one, unless that has changed or been revoked meanwhile. */
    public CompletableFuture<Void> replace(Grant before, Grant after) {
        return registry.update(
                TOKENS,
                Map.of(before.hash(), after.encode()),
                Set.of(),
                List.of(new Expected(TOKENS, before.hash(), before.encode())));
    }

    /** Its mark is kept apart, since sessions end so often that they would push revocations out. It ends even with no room for that. */
    public CompletableFuture<Void> endSession(String hash) {
        Set<String> oldest = registry.table(ENDED_SESSIONS).entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .skip(REVOKED_KEPT - 1)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
        CompletableFuture<Void> marked = registry.update(
                        ENDED_SESSIONS, Map.of(hash, Long.toString(clock.millis())), oldest)
                .exceptionally(_ -> null);
        return registry.update(TOKENS, Map.of(), Set.of(hash)).thenCompose(_ -> marked);
    }

    public boolean isEndedSession(String hash) {
        return registry.table(ENDED_SESSIONS).containsKey(hash);
    }

    /** Completes once no node can honour a session that has ended here. Otherwise it fails with 503. */
    public CompletableFuture<Void> confirmEndings() {
        return freshness.reachAll().thenAccept(confirmation -> {
            if (confirmation.mayStillWork()) {
                throw new ApiException(
                        503,
                        "the session has ended, but may still work on nodes " + confirmation.unconfirmedNodes()
                                + "; send this again until they have heard of it");
            }
        });
    }

    /** Calls {@code listener}, which must not block, after each change. */
    public void watch(Runnable listener) {
        OF_TOKENS.forEach(table -> registry.watch(table, listener));
    }

    private CompletableFuture<Confirmation> revoke(Grant grant, List<Expected> expected) {
        // The founding token's hash is in every node's file, so its revocation is never forgotten.
        CompletableFuture<Void> revoked = grant.hash().equals(founding.hash())
                ? registry.update(REVOKED_FOUNDING_TOKENS, Map.of(grant.hash(), ""), Set.of(), expected)
                : registry.update(TOKENS, Map.of(grant.hash(), REVOKED + grant.encode()), oldestRevoked(), expected);
        return revoked.thenCompose(_ -> freshness.reachAll());
    }

    private Set<String> oldestRevoked() {
        List<String> revoked = revoked();
        return Set.copyOf(revoked.subList(0, Math.max(0, revoked.size() + 1 - REVOKED_KEPT)));
    }

    private List<String> revoked() {
        return everIssued().map(Grant::hash).filter(this::isRevoked).toList();
    }

    /** Refused if any of them is revoked first. */
    private CompletableFuture<Void> put(Map<String, String> grants, List<Expected> alsoExpected) {
        var expected = new ArrayList<>(alsoExpected);
        grants.keySet().forEach(hash -> expected.addAll(stillValid(hash)));
        return registry.update(TOKENS, grants, Set.of(), expected);
    }

    private List<Expected> stillValid(String hash) {
        String stored = registry.table(TOKENS).get(hash);
        return List.of(
                new Expected(TOKENS, hash, stored == null ? null : unmarked(stored)),
                new Expected(REVOKED_FOUNDING_TOKENS, hash, null));
    }

    private Stream<String> hashes() {
        return Stream.concat(Stream.of(founding.hash()), registry.table(TOKENS).keySet().stream())
                .distinct();
    }

    private Stream<Grant> everIssued() {
        return hashes().flatMap(hash -> Stream.ofNullable(issued(hash)))
                .sorted(Comparator.comparingLong(Grant::issuedAt));
    }

    private @Nullable Grant issued(String hash) {
        String stored = registry.table(TOKENS).get(hash);
        if (stored != null) {
            return Grant.decode(hash, unmarked(stored));
        }
        return hash.equals(founding.hash()) ? new Grant(hash, "founding admin", Role.ADMIN, List.of(), 0) : null;
    }

    private static String unmarked(String stored) {
        return stored.startsWith(REVOKED) ? stored.substring(REVOKED.length()) : stored;
    }
}
