package harborwatch.picture.view;

import harborwatch.picture.follow.Loop;
import harborwatch.picture.view.Locator.Hit;
import harborwatch.picture.view.Locator.Sought;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One read's enquiry of every shard. It has two rounds, since a track that changes shards during the first can be in neither answer. */
final class Whereabouts {
    private static final int ROUNDS = 2;
    /** Longer than an election. */
    private static final long PATIENCE_MS = 2_000;

    private static final long TURN_MS = 300;
    private static final long RETRY_MS = 25;

    private final Loop loop;
    private final Locator locator;
    private final Sought sought;
    private final List<Hit> hits = new ArrayList<>();
    private final Map<Integer, Long> answeredAt = new HashMap<>();
    private final Set<Integer> silent = new TreeSet<>();
    private final Set<Integer> awaited = new TreeSet<>();
    private final Set<Integer> failed = new TreeSet<>();
    private long retryAtMs = Long.MIN_VALUE;
    private int round;
    private long turnEndsAtMs;
    private long roundEndsAtMs;

    Whereabouts(Loop loop, Locator locator, Sought sought) {
        this.loop = loop;
        this.locator = locator;
        this.sought = sought;
    }

    /** Whether the workers are likely to be searching for it, or have yet to. After a while it only waits for a shard that is down. */
    boolean needsATurn(long nowMs) {
        return !sought.text().isEmpty() && (round == 0 || nowMs < turnEndsAtMs);
    }

    /** Returns true when it is over. */
    boolean poll(long nowMs) {
        // A track that is found needs no other shard.
        if (hits.stream().anyMatch(hit -> hit.track() == sought.track())) {
            return true;
        }
        if (!awaited.isEmpty() && nowMs < roundEndsAtMs) {
            if (nowMs >= retryAtMs) {
                retryAtMs = nowMs + RETRY_MS;
                failed.stream().filter(awaited::contains).forEach(this::ask);
                failed.clear();
            }
            return false;
        }
        silent.addAll(awaited);
        awaited.clear();
        if (round == ROUNDS) {
            return true;
        }
        turnEndsAtMs = round == 0 ? nowMs + TURN_MS : turnEndsAtMs;
        round++;
        roundEndsAtMs = nowMs + PATIENCE_MS;
        IntStream.range(0, loop.context().directory().shardCount())
                .filter(shard -> !silent.contains(shard))
                .forEach(this::ask);
        return false;
    }

    Set<Long> tracks() {
        return hits.stream()
                .sorted(Hit.BEST_FIRST)
                .map(Hit::track)
                .distinct()
                .limit(sought.limit())
                .collect(Collectors.toSet());
    }

    /** Those that had one of the {@link #tracks}. */
    List<Integer> holders() {
        Set<Long> tracks = tracks();
        return hits.stream()
                .filter(hit -> tracks.contains(hit.track()))
                .map(Hit::shard)
                .toList();
    }

    /** Those that did not say. */
    List<Integer> silent() {
        return List.copyOf(silent);
    }

    private void ask(int shard) {
        awaited.add(shard);
        loop.when(
                locator.ask(shard, sought, answeredAt.getOrDefault(shard, 0L)),
                found -> {
                    hits.addAll(found.hits());
                    answeredAt.put(shard, found.sequence());
                    awaited.remove(shard);
                },
                _ -> failed.add(shard));
    }
}
