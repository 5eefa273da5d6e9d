package harborwatch.picture;

import harborwatch.model.CellMap;
import harborwatch.model.Name;
import harborwatch.model.Names;
import harborwatch.model.OverloadedAreas;
import harborwatch.picture.port.LocalShards;
import harborwatch.picture.port.PictureContext;
import harborwatch.stream.cluster.Directory;
import harborwatch.stream.cluster.Peers;
import harborwatch.stream.log.LogReader;
import harborwatch.stream.shard.ShardSnapshot;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A {@link World} and a picture on each of some nodes, in one thread. Nodes 1 to 3 host every shard. */
final class FakeCluster implements Directory {
    private static final long TICK_MS = 25;
    private static final List<Integer> HOSTS = List.of(1, 2, 3);

    private record Event(long atMs, long order, Runnable action) {}

    final World world;
    private final Map<Long, Name> names = new HashMap<>();
    private final List<Consumer<LongList>> nameListeners = new ArrayList<>();
    OverloadedAreas overloadedInShard0 = OverloadedAreas.NONE;
    long nowMs = 1_800_000_000_000L;
    /** How far the cluster's time has leapt, as it does after an outage. */
    long leapMs;

    /** What a look-up of a name costs the thread that makes it, and the sum of that so far. */
    long nanosPerName;

    long busyNanos;

    /** As in a cluster that has more nodes than copies. */
    boolean shardsCanFailAlone;

    /** Shards of which no replica gives a snapshot. */
    final Set<Integer> slowToLoad = new HashSet<>();

    /** How old a snapshot is when it has been sent. */
    long snapshotTakesMs;
    /** How much longer an asker waits, as it does while its answer is arriving. */
    long graceMs;

    private final List<Node> nodes = new ArrayList<>();
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atMs).thenComparingLong(Event::order));
    private final CellMap cells;
    private final Random random;
    private long eventCount;

    FakeCluster(long seed, int shards) {
        world = new World(seed);
        random = new Random(~seed);
        cells = new CellMap(9, shards);
        IntStream.range(0, shards).forEach(_ -> world.shards.add(new World.Shard()));
        IntStream.rangeClosed(1, 4).forEach(id -> nodes.add(new Node(id)));
        tick();
        run(500);
    }

    void name(long identity, Name name) {
        names.put(identity, name);
        nameListeners.forEach(listener -> listener.accept(LongList.of(identity)));
    }

    Node node(int id) {
        return nodes.get(id - 1);
    }

    void run(long ms) {
        long until = nowMs + ms;
        while (events.element().atMs() <= until) {
            Event next = events.remove();
            nowMs = next.atMs();
            next.action().run();
        }
        nowMs = until;
    }

    /** Stops all change, and waits until every client can have the last of it. */
    void settle() {
        world.isStill = true;
        run(3_000);
    }

    <T> T await(CompletableFuture<T> result) {
        for (int waited = 0; !result.isDone() && waited < 10_000; waited++) {
            run(1);
        }
        return Objects.requireNonNull(result.getNow(null), "no answer");
    }

    @Override
    public CellMap cells() {
        return cells;
    }

    @Override
    public int shardCount() {
        return world.shards.size();
    }

    @Override
    public List<Integer> replicas(int shard) {
        return HOSTS;
    }

    @Override
    public List<Integer> nodes() {
        return nodes.stream().map(Node::self).toList();
    }

    @Override
    public boolean canFailAlone(int shard) {
        return shardsCanFailAlone;
    }

    @Override
    public Leader leader(int shard) {
        return new Leader(1 + shard % HOSTS.size(), 1);
    }

    @Override
    public OverloadedAreas overloadedAreas(int shard) {
        return shard == 0 ? overloadedInShard0 : OverloadedAreas.NONE;
    }

    private void after(long ms, Runnable action) {
        events.add(new Event(nowMs + ms, eventCount++, action));
    }

    private void tick() {
        for (int shard = 0; shard < shardCount(); shard++) {
            if (world.shards.get(shard).hasQuorum) {
                world.commit(shard, nowMs + leapMs);
            }
        }
        nodes.stream().filter(node -> !node.isFrozen).forEach(Node::tick);
        after(TICK_MS, this::tick);
    }

    final class Node implements LocalShards, Peers {
        final Picture picture;
        /** Shards whose replica here applies nothing. */
        final Set<Integer> stuck = new HashSet<>();

        /** By shard, how many commits its replica here stays behind. */
        final Map<Integer, Integer> lags = new HashMap<>();

        final Set<Integer> askedAbout = new HashSet<>();
        final List<Integer> barriers = new ArrayList<>();
        long answeredBytes;
        int snapshotsExamined;
        /** Whether its replicas say that their commits are on their way. */
        boolean isFed;

        boolean isCutOff;
        boolean isFrozen;
        /** Its links are so full of exports that only news gets an answer. */
        boolean isBulkStuck;

        long logStartsAtIndex;

        private final int id;
        private final Map<Integer, Integer> applied = new HashMap<>();
        private final Map<String, Responder> responders = new HashMap<>();

        Node(int id) {
            this.id = id;
            Executor queue = task -> after(0, () -> runWhenAwake(task));
            var context = new PictureContext(
                    this,
                    this,
                    FakeCluster.this,
                    this::barrier,
                    new Names() {
                        @Override
                        public @Nullable Name find(long identity) {
                            busyNanos += nanosPerName;
                            return names.get(identity);
                        }

                        @Override
                        public void watch(Consumer<LongList> listener) {
                            nameListeners.add(listener);
                        }
                    },
                    () -> nowMs * 1_000_000 + busyNanos,
                    () -> nowMs + leapMs);
            picture = new Picture(context, queue, queue);
        }

        /** Each replica lags by a few ticks, so shards reach the picture in every order. */
        void tick() {
            for (int shard = 0; HOSTS.contains(id) && !isCutOff && shard < shardCount(); shard++) {
                var commits = world.shards.get(shard).commits;
                boolean moves = !stuck.contains(shard) && random.nextInt(3) > 0;
                while (moves && applied(shard) < commits.size() - lags.getOrDefault(shard, 0)) {
                    picture.onCommit(commits.get(applied.merge(shard, 1, Integer::sum) - 1));
                }
            }
            picture.poll();
        }

        @Override
        public CompletableFuture<ShardSnapshot> snapshot(int shard) {
            return applied(shard) == 0 || slowToLoad.contains(shard)
                    ? CompletableFuture.failedFuture(new IOException("not hosted"))
                    : CompletableFuture.completedFuture(
                            world.shards.get(shard).snapshots.get(applied(shard) - 1));
        }

        @Override
        public <T> CompletableFuture<T> examine(int shard, Function<ShardSnapshot, T> work) {
            snapshotsExamined++;
            return snapshot(shard)
                    .thenApplyAsync(work, snapshotTakesMs == 0 ? Runnable::run : task -> after(snapshotTakesMs, task));
        }

        @Override
        public CompletableFuture<List<LogReader.Entry>> read(int shard, long fromIndex, int maxBytes) {
            if (fromIndex < logStartsAtIndex) {
                return CompletableFuture.failedFuture(new LogReader.CutException("cut"));
            }
            return snapshot(shard)
                    .thenApply(state -> world.shards.get(shard).log.stream()
                            .filter(entry -> entry.index() >= fromIndex
                                    && entry.index() <= state.position().index())
                            .limit(1 + random.nextInt(30))
                            .toList());
        }

        /** One whose replica is stuck stands for a worker that has been restarted. */
        @Override
        public long ledEpoch(int shard) {
            return leader(shard).node() == id && !stuck.contains(shard)
                    ? leader(shard).epoch()
                    : 0;
        }

        @Override
        public boolean isFed(int shard) {
            return isFed;
        }

        @Override
        public int self() {
            return id;
        }

        @Override
        public CompletableFuture<ByteBuffer> request(int to, String channel, ByteBuffer request, long timeoutMs) {
            return isBulkStuck ? new CompletableFuture<>() : requestNews(to, channel, request, timeoutMs);
        }

        @Override
        public CompletableFuture<ByteBuffer> requestNews(int to, String channel, ByteBuffer request, long timeoutMs) {
            if (channel.equals("picture")) {
                askedAbout.add((int) request.get(2));
            }
            var result = new CompletableFuture<ByteBuffer>();
            var _ = result.thenAccept(reply -> answeredBytes += to == id ? 0 : reply.remaining());
            after(timeoutMs + graceMs, () -> result.completeExceptionally(new TimeoutException()));
            if (to == id || !(isCutOff || node(to).isCutOff)) {
                after(random.nextInt(5), () -> {
                    var _ = Objects.requireNonNull(node(to).responders.get(channel))
                            .onRequest(id, request)
                            .handle((reply, e) -> e == null ? result.complete(reply) : result.completeExceptionally(e));
                });
            }
            return result;
        }

        @Override
        public void respond(String channel, Responder responder) {
            responders.put(channel, responder);
        }

        @Override
        public void send(int node, String channel, ByteBuffer message) {
            throw new AssertionError("the picture only makes requests");
        }

        @Override
        public void listen(String channel, Listener listener) {
            throw new AssertionError("the picture only makes requests");
        }

        private CompletableFuture<Long> barrier(int number) {
            barriers.add(number);
            World.Shard shard = world.shards.get(number);
            var result = new CompletableFuture<Long>();
            if (shard.hasQuorum && !isCutOff) {
                after(TICK_MS + 1, () -> result.complete((long) shard.commits.size()));
            }
            after(4_000, () -> result.completeExceptionally(new TimeoutException()));
            return result;
        }

        private void runWhenAwake(Runnable task) {
            if (isFrozen) {
                after(TICK_MS, () -> runWhenAwake(task));
            } else {
                task.run();
            }
        }

        private int applied(int shard) {
            return applied.getOrDefault(shard, 0);
        }
    }
}
