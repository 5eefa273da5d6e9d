package harborwatch.checker.offline;

import harborwatch.model.CellMap;
import harborwatch.model.CellSet;
import harborwatch.model.Cells;
import harborwatch.model.Observations;
import harborwatch.model.TrackTable;
import harborwatch.simulator.sensor.Packet;
import harborwatch.tracking.Budget;
import harborwatch.tracking.Handoff;
import harborwatch.tracking.SensorEstimate;
import harborwatch.tracking.Step;
import harborwatch.tracking.Territory;
import harborwatch.tracking.existence.DoubleOdds;
import harborwatch.tracking.pipeline.Tracker;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Several trackers in one thread, wired as a cluster wires them: by cell, with handoffs and ghosts that take time. */
public final class TrackerGroup {
    private static final long TRANSIT_MS = 60;
    private static final long STOP_NOTICED_MS = 2_700;

    private final DoubleOdds doubleOdds;
    private final List<Member> members;
    private final Queue<Delivery> inTransit = new ArrayDeque<>();
    private CellMap cells;
    private long revision;
    private long lastTrackId;
    private long trackerNanos;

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
        long began = System.nanoTime();
        while (!inTransit.isEmpty() && inTransit.element().dueMs <= nowMs) {
            inTransit.remove().arrive.accept(nowMs);
        }
        trackerNanos += System.nanoTime() - began;
        for (Member member : members) {
            if (member.isStopped) {
                member.admitted.clear();
            } else {
                published.accept(member.step(nowMs));
            }
        }
    }

    /** As when a shard loses its majority: its reports are refused, and its handoffs wait. */
    void stop(int tracker) {
        members.get(tracker).isStopped = true;
    }

    /** Replaces a tracker by one that knows only the published rows, as after a failover. */
    void restart(int tracker, long nowMs) {
        Member member = members.get(tracker);
        member.tracker = member.newTracker();
        member.tracker.restore(member.committed.rows(), member.sensorModels, member.steppedMs, nowMs);
        member.isStopped = false;
        member.waiting.forEach(handoff -> handoff.accept(nowMs));
        member.waiting.clear();
    }

    public void restartAll(long nowMs) {
        members.forEach(member -> restart(member.number, nowMs));
    }

    /** Tells every tracker in its next step that reports are being refused. */
    void noteOverload() {
        members.forEach(member -> member.budget = Budget.AMPLE.losingScans(IntSet.of()));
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

    /** Gives the base cell around a place to the next tracker. */
    void moveCellAt(int latE7, int lonE7, long nowMs) {
        long cell = cells.cellAround(Cells.leafAt(latE7, lonE7));
        moveCell(cell, (ownerAt(latE7, lonE7) + 1) % members.size(), nowMs);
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
        final List<LongConsumer> waiting = new ArrayList<>();
        Tracker tracker;
        Budget budget = Budget.AMPLE;
        byte[] sensorModels = {};
        long steppedMs;
        boolean isStopped;

        Member(int number) {
            this.number = number;
            tracker = newTracker();
        }

        Tracker newTracker() {
            return new Tracker(this, () -> ++lastTrackId, doubleOdds);
        }

        Step step(long nowMs) {
            steppedMs = nowMs;
            long began = System.nanoTime();
            tracker.observe(admitted, nowMs);
            Step step = tracker.finishStep(nowMs, budget);
            budget = Budget.AMPLE;
            trackerNanos += System.nanoTime() - began;
            admitted.clear();
            committed.apply(step.changes());
            sensorModels = step.sensorModels().length > 0 ? step.sensorModels() : sensorModels;
            step.handoffs().forEach((to, handoff) -> {
                IntStream.range(0, handoff.tracks().size())
                        .forEach(row -> committed.remove(handoff.tracks().id(row)));
                send(nowMs, atMs -> members.get(to).accept(number, handoff, atMs));
            });
            step.ghosts()
                    .forEach((to, ghosts) ->
                            send(nowMs, atMs -> members.get(to).tracker.acceptGhosts(number, ghosts, atMs)));
            return step;
        }

        void accept(int sender, Handoff handoff, long nowMs) {
            if (isStopped) {
                waiting.add(atMs -> tracker.acceptHandoff(sender, handoff, atMs));
            } else {
                tracker.acceptHandoff(sender, handoff, nowMs);
            }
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
            Member other = members.get(neighbour);
            return !other.isStopped || steppedMs - other.steppedMs < STOP_NOTICED_MS;
        }

        @Override
        public long revision() {
            return revision;
        }
    }
}
