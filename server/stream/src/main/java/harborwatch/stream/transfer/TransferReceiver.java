package harborwatch.stream.transfer;

import harborwatch.stream.commit.ShardCounters;
import harborwatch.stream.message.Message.Delivery;
import harborwatch.stream.message.Message.Ghosts;
import harborwatch.stream.message.Message.Missing;
import harborwatch.stream.message.Message.Reminder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SortedSet;
import java.util.TreeSet;

/** What other shards have sent to a worker. This is the one place where repeated transfers are removed. */
public final class TransferReceiver {
    private static final int MAX_TRANSFER_BYTES_PER_STEP = 2 << 20;
    private static final int MAX_WAITING_GHOSTS = 4_096;
    private static final int MAX_EARLY_TRANSFERS = 256;

    private record Place(int sender, long follows) {}

    private final SequencedMap<Place, Delivery> early = new LinkedHashMap<>();
    private final Deque<Delivery> transfers = new ArrayDeque<>();
    private final List<Ghosts> ghosts = new ArrayList<>();
    private final SortedSet<Integer> owedReceipts = new TreeSet<>();
    private ShardCounters queued;
    private ShardCounters ghostSequences = ShardCounters.ZERO;

    public TransferReceiver(ShardCounters received) {
        queued = received;
    }

    /** Takes transfers only in their order. One that has overtaken another waits, or it would have to be sent again. */
    public void add(Delivery delivery) {
        int sender = delivery.fromShard();
        long number = delivery.transfer().number();
        if (number <= queued.get(sender)) {
            owedReceipts.add(sender);
        } else if (delivery.follows() <= queued.get(sender)) {
            queued = queued.raise(sender, number);
            transfers.add(delivery);
            Delivery next = early.remove(new Place(sender, number));
            if (next != null) {
                add(next);
            }
        } else {
            early.put(new Place(sender, delivery.follows()), delivery);
            if (early.size() > MAX_EARLY_TRANSFERS) {
                early.pollFirstEntry();
            }
        }
    }

    /** Gives the answer, unless that is a receipt with the next commit. */
    public Optional<Missing> remind(Reminder reminder) {
        if (reminder.number() > queued.get(reminder.fromShard())) {
            return Optional.of(new Missing(reminder.fromShard(), reminder.shard()));
        }
        owedReceipts.add(reminder.fromShard());
        return Optional.empty();
    }

    /** A sender that may have lost records will send again all that still counts. */
    public void forgetEarly(int sender) {
        early.keySet().removeIf(place -> place.sender() == sender);
    }

    /** For a transfer that a record has consumed without its coming through here. */
    public void skip(Delivery delivery) {
        queued = queued.raise(delivery.fromShard(), delivery.transfer().number());
    }

    /** Ignores ghosts that were overtaken, such as those of a deposed worker. */
    public void add(Ghosts update) {
        if (update.sequence() > ghostSequences.get(update.fromShard()) && ghosts.size() < MAX_WAITING_GHOSTS) {
            ghostSequences = ghostSequences.raise(update.fromShard(), update.sequence());
            ghosts.add(update);
        }
    }

    /** True if a sender is waiting for a commit. Ghosts alone are not worth one. */
    public boolean hasWork() {
        return !transfers.isEmpty() || !owedReceipts.isEmpty();
    }

    public List<Delivery> takeTransfers() {
        var taken = new ArrayList<Delivery>();
        int bytes = 0;
        while (!transfers.isEmpty() && bytes < MAX_TRANSFER_BYTES_PER_STEP) {
            Delivery delivery = transfers.remove();
            bytes += delivery.transfer().cargo().length;
            owedReceipts.add(delivery.fromShard());
            taken.add(delivery);
        }
        return taken;
    }

    public List<Ghosts> takeGhosts() {
        var taken = List.copyOf(ghosts);
        ghosts.clear();
        return taken;
    }

    /** The senders to tell, once this step is committed, how far it has come. */
    public List<Integer> takeOwedReceipts() {
        var taken = List.copyOf(owedReceipts);
        owedReceipts.clear();
        return taken;
    }
}
