package harborwatch.stream.gateway;

import harborwatch.model.alert.Finding;
import harborwatch.model.alert.Query;
import harborwatch.stream.cluster.Directory;
import harborwatch.stream.cluster.Directory.Leader;
import harborwatch.stream.message.Message.Ask;
import harborwatch.stream.message.Message.Told;
import harborwatch.stream.message.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;

/**
 * Takes queries to shards' workers, those for one shard in one message. A query may be repeated, so it is sent again until it is
 * answered or its caller has cancelled it. Thread-safe. Futures complete on the thread of {@link #receive} or {@link #poll}.
 */
final class Enquiries {
    private static final long RESEND_MS = 250;

    private record Enquiry(int shard, Query query, CompletableFuture<Finding> finding) {}

    private record Batch(List<Enquiry> enquiries, long epoch, long sentMs) {}

    private record Timer(long dueMs, CompletableFuture<Void> rung) {}

    private final int node;
    private final Directory directory;
    private final Network network;
    private final LongSupplier nowMs;
    private final LongSupplier requestIds;
    private final Queue<Enquiry> unsent = new ConcurrentLinkedQueue<>();
    private final Queue<Timer> timers = new ConcurrentLinkedQueue<>();
    private final Map<Long, Batch> batches = new ConcurrentSkipListMap<>();

    Enquiries(int node, Directory directory, Network network, LongSupplier nowMs, LongSupplier requestIds) {
        this.node = node;
        this.directory = directory;
        this.network = network;
        this.nowMs = nowMs;
        this.requestIds = requestIds;
    }

    /** It leaves with the next {@link #flush}. */
    CompletableFuture<Finding> ask(int shard, Query query) {
        var enquiry = new Enquiry(shard, query, new CompletableFuture<>());
        unsent.add(enquiry);
        return enquiry.finding;
    }

    CompletableFuture<Void> after(long delayMs) {
        var timer = new Timer(nowMs.getAsLong() + delayMs, new CompletableFuture<>());
        timers.add(timer);
        return timer.rung;
    }

    boolean wantsPoll() {
        return !timers.isEmpty() || !batches.isEmpty();
    }

    void flush() {
        var byShard = new TreeMap<Integer, List<Enquiry>>();
        for (Enquiry next = unsent.poll(); next != null; next = unsent.poll()) {
            byShard.computeIfAbsent(next.shard, _ -> new ArrayList<>()).add(next);
        }
        byShard.values().forEach(enquiries -> {
            long id = requestIds.getAsLong();
            Batch batch = stamped(List.copyOf(enquiries));
            batches.put(id, batch);
            send(id, batch);
        });
    }

    void receive(Told told) {
        Batch batch = batches.remove(told.requestId());
        for (int i = 0; batch != null && i < batch.enquiries.size(); i++) {
            batch.enquiries.get(i).finding.complete(told.findings().get(i));
        }
        flush();
    }

    void poll() {
        long now = nowMs.getAsLong();
        timers.stream().filter(timer -> timer.dueMs <= now).toList().forEach(timer -> timer.rung.complete(null));
        timers.removeIf(timer -> timer.rung.isDone());
        batches.forEach((id, batch) -> {
            long epoch = directory.leader(batch.enquiries.getFirst().shard).epoch();
            if (batch.enquiries.stream().allMatch(enquiry -> enquiry.finding.isDone())) {
                batches.remove(id);
            } else if (epoch > batch.epoch || now - batch.sentMs >= RESEND_MS) {
                Batch again = stamped(batch.enquiries);
                if (batches.replace(id, batch, again)) {
                    send(id, again);
                }
            }
        });
        flush();
    }

    private Batch stamped(List<Enquiry> enquiries) {
        return new Batch(enquiries, directory.leader(enquiries.getFirst().shard).epoch(), nowMs.getAsLong());
    }

    private void send(long id, Batch batch) {
        int shard = batch.enquiries.getFirst().shard;
        int worker = directory.leader(shard).node();
        if (worker != Leader.UNKNOWN.node()) {
            List<Query> queries = batch.enquiries.stream().map(Enquiry::query).toList();
            network.send(worker, new Ask(shard, node, id, queries));
        }
    }
}
