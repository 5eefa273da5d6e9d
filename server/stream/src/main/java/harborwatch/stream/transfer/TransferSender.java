package harborwatch.stream.transfer;

import harborwatch.model.alert.Signal;
import harborwatch.stream.cluster.Directory.Leader;
import harborwatch.stream.commit.Cargo;
import harborwatch.stream.commit.ShardCounters;
import harborwatch.stream.commit.Transfer;
import harborwatch.stream.message.Message.Delivery;
import harborwatch.stream.message.Message.Receipt;
import harborwatch.stream.message.Message.Reminder;
import harborwatch.stream.shard.Outbox;
import harborwatch.stream.shard.ShardContext;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The sending end of the outbox: numbers new transfers, and sends committed ones until their receipts come. */
public final class TransferSender {
    private static final long REMIND_AFTER_MS = 400;
    private static final long UNREACHABLE_AFTER_MS = 1_000;
    /** Longer than a change of worker usually takes. */
    private static final long STALLED_AFTER_MS = Signal.STALLED_MS;

    private static final int MAX_UNCONFIRMED_TRANSFERS = 64;
    private static final int NUMBERS_PER_RECORD = 4;
    private static final int MAX_WAITERS = 16;

    /** The state of the line to one receiver. */
    private static final class Line {
        long numbered;
        long sent;
        long takenAsStalled;
        long receiverEpoch;
        long progressAtMs;
        long remindAtMs;
    }

    private record Waiter(List<Transfer> transfers, CompletableFuture<Void> done) {}

    private final Deque<Waiter> waiters = new ArrayDeque<>();
    private final int shard;
    private final Outbox outbox;
    private final ShardContext context;
    private final Map<Integer, Line> lines = new TreeMap<>();
    /** Those that may await a receipt. In a large cluster they are few of all. */
    private final Map<Integer, Line> busy = new TreeMap<>();

    private final BitSet unreachable = new BitSet();
    private ShardCounters delivered;
    private long lowestNumber;
    /** By receiver, the last transfer that was committed when the newest record was appended. */
    private ShardCounters announced = ShardCounters.ZERO;
    /** The same for the newest committed record, so a majority of the replicas know these to be committed. */
    private ShardCounters known = ShardCounters.ZERO;

    public TransferSender(int shard, Outbox outbox, ShardContext context) {
        this.shard = shard;
        this.outbox = outbox;
        this.context = context;
        delivered = outbox.delivered();
        outbox.transfers().forEach(transfer -> busy.put(transfer.toShard(), lineTo(transfer.toShard())));
    }

    public static long lowestNumberIn(long sequence) {
        return sequence * NUMBERS_PER_RECORD;
    }

    public void beginRecord(long sequence) {
        lowestNumber = lowestNumberIn(sequence);
    }

    /** Forgets the numbers of transfers that were composed but will not be appended. */
    public void rollBack() {
        lines.forEach((receiver, line) -> {
            line.numbered = outbox.lastNumber(receiver);
            line.takenAsStalled = 0;
        });
    }

    /** The next transfer to a shard. It leaves only once it is in the committed outbox. */
    public Transfer compose(int receiver, Cargo cargo) {
        Line line = lineTo(receiver);
        busy.put(receiver, line);
        if (line.numbered <= delivered.get(receiver)) {
            noteProgress(line);
        }
        line.numbered = Math.max(Math.max(line.numbered, delivered.get(receiver)) + 1, lowestNumber);
        return new Transfer(receiver, line.numbered, cargo.encode());
    }

    /** Standbys learn of commits from the next append. Pass the result to {@link #onCommit} with that record. */
    public ShardCounters onAppend() {
        for (int receiver : busy.keySet()) {
            announced = announced.raise(receiver, outbox.lastNumber(receiver));
        }
        return announced;
    }

    public void onCommit(ShardCounters announcedByRecord) {
        known = announcedByRecord;
    }

    public boolean wantsRecord() {
        return busy.keySet().stream().anyMatch(receiver -> outbox.lastNumber(receiver) > announced.get(receiver))
                && canFailAlone();
    }

    public void onReceipt(Receipt receipt) {
        if (receipt.number() > delivered.get(receipt.fromShard())) {
            delivered = delivered.raise(receipt.fromShard(), receipt.number());
            noteProgress(lineTo(receipt.fromShard()));
            releaseWaiters();
        }
    }

    /** Completes once every transfer that is now in the outbox has its receipt. */
    public CompletableFuture<Void> whenDelivered() {
        if (waiters.size() == MAX_WAITERS) {
            waiters.remove().done().completeExceptionally(new IOException("a receiver of transfers is silent"));
        }
        var waiter = new Waiter(outbox.transfers(), new CompletableFuture<>());
        waiters.add(waiter);
        releaseWaiters();
        return waiter.done();
    }

    private void releaseWaiters() {
        while (!waiters.isEmpty()
                && waiters.element().transfers().stream()
                        .allMatch(transfer -> transfer.number() <= delivered.get(transfer.toShard()))) {
            waiters.remove().done().complete(null);
        }
    }

    public ShardCounters delivered() {
        return delivered;
    }

    /** As of the last {@link #send}. */
    public boolean isReachable(int receiver) {
        return !unreachable.get(receiver);
    }

    /** The committed transfers whose receivers have fallen silent. This worker gives each once. */
    public List<Transfer> takeStalled() {
        var stalled = new ArrayList<Transfer>(0);
        busy.forEach((receiver, line) -> {
            long after = Math.max(line.takenAsStalled, delivered.get(receiver));
            if (outbox.lastNumber(receiver) > after && context.monotonicMs() - line.progressAtMs >= STALLED_AFTER_MS) {
                outbox.transfersTo(receiver).stream()
                        .filter(one -> one.number() > after)
                        .forEach(stalled::add);
                line.takenAsStalled = outbox.lastNumber(receiver);
            }
        });
        return stalled;
    }

    public void onMissing(int receiver) {
        lineTo(receiver).sent = delivered.get(receiver);
    }

    /**
     * Sends what is new. To a new worker it starts again from the last receipt. After a silence it only asks, since only the
     * receiver can tell a lost transfer from one that is still crossing a narrow link.
     */
    public void send(long nowMs) {
        busy.forEach((receiver, line) -> {
            long confirmed = delivered.get(receiver);
            unreachable.set(receiver, line.numbered > confirmed && nowMs - line.progressAtMs >= UNREACHABLE_AFTER_MS);
            if (line.numbered <= confirmed) {
                return;
            }
            Leader leader = context.directory().leader(receiver);
            if (leader.node() == Leader.UNKNOWN.node()) {
                return;
            }
            if (leader.epoch() != line.receiverEpoch) {
                line.sent = confirmed;
                line.receiverEpoch = leader.epoch();
                line.remindAtMs = nowMs + REMIND_AFTER_MS;
            } else if (nowMs >= line.remindAtMs && line.sent > confirmed) {
                context.network().send(leader.node(), new Reminder(receiver, shard, line.sent));
                line.remindAtMs = nowMs + REMIND_AFTER_MS;
            }
            if (line.sent < outbox.lastNumber(receiver)) {
                sendAfter(confirmed, receiver, line, leader.node());
            }
        });
        busy.entrySet().removeIf(line -> line.getValue().numbered <= delivered.get(line.getKey()));
    }

    /** The first transfer follows none, so a receiver that has forgotten earlier ones does not wait for them. */
    private void sendAfter(long confirmed, int receiver, Line line, int node) {
        long follows = 0;
        int unconfirmed = 0;
        for (Transfer transfer : outbox.transfersTo(receiver)) {
            if (transfer.number() <= confirmed) {
                continue;
            }
            if (++unconfirmed > MAX_UNCONFIRMED_TRANSFERS || awaitsItsAnnouncement(transfer)) {
                return;
            }
            if (transfer.number() > line.sent) {
                context.network().send(node, new Delivery(shard, follows, transfer));
                line.sent = transfer.number();
            }
            follows = transfer.number();
        }
    }

    /** Forwarded reports have no published past, so no update will depend on the commit that sent them. */
    private boolean awaitsItsAnnouncement(Transfer transfer) {
        return transfer.number() > known.get(transfer.toShard()) && Cargo.hasCauses(transfer.cargo()) && canFailAlone();
    }

    /**
     * Whether this shard can lose its majority while another keeps one. The receiver's updates then must not come to depend on
     * a commit that only this node knows of, or the update stream would hold them back until this shard returned.
     */
    private boolean canFailAlone() {
        return context.directory().canFailAlone(shard);
    }

    private Line lineTo(int receiver) {
        return lines.computeIfAbsent(receiver, _ -> {
            var line = new Line();
            line.numbered = outbox.lastNumber(receiver);
            noteProgress(line);
            return line;
        });
    }

    private void noteProgress(Line line) {
        line.progressAtMs = context.monotonicMs();
        line.remindAtMs = line.progressAtMs + REMIND_AFTER_MS;
    }
}
