package harborwatch.services.sensors;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import harborwatch.control.registry.Registry;
import harborwatch.services.ApiException;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Every feed's last word. The registry has only their names, so that one is missed also after all nodes have restarted.
 * A node that has heard a feed come or go acts on that at once, and tells the registry when it can. Thread-safe.
 */
public final class FeedBoard {
    private static final String TABLE = "feeds";
    private static final int MOST_FEEDS = 1_000;
    private static final int MOST_OF_A_TOKEN = 200;

    /** In the row of a feed that another node has enrolled, until it next reports. */
    private static final String UNKNOWN_TOKEN = "";

    private record Word(FeedHealth health, long heardMs) {}

    /** By feed, whether it has come or gone, while the registry says otherwise. */
    private final Map<String, Boolean> unsaved = new ConcurrentHashMap<>();

    private final Registry registry;
    private final InstantSource clock;
    private final Map<String, Word> words = CacheBuilder.newBuilder()
            .maximumSize(2 * MOST_FEEDS)
            .<String, Word>build()
            .asMap();

    public FeedBoard(Registry registry, InstantSource clock) {
        this.registry = registry;
        this.clock = clock;
        registry.watch(TABLE, this::dropSaved);
    }

    /** From now on it is expected to report. It throws at once if there is no room. */
    public CompletableFuture<Void> enrol(String feed, String token) {
        Map<String, String> known = registry.table(TABLE);
        if (!known.getOrDefault(feed, UNKNOWN_TOKEN).equals(UNKNOWN_TOKEN)) {
            return CompletableFuture.allOf();
        }
        String holder = feed.substring(0, feed.lastIndexOf('/') + 1);
        Set<String> all = expected();
        long ofToken = all.stream()
                .filter(other -> token.equals(known.get(other))
                        || (known.getOrDefault(other, UNKNOWN_TOKEN).equals(UNKNOWN_TOKEN) && other.startsWith(holder)))
                .count();
        if (!all.contains(feed) && (all.size() >= MOST_FEEDS || ofToken >= MOST_OF_A_TOKEN)) {
            throw new ApiException(409, "too many feeds are known; an admin can forget those that are gone");
        }
        return registry.update(TABLE, Map.of(feed, token), Set.of());
    }

    /** For each node to call regularly, so one call that fails needs no repeat. */
    public void save() {
        Set<String> come = unsavedThat(true);
        Set<String> gone = unsavedThat(false);
        if (!come.isEmpty() || !gone.isEmpty()) {
            var _ = registry.update(
                    TABLE,
                    Maps.toMap(come, _ -> UNKNOWN_TOKEN),
                    gone,
                    come.stream()
                            .map(feed -> new Registry.Expected(TABLE, feed, null))
                            .toList());
        }
    }

    /** Until it reports again. */
    public CompletableFuture<Void> forget(String feed) {
        return feed.startsWith(FeedHealth.PREFIX)
                ? registry.update(TABLE, Map.of(), Set.of(feed))
                : CompletableFuture.allOf();
    }

    /** A feed with no sources has gone. */
    public void hear(FeedHealth health) {
        words.put(health.feed(), new Word(health, clock.millis()));
        unsaved.put(health.feed(), !health.sources().isEmpty());
        dropSaved();
    }

    /** By name. One that this node has yet to hear counts as silent since it was first looked for. */
    public List<FeedHealth> all() {
        long nowMs = clock.millis();
        Map<String, String> muted = registry.table(SensorMemory.MUTED);
        return expected().stream()
                .sorted()
                .map(feed -> words.computeIfAbsent(
                        feed, _ -> new Word(new FeedHealth(feed, 0, 0, 0, List.of(), 0, false), nowMs)))
                .map(word -> word.health.aged(Math.abs(nowMs - word.heardMs), muted.containsKey(word.health.feed())))
                .toList();
    }

    private Set<String> expected() {
        return Sets.difference(Sets.union(registry.table(TABLE).keySet(), unsavedThat(true)), unsavedThat(false))
                .immutableCopy();
    }

    private Set<String> unsavedThat(boolean haveCome) {
        return unsaved.entrySet().stream()
                .filter(feed -> feed.getValue() == haveCome)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    private void dropSaved() {
        unsaved.entrySet()
                .removeIf(feed -> feed.getValue() == registry.table(TABLE).containsKey(feed.getKey()));
    }
}
