package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.CellSet;
import harborwatch.model.Cells;
import harborwatch.model.Correction;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import harborwatch.tracking.pipeline.Tracker;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ships on a grid, 300 m apart, whose rows come in no order. */
class LargeTakeoverTest {
    private static final long NOW_MS = 1_800_000_000_000L;
    private static final int SIDE = 837;

    @Test
    void everyTrackIsFoundAgainByItsPlace() {
        int ships = 25_000;
        Tracker tracker = takenOver(table(ships));
        var plots = new Observations();
        for (int ship = 0; ship < ships; ship += 25) {
            int row = plots.add("radar", ship, NOW_MS + 100, latE7(ship), lonE7(ship));
            plots.errM[row] = 10;
        }
        tracker.observe(plots, NOW_MS + 100);
        TrackRows changed = tracker.finishStep(NOW_MS + 100).changes();

        assertThat(IntStream.range(0, changed.size())
                        .filter(row -> changed.time(row) > NOW_MS)
                        .mapToLong(changed::id))
                .hasSize(plots.size())
                .allMatch(id -> id <= ships && id % 25 == 1);
    }

    @Test
    void andByItsIdentityAndItsIdWhereverItLies() {
        TrackTable table = table(25_000);
        Tracker tracker = takenOver(table);

        assertThat(tracker.fleet().answeringTo(table.rows().identity(7))).hasSize(1);
        assertThat(tracker.fleet().craft(9)).isNotNull();
        tracker.restate(table.rows().identity(11), NOW_MS);
        assertThat(tracker.finishStep(NOW_MS).changes().id(0)).isEqualTo(12);
    }

    @ParameterizedTest
    @CsvSource({"25000, 500, false", "25000, 2500, true", "60000, 10000, false"})
    void aFlushHasAllReadAtOnceUnlessThatWouldTakeLong(int ships, int reports, boolean readsAll) {
        Tracker tracker = takenOver(table(ships));
        var plots = new Observations();
        for (int ship = 0; ship < reports; ship++) {
            int row = plots.add("radar", ship, NOW_MS + ship / 500, latE7(ship % 500), lonE7(ship % 500));
            plots.errM[row] = 10;
        }
        tracker.observe(plots, NOW_MS);
        var _ = tracker.finishStep(NOW_MS);

        assertThat(tracker.unreadTracks() == 0).isEqualTo(readsAll);
    }

    /** The table still has them, until their release is committed. */
    @Test
    void tracksThatHaveLeftAreNotReadAgain() {
        Tracker tracker = takenOver(table(25_000));
        var order =
                new Correction(Correction.Action.END, new Correction.Target(5, 0), new Correction.Target(0, 0), null);
        tracker.observe(order.toObservation("test", 0, NOW_MS, latE7(4), lonE7(4)), NOW_MS);
        var _ = tracker.finishStep(NOW_MS);
        assertThat(tracker.fleet().craft(5)).isNull();

        tracker.releaseCells(CellSet.of(Cells.parent(Cells.leafAt(latE7(0), lonE7(0)), 0)), 1, NOW_MS + 40);
        TrackRows sent = tracker.finishStep(NOW_MS + 40)
                .handoffs()
                .firstEntry()
                .getValue()
                .tracks();
        assertThat(IntStream.range(0, sent.size()).mapToLong(sent::id))
                .doesNotContain(5L)
                .doesNotHaveDuplicates()
                .hasSize(25_000);
    }

    @Test
    void aWorkerWithNearlyThreeGigabytesOfTracksHasRoomForAnother() {
        Tracker tracker = takenOver(table(690_000));
        tracker.finishStep(NOW_MS);
        var stranger = new Observations();

        assertThat(tracker.hasRoomFor(stranger, stranger.add("radar", 1, NOW_MS, -500_000_000, -900_000_000)))
                .isTrue();
    }

    /** It is timed by its thread, since a busy machine is no fault of the tracker's. */
    @Test
    void aFullWorkerIsRestoredInTime() {
        assertThat(timeStepsOfAFullWorker()).allSatisfy(took -> assertThat(took).isLessThan(Duration.ofSeconds(1)));
    }

    /** The first includes the takeover. */
    private static List<Duration> timeStepsOfAFullWorker() {
        var steps = new ArrayList<Duration>();
        TrackTable table = table(Tracking.MOST_TRACKS);
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long startNs = threads.getCurrentThreadCpuTime();
        Tracker tracker = takenOver(table);
        for (int step = 0, ship = 0; step < 60; step++) {
            long nowMs = NOW_MS + 150L * step;
            var fixes = new Observations();
            for (; ship < 1_000 * (step + 1); ship++) {
                int row = fixes.add("ais", ship, nowMs, latE7(ship), lonE7(ship));
                fixes.identity[row] = table.rows().identity(table.rowOf(ship + 1L));
            }
            tracker.observe(fixes, nowMs);
            Step done = tracker.finishStep(nowMs);

            steps.add(Duration.ofNanos(threads.getCurrentThreadCpuTime() - startNs));
            assertThat(done.lineage().size()).isEqualTo(fixes.size());
            table.apply(done.changes());
            startNs = threads.getCurrentThreadCpuTime();
        }

        assertThat(tracker.unreadTracks()).isZero();
        assertThat(table.rows().size()).isEqualTo(Tracking.MOST_TRACKS);
        return steps;
    }

    private static Tracker takenOver(TrackTable table) {
        var tracker =
                new Tracker(Territory.EVERYWHERE, new AtomicLong(table.rows().size())::incrementAndGet);
        tracker.takeOver(table, new byte[0], NOW_MS - 100, NOW_MS);
        return tracker;
    }

    private static TrackTable table(int ships) {
        var fix = new Observations();
        fix.setIdentity(fix.add("ais", 0, NOW_MS, latE7(0), lonE7(0)), "mmsi:240000000");
        fix.errM[0] = 10;
        fix.speedMps[0] = 0;
        var first = new Tracker(Territory.EVERYWHERE, () -> 1);
        first.observe(fix, NOW_MS);
        TrackRows model = first.finishStep(NOW_MS).changes();

        var rows = new TrackRows();
        for (int ship = 0; ship < ships; ship++) {
            int row = rows.add(ship + 1L);
            rows.setHead(row, model.version(0), model.status(0), model.kind(0), model.flags(0));
            rows.setPosition(row, NOW_MS, latE7(ship), lonE7(ship), model.errM(0), model.altM(0));
            rows.setVelocity(row, 0, 0);
            rows.setIdentity(row, model.identity(0) + ship, null);
            rows.complete(row, model, 0);
        }
        var table = new TrackTable();
        table.apply(rows);
        return table;
    }

    private static int latE7(int ship) {
        return 390_000_000 + 27_000 * (place(ship) / SIDE);
    }

    private static int lonE7(int ship) {
        return 230_000_000 + 35_000 * (place(ship) % SIDE);
    }

    private static int place(int ship) {
        return (int) (ship * 300_007L % (SIDE * SIDE));
    }
}
