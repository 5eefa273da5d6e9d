package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import harborwatch.testing.KnownBug;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Ships on a grid, 300 m apart, whose rows come in no order. */
class LargeTakeoverTest {
    private static final long NOW_MS = 1_800_000_000_000L;
    private static final int SIDE = 709;

    @Test
    void everyTrackIsFoundAgainByItsPlace() {
        int ships = 25_000;
        Tracker tracker = restored(rows(ships));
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

    /** Of the promised 3 s, a frozen worker takes half a second to notice, and the election and commits up to as much again. */
    @Test
    @KnownBug(value = "full-worker-slow-to-take-over", intermittent = true)
    void aFullWorkerIsRestoredInTime() {
        TrackRows rows = rows(Tracking.MOST_TRACKS);
        long startNs = System.nanoTime();
        var _ = restored(rows).finishStep(NOW_MS + 100);

        assertThat(Duration.ofNanos(System.nanoTime() - startNs)).isLessThan(Duration.ofSeconds(2));
    }

    private static Tracker restored(TrackRows rows) {
        var tracker = new Tracker(Territory.EVERYWHERE, new AtomicLong(rows.size())::incrementAndGet);
        tracker.restore(rows, new byte[0], NOW_MS, NOW_MS);
        return tracker;
    }

    private static TrackRows rows(int ships) {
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
        return rows;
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
