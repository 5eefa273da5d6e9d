package harborwatch.clustersim.raft;

import harborwatch.clustersim.Scheduler;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntBinaryOperator;

/** Links that keep their order while all is well. They can be cut, or hold their messages, in one direction at a time. */
final class Network {
    private record Link(int from, int to) {}

    long sent;
    long sentBytes;
    int bytesPerMs = Integer.MAX_VALUE;
    /** Added to the time from one node to another. */
    IntBinaryOperator distanceMs = (_, _) -> 0;

    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final int slowestMs;
    private final long[][][] lastArrivalMs;
    private final Set<Link> cut = new HashSet<>();
    private final Map<Link, List<Runnable>> held = new LinkedHashMap<>();
    private double troubleShare;
    private int losesBulk;

    Network(Scheduler scheduler, SplittableRandom random, int nodes, int slowestMs) {
        this.scheduler = scheduler;
        this.random = random;
        this.slowestMs = slowestMs;
        lastArrivalMs = new long[nodes + 1][nodes + 1][2];
    }

    void send(int from, int to, int bulkBytes, Runnable arrival) {
        sent++;
        sentBytes += bulkBytes;
        boolean bulk = bulkBytes > 0;
        var link = new Link(from, to);
        if (cut.contains(link) || (bulk && from == losesBulk) || isTroubled()) {
            return;
        }
        if (isTroubled()) {
            scheduler.after(random.nextInt(5000), arrival);
            if (random.nextBoolean()) {
                return;
            }
        }
        List<Runnable> waiting = held.get(link);
        if (waiting != null) {
            waiting.add(() -> send(from, to, bulkBytes, arrival));
            return;
        }
        long[] lanes = lastArrivalMs[from][to];
        int lane = bulk ? 1 : 0;
        lanes[lane] = Math.max(lanes[lane], scheduler.nowMs() + random.nextInt(1, slowestMs * (1 + lane)));
        lanes[lane] += bulkBytes / bytesPerMs;
        scheduler.after(lanes[lane] - scheduler.nowMs() + distanceMs.applyAsInt(from, to), arrival);
    }

    /** Whether a large message is part way across a narrow link. */
    boolean isCarrying(int from, int to) {
        return bytesPerMs != Integer.MAX_VALUE && lastArrivalMs[from][to][1] > scheduler.nowMs();
    }

    private boolean isTroubled() {
        return troubleShare > 0 && random.nextDouble() < troubleShare;
    }

    /** A link that holds its messages delivers them all once it is mended. */
    void cut(int from, int to, boolean holding) {
        if (holding) {
            held.putIfAbsent(new Link(from, to), new ArrayList<>());
        } else {
            cut.add(new Link(from, to));
        }
    }

    void mend(int from, int to) {
        cut.remove(new Link(from, to));
        Objects.requireNonNullElse(held.remove(new Link(from, to)), List.<Runnable>of())
                .forEach(Runnable::run);
    }

    /** This share of messages is lost, and as many again are repeated or held for up to 5 s. */
    void setTrouble(double share) {
        troubleShare = share;
    }

    /** As a wrong MTU does: the node's small messages still pass. */
    void loseBulkFrom(int node) {
        losesBulk = node;
    }

    void heal() {
        losesBulk = 0;
        troubleShare = 0;
        cut.clear();
        List.copyOf(held.keySet()).forEach(link -> mend(link.from, link.to));
    }
}
