package harborwatch.alerts.patrol;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import harborwatch.alerts.rules.Order.Zone;
import harborwatch.alerts.rules.Shape;
import java.util.List;

/** The shapes that zones had until they were lately redrawn. Without one, a way is judged by the new shape alone. */
final class FormerShapes {
    /** Longer than a ship under way goes without a report. */
    private static final long KEPT_MS = 900_000;

    private static final long MOST_EDGES = 1_000_000;

    /** A shape with few edges takes as much memory as these. */
    private static final int EDGES_OF_ANY = 20;

    record Former(Shape shape, long untilMs) {}

    private final ListMultimap<String, Former> byZone = ArrayListMultimap.create();
    private long edges;

    void add(Zone former, long nowMs) {
        if (edges < MOST_EDGES) {
            edges += sizeOf(former.shape());
            byZone.put(former.id(), new Former(former.shape(), nowMs));
        }
    }

    /** Oldest first. */
    List<Former> of(Zone zone) {
        return byZone.isEmpty() || !byZone.containsKey(zone.id()) ? List.of() : byZone.get(zone.id());
    }

    void trim(long nowMs) {
        if (byZone.values().removeIf(former -> former.untilMs > nowMs || nowMs - former.untilMs > KEPT_MS)) {
            edges = byZone.values().stream()
                    .mapToLong(former -> sizeOf(former.shape))
                    .sum();
        }
    }

    private static long sizeOf(Shape shape) {
        return shape.edgeCount() + (long) EDGES_OF_ANY * shape.figures().size();
    }
}
