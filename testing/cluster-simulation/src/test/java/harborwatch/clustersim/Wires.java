package harborwatch.clustersim;

import harborwatch.node.link.Traffic;
import harborwatch.stream.cluster.Lane;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** The simulated network: it delays, reorders and loses messages, and can be cut in one direction at a time. */
final class Wires {
    /** Each has a port of its own, so one can be blocked without the other. */
    enum Kind {
        LOG,
        PEER
    }

    /** What a message takes up on a {@link Pipe}. */
    record Size(Lane lane, int bytes, Traffic traffic, BooleanSupplier isWanted) {
        static final Size SMALL = new Size(Lane.HEARTBEAT, 0);

        Size(Lane lane, int bytes) {
            this(lane, bytes, Traffic.of(lane), () -> true);
        }
    }

    private record Port(int node, Kind kind) {}

    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final Set<List<Integer>> cuts = new HashSet<>();
    private final Set<Port> blocked = new HashSet<>();
    private final Map<List<Integer>, Pipe> pipes = new HashMap<>();
    private double troubleShare;

    Wires(Scheduler scheduler, SplittableRandom random) {
        this.scheduler = scheduler;
        this.random = random;
    }

    void send(Kind kind, int from, int to, Size size, Runnable arrival) {
        boolean remote = from != to;
        if (remote && (blocked.contains(new Port(from, kind)) || blocked.contains(new Port(to, kind)))) {
            return;
        }
        if (cuts.contains(List.of(from, to)) || (remote && random.nextDouble() < troubleShare)) {
            return;
        }
        boolean held = remote && random.nextDouble() < troubleShare;
        Pipe pipe = pipes.get(List.of(from, to));
        if (pipe != null && !held) {
            pipe.send(size, arrival);
            return;
        }
        scheduler.after(held ? random.nextInt(5_000) : remote ? random.nextInt(1, 4) : 0, arrival);
    }

    /** Gives one direction of a link a delay, and a bandwidth that can be set. Healing leaves both. */
    Pipe lay(int from, int to, int delayMs) {
        return pipes.computeIfAbsent(List.of(from, to), _ -> new Pipe(scheduler, delayMs));
    }

    boolean isAmidAMessage(int from, int to, Lane lane) {
        Pipe pipe = pipes.get(List.of(from, to));
        return pipe != null && pipe.isAmidAMessage(lane);
    }

    boolean hasRoomForReports(int from, int to) {
        Pipe pipe = pipes.get(List.of(from, to));
        return pipe == null || pipe.budget.hasRoom(Traffic.FORWARD);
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
