package harborwatch.control.state;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.stream.cluster.Peers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * One node's copy of the {@link ClusterState}. It holds only committed states and never goes back. Any node serves
 * any other that is behind, so a copy catches up even while the controller is down. But once the controller has confirmed
 * a copy, only the controller can give it a state of another history. Thread-safe.
 */
public final class StateCopy {
    private static final String PULL = "state";
    private static final String NEWS = "state-news";
    private static final String SAVE = "state-save";
    private static final int VERSION = 1;
    private static final int IN_PIECES = 2;
    private static final long PULL_TIMEOUT_MS = 3000;

    /** A piece may wait behind copies of logs. A dead or frozen node is known by its link. */
    private static final long PIECE_TIMEOUT_MS = 60_000;

    private static final long NEWS_TIMEOUT_MS = 300;
    private static final long SAVE_TIMEOUT_MS = 2000;

    private final Peers peers;
    private final Executor executor;
    private final LongConsumer beforeVersion;
    private final Updates updates;
    private final List<BiConsumer<ClusterState, ClusterState>> listeners = new CopyOnWriteArrayList<>();
    private final Sources sources = new Sources();
    private volatile CompletableFuture<Void> longPull = CompletableFuture.allOf();
    private volatile ClusterState state;
    private volatile boolean isConfirmed;
    private volatile long rivalVersion;

    /** {@code executor} does the encoding, which is too slow for a network thread. */
    public StateCopy(ClusterState initial, Peers peers, Executor executor) {
        this(initial, peers, executor, _ -> {});
    }

    /** {@code beforeVersion} is told of each version before anyone can see it. */
    public StateCopy(ClusterState initial, Peers peers, Executor executor, LongConsumer beforeVersion) {
        this.beforeVersion = beforeVersion;
        beforeVersion.accept(initial.version());
        state = initial;
        updates = new Updates(initial);
        this.peers = peers;
        this.executor = executor;
        peers.respond(PULL, (from, request) -> CompletableFuture.supplyAsync(() -> answer(from, request), executor));
        saveWith(CompletableFuture::allOf);
        peers.respond(
                NEWS,
                (from, news) -> new Pull(from, versionIn(new ByteReader(news)), false)
                        .run()
                        .thenApply(_ -> news));
    }

    public ClusterState get() {
        return state;
    }

    /** Calls {@code listener}, which must not block, with the states before and after each change. */
    public void listen(BiConsumer<ClusterState, ClusterState> listener) {
        listeners.add(listener);
    }

    /** Completes once this copy passes a test. */
    public CompletableFuture<Void> reach(Predicate<ClusterState> test, long timeoutMs) {
        var reached = new CompletableFuture<Void>();
        BiConsumer<ClusterState, ClusterState> check = (_, now) -> {
            if (test.test(now)) {
                reached.complete(null);
            }
        };
        listeners.add(check);
        check.accept(state, state);
        return reached.orTimeout(timeoutMs, TimeUnit.MILLISECONDS).whenComplete((_, _) -> listeners.remove(check));
    }

    /** That of this copy, or a higher one of another history, which the controller must then leap over. */
    public long highestVersionMet() {
        return Math.max(state.version(), rivalVersion);
    }

    /** Whether the controller has yet to settle between this copy's history and another node's. */
    public boolean hasRival() {
        return rivalVersion > state.version();
    }

    /** Fetches from a node that is said to be at {@code version}, if that is news. */
    public void onPeerAt(int node, long version) {
        if (version > state.version() && version != rivalVersion && sources.takeOffer(node)) {
            var _ = new Pull(node, version, false).run().whenComplete((_, _) -> sources.release(node));
        }
    }

    /** Completes once this copy holds {@code version}, which the controller's leader has just given as its own. */
    public CompletableFuture<Void> fetch(int leader, long version) {
        return new Pull(leader, version, true).run().thenRun(() -> {
            if (!new Leaps(state).lineage().includes(version)) {
                var _ = peers.request(leader, NEWS, ownVersion().view(), NEWS_TIMEOUT_MS);
                throw new CompletionException(new IOException("this node's state is not of the controller's history"));
            }
            isConfirmed = true;
        });
    }

    /** Has the other nodes catch up with this copy now, and gives those that did not. Heartbeats reach them. */
    public CompletableFuture<List<Integer>> spread() {
        var behind = new ConcurrentSkipListSet<>(state.topology().members().keySet());
        return CompletableFuture.allOf(List.copyOf(behind).stream()
                        .map(node -> peers.request(node, NEWS, ownVersion().view(), NEWS_TIMEOUT_MS)
                                .thenRun(() -> behind.remove(node)))
                        .toArray(CompletableFuture[]::new))
                .handle((_, _) -> List.copyOf(behind));
    }

    /** {@code save} completes once this copy's tokens are on the node's disk. */
    public void saveWith(Supplier<CompletableFuture<Void>> save) {
        peers.respond(SAVE, (_, request) -> save.get().thenApply(_ -> request));
    }

    /** Waits for some nodes to put their tokens on disk. One that cannot, or is slow, is passed over. */
    public CompletableFuture<Void> saveOn(Collection<Integer> nodes) {
        return CompletableFuture.allOf(nodes.stream()
                        .map(node -> peers.request(node, SAVE, ByteBuffer.allocate(0), SAVE_TIMEOUT_MS))
                        .toArray(CompletableFuture[]::new))
                .exceptionally(_ -> null);
    }

    /** Takes a committed entry. */
    public synchronized void apply(Entry entry) {
        if (entry.follows() != state.version()) {
            return;
        }
        ClusterState next = state.after(entry);
        if (entry.change() instanceof Change.Resume) {
            install(next);
        } else {
            updates.add(entry, next);
            advanceTo(next);
        }
    }

    /** Takes a committed state. */
    public synchronized void install(ClusterState committed) {
        long version = committed.version();
        if (version > state.version()
                || (version == state.version()
                        && new Forks(committed).markAt(version) != new Forks(state).markAt(version))) {
            updates.beginAt(committed);
            advanceTo(committed);
        }
    }

    private void advanceTo(ClusterState next) {
        ClusterState before = state;
        beforeVersion.accept(next.version());
        state = next;
        listeners.forEach(listener -> listener.accept(before, next));
    }

    private ByteBuffer answer(int node, ByteBuffer request) {
        var in = new ByteReader(request);
        long version = versionIn(in);
        var out = new ByteWriter().putByte(IN_PIECES);
        long id = in.getLong();
        int offset = in.getVarintAsInt();
        boolean needsAll = new Forks(state).markAt(version) != in.getLong();
        updates.pieceFor(node, version, needsAll, id, offset).write(out);
        return out.view();
    }

    private ByteWriter ownVersion() {
        return naming(state.version());
    }

    private static ByteWriter naming(long version) {
        return new ByteWriter(64).putByte(VERSION).putVarint(version);
    }

    private static long versionIn(ByteReader message) {
        return message.expectVersion("a peer's version", VERSION).getVarint();
    }

    /** Brings this copy to a version that a node has. It lasts while pieces arrive, and only one at a time takes several. */
    private final class Pull {
        private final int node;
        private final long version;
        private final boolean isFromController;
        private final Assembly assembly = new Assembly();

        Pull(int node, long version, boolean isFromController) {
            this.node = node;
            this.version = version;
            this.isFromController = isFromController;
        }

        CompletableFuture<Void> run() {
            long before = state.version();
            if (before >= version) {
                return CompletableFuture.allOf();
            }
            CompletableFuture<Void> other = longPull;
            if (!other.isDone()) {
                return runAfter(other);
            }
            return ask(0, 0, PULL_TIMEOUT_MS)
                    .thenComposeAsync(this::onFirstReply, executor)
                    .thenCompose(_ -> state.version() > before
                            ? run()
                            : CompletableFuture.failedFuture(
                                    new IOException("node " + node + " has no state that follows this node's")));
        }

        private CompletableFuture<Void> runAfter(CompletableFuture<Void> other) {
            return other.handle((_, _) -> true).thenCompose(_ -> run());
        }

        private CompletableFuture<ByteBuffer> ask(long id, int offset, long timeoutMs) {
            ClusterState own = state;
            ByteWriter request = naming(own.version()).putLong(id).putVarint(offset);
            return peers.request(
                    node,
                    PULL,
                    request.putLong(new Forks(own).markAt(own.version())).view(),
                    timeoutMs);
        }

        private CompletableFuture<Void> onFirstReply(ByteBuffer reply) {
            if (reply.get(reply.position()) != IN_PIECES) {
                take(reply);
                return CompletableFuture.allOf();
            }
            Piece first = pieceIn(reply);
            if (first.isLast()) {
                return onPiece(first);
            }
            var own = new CompletableFuture<Void>();
            synchronized (StateCopy.this) {
                if (!longPull.isDone()) {
                    return runAfter(longPull);
                }
                longPull = own;
            }
            return CompletableFuture.completedFuture(first)
                    .thenCompose(this::onPiece)
                    .whenComplete((_, _) -> own.complete(null));
        }

        private CompletableFuture<Void> onPiece(Piece piece) {
            assembly.add(piece).ifPresent(this::take);
            // This node's own replica of the controller may have been quicker.
            return piece.isLast() || state.version() >= version
                    ? CompletableFuture.allOf()
                    : ask(piece.whole(), piece.end(), PIECE_TIMEOUT_MS)
                            .thenComposeAsync(reply -> onPiece(pieceIn(reply)), executor);
        }

        private static Piece pieceIn(ByteBuffer reply) {
            return (Piece) Change.read(new ByteReader(reply).expectVersion("a piece of a peer's state", IN_PIECES));
        }

        private void take(ByteBuffer update) {
            var in = new ByteReader(update).expectVersion("a peer's state", Updates.VERSION);
            byte[] bytes = in.getBlob();
            if (bytes.length > 0) {
                takeWhole(ClusterState.read(new ByteReader(bytes)));
            }
            in.getList(Entry::read).forEach(StateCopy.this::apply);
        }

        private void takeWhole(ClusterState whole) {
            synchronized (StateCopy.this) {
                if (isFromController || !isConfirmed || new Leaps(whole).descendFrom(state)) {
                    install(whole);
                } else {
                    rivalVersion = Math.max(rivalVersion, whole.version());
                }
            }
        }
    }
}
