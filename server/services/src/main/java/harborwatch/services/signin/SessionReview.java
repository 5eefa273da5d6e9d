package harborwatch.services.signin;

import com.google.common.util.concurrent.Uninterruptibles;
import harborwatch.control.Refusal;
import harborwatch.control.registry.Registry;
import harborwatch.control.registry.Registry.Expected;
import harborwatch.services.Json;
import harborwatch.services.Spool;
import harborwatch.services.access.Grant;
import harborwatch.services.access.Role;
import harborwatch.services.access.Tokens;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the provider about each session again and again. Its no ends the session, and its silence does not, for some days. Every node
 * takes up the sessions that those before it have left overdue, and claims each before it asks. Thread-safe.
 */
public final class SessionReview implements AutoCloseable {
    public static final long EVERY_MS = 1_000;

    static final long UNVOUCHED_MS = Duration.ofDays(3).toMillis();

    /** After this, a claim's node is taken for dead. */
    static final long CLAIM_MS = Provider.REFRESH_TIMEOUT_MS + 15_000L;

    /** A node that has failed leaves the sessions to the others for this long. */
    static final long REST_MS = 5_000;

    private static final Logger LOG = LoggerFactory.getLogger(SessionReview.class);
    private static final long TURN_MS = 2_000;
    private static final long LAST_TURN_MS = 10_000;
    private static final long ALL_HAVE_TRIED_MS = 30_000;

    /** A session's row is written before its token. */
    private static final long OPENING_MS = 30_000;

    private static final long CLOSING_MS = 10_000;
    private static final Duration SAVE_AGAIN_AFTER = Duration.ofMillis(250);
    private static final int CHECKS_AT_ONCE = 16;

    private record Rotation(String spent, String next) {}

    private final Sessions sessions;
    private final Registry registry;
    private final Tokens tokens;
    private final InstantSource clock;

    /** The answers that the controller has yet to take, by the session's hash. */
    private final Spool unsaved;

    /** When each session was last vouched for, or else tried by this node. */
    private final Map<String, Long> triedMs = new ConcurrentHashMap<>();

    /** In this round. Each answer that is lost may cost a session, so a silent provider is first probed, and then asked about only one. */
    private final AtomicInteger questionsLeft = new AtomicInteger();

    private volatile boolean providerIsSilent;
    private volatile long failedMs;
    private volatile long outOfTouchMs;
    private volatile boolean closed;
    private volatile boolean hasReadTheDisk;
    private CompletableFuture<Void> round = CompletableFuture.allOf();

    public SessionReview(
            Sessions sessions, Tokens tokens, Spool unsaved, InstantSource clock, PrometheusRegistry metrics) {
        this.sessions = sessions;
        this.tokens = tokens;
        this.unsaved = unsaved;
        this.clock = clock;
        registry = tokens.registry();
        outOfTouchMs = clock.millis();
        GaugeWithCallback.builder()
                .name("harborwatch_sessions_unchecked")
                .help("Sessions about which no node has had the provider's answer in time.")
                .callback(gauge -> gauge.call((double) unchecked()))
                .register(metrics);
    }

    /** For each node to call every {@link #EVERY_MS}. What fails is tried again. */
    public synchronized CompletableFuture<Void> run(long lowerNodesUp) {
        if (!tokens.freshness().isCurrent()) {
            // When the controller is back, answers that wait to be saved go first.
            failedMs = clock.millis();
            outOfTouchMs = failedMs;
        } else if (!closed && round.isDone() && !rows().isEmpty()) {
            long delayMs = Math.min(lowerNodesUp * TURN_MS, LAST_TURN_MS);
            round = registry.sync().thenRunAsync(() -> reviewAll(intervalMs() + delayMs), Sessions.WAITING);
        }
        return round;
    }

    /** Waits for the answers that are on their way, since they may hold the only refresh tokens that work. */
    @Override
    public void close() {
        CompletableFuture<Void> last;
        synchronized (this) {
            closed = true;
            last = round;
        }
        last.exceptionally(_ -> null)
                .completeOnTimeout(null, CLOSING_MS, TimeUnit.MILLISECONDS)
                .join();
    }

    long unchecked() {
        return rows().values().stream()
                .map(Session::decode)
                .filter(this::isUnchecked)
                .count();
    }

    private void reviewAll(long dueAfterMs) {
        if (!hasReadTheDisk) {
            saveWhatTheLastRunLeft();
        }
        Set<String> hashes = rows().keySet();
        triedMs.keySet().retainAll(hashes);
        questionsLeft.set(providerIsSilent ? 1 : hashes.size());
        List<String> failures = hashes.stream()
                .filter(hash -> since(triedMs.getOrDefault(hash, 0L)) >= dueAfterMs)
                .sorted(Comparator.comparingLong(hash -> triedMs.getOrDefault(hash, 0L)))
                .gather(Gatherers.mapConcurrent(CHECKS_AT_ONCE, hash -> tryToReview(hash, dueAfterMs)))
                .flatMap(Optional::stream)
                .toList();
        if (!failures.isEmpty()) {
            LOG.warn(
                    "sessions-unchecked count={} cause={}",
                    failures.size(),
                    Json.MAPPER.writeValueAsString(failures.getFirst()));
        }
    }

    private void saveWhatTheLastRunLeft() {
        unsaved.some(Integer.MAX_VALUE).forEach((hash, row) -> {
            Rotation rotation = Json.MAPPER.readValue(row, Rotation.class);
            amend(hash, now -> now.refreshToken().equals(rotation.spent) ? now.with(rotation.next, null) : now);
            unsaved.remove(hash);
        });
        hasReadTheDisk = true;
    }

    private Optional<String> tryToReview(String hash, long dueAfterMs) {
        try {
            String row = rows().get(hash);
            if (row != null && !closed) {
                review(hash, row, dueAfterMs);
            }
            return Optional.empty();
        } catch (IOException | RuntimeException e) {
            triedMs.put(hash, clock.millis());
            return Optional.of(e.toString());
        }
    }

    private void review(String hash, String row, long dueAfterMs) throws IOException {
        Session session = Session.decode(row);
        if (since(session.vouchedMs()) < dueAfterMs || isClaimed(session)) {
            triedMs.put(hash, session.vouchedMs());
            return;
        }
        Grant grant = tokens.withHash(hash);
        Provider provider = sessions.provider()
                .filter(one -> one.setting().registration().equals(session.registration()))
                .orElse(null);
        if (grant == null) {
            if (hasEnded(hash, session)) {
                registry.update(Session.TABLE, Map.of(), Set.of(hash)).join();
                // A provider may revoke the person's other refresh tokens with it: RFC 7009, 2.1.
                if (provider != null && !isSignedIn(session.subject())) {
                    provider.revoke(session.refreshToken());
                }
            }
        } else if (provider == null || clock.millis() - session.vouchedMs() > UNVOUCHED_MS) {
            sessions.end(grant, "its provider is gone").join();
        } else if (tokens.hasExpired(grant)) {
            sessions.end(grant, "it was not used").join();
        } else {
            try {
                if (since(failedMs) >= REST_MS && questionsLeft.getAndDecrement() > 0) {
                    ask(provider, grant, row, session);
                }
            } finally {
                followIfUnchecked(provider, hash);
            }
        }
    }

    private void ask(Provider provider, Grant grant, String row, Session session) throws IOException {
        try {
            if (providerIsSilent) {
                provider.probe();
                providerIsSilent = false;
            }
            claimAndRefresh(provider, grant, row, session);
        } catch (Provider.Silence silence) {
            questionsLeft.set(0);
            providerIsSilent = true;
            failedMs = clock.millis();
            throw silence;
        }
    }

    private void claimAndRefresh(Provider provider, Grant grant, String row, Session session) throws IOException {
        var claim = new Session.Claim(UUID.randomUUID().toString(), clock.millis());
        Session claimed = session.with(session.refreshToken(), claim);
        try {
            // A pause may have outlasted the claim.
            if (replace(grant.hash(), row, claimed) && isClaimed(claimed)) {
                refresh(provider, grant, session);
            }
        } finally {
            amend(grant.hash(), now -> claim.equals(now.claim()) ? now.with(now.refreshToken(), null) : now);
        }
    }

    private void refresh(Provider provider, Grant grant, Session session) throws IOException {
        String spent = session.refreshToken();
        Provider.Word word = provider.refresh(spent).orElse(null);
        if (word == null) {
            // The no is about the token, and not the person, if another node has replaced that meanwhile.
            registry.sync().join();
            String row = rows().get(grant.hash());
            if (row != null && Session.decode(row).refreshToken().equals(spent)) {
                sessions.end(grant, "the provider no longer vouches for its person")
                        .join();
            }
            return;
        }
        // Saved first, since learning whom it is for may fail.
        String next = Objects.requireNonNullElse(word.refreshToken(), spent);
        if (!next.equals(spent)) {
            // The controller may have stopped, and this node be about to.
            unsaved.put(grant.hash(), Json.MAPPER.writeValueAsString(new Rotation(spent, next)));
            amend(grant.hash(), now -> now.refreshToken().equals(spent) ? now.with(next, now.claim()) : now);
            unsaved.remove(grant.hash());
        }

        Provider.Person person = provider.personIn(word);
        if (!person.subject().equals(session.subject())) {
            sessions.end(grant, "the provider vouches for another person").join();
            return;
        }
        amend(
                grant.hash(),
                now -> now.refreshToken().equals(next)
                        ? now.with(next, null).vouched(person.groups(), clock.millis())
                        : now);
        follow(grant.hash(), provider.setting().rightsOf(person.groups()));
    }

    /** An admin can take a group's role away while the provider is down. */
    private void followIfUnchecked(Provider provider, String hash) {
        Optional.ofNullable(rows().get(hash))
                .map(Session::decode)
                .filter(this::isUnchecked)
                .ifPresent(session -> follow(hash, provider.setting().rightsOf(session.groups())));
    }

    /** The session ends if its open streams could give too much. */
    private void follow(String hash, Optional<Group> rights) {
        Grant grant = tokens.withHash(hash);
        if (grant == null) {
            return;
        }
        Grant due = rights.map(group -> group.grant(hash, grant.name(), grant.issuedAt(), grant.expiresAt()))
                .orElse(null);
        if (due == null
                || !due.area().equals(grant.area())
                || (due.role() == Role.PARTNER && grant.role() != Role.PARTNER)) {
            sessions.end(grant, "its person's groups have changed").join();
        } else if (!due.equals(grant)) {
            tokens.replace(grant, due).join();
        }
    }

    /** Tries until the controller has taken the change, or the session is gone. */
    private void amend(String hash, UnaryOperator<Session> change) {
        for (String row = rows().get(hash); row != null; row = rows().get(hash)) {
            Session before = Session.decode(row);
            Session after = change.apply(before);
            try {
                if (after.equals(before) || replace(hash, row, after)) {
                    return;
                }
            } catch (CompletionException e) {
                LOG.debug("session-unsaved", e);
            }
            Uninterruptibles.sleepUninterruptibly(SAVE_AGAIN_AFTER);
        }
    }

    /** False if the row has changed. */
    private boolean replace(String hash, String row, Session next) {
        try {
            registry.update(
                            Session.TABLE,
                            Map.of(hash, next.encode()),
                            Set.of(),
                            List.of(new Expected(Session.TABLE, hash, row)))
                    .join();
            return true;
        } catch (CompletionException e) {
            if (e.getCause() instanceof Refusal) {
                return false;
            }
            throw e;
        }
    }

    private boolean isSignedIn(String subject) {
        return rows().entrySet().stream().anyMatch(row -> {
            Session session = Session.decode(row.getValue());
            return session.subject().equals(subject) && !hasEnded(row.getKey(), session);
        });
    }

    private boolean hasEnded(String hash, Session session) {
        return !tokens.isValid(hash) && since(session.vouchedMs()) > OPENING_MS;
    }

    private boolean isClaimed(Session session) {
        Session.Claim claim = session.claim();
        // After an outage, its node gets time to come back with the answer.
        return claim != null && (since(claim.atMs()) < CLAIM_MS || since(outOfTouchMs) < ALL_HAVE_TRIED_MS);
    }

    private boolean isUnchecked(Session session) {
        return since(session.vouchedMs()) > intervalMs() + ALL_HAVE_TRIED_MS;
    }

    /** Either way, so that a time from a clock that was fast holds nothing up. */
    private long since(long thenMs) {
        return Math.abs(clock.millis() - thenMs);
    }

    private long intervalMs() {
        return 1000L
                * sessions.provider().map(one -> one.setting().checkEveryS()).orElse(0);
    }

    private Map<String, String> rows() {
        return registry.table(Session.TABLE);
    }
}
