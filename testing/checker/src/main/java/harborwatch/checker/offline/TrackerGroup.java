package harborwatch.checker.offline;

import harborwatch.model.CellMap;
import harborwatch.model.CellSet;
import harborwatch.model.Observations;
import harborwatch.model.TrackTable;
import harborwatch.simulator.sensor.Packet;
import harborwatch.tracking.SensorEstimate;
import harborwatch.tracking.Step;
import harborwatch.tracking.Territory;
import harborwatch.tracking.existence.DoubleOdds;
import harborwatch.tracking.pipeline.Tracker;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Several trackers in one thread, wired as a cluster wires them: by cell, with handoffs and ghosts that take time. */
public final class TrackerGroup {
    private static final long TRANSIT_MS = 60;

    private final DoubleOdds doubleOdds;
    private final List<Member> members;
    private final Queue<Delivery> inTransit = new ArrayDeque<>();
    private CellMap cells;
    private long revision;
    private long lastTrackId;
    private long trackerNanos;
    private long steppedMs;

    private record Delivery(long dueMs, LongConsumer arrive) {}

    public TrackerGroup(Partitioning partitioning, DoubleOdds doubleOdds) {
        this.doubleOdds = doubleOdds;
        cells = new CellMap(partitioning.cellLevel(), partitioning.trackers());
        members = IntStream.range(0, partitioning.trackers())
                .mapToObj(Member::new)
                .toList();
    }

    /** Queues one observation for the owner of its cell. */
    public void route(Observations batch, int row) {
        members.get(cells.ownerAt(batch.latE7[row], batch.lonE7[row])).admitted.add(batch, row);
    }

    /** Queues what a cluster would admit of a packet. */
    public void admit(Packet packet) {
        for (int row = 0; row < packet.rows().size(); row++) {
            if (OfflineRun.isAdmitted(packet, row)) {
                route(packet.rows(), row);
            }
        }
    }

    public int ownerAt(int latE7, int lonE7) {
        return cells.ownerAt(latE7, lonE7);
    }

    /** Gives every tracker what has reached it, and passes on what each then does. */
    public void step(long nowMs, Consumer<Step> published) {
        steppedMs = nowMs;
        long began = System.nanoTime();
        while (!inTransit.isEmpty() && inTransit.element().dueMs <= nowMs) {
            inTransit.remove().arrive.accept(nowMs);
        }
        trackerNanos += System.nanoTime() - began;
        for (Member member : members) {
            published.accept(member.step(nowMs));
        }
    }

    /** Replaces every tracker by one that knows only the published rows, as after a failover. */
    public void restartAll(long nowMs) {
        for (Member member : members) {
            member.tracker = member.newTracker();
            member.tracker.restore(member.committed.rows(), member.sensorModels, steppedMs, nowMs);
        }
    }

    /** Tells every tracker that reports are being refused. */
    void noteOverload() {
        members.forEach(member -> member.tracker.noteOverload());
    }

    /** Moves a cell that has one owner. Call it between a step and the next routing. */
    public void moveCell(long cell, int to, long nowMs) {
        int from = cells.ownerOfWhole(cell);
        if (from != to) {
            cells = cells.assign(cell, to);
            revision++;
            members.get(from).tracker.releaseCells(CellSet.of(cell), to, nowMs);
        }
    }

    public List<SensorEstimate> sensorEstimates(int tracker) {
        return members.get(tracker).tracker.sensorEstimates();
    }

    /** The time spent inside the trackers. */
    public long trackerNanos() {
        return trackerNanos;
    }

    private final class Member implements Territory {
        final int number;
        final Observations admitted = new Observations();
        final TrackTable committed = new TrackTable();
        Tracker tracker;
        byte[] sensorModels = {};

        Member(int number) {
            this.number = number;
            tracker = newTracker();
        }

        Tracker newTracker() {
            return new Tracker(this, () -> ++lastTrackId, doubleOdds);
        }

        Step step(long nowMs) {
            long began = System.nanoTime();
            tracker.observe(admitted, nowMs);
            Step step = tracker.finishStep(nowMs);
            trackerNanos += System.nanoTime() - began;
            admitted.clear();
            committed.apply(step.changes());
            sensorModels = step.sensorModels().length > 0 ? step.sensorModels() : sensorModels;
            step.handoffs().forEach((to, handoff) -> {
                IntStream.range(0, handoff.tracks().size())
                        .forEach(row -> committed.remove(handoff.tracks().id(row)));
                send(nowMs, atMs -> members.get(to).tracker.acceptHandoff(number, handoff, atMs));
            });
            step.ghosts()
                    .forEach((to, ghosts) ->
                            send(nowMs, atMs -> members.get(to).tracker.acceptGhosts(number, ghosts, atMs)));
            return step;
        }

        private void send(long nowMs, LongConsumer arrive) {
            inTransit.add(new Delivery(nowMs + TRANSIT_MS, arrive));
        }

        @Override
        public int self() {
            return number;
        }

        @Override
        public int ownerAt(int latE7, int lonE7) {
            return cells.ownerAt(latE7, lonE7);
        }

        @Override
        public IntStream others() {
            return cells.owners().filter(other -> other != number);
        }

        @Override
        public boolean isReachable(int neighbour) {
            return true;
        }

        @Override
        public long revision() {
            return revision;
        }
    }
}
