package harborwatch.stream.shard;

import harborwatch.stream.commit.ShardCounters;
import harborwatch.stream.commit.Transfer;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The committed transfers that are not yet known to be committed by their receivers. */
public final class Outbox {
    private final SortedMap<Integer, Deque<Transfer>> byReceiver = new TreeMap<>();
    private ShardCounters delivered = ShardCounters.ZERO;

    void add(Transfer transfer) {
        byReceiver.computeIfAbsent(transfer.toShard(), _ -> new ArrayDeque<>()).add(transfer);
    }

    void trim(ShardCounters nowDelivered) {
        delivered = nowDelivered;
        byReceiver.forEach((receiver, transfers) -> {
            while (!transfers.isEmpty() && transfers.getFirst().number() <= delivered.get(receiver)) {
                transfers.removeFirst();
            }
        });
        byReceiver.values().removeIf(Deque::isEmpty);
    }

    public ShardCounters delivered() {
        return delivered;
    }

    public long lastNumber(int receiver) {
        Deque<Transfer> transfers = byReceiver.get(receiver);
        long last = transfers == null ? 0 : transfers.getLast().number();
        return Math.max(delivered.get(receiver), last);
    }

    public Collection<Transfer> transfersTo(int receiver) {
        Deque<Transfer> transfers = byReceiver.get(receiver);
        return transfers == null ? List.of() : transfers;
    }

    public List<Transfer> transfers() {
        return byReceiver.values().stream().flatMap(Deque::stream).toList();
    }
}
