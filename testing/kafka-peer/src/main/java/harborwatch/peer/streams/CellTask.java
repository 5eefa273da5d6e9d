package harborwatch.peer.streams;

import harborwatch.model.ByteWriter;
import harborwatch.model.CellMap;
import harborwatch.model.Observations;
import harborwatch.model.UpdateFrame;
import harborwatch.tracking.Handoff;
import harborwatch.tracking.Step;
import harborwatch.tracking.Territory;
import harborwatch.tracking.Tracking;
import harborwatch.tracking.pipeline.Tracker;
import java.util.stream.IntStream;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.state.KeyValueStore;

/**
 * One partition's tracker. It gathers input and steps once for each commit. Streams may also commit between steps,
 * so the input waits in a store, whose cache normally absorbs both the write and the delete.
 *
 * <p>The tracker's clock trails the wall's by as much as the task trails its input. Otherwise a backlog would look like
 * late reports, which cost several times as much, and a task that fell behind would never catch up.
 */
final class CellTask {
    private static final int PARTITION_BITS = 16;
    private static final long MIN_GATHER_MS = 8;
    private static final long IDLE_STEP_MS = 1_000;
    /** A backlog taken in one step could outlast the transaction's timeout, again on every retry. */
    private static final long MAX_STEP_BYTES = 8 << 20;

    private final ProcessorContext<Integer, byte[]> context;
    private final int partition;
    private final KeyValueStore<Long, byte[]> waiting;
    private final TrackStore store;
    private final Repeats repeats;
    private final Tracking tracker;
    private final Observations admitted = new Observations();
    private final ByteWriter scratch = new ByteWriter();
    private long waitingCount;
    private long waitingBytes;
    private long firstInputMs;
    private long steppedAtMs;
    private long lagMs;

    private record Share(CellMap cells, int self) implements Territory {
        @Override
        public int ownerAt(int latE7, int lonE7) {
            return cells.ownerAt(latE7, lonE7);
        }

        @Override
        public IntStream others() {
            return cells.owners().filter(other -> other != self);
        }

        @Override
        public boolean isReachable(int neighbour) {
            return true;
        }

        @Override
        public long revision() {
            return 0;
        }
    }

    CellTask(ProcessorContext<Integer, byte[]> context, CellMap cells) {
        this.context = context;
        partition = context.taskId().partition();
        waiting = context.getStateStore(TrackingApp.WAITING);
        while (waiting.get(waitingCount) != null) {
            waitingCount++;
        }
        repeats = new Repeats(context.getStateStore(TrackingApp.IDS));
        store = new TrackStore(context.getStateStore(TrackingApp.TRACKS));
        tracker = new Tracker(new Share(cells, partition), () -> store.nextTrackNumber() << PARTITION_BITS | partition);
        tracker.restore(store.tracks().copy(), store.sensorModels(), store.lastStepMs(), store.lastStepMs());
        lagMs = store.lastStepMs() == 0 ? 0 : context.currentSystemTimeMs() - store.lastStepMs();
    }

    void take(byte[] input, long sentMs) {
        if (context.recordMetadata().orElseThrow().topic().equals(TrackingApp.OBSERVATIONS)) {
            lagMs = context.currentSystemTimeMs() - sentMs;
        }
        if (waitingCount == 0) {
            firstInputMs = context.currentSystemTimeMs();
        }
        waiting.put(waitingCount++, input);
        waitingBytes += input.length;
        if (waitingBytes >= MAX_STEP_BYTES) {
            step(context.currentSystemTimeMs());
        }
    }

    /**
     * When a commit outlasts the interval, Streams punctuates again after a single record. Stepping then would
     * commit once for each record, and never catch up.
     */
    void stepIfDue(long clockMs) {
        if (waitingCount > 0 ? clockMs - firstInputMs >= MIN_GATHER_MS : clockMs - steppedAtMs >= IDLE_STEP_MS) {
            step(clockMs);
        }
    }

    private void step(long clockMs) {
        steppedAtMs = clockMs;
        long nowMs = Math.max(clockMs - lagMs, store.lastStepMs() + 1);
        admitted.clear();
        for (long key = 0; key < waitingCount; key++) {
            switch (Input.of(waiting.delete(key))) {
                case Input.Reports(Observations rows) -> repeats.copyNew(rows, admitted);
                case Input.Transfer(int from, Handoff handoff) -> tracker.acceptHandoff(from, handoff, nowMs);
                case Input.Ghosts(int from, byte[] ghosts) -> tracker.acceptGhosts(from, ghosts, nowMs);
            }
        }
        waitingCount = 0;
        waitingBytes = 0;
        tracker.observe(admitted, nowMs);
        Step step = tracker.finishStep(nowMs);

        step.handoffs().forEach((to, handoff) -> tell(to, new Input.Transfer(partition, handoff), nowMs));
        step.ghosts().forEach((to, ghosts) -> tell(to, new Input.Ghosts(partition, ghosts), nowMs));
        byte[] updates =
                new UpdateFrame.Updates(partition, 0, step.changes(), step.lineage()).toBytes(UpdateFrame.FIXED_ROWS);
        context.forward(new Record<>(partition, updates, nowMs), TrackingApp.UPDATES);
        store.save(step, nowMs);
        repeats.save();
        context.commit();
    }

    private void tell(int neighbour, Input input, long nowMs) {
        context.forward(new Record<>(neighbour, input.toBytes(scratch), nowMs), TrackingApp.HANDOFFS);
    }
}
