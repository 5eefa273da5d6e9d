package harborwatch.client;

import harborwatch.model.Bbox;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** The nodes that a client knows, and which of them have failed it. Thread-safe. */
final class Nodes {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration GREETING_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration CALM = Duration.ofMillis(300);
    private static final int ASKED_AT_ONCE = 3;
    private static final Executor AFTER_A_MOMENT = CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

    interface Call<T> {
        T on(URI node) throws IOException, InterruptedException;
    }

    /** A call for a view. Its options are to be added to the query. */
    interface ViewCall<T> {
        T on(URI node, String options) throws IOException, InterruptedException;
    }

    private record Attempt<T>(URI node, Call<T> call) {}

    /** A node that is well has left a view to another. */
    private static final class DeclinedException extends IOException {
        private static final long serialVersionUID = 1;

        DeclinedException(IOException cause) {
            super(cause.getMessage(), cause);
        }
    }

    /** An endless reply: its bytes as they come, and the same decoded. Closing the latter closes both. */
    record Endless(URI node, ImpatientStream wire, InputStream body) {}

    private final HttpClient http;
    private final Supplier<String> token;
    /** Under overload a node shares its intake between senders, and tells them apart by this. */
    private final String agent = "harbor-watch-client/" + UUID.randomUUID();

    final Spares spares = new Spares(this);

    private final ReplyCheck replies = new ReplyCheck();
    private final List<URI> given;
    private final CopyOnWriteArrayList<URI> known;
    /** Each with the number of its last failure. */
    private final Map<URI, Long> failed = new ConcurrentHashMap<>();

    private final AtomicLong failureCount = new AtomicLong();
    private final Set<URI> probing = ConcurrentHashMap.newKeySet();
    private final AtomicInteger turn = new AtomicInteger();
    private Set<URI> listed = new HashSet<>();
    /** The least time between looks at a view's home. They are spread, so that screens return a few at a time. */
    volatile long awayFromHomeMs = 5_000;

    Nodes(HttpClient http, List<URI> addresses, String token) {
        this(http, addresses, () -> token);
    }

    Nodes(HttpClient http, List<URI> addresses, Supplier<String> token) {
        this.http = http;
        this.token = token;
        given = List.copyOf(addresses);
        known = new CopyOnWriteArrayList<>(
                addresses.stream().map(this::asGiven).distinct().toList());
    }

    /** A node names itself with no path. Where the user gave its host and port with one, the root may be another application's. */
    URI asGiven(URI node) {
        return !node.getRawPath().isEmpty()
                ? node
                : given.stream()
                        .filter(each -> originOf(each).equals(originOf(node)))
                        .findFirst()
                        .orElse(node);
    }

    private static String originOf(URI node) {
        int usualPort = "https".equals(node.getScheme()) ? 443 : 80;
        return (node.getScheme() + "://" + node.getHost() + ":" + (node.getPort() < 0 ? usualPort : node.getPort()))
                .toLowerCase(Locale.ROOT);
    }

    boolean isSuccess(HttpResponse<?> reply) {
        return replies.isSuccess(reply);
    }

    HttpClient http() {
        return http;
    }

    HttpRequest.Builder request(URI node, String pathAndQuery) {
        return HttpRequest.newBuilder(HarborClient.under(node, pathAndQuery))
                .header("Authorization", "Bearer " + token.get())
                .header("User-Agent", agent);
    }

    /** Never throws, since that would end the timer that calls it. Cancelling the result breaks the exchange off. */
    CompletableFuture<HttpResponse<byte[]>> sendAsync(Supplier<HttpRequest> request) {
        try {
            return http.sendAsync(request.get(), HttpResponse.BodyHandlers.ofByteArray());
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Gives up unless the whole reply comes in that time. */
    CompletableFuture<HttpResponse<byte[]>> sendAsync(Supplier<HttpRequest> request, Duration timeout) {
        CompletableFuture<HttpResponse<byte[]>> exchange = sendAsync(request);
        return exchange.copy()
                .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((reply, failure) -> exchange.cancel(true));
    }

    /** Tries each node once, those that failed longest ago or never first. A refusal ends the round. */
    <T> T firstToAnswer(Call<T> call) throws IOException {
        var failures = new LinkedHashMap<URI, IOException>();
        for (URI node : failedLast()) {
            try {
                T answer = call.on(node);
                onSuccess(node);
                return answer;
            } catch (RefusedException e) {
                throw e;
            } catch (IOException e) {
                failures.put(node, e);
                onFailure(node);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted while waiting for " + node);
            }
        }
        throw noAnswer(failures);
    }

    /**
     * Like {@link #firstToAnswer}, but also asks the next node whenever so long passes in silence. Only the nodes that
     * another has beaten count as failed, since a round that all turn down says nothing of any. Later answers go to {@code discard}.
     */
    <T> T soonestToAnswer(@Nullable URI first, Call<T> call, Duration headStart, Consumer<T> discard)
            throws IOException {
        return soonestOf(
                failedLast().stream()
                        .sorted(Comparator.comparing(node -> !node.equals(first)))
                        .map(node -> new Attempt<>(node, call))
                        .toList(),
                headStart,
                discard);
    }

    /** Like {@link #soonestToAnswer}, but begins with the {@link Homes} of a box, each of which may decline. */
    <T> T soonestToShow(Bbox box, ViewCall<T> call, Duration headStart, Function<T, Endless> replyOf)
            throws IOException {
        probeFailed();
        Set<URI> declined = ConcurrentHashMap.newKeySet();
        ViewCall<T> mayDecline = (node, options) -> {
            if (!options.equals(Homes.IF_NEAR) && !declined.contains(node)) {
                throw new IOException("it has not answered");
            }
            try {
                return call.on(node, options);
            } catch (BusyException | RefusedException e) {
                // 0.13.0 does not know the options. Any other refusal comes again without them.
                declined.add(node);
                throw new DeclinedException(e);
            }
        };
        List<URI> all = failedLast();
        List<URI> well = all.stream().filter(node -> !failed.containsKey(node)).toList();
        var order = new ArrayList<Attempt<T>>();
        if (well.size() > 1) {
            for (String options : List.of(Homes.IF_NEAR, Homes.IF_ROOM)) {
                Homes.of(box, well)
                        .forEach(home -> order.add(new Attempt<>(home, node -> mayDecline.on(node, options))));
            }
        }
        all.forEach(each -> order.add(new Attempt<>(each, node -> call.on(node, ""))));
        T answer =
                soonestOf(order, headStart, late -> replyOf.apply(late).wire().close());
        bringHome(box, replyOf.apply(answer), declined);
        return answer;
    }

    /** Breaks a view off once a better home for it is well again. Else one bad moment would scatter an area's screens for good. */
    void bringHome(Bbox box, Endless view, Set<URI> declined) {
        Homes.of(box, known).stream()
                .filter(home -> !declined.contains(home))
                .findFirst()
                .filter(home -> !home.equals(view.node))
                .ifPresent(home -> breakOffOnceCalm(view.wire, home));
    }

    private void breakOffOnceCalm(ImpatientStream view, URI home) {
        long delayMs = ThreadLocalRandom.current().nextLong(awayFromHomeMs, 3 * awayFromHomeMs);
        CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS).execute(() -> {
            if (!view.isClosed()) {
                var _ = readersLagMs(home, CALM).whenComplete((lagMs, failure) -> {
                    if (failure == null && lagMs < CALM.toMillis()) {
                        onSuccess(home);
                        view.breakOff();
                    } else {
                        breakOffOnceCalm(view, home);
                    }
                });
            }
        });
    }

    private <T> T soonestOf(List<Attempt<T>> order, Duration headStart, Consumer<T> discard) throws IOException {
        var isWanted = new AtomicBoolean(true);
        var failures = new LinkedHashMap<URI, IOException>();
        int ended = 0;
        var asked = new IdentityHashMap<Future<T>, Integer>();
        var answers = new ExecutorCompletionService<T>(Thread::startVirtualThread);
        try {
            while (ended < order.size()) {
                if (asked.size() < order.size()) {
                    int next = asked.size();
                    asked.put(
                            answers.submit(() -> {
                                T answer = order.get(next).call.on(order.get(next).node);
                                if (!isWanted.getAndSet(false)) {
                                    discard.accept(answer);
                                    throw new IOException("another node was quicker");
                                }
                                return answer;
                            }),
                            next);
                }
                Future<T> answer = answers.poll(headStart.toMillis(), TimeUnit.MILLISECONDS);
                if (answer == null) {
                    continue;
                }
                int place = Objects.requireNonNull(asked.get(answer));
                if (answer.state() == Future.State.SUCCESS) {
                    order.subList(0, place).stream()
                            .map(Attempt::node)
                            .filter(node -> !(failures.get(node) instanceof DeclinedException))
                            .forEach(this::onFailure);
                    onSuccess(order.get(place).node);
                    return answer.resultNow();
                }
                ended++;
                switch (answer.exceptionNow()) {
                    case RefusedException e -> throw e;
                    case IOException e -> failures.put(order.get(place).node, e);
                    case Throwable e -> throw new IllegalStateException(e);
                }
            }
            throw noAnswer(failures);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for a node");
        } finally {
            isWanted.set(false);
            asked.keySet().forEach(attempt -> attempt.cancel(true));
        }
    }

    /** Whether a node took the token. Throws if one refused it, or if a proxy answered and no node did. */
    boolean greet() throws IOException {
        var metProxy = new AtomicBoolean();
        var metNode = new AtomicBoolean();
        try {
            return firstToAnswer(node -> {
                HttpResponse<byte[]> reply;
                try {
                    reply = sendAsync(() -> request(node, "/v1/whoami").build(), GREETING_TIMEOUT)
                            .get();
                } catch (ExecutionException e) {
                    throw new IOException("cannot connect", e);
                }
                if (replies.isNodesGreeting(reply)) {
                    return true;
                }
                (ReplyCheck.nodesError(reply, reply.body()).isPresent() ? metNode : metProxy).set(true);
                throw ReplyCheck.failure(reply, reply.body());
            });
        } catch (RefusedException | InterruptedIOException e) {
            throw e;
        } catch (IOException e) {
            if (metProxy.get() && !metNode.get()) {
                throw e;
            }
            return false;
        }
    }

    private List<URI> failedLast() {
        Map<URI, Long> failedAt = Map.copyOf(failed);
        return known.stream()
                .sorted(Comparator.comparing(node -> failedAt.getOrDefault(node, 0L)))
                .toList();
    }

    private static IOException noAnswer(Map<URI, IOException> failures) {
        String message = failures.entrySet().stream()
                .map(each -> each.getKey() + ": " + explain(each.getKey(), each.getValue()))
                .collect(Collectors.joining("; ", "no node answered (", ")"));
        return failures.values().stream().anyMatch(TooLargeException.class::isInstance)
                ? new TooLargeException(message)
                : new IOException(message);
    }

    /** The JDK's own words for these do not say what to change. */
    private static String explain(URI node, IOException failure) {
        String message = Objects.requireNonNullElse(failure.getMessage(), "cannot connect");
        if (message.contains("PKIX path building failed")) {
            return "its certificate is not trusted; give the authority that issued it, such as the cluster's ca.pem";
        }
        if (message.contains("No subject alternative")) {
            return "its certificate is not for " + node.getHost() + "; use the name that it was issued for";
        }
        boolean hungUp = "http".equals(node.getScheme()) && message.contains("received no bytes");
        return hungUp ? "it hung up without a reply; it may want https" : message;
    }

    /** Opens an endless reply. */
    Endless open(URI node, String pathAndQuery, Duration patience) throws IOException, InterruptedException {
        HttpResponse<ImpatientStream> reply = exchange(node, request(node, pathAndQuery), patience);
        ImpatientStream stream = reply.body();
        stream.expectNoEnd();
        try {
            return new Endless(node, stream, Gzip.decode(reply.headers(), stream));
        } catch (IOException e) {
            stream.close();
            throw e;
        }
    }

    /** The whole body of a reply. */
    byte[] call(URI node, HttpRequest.Builder request, Duration patience) throws IOException, InterruptedException {
        return readAll(exchange(node, request, patience));
    }

    /** Returns its size. */
    long download(URI node, String pathAndQuery, Duration patience, Path file)
            throws IOException, InterruptedException {
        try (InputStream body =
                exchange(node, request(node, pathAndQuery), patience).body()) {
            return Files.copy(body, file, StandardCopyOption.REPLACE_EXISTING);
        }
    }

    /** Throws unless the reply is a success. A request's own timeout ends with the headers, so the body has its own. */
    private HttpResponse<ImpatientStream> exchange(URI node, HttpRequest.Builder request, Duration patience)
            throws IOException, InterruptedException {
        HttpResponse<ImpatientStream> reply = http.send(
                Gzip.askIfRemote(node, request).timeout(patience).build(),
                _ -> BodySubscribers.mapping(BodySubscribers.ofPublisher(), body -> {
                    var stream = new ImpatientStream(patience, () -> onFailure(node));
                    body.subscribe(stream);
                    return stream;
                }));
        if (!isSuccess(reply)) {
            throw ReplyCheck.failure(reply, readAll(reply));
        }
        return reply;
    }

    private static byte[] readAll(HttpResponse<ImpatientStream> reply) throws IOException {
        try (InputStream body = reply.body()) {
            return Gzip.decode(reply.headers(), body.readAllBytes());
        }
    }

    /**
     * Forgets the members that have left, since their keys may still pass for nodes and must get no token. It adds only
     * those that are up, since a node that is cut off goes on listing one that has been removed.
     */
    synchronized void learn(Collection<URI> members, Collection<URI> up) {
        if (!members.isEmpty()) {
            known.addAllAbsent(up);
            listed.removeAll(members);
            known.removeAll(listed);
            listed = new HashSet<>(members);
            failed.keySet().retainAll(known);
        }
    }

    synchronized void addListed(Collection<URI> some) {
        known.addAllAbsent(some.stream().filter(listed::contains).toList());
    }

    /** The preferred node unless it has failed; else the first that has not; else each in turn. */
    URI choose(@Nullable URI preferred) {
        if (preferred != null && known.contains(preferred) && !failed.containsKey(preferred)) {
            return preferred;
        }
        List<URI> all = List.copyOf(known);
        return all.stream()
                .filter(node -> !failed.containsKey(node))
                .findFirst()
                .orElseGet(() -> all.get(Math.floorMod(turn.getAndIncrement(), all.size())));
    }

    /** One that has not failed, if there is any besides that one. */
    URI otherThan(URI node) {
        return known.stream()
                .filter(other -> !other.equals(node) && !failed.containsKey(other))
                .findFirst()
                .orElse(node);
    }

    /** Completes if one of the next few nodes says that its readers lag by less than so much. */
    CompletableFuture<URI> seekFresher(URI node, long lagMs) {
        var found = new CompletableFuture<URI>();
        failedLast().stream()
                .filter(other -> !other.equals(node))
                .limit(ASKED_AT_ONCE)
                .forEach(other -> {
                    var _ = readersLagMs(other, PROBE_TIMEOUT)
                            .thenApply(itsLagMs -> itsLagMs < lagMs && found.complete(other));
                });
        return found;
    }

    /** The largest number for a node that is not ready. */
    private CompletableFuture<Long> readersLagMs(URI node, Duration timeout) {
        return sendAsync(
                        () -> HttpRequest.newBuilder(HarborClient.under(node, "/readyz"))
                                .build(),
                        timeout)
                .thenApply(reply -> isSuccess(reply)
                        ? JsonMapper.shared()
                                .readTree(reply.body())
                                .path("readers_lag_ms")
                                .asLong(0)
                        : Long.MAX_VALUE);
    }

    boolean hasSeveral() {
        return known.size() > 1;
    }

    void onFailure(URI node) {
        failed.put(node, failureCount.incrementAndGet());
    }

    void onSuccess(URI node) {
        failed.remove(node);
    }

    /** Asks failed nodes whether they are back, so that no observation has to wait to find out. */
    void probeFailed() {
        failed.keySet().forEach(node -> probe(node, () -> onSuccess(node)));
    }

    /** Asks whether a node can save observations, unless that is being asked, or was a moment ago. */
    void probe(URI node, Runnable ifReady) {
        if (probing.add(node)) {
            var _ = sendAsync(
                            () -> HttpRequest.newBuilder(HarborClient.under(node, "/readyz?sensors=true"))
                                    .build(),
                            PROBE_TIMEOUT)
                    .thenAccept(reply -> {
                        if (isSuccess(reply)) {
                            ifReady.run();
                        }
                    })
                    .whenCompleteAsync((done, failure) -> probing.remove(node), AFTER_A_MOMENT);
        }
    }
}
