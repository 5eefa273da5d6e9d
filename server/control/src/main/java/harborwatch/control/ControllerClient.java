package harborwatch.control;

import harborwatch.control.registry.Registry;
import harborwatch.control.state.Change;
import harborwatch.control.state.StateCopy;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.stream.cluster.Peers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Takes requests from any node to the controller's leader, through elections. Each is granted once at most. */
public final class ControllerClient implements Registry {
    private static final String CHANNEL = "controller";
    private static final String NO_ANSWER = "the controller does not answer; most of its nodes must be up";
    private static final int VERSION = 1;
    private static final long TIMEOUT_MS = 2000;
    private static final long RETRY_AFTER_MS = 250;
    private static final long GIVE_UP_AFTER_MS = 5000;
    private static final long SYNC_WITHIN_MS = 2000;
    private static final long SYNC_EVERY_MS = 100;

    /** How the links and the controller, that of 0.12.0 too, fail a request that never reached the log. Only words cross a link. */
    private static final Pattern NOT_TAKEN = Pattern.compile(
            "link to node \\d+ is down|not ready for|the controller is (not taking requests here|not on this node|busy)");

    private final Peers peers;
    private final StateCopy copy;
    private final IntSupplier leader;
    private final BooleanSupplier mayAsk;
    private final RandomGenerator requestIds;
    private CompletableFuture<Boolean> maySync = CompletableFuture.completedFuture(true);
    private @Nullable CompletableFuture<Void> unsentSync;

    /** A request that comes while {@code mayAsk} is false fails at once, so it cannot land when the links return. */
    public ControllerClient(
            Peers peers, StateCopy copy, IntSupplier leader, BooleanSupplier mayAsk, RandomGenerator requestIds) {
        this.requestIds = requestIds;
        this.mayAsk = mayAsk;
        this.peers = peers;
        this.copy = copy;
        this.leader = leader;
    }

    /** Passes the requests that reach this node to its own {@link Controller#submit}. */
    public static void serve(Peers peers, Function<Request, CompletableFuture<Long>> controller) {
        peers.respond(
                CHANNEL,
                (_, bytes) -> controller
                        .apply(Request.read(new ByteReader(bytes).expectVersion("a request", VERSION)))
                        .thenApply(version -> reply(version, "", peers.self()))
                        .exceptionallyCompose(failure -> failure.getCause() instanceof Refusal refusal
                                ? CompletableFuture.completedFuture(reply(0, String.valueOf(refusal.getMessage()), 0))
                                : CompletableFuture.failedFuture(failure)));
    }

    /**
     * Completes once the change is in this node's copy, and in that of every node that answers promptly.
     * Any failure but a {@link Refusal} leaves it unknown.
     */
    public CompletableFuture<Void> submit(Request request) {
        return commit(request).thenCompose(_ -> copy.spread()).thenAccept(_ -> {});
    }

    @Override
    public CompletableFuture<Void> append(String table, Map<String, String> rows) {
        return commit(new Request.EditTable(new Change.TableEdit(table, rows, Set.of())))
                .thenRun(() -> {
                    var _ = copy.spread();
                });
    }

    private CompletableFuture<Void> commit(Request request) {
        return mayAsk.getAsBoolean()
                ? ask(request, GIVE_UP_AFTER_MS)
                : CompletableFuture.failedFuture(new IOException(NO_ANSWER));
    }

    /** Callers share one request, but only until it is sent. */
    @Override
    public synchronized CompletableFuture<Void> sync() {
        CompletableFuture<Void> shared = unsentSync;
        if (shared == null) {
            // A copy times out, since a stage that had would never run, and every later caller would share its failure.
            shared = maySync.thenComposeAsync(_ -> sendSync()).copy().orTimeout(SYNC_WITHIN_MS, TimeUnit.MILLISECONDS);
            unsentSync = shared;
        }
        return shared.copy();
    }

    private CompletableFuture<Void> sendSync() {
        synchronized (this) {
            unsentSync = null;
            maySync = after(SYNC_EVERY_MS);
        }
        return ask(new Request.Sync(), SYNC_WITHIN_MS);
    }

    private CompletableFuture<Void> ask(Request request, long giveUpAfterMs) {
        long id = requestIds.nextLong();
        var firstSentAt = OptionalLong.of(copy.get().version());
        boolean isHarmless = request instanceof Request.Sync;
        ByteBuffer first = encode(isHarmless ? request : new Request.Once(request, id, OptionalLong.empty()));
        Supplier<ByteBuffer> repeat = () -> isHarmless ? first : encode(new Request.Once(request, id, firstSentAt));
        return attempt(first, repeat, isHarmless ? () -> true : mayAsk, after(giveUpAfterMs))
                .thenCompose(this::onReply);
    }

    private static ByteBuffer encode(Request request) {
        var out = new ByteWriter().putByte(VERSION);
        request.write(out);
        return out.view();
    }

    private static CompletableFuture<Boolean> after(long ms) {
        return new CompletableFuture<Boolean>().completeOnTimeout(true, ms, TimeUnit.MILLISECONDS);
    }

    @Override
    public Map<String, String> table(String name) {
        return copy.get().table(name);
    }

    @Override
    public CompletableFuture<Void> update(
            String table, Map<String, String> puts, Set<String> removals, List<Expected> expected) {
        var edit = new Change.TableEdit(table, puts, removals);
        return submit(new Request.EditTable(edit, expected));
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // An unchanged table is the same object, and may be large.
    public void watch(String table, Runnable listener) {
        copy.listen((before, after) -> {
            if (before.table(table) != after.table(table)) {
                listener.run();
            }
        });
    }

    private CompletableFuture<ByteBuffer> attempt(
            ByteBuffer request,
            Supplier<ByteBuffer> repeat,
            BooleanSupplier maySend,
            CompletableFuture<Boolean> timeIsUp) {
        CompletableFuture<ByteBuffer> reply =
                peers.request(leader.getAsInt(), CHANNEL, request, TIMEOUT_MS + SlowLink.msFor(request));
        return reply.exceptionallyComposeAsync(
                failure -> {
                    // While this node is out of touch, its client may make the change elsewhere, and then a later one.
                    if (timeIsUp.isDone() || !maySend.getAsBoolean()) {
                        throw new CompletionException(new IOException(NO_ANSWER, failure));
                    }
                    boolean mayBeGranted =
                            !NOT_TAKEN.matcher(failure.toString()).find();
                    return attempt(mayBeGranted ? repeat.get() : request, repeat, maySend, timeIsUp);
                },
                CompletableFuture.delayedExecutor(RETRY_AFTER_MS, TimeUnit.MILLISECONDS));
    }

    private CompletableFuture<Void> onReply(ByteBuffer bytes) {
        var in = new ByteReader(bytes).expectVersion("the controller's reply", VERSION);
        long version = in.getVarint();
        String refusal = in.getString();
        if (!refusal.isEmpty()) {
            throw new Refusal(refusal);
        }
        return copy.fetch(in.getVarintAsInt(), version);
    }

    private static ByteBuffer reply(long version, String refusal, int from) {
        return new ByteWriter()
                .putByte(VERSION)
                .putVarint(version)
                .putString(refusal)
                .putVarint(from)
                .view();
    }
}
