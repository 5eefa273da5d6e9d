package harborwatch.control.state;

import harborwatch.control.topology.Lists;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.stream.cluster.Peers;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * One node's copy of the {@link ClusterState}. It holds only committed states and never goes back. Any node serves
 * any other that is behind, so a copy catches up even while the controller is down. Thread-safe.
 */
public final class StateCopy {
    private static final String PULL = "state";
    private static final String NEWS = "state-news";
    private static final int VERSION = 1;
    private static final int RECENT_ENTRIES = 64;
    private static final long PULL_TIMEOUT_MS = 3000;
    private static final long NEWS_TIMEOUT_MS = 300;

    private final Peers peers;
    private final Executor executor;
    private final Deque<Entry> recent = new ArrayDeque<>();
    private final List<BiConsumer<ClusterState, ClusterState>> listeners = new CopyOnWriteArrayList<>();
    private final AtomicBoolean pulling = new AtomicBoolean();
    private volatile ClusterState state;

    /** {@code executor} does the encoding, which is too slow for a network thread. */
    public StateCopy(ClusterState initial, Peers peers, Executor executor) {
        state = initial;
        this.peers = peers;
        this.executor = executor;
        peers.respond(PULL, (_, request) -> CompletableFuture.supplyAsync(() -> since(versionIn(request)), executor));
        peers.respond(NEWS, (from, news) -> fetch(from, versionIn(news)).thenApply(_ -> news));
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

    /** Fetches from a node that is said to be at {@code version}, if that is news. */
    public void onPeerAt(int node, long version) {
        if (version > state.version() && pulling.compareAndSet(false, true)) {
            var _ = fetch(node, version).whenComplete((_, _) -> pulling.set(false));
        }
    }

    /** Completes once this copy has what {@code node} has, which is {@code version} or later. */
    public CompletableFuture<Void> fetch(int node, long version) {
        return state.version() >= version
                ? CompletableFuture.completedFuture(null)
                : peers.request(node, PULL, ownVersion(), PULL_TIMEOUT_MS).thenAcceptAsync(this::take, executor);
    }

    /** Has the other nodes catch up with this copy now, and gives those that did not. Heartbeats reach them. */
    public CompletableFuture<List<Integer>> spread() {
        var behind = new ConcurrentSkipListSet<>(state.topology().members().keySet());
        return CompletableFuture.allOf(List.copyOf(behind).stream()
                        .map(node -> peers.request(node, NEWS, ownVersion(), NEWS_TIMEOUT_MS)
                                .thenRun(() -> behind.remove(node)))
                        .toArray(CompletableFuture[]::new))
                .handle((_, _) -> List.copyOf(behind));
    }

    /** Takes a committed entry. */
    public synchronized void apply(Entry entry) {
        if (entry.follows() == state.version()) {
            recent.addLast(entry);
            if (recent.size() > RECENT_ENTRIES) {
                recent.removeFirst();
            }
            advanceTo(state.after(entry));
        }
    }

    /** Takes a committed state. */
    public synchronized void install(ClusterState committed) {
        if (committed.version() > state.version()) {
            recent.clear();
            advanceTo(committed);
        }
    }

    private void advanceTo(ClusterState next) {
        ClusterState before = state;
        state = next;
        listeners.forEach(listener -> listener.accept(before, next));
    }

    /** The entries after a version if they are still at hand, or else the whole state. */
    private synchronized ByteBuffer since(long version) {
        boolean whole = version < state.version() - recent.size();
        var out = new ByteWriter().putByte(VERSION).putBlob(whole ? state.toBytes() : new byte[0]);
        Lists.write(
                out,
                recent.stream()
                        .filter(entry -> !whole && entry.follows() >= version)
                        .toList(),
                Entry::write);
        return out.view();
    }

    private ByteBuffer ownVersion() {
        return new ByteWriter(16).putByte(VERSION).putVarint(state.version()).view();
    }

    private static long versionIn(ByteBuffer message) {
        return new ByteReader(message)
                .expectVersion("a peer's version", VERSION)
                .getVarint();
    }

    private void take(ByteBuffer reply) {
        var in = new ByteReader(reply).expectVersion("a peer's state", VERSION);
        byte[] whole = in.getBlob();
        if (whole.length > 0) {
            install(ClusterState.read(new ByteReader(whole)));
        }
        Lists.read(in, Entry::read).forEach(this::apply);
    }
}
