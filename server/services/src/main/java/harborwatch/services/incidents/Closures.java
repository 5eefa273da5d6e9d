package harborwatch.services.incidents;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import harborwatch.control.registry.Registry;
import harborwatch.history.Playback;
import harborwatch.history.archive.Extent;
import harborwatch.history.gaps.Period;
import harborwatch.model.Bbox;
import harborwatch.model.Cells;
import harborwatch.model.Thinning;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Where and when shards had closed their water, for overload or for full disks. They go on committing then, so history finds no
 * stall. Thread-safe, and no call blocks.
 */
public final class Closures {
    public static final long REVIEW_EVERY_MS = 2_500;
    public static final String TABLE = "closures";
    private static final int MOST = 1_000;

    private final Registry registry;
    /** By shard. */
    private final Map<Integer, Extent> current = new HashMap<>();
    /** The controller's disks may be full too. */
    private final Map<String, Extent> unsaved = new ConcurrentHashMap<>();

    private CompletableFuture<Void> saving = CompletableFuture.allOf();

    public Closures(Registry registry) {
        this.registry = registry;
    }

    /** Given the {@linkplain Thinning#areaOf areas} that each shard has closed now, or no shard unless this node speaks for all. */
    public synchronized void review(List<List<Integer>> closed, long nowMs) {
        current.keySet()
                .removeIf(shard -> shard >= closed.size() || closed.get(shard).isEmpty());
        for (int shard = 0; shard < closed.size(); shard++) {
            Optional<Bbox> box = closed.get(shard).stream()
                    .map(area -> Cells.boundsOf(Thinning.cellOf(area)))
                    .reduce(Bbox::spanning);
            if (box.isPresent()) {
                Extent whole = current.merge(
                        shard,
                        new Extent(box.get(), new Period(nowMs - REVIEW_EVERY_MS, nowMs + REVIEW_EVERY_MS)),
                        Extent::spanning);
                unsaved.put(whole.period().from() + "-" + shard, whole);
            }
        }
        if (saving.isDone() && !unsaved.isEmpty()) {
            Map<String, Extent> news = Map.copyOf(unsaved);
            saving = save(news).thenRun(() -> news.forEach(unsaved::remove));
        }
    }

    /** Adds those of a playback's box to its frozen periods. */
    public static Playback markedIn(Playback playback, Bbox box, Registry registry) {
        var asked = new Extent(box, new Period(playback.coveredFrom(), playback.coveredTo()));
        return playback.alsoFrozen(
                allIn(registry).values().stream().filter(asked::overlaps).map(Extent::period));
    }

    /** As of stalls, only the newest are kept. */
    private CompletableFuture<Void> save(Map<String, Extent> news) {
        Set<String> surplus = Sets.union(registry.table(TABLE).keySet(), news.keySet()).stream()
                .sorted(Comparator.reverseOrder())
                .skip(MOST)
                .collect(Collectors.toSet());
        return registry.update(
                TABLE,
                Map.copyOf(Maps.transformValues(
                        news,
                        each -> each.box().text() + " " + each.period().from() + " "
                                + each.period().to())),
                surplus);
    }

    private static Map<String, Extent> allIn(Registry registry) {
        return Maps.transformValues(registry.table(TABLE), row -> {
            String[] parts = row.split(" ", -1);
            return new Extent(Bbox.parse(parts[0]), new Period(Long.parseLong(parts[1]), Long.parseLong(parts[2])));
        });
    }
}
