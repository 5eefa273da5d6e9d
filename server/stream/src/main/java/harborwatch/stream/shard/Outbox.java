package harborwatch.stream.shard;

import harborwatch.stream.commit.Letter;
import harborwatch.stream.commit.ShardCounters;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The committed letters that are not yet known to be committed by their receivers. */
final class Outbox {
    private final SortedMap<Integer, Deque<Letter>> byReceiver = new TreeMap<>();
    private ShardCounters delivered = ShardCounters.ZERO;

    void add(Letter letter) {
        long expected = lastNumber(letter.toShard()) + 1;
        if (letter.number() != expected) {
            throw new IllegalStateException(
                    "letter %d to shard %d should be number %d".formatted(letter.number(), letter.toShard(), expected));
        }
        byReceiver.computeIfAbsent(letter.toShard(), _ -> new ArrayDeque<>()).add(letter);
    }

    void trim(ShardCounters nowDelivered) {
        delivered = nowDelivered;
        byReceiver.forEach((receiver, letters) -> {
            while (!letters.isEmpty() && letters.getFirst().number() <= delivered.get(receiver)) {
                letters.removeFirst();
            }
        });
    }

    ShardCounters delivered() {
        return delivered;
    }

    long lastNumber(int receiver) {
        return delivered.get(receiver) + lettersTo(receiver).size();
    }

    Collection<Letter> lettersTo(int receiver) {
        Deque<Letter> letters = byReceiver.get(receiver);
        return letters == null ? List.of() : letters;
    }

    List<Letter> letters() {
        return byReceiver.values().stream().flatMap(Deque::stream).toList();
    }
}
