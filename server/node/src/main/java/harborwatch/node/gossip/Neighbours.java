package harborwatch.node.gossip;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The few nodes that one gossips with. Each is its neighbours' neighbour, and any two are a few hops apart. */
final class Neighbours {
    static final int MOST = 8;

    private Neighbours() {}

    /** On a ring of all nodes, those at four distances either way: 1, then each a like factor further. */
    static Set<Integer> of(int self, Collection<Integer> others) {
        var chosen = new TreeSet<>(others);
        if (others.size() <= MOST) {
            return chosen;
        }
        chosen.add(self);
        List<Integer> ring = List.copyOf(chosen);
        chosen.clear();
        int place = ring.indexOf(self);
        for (int step = 0, distance = 0; step < MOST / 2; step++) {
            distance = Math.max(distance + 1, (int) Math.round(Math.pow(ring.size(), step * 2.0 / MOST)));
            chosen.add(ring.get(Math.floorMod(place + distance, ring.size())));
            chosen.add(ring.get(Math.floorMod(place - distance, ring.size())));
        }
        return chosen;
    }
}
