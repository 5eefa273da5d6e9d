package harborwatch.clustersim;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** The simulated network: it delays, reorders and loses messages, and can be cut in one direction at a time. */
final class Wires {
    /** Each has a port of its own, so one can be blocked without the other. */
    enum Kind {
        LOG,
        PEER
    }

    private record Port(int node, Kind kind) {}

    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final Set<List<Integer>> cuts = new HashSet<>();
    private final Set<Port> blocked = new HashSet<>();
    private double troubleShare;

    Wires(Scheduler scheduler, SplittableRandom random) {
        this.scheduler = scheduler;
        this.random = random;
    }

    void send(Kind kind, int from, int to, Runnable arrival) {
        boolean remote = from != to;
        if (remote && (blocked.contains(new Port(from, kind)) || blocked.contains(new Port(to, kind)))) {
            return;
        }
        if (cuts.contains(List.of(from, to)) || (remote && random.nextDouble() < troubleShare)) {
            return;
        }
        boolean held = remote && random.nextDouble() < troubleShare;
        scheduler.after(held ? random.nextInt(5_000) : remote ? random.nextInt(1, 4) : 0, arrival);
    }

    void cut(int from, int to) {
        cuts.add(List.of(from, to));
    }

    /** Cuts all of a node's links of one kind. */
    void block(int node, Kind kind) {
        blocked.add(new Port(node, kind));
    }

    /** This share of messages is lost, and as many again are held for up to 5 s. */
    void setTrouble(double share) {
        troubleShare = share;
    }

    void heal() {
        cuts.clear();
        blocked.clear();
        troubleShare = 0;
    }
}
