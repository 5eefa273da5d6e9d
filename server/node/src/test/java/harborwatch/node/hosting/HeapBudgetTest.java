package harborwatch.node.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.control.plan.GroupReport;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Observations;
import harborwatch.model.OverloadedAreas;
import harborwatch.model.TrackRows;
import harborwatch.tracking.Territory;
import harborwatch.tracking.pipeline.Tracker;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 1 runs the worker of shard 0, and has a heap for 700 tracks. */
class HeapBudgetTest {
    private final Map<Integer, GroupReport> reports = new HashMap<>();
    private final HeapBudget heap =
            new HeapBudget(1, 4_800_100, shard -> Optional.ofNullable(reports.get(shard)), _ -> isFull());
    private final Tracker tracker =
            new Tracker(Territory.EVERYWHERE, new AtomicLong()::incrementAndGet, heap.forWorker(0));
    private List<Integer> copies = List.of(0, 1);
    private long nowMs = 1_800_000_000_000L;
    private int ships;

    @Test
    void aWorkerLeavesRoomForTheWorkersThatItsNodeMayHaveToTakeOver() {
        hear(1, 400);
        hear(2, 5000);
        assertThat(tracksFor(200, Emergency.NONE)).isEqualTo(200);
        assertThat(heap.warning()).isEmpty();
        assertThat(tracksFor(50, Emergency.NONE)).isEqualTo(50);
        assertThat(heap.warning()).hasValueSatisfying(why -> assertThat(why).contains("beyond 700 tracks"));
        assertThat(tracksFor(50, Emergency.NONE)).isEqualTo(50);

        assertThat(tracksFor(50, Emergency.NONE)).isZero();
        assertThat(tracksFor(1, Emergency.SQUAWK_7700)).isOne();

        hear(1, 100);
        assertThat(tracksFor(50, Emergency.NONE)).isEqualTo(50);
    }

    @Test
    void aShardCountsThroughItsTakeoverAndNoLongerOnceItsCopyHasLeft() {
        hear(1, 700);
        reports.put(1, new GroupReport(1, 1, 2, List.of(), List.of(), 0, 0, 0, 0));
        assertThat(tracksFor(1, Emergency.NONE)).isZero();
        assertThat(heap.heldBy(1)).isEqualTo(700);

        copies = List.of(0);
        heap.review(copies);
        assertThat(tracksFor(1, Emergency.NONE)).isOne();
    }

    private boolean isFull() {
        return heap.isFull();
    }

    private void hear(int shard, int tracks) {
        reports.put(
                shard,
                new GroupReport(
                        shard,
                        2,
                        1,
                        List.of(),
                        List.of(),
                        0,
                        0,
                        0,
                        0,
                        OverloadedAreas.NONE,
                        false,
                        true,
                        List.of(),
                        tracks));
        heap.review(copies);
    }

    /** How many of so many new ships get a track that lasts. As a worker does, it asks the tracker before it hands them over. */
    private long tracksFor(int count, Emergency emergency) {
        var _ = tracker.finishStep(nowMs);
        var fixes = new Observations();
        for (int end = ships + count; ships < end; ships++) {
            int row = fixes.add("ais", ships, nowMs, 390_000_000 + 100_000 * ships, 230_000_000);
            fixes.setIdentity(row, "mmsi:" + (240_000_000 + ships));
            fixes.condition[row] = Condition.with(Condition.NONE, emergency);
            fixes.resize(tracker.hasRoomFor(fixes, row) ? row + 1 : row);
        }
        tracker.observe(fixes, nowMs);
        TrackRows rows = tracker.finishStep(nowMs).changes();
        long lasting = IntStream.range(0, rows.size())
                .filter(row -> rows.time(row) == nowMs && !rows.status(row).isFinal())
                .count();
        nowMs += 10;
        var _ = tracker.finishStep(nowMs);
        heap.review(copies);
        return lasting;
    }
}
