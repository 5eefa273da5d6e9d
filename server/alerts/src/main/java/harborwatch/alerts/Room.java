package harborwatch.alerts;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;

/** Bounds a shard's open alerts, so that a source which floods them takes no room from the others. */
final class Room {
    static final int MOST_FRESH_OF_A_SOURCE = 1_000;

    private static final int MOST_OF_A_SOURCE = 5_000;
    private static final int MOST = 50_000;

    private final Multiset<String> open = HashMultiset.create();
    private final Multiset<String> fresh = HashMultiset.create();

    void recount(List<Case> all) {
        open.clear();
        fresh.clear();
        all.stream().filter(one -> !one.isStorm()).forEach(this::count);
    }

    void count(Case one) {
        if (one.isOpen()) {
            open.add(one.source);
        }
        if (one.isActive() && !one.alert.isStale) {
            fresh.add(one.source);
        }
    }

    boolean isLeftFor(String source) {
        return !isFull() && open.count(source) < MOST_OF_A_SOURCE && fresh.count(source) < MOST_FRESH_OF_A_SOURCE;
    }

    boolean isFull() {
        return open.size() >= MOST;
    }
}
