package harborwatch.picture.alerts;

import harborwatch.model.CellMap;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertDraft;
import harborwatch.model.alert.Cause;
import harborwatch.model.alert.Priority;
import harborwatch.picture.port.LocalShards;
import harborwatch.picture.port.PictureContext;
import harborwatch.stream.cluster.Directory;
import harborwatch.stream.cluster.Peers;
import harborwatch.stream.log.LogReader;
import harborwatch.stream.shard.ShardSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Four nodes in one thread. Each shard is on three of them, and its alerts are raised, changed, moved and closed at random. */
final class AlertCluster implements Directory {
    static final int NODES = 4;

    private static final long TICK_MS = 25;

    private record Event(long atMs, long order, Runnable action) {}

    private record Move(Alert alert, AlertLog from, AlertLog to) {}

    final Random random;
    final List<AlertLog> logs = new ArrayList<>();
    /** Every version that has been committed. */
    final List<Alert> published = new ArrayList<>();

    boolean isStill;
    /** So many more are raised in each of the first shard's records. */
    int storm;

    long logsStartAtIndex;

    private final List<Node> nodes = new ArrayList<>();
    private final List<Move> moves = new ArrayList<>();
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atMs).thenComparingLong(Event::order));
    private long nowMs = 1_800_000_000_000L;
    private long eventCount;

    AlertCluster(long seed) {
        random = new Random(seed);
        IntStream.range(0, NODES).forEach(shard -> logs.add(new AlertLog(shard)));
        IntStream.rangeClosed(1, NODES).forEach(id -> nodes.add(new Node(id)));
        tick();
        run(500);
    }

    Node node(int id) {
        return nodes.get(id - 1);
    }

    /** It forgets all but its replicas. */
    void restart(int id) {
        Node before = nodes.set(id - 1, new Node(id));
        before.isCutOff = true;
        before.isDead = true;
        node(id).applied.putAll(before.applied);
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

    AlertList read(int node) {
        CompletableFuture<AlertList> result = node(node).alerts.read(_ -> true);
        for (int waited = 0; !result.isDone() && waited < 5_000; waited++) {
            run(1);
        }
        return Objects.requireNonNull(result.getNow(null), "no answer");
    }

    @Override
    public CellMap cells() {
        return new CellMap(9, logs.size());
    }

    @Override
    public int shardCount() {
        return logs.size();
    }

    @Override
    public List<Integer> replicas(int shard) {
        return IntStream.range(0, 3).mapToObj(i -> 1 + (shard + i) % NODES).toList();
    }

    @Override
    public Leader leader(int shard) {
        return new Leader(replicas(shard).getFirst(), 1);
    }

    private void after(long ms, Runnable action) {
        events.add(new Event(nowMs + ms, eventCount++, action));
    }

    private void tick() {
        logs.stream().filter(log -> !log.isDown).forEach(this::step);
        nodes.forEach(Node::tick);
        after(TICK_MS, this::tick);
    }

    private void step(AlertLog log) {
        var puts = new HashMap<Long, Alert>();
        for (Move move : List.copyOf(moves)) {
            if (move.to == log) {
                moves.remove(move);
                move.from.leaving.remove(move.alert.id());
                puts.put(move.alert.id(), isStill || random.nextBoolean() ? move.alert : next(log, move.alert));
            }
        }
        IntStream.range(0, log.shard == 0 ? storm : 0).forEach(_ -> raise(log, puts));
        var released = new ArrayList<Long>();
        List<Alert> open =
                log.held.values().stream().filter(alert -> !alert.isClosed()).toList();
        if (!isStill && random.nextInt(40) == 0) {
            raise(log, puts);
        } else if (!isStill && !open.isEmpty() && random.nextInt(4) == 0) {
            Alert alert = open.get(random.nextInt(open.size()));
            alert = random.nextInt(4) > 0 ? next(log, alert) : alert;
            puts.put(alert.id(), alert);
            AlertLog to = logs.get(random.nextInt(logs.size()));
            if (to != log && random.nextBoolean()) {
                released.add(alert.id());
                moves.add(new Move(alert, log, to));
            }
        }
        log.commit(nowMs, List.copyOf(puts.values()), released, random.nextInt(20) == 0);
    }

    private void raise(AlertLog log, Map<Long, Alert> puts) {
        var raised = new AlertDraft(published.size() + 1L, Cause.DISTRESS, Priority.EMERGENCY, nowMs, originIn(log));
        published.add(raised.toAlert());
        puts.put(raised.id, published.getLast());
    }

    private Alert next(AlertLog log, Alert alert) {
        AlertDraft draft = alert.draft();
        draft.version++;
        draft.previous = draft.origin;
        draft.origin = originIn(log);
        if (random.nextInt(12) == 0) {
            draft.closed = new Alert.Mark("desk", nowMs);
        }
        published.add(draft.toAlert());
        return published.getLast();
    }

    private Alert.Origin originIn(AlertLog log) {
        return new Alert.Origin(log.shard, log.nextSequence(), nowMs);
    }

    final class Node implements LocalShards, Peers {
        final AlertPicture alerts;
        boolean isCutOff;
        boolean isDead;

        private final int id;
        private final Map<Integer, Integer> applied = new HashMap<>();
        private @Nullable Responder responder;

        Node(int id) {
            this.id = id;
            var context = new PictureContext(
                    this, this, AlertCluster.this, this::barrier, _ -> null, () -> nowMs * 1_000_000, () -> nowMs);
            alerts = new AlertPicture(context, task -> after(0, isDead ? () -> {} : task));
        }

        /** Each replica lags by a few ticks, so shards reach a node in every order. */
        void tick() {
            for (AlertLog log : logs) {
                boolean moves = !isCutOff && replicas(log.shard).contains(id) && random.nextInt(3) == 0;
                while (moves && applied(log.shard) < log.commits.size()) {
                    alerts.onCommit(log.commits.get(applied.merge(log.shard, 1, Integer::sum) - 1));
                }
            }
            alerts.poll();
        }

        @Override
        public CompletableFuture<ShardSnapshot> snapshot(int shard) {
            return applied(shard) == 0
                    ? CompletableFuture.failedFuture(new IOException("not hosted"))
                    : CompletableFuture.completedFuture(
                            logs.get(shard).snapshots.get(applied(shard) - 1));
        }

        @Override
        public CompletableFuture<List<LogReader.Entry>> read(int shard, long fromIndex, int maxBytes) {
            if (fromIndex < logsStartAtIndex) {
                return CompletableFuture.failedFuture(new LogReader.CutException("cut"));
            }
            return snapshot(shard)
                    .thenApply(state -> logs.get(shard).entries.stream()
                            .filter(entry -> entry.index() >= fromIndex
                                    && entry.index() <= state.position().index())
                            .limit(1 + random.nextInt(60))
                            .toList());
        }

        @Override
        public int self() {
            return id;
        }

        @Override
        public CompletableFuture<ByteBuffer> request(int to, String channel, ByteBuffer request, long timeoutMs) {
            var result = new CompletableFuture<ByteBuffer>();
            after(timeoutMs, () -> result.completeExceptionally(new TimeoutException()));
            boolean isDown = logs.get(Inquiry.decode(request.duplicate()).shard()).isDown;
            if (!isDown && (to == id || !(isCutOff || node(to).isCutOff))) {
                after(random.nextInt(30), () -> {
                    var _ = Objects.requireNonNull(node(to).responder)
                            .onRequest(id, request)
                            .handle((reply, e) -> e == null ? result.complete(reply) : result.completeExceptionally(e));
                });
            }
            return result;
        }

        @Override
        public void respond(String channel, Responder responder) {
            this.responder = responder;
        }

        @Override
        public void send(int node, String channel, ByteBuffer message) {
            throw new AssertionError("it only makes requests");
        }

        @Override
        public void listen(String channel, Listener listener) {
            throw new AssertionError("it only makes requests");
        }

        private CompletableFuture<Long> barrier(int shard) {
            AlertLog log = logs.get(shard);
            var result = new CompletableFuture<Long>();
            if (!log.isDown && !isCutOff) {
                after(TICK_MS + 1, () -> result.complete((long) log.commits.size()));
            }
            after(4_000, () -> result.completeExceptionally(new TimeoutException()));
            return result;
        }

        private int applied(int shard) {
            return applied.getOrDefault(shard, 0);
        }
    }
}
