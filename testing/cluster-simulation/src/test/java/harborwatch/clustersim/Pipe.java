package harborwatch.clustersim;

import harborwatch.node.link.LinkBudget;
import harborwatch.stream.cluster.Lane;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;

/** One direction of a link with a bandwidth and a delay. As on TCP, each lane keeps its order, and busy lanes share alike. */
final class Pipe {
    static final int WIDE = 1_000_000;
    private static final int HEADER_BYTES = 80;

    private static final class Handoff {
        final Runnable arrival;
        long bytesLeft;
        boolean isBegun;

        Handoff(long bytes, Runnable arrival) {
            this.arrival = arrival;
            bytesLeft = HEADER_BYTES + bytes;
        }
    }

    private final class Load implements LinkBudget.Load {
        private final Wires.Size size;
        private final Runnable arrival;
        private int bytesLeft;

        Load(Wires.Size size, Runnable arrival) {
            this.size = size;
            this.arrival = arrival;
            bytesLeft = size.bytes();
        }

        @Override
        public int bytesLeft() {
            return bytesLeft;
        }

        @Override
        public boolean isWanted() {
            return size.isWanted().getAsBoolean();
        }

        @Override
        public void send(int bytes) {
            bytesLeft -= bytes;
            write(size.lane(), bytes, bytesLeft == 0 ? arrival : () -> {});
        }

        @Override
        public void mark(Runnable onArrival) {
            write(size.lane(), 0, () -> scheduler.after(delayMs, onArrival));
        }
    }

    final LinkBudget budget;

    /** How many bytes it has carried. */
    long carried;

    private final Scheduler scheduler;
    private final Map<Lane, Queue<Handoff>> lanes = new EnumMap<>(Lane.class);
    private final int delayMs;
    private int bytesPerMs = WIDE;
    private boolean isDue;

    Pipe(Scheduler scheduler, int delayMs) {
        this.scheduler = scheduler;
        this.delayMs = delayMs;
        budget = new LinkBudget(scheduler::nowMs);
    }

    void setBytesPerMs(int bytes) {
        bytesPerMs = bytes;
    }

    void send(Wires.Size size, Runnable arrival) {
        budget.add(size.traffic(), new Load(size, arrival));
    }

    private void write(Lane lane, long bytes, Runnable arrival) {
        lanes.computeIfAbsent(lane, _ -> new ArrayDeque<>()).add(new Handoff(bytes, arrival));
        carrySoon();
    }

    boolean isAmidAMessage(Lane lane) {
        Queue<Handoff> queue = lanes.get(lane);
        return queue != null && queue.element().isBegun;
    }

    private void carrySoon() {
        if (!isDue && !lanes.isEmpty()) {
            isDue = true;
            scheduler.after(1, this::carry);
        }
    }

    private void carry() {
        for (long left = bytesPerMs; left > 0 && !lanes.isEmpty(); ) {
            long share = Math.ceilDiv(left, lanes.size());
            for (Queue<Handoff> queue : lanes.values()) {
                Handoff first = queue.element();
                long bytes = Math.min(Math.min(share, left), first.bytesLeft);
                first.bytesLeft -= bytes;
                first.isBegun = true;
                left -= bytes;
                carried += bytes;
                if (first.bytesLeft == 0) {
                    scheduler.after(delayMs, queue.remove().arrival);
                }
            }
            lanes.values().removeIf(Queue::isEmpty);
        }
        isDue = false;
        carrySoon();
    }
}
