package harborwatch.stream.shard;

import harborwatch.model.Observations;
import harborwatch.stream.shard.Backlog.Waiting;
import it.unimi.dsi.fastutil.objects.Object2DoubleOpenHashMap;
import java.util.List;
import java.util.function.ToLongFunction;

/** Chooses which of a sender's rows to refuse: first from sensors beyond their share, and old before live. */
final class Shedding {
    private static final long LIVE_WITHIN_MS = 3_000;
    private static final double MEMORY_MS = 1_000;

    /**
     * Who has first call on the room, and how long a queue each may join. The longest wait leaves time, within the
     * 3 s promised, for a commit, a forward and a second commit.
     */
    enum Priority {
        LIVE_WITHIN_SHARE(1_200),
        OLD_WITHIN_SHARE(1_100),
        LIVE_BEYOND_SHARE(850),
        OLD_BEYOND_SHARE(700);

        final long waitMs;

        Priority(long waitMs) {
            this.waitMs = waitMs;
        }
    }

    // A flood comes in bursts, so one step's arrivals do not show who is loud.
    private final Object2DoubleOpenHashMap<String> recentLiveRows = new Object2DoubleOpenHashMap<>();
    private final Object2DoubleOpenHashMap<String> recentRows = new Object2DoubleOpenHashMap<>();
    private double recentShare = Double.POSITIVE_INFINITY;
    private long rememberedAtMs;

    /** Marks the rows that there is no room for. */
    void mark(List<Waiting> arrivals, long logTime, double rowsPerMs, ToLongFunction<Priority> room) {
        remember(arrivals, logTime, rowsPerMs);
        double kept = 0;
        for (Priority priority : Priority.values()) {
            kept += markBeyond(room.applyAsLong(priority) - kept, arrivals, logTime, priority);
        }
    }

    private void remember(List<Waiting> arrivals, long logTime, double rowsPerMs) {
        double decay = Math.exp((rememberedAtMs - logTime) / MEMORY_MS);
        rememberedAtMs = logTime;
        for (Object2DoubleOpenHashMap<String> counts : List.of(recentRows, recentLiveRows)) {
            counts.replaceAll((_, rows) -> rows * decay);
            counts.values().removeIf((double rows) -> rows < 1);
        }
        visit(arrivals, logTime, (batch, row, sensor, _) -> {
            recentRows.addTo(sensor, 1);
            recentLiveRows.addTo(sensor, isOld(batch, row, logTime) ? 0 : 1);
        });
        recentShare = FairShare.of(recentRows.values().toDoubleArray(), rowsPerMs * MEMORY_MS);
    }

    private double markBeyond(double room, List<Waiting> arrivals, long logTime, Priority marked) {
        var offered = new Object2DoubleOpenHashMap<String>();
        visit(arrivals, logTime, (_, _, sensor, priority) -> {
            if (priority == marked) {
                offered.addTo(sensor, 1);
            }
        });
        double share = FairShare.of(offered.values().toDoubleArray(), Math.max(0, room));
        if (Double.isFinite(share)) {
            var seen = new Object2DoubleOpenHashMap<String>();
            visit(arrivals, logTime, (batch, row, sensor, priority) -> {
                if (priority == marked && seen.addTo(sensor, 1) >= share) {
                    batch.shed().set(row);
                }
            });
        }
        return offered.values()
                .doubleStream()
                .map(rows -> Math.min(rows, share))
                .sum();
    }

    private interface RowVisitor {
        void visit(Waiting batch, int row, String sensor, Priority priority);
    }

    private void visit(List<Waiting> arrivals, long logTime, RowVisitor visitor) {
        for (Waiting batch : arrivals) {
            Observations observations = batch.submit().observations();
            for (int row = 0; row < observations.size(); row++) {
                String sensor = observations.sensor[row];
                visitor.visit(batch, row, sensor, priority(sensor, isOld(batch, row, logTime)));
            }
        }
    }

    /** A sensor's backlog counts against its old reports only, so a flush never costs it its live ones. */
    private Priority priority(String sensor, boolean old) {
        if (old) {
            return recentRows.getDouble(sensor) > recentShare ? Priority.OLD_BEYOND_SHARE : Priority.OLD_WITHIN_SHARE;
        }
        return recentLiveRows.getDouble(sensor) > recentShare ? Priority.LIVE_BEYOND_SHARE : Priority.LIVE_WITHIN_SHARE;
    }

    private static boolean isOld(Waiting batch, int row, long logTime) {
        return batch.submit().observations().time[row] < logTime - LIVE_WITHIN_MS;
    }
}
