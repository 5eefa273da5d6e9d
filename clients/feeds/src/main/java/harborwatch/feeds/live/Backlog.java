package harborwatch.feeds.live;

import harborwatch.model.DistressLane;
import harborwatch.model.Observations;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjIntConsumer;

/**
 * Holds a burst of reports that only their arrival dates. If one craft is in many places at once, a stalled link held them
 * up, and nothing tells for how long.
 */
final class Backlog {
    private static final int PLACES = 4;
    private static final long AT_ONCE_MS = 30;

    private record Craft(String sensor, long identity) {}

    private Observations held = new Observations();

    void add(Observations rows) {
        held.addAll(rows);
    }

    boolean isEmpty() {
        return held.size() == 0;
    }

    /**
     * Gives out the reports that may be saved, and tells {@code onHeldUp} of the others. Distress is always saved.
     *
     * @param fromMs when the burst began; a report with an earlier time has a time of its own
     * @param caughtUp whether the link had no more to give, so that its last reports are new
     */
    Observations release(long fromMs, boolean caughtUp, ObjIntConsumer<Observations> onHeldUp) {
        Observations rows = held;
        held = new Observations();
        int lastOld = lastOldRow(rows, fromMs);
        int firstNew = lastOld < 0 || caughtUp ? lastOld + 1 : rows.size();
        var kept = new Observations(rows.size());
        for (int row = 0; row < rows.size(); row++) {
            if (row >= firstNew || rows.time[row] < fromMs || DistressLane.isDistress(rows, row)) {
                kept.add(rows, row);
            } else {
                onHeldUp.accept(rows, row);
            }
        }
        return kept;
    }

    /** The last row that a newer one of a craft in many places follows, or -1. */
    private static int lastOldRow(Observations rows, long fromMs) {
        Map<Craft, Deque<Integer>> places = new HashMap<>();
        int lastOld = -1;
        for (int row = 0; row < rows.size(); row++) {
            if (rows.time[row] < fromMs || rows.identity[row] == 0) {
                continue;
            }
            Deque<Integer> last =
                    places.computeIfAbsent(new Craft(rows.sensor[row], rows.identity[row]), _ -> new ArrayDeque<>());
            int before = last.isEmpty() ? -1 : last.getLast();
            if (before < 0 || rows.latE7[before] != rows.latE7[row] || rows.lonE7[before] != rows.lonE7[row]) {
                last.add(row);
                if (last.size() == PLACES && rows.time[row] - rows.time[last.remove()] <= AT_ONCE_MS) {
                    lastOld = Math.max(lastOld, before);
                }
            }
        }
        return lastOld;
    }
}
