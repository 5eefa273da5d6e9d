package harborwatch.stream.shard;

import harborwatch.model.Observations;
import harborwatch.stream.shard.Backlog.Waiting;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;

/** Chooses what to refuse under overload: old reports before live ones, and from the loudest sensors first. */
final class Shedding {
    private static final long LIVE_WITHIN_MS = 3_000;

    private Shedding() {}

    /** Marks the rows beyond the room. Live rows have first call on it. */
    static void mark(List<Waiting> arrivals, long logTime, long roomForLive, long roomForOld) {
        long liveKept = markBeyond(roomForLive, arrivals, logTime, true);
        markBeyond(roomForOld - liveKept, arrivals, logTime, false);
    }

    private static long markBeyond(long room, List<Waiting> arrivals, long logTime, boolean live) {
        var offered = new Object2IntOpenHashMap<String>();
        visit(arrivals, logTime, live, (_, _, sensor) -> offered.addTo(sensor, 1));
        long share = fairShare(offered.values().toIntArray(), Math.max(0, room));
        var seen = new Object2IntOpenHashMap<String>();
        visit(arrivals, logTime, live, (batch, row, sensor) -> {
            if (seen.addTo(sensor, 1) >= share) {
                batch.shed().set(row);
            }
        });
        return offered.values()
                .intStream()
                .mapToLong(rows -> Math.min(rows, share))
                .sum();
    }

    /** The most rows that any one sensor may keep, such that quieter sensors keep all of theirs. */
    private static long fairShare(int[] demands, long room) {
        Arrays.sort(demands);
        for (int i = 0; i < demands.length; i++) {
            long share = Math.ceilDiv(room, demands.length - i);
            if (demands[i] > share) {
                return share;
            }
            room -= demands[i];
        }
        return Long.MAX_VALUE;
    }

    private interface RowVisitor {
        void visit(Waiting batch, int row, String sensor);
    }

    private static void visit(List<Waiting> arrivals, long logTime, boolean live, RowVisitor visitor) {
        for (Waiting batch : arrivals) {
            Observations observations = batch.submit().observations();
            for (int row = 0; row < observations.size(); row++) {
                if ((observations.time[row] >= logTime - LIVE_WITHIN_MS) == live) {
                    visitor.visit(batch, row, observations.sensor[row]);
                }
            }
        }
    }
}
