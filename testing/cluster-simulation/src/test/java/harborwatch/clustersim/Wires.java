package harborwatch.clustersim;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** The simulated network: it delays, reorders and loses messages, and can be cut in one direction at a time. */
final class Wires {
    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final Set<List<Integer>> cuts = new HashSet<>();
    private double troubleShare;

    Wires(Scheduler scheduler, SplittableRandom random) {
        this.scheduler = scheduler;
        this.random = random;
    }

    void send(int from, int to, Runnable arrival) {
        boolean remote = from != to;
        if (cuts.contains(List.of(from, to)) || (remote && random.nextDouble() < troubleShare)) {
            return;
        }
        boolean held = remote && random.nextDouble() < troubleShare;
        scheduler.after(held ? random.nextInt(5_000) : remote ? random.nextInt(1, 4) : 0, arrival);
    }

    void cut(int from, int to) {
        cuts.add(List.of(from, to));
    }

    /** This share of messages is lost, and as many again are held for up to 5 s. */
    void setTrouble(double share) {
        troubleShare = share;
    }

    void heal() {
        cuts.clear();
        troubleShare = 0;
    }
}
