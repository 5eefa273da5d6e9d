package harborwatch.services.sensors;

import com.google.common.cache.CacheBuilder;
import harborwatch.control.registry.Registry;
import harborwatch.services.ApiException;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Every feed's last word. The registry has only their names, so that one is missed also after all nodes have restarted.
 * Thread-safe.
 */
public final class FeedBoard {
    private static final String TABLE = "feeds";
    private static final int MOST_FEEDS = 1_000;
    private static final int MOST_OF_A_TOKEN = 200;

    private record Word(FeedHealth health, long heardMs) {}

    private final Registry registry;
    private final InstantSource clock;
    private final Map<String, Word> words = CacheBuilder.newBuilder()
            .maximumSize(2 * MOST_FEEDS)
            .<String, Word>build()
            .asMap();

    public FeedBoard(Registry registry, InstantSource clock) {
        this.registry = registry;
        this.clock = clock;
    }

    /** From now on it is expected to report. */
    public CompletableFuture<Void> enrol(String feed, String token) {
        Map<String, String> known = registry.table(TABLE);
        if (known.containsKey(feed)) {
            return CompletableFuture.allOf();
        }
        if (known.size() >= MOST_FEEDS
                || known.values().stream().filter(token::equals).count() >= MOST_OF_A_TOKEN) {
            throw new ApiException(409, "too many feeds are known; an admin can forget those that are gone");
        }
        return registry.update(TABLE, Map.of(feed, token), Set.of());
    }

    /** Until it reports again. */
    public CompletableFuture<Void> forget(String feed) {
        return feed.startsWith(FeedHealth.PREFIX)
                ? registry.update(TABLE, Map.of(), Set.of(feed))
                : CompletableFuture.allOf();
    }

    public void hear(FeedHealth health) {
        words.put(health.feed(), new Word(health, clock.millis()));
    }

    /** By name. One that this node has yet to hear counts as silent since it was first looked for. */
    public List<FeedHealth> all() {
        long nowMs = clock.millis();
        Map<String, String> muted = registry.table(SensorMemory.MUTED);
        return registry.table(TABLE).keySet().stream()
                .sorted()
                .map(feed -> words.computeIfAbsent(
                        feed, _ -> new Word(new FeedHealth(feed, 0, 0, 0, List.of(), 0, false), nowMs)))
                .map(word -> word.health.aged(Math.abs(nowMs - word.heardMs), muted.containsKey(word.health.feed())))
                .toList();
    }
}
