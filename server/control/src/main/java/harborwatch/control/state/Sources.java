package harborwatch.control.state;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The nodes that a newer state is being fetched from. That is one, unless it keeps another's heartbeats waiting: it may have been cut
 * off, and a revocation is confirmed sooner than a request to it runs out. Thread-safe.
 */
final class Sources {
    private static final int OFFERS_TO_WAIT = 2;

    private final Set<Integer> asked = new HashSet<>();
    private final Map<Integer, Integer> offers = new HashMap<>();

    /** Whether to fetch from a node that says it has news. */
    synchronized boolean takeOffer(int node) {
        if (asked.contains(node) || (!asked.isEmpty() && offers.merge(node, 1, Integer::sum) <= OFFERS_TO_WAIT)) {
            return false;
        }
        offers.clear();
        return asked.add(node);
    }

    synchronized void release(int node) {
        asked.remove(node);
    }
}
