package harborwatch.alerts;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import harborwatch.model.Emergency;
import java.util.List;

/** Bounds a shard's open alerts, so that a source which floods them takes no room from the others, nor mere texts from calls. */
final class Room {
    static final int MOST_FRESH_OF_A_SOURCE = 1_000;

    private static final int MOST_OF_A_SOURCE = 5_000;
    private static final int MOST = 50_000;

    private record Share(String source, boolean isCall) {}

    private final Multiset<Share> open = HashMultiset.create();
    private final Multiset<Share> fresh = HashMultiset.create();

    void recount(List<Case> all) {
        open.clear();
        fresh.clear();
        all.stream().filter(one -> !one.isStorm()).forEach(this::count);
    }

    void count(Case one) {
        var share = new Share(one.source, one.alert.emergency != Emergency.NONE);
        if (one.isOpen()) {
            open.add(share);
        }
        if (one.isActive() && !one.alert.isStale) {
            fresh.add(share);
        }
    }

    boolean isLeftFor(String source, Emergency emergency) {
        var share = new Share(source, emergency != Emergency.NONE);
        return open.size() < (share.isCall ? MOST : MOST / 2)
                && open.count(share) < MOST_OF_A_SOURCE
                && fresh.count(share) < MOST_FRESH_OF_A_SOURCE;
    }

    boolean isFull() {
        return open.size() >= MOST;
    }
}
