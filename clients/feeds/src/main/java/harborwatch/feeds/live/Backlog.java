package harborwatch.feeds.live;

import harborwatch.model.Degrees;
import harborwatch.model.DistressLane;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;

/**
 * Holds a burst of reports that only their arrival dates. If one craft is in many places at once, and seconds apart, a
 * stalled link held up all that its sender sent, and nothing tells for how long.
 */
final class Backlog {
    private static final int PLACES = 4;
    private static final long AT_ONCE_MS = 30;
    /** A bridge that sends in batches holds reports up for less, and does no harm. */
    private static final long HARMLESS_MS = 2_000;

    private static final float SLOWEST_MPS = 2;
    private static final float USUAL_ERROR_M = 5;
    /** The shortest usual times between positions, for a craft that states no speed. */
    private static final long AIRCRAFT_EVERY_MS = 500;

    private static final long DRONE_EVERY_MS = 100;

    private record Craft(String sensor, long identity) {}

    private final Map<String, Observations> bySender = new LinkedHashMap<>();

    void add(String sender, Observations rows) {
        bySender.computeIfAbsent(sender, _ -> new Observations()).addAll(rows);
    }

    boolean isEmpty() {
        return bySender.isEmpty();
    }

    /**
     * Gives out the reports that may be saved, and tells {@code onHeldUp} of the others. Distress is always saved.
     *
     * @param fromMs when the burst began; a report with an earlier time has a time of its own
     * @param caughtUp whether the link had no more to give, so that its last reports are new
     */
    Observations release(long fromMs, boolean caughtUp, ObjIntConsumer<Observations> onHeldUp) {
        var kept = new Observations();
        for (Observations rows : bySender.values()) {
            int lastOld = lastOldRow(rows, fromMs);
            int firstNew = lastOld < 0 || caughtUp ? lastOld + 1 : rows.size();
            for (int row = 0; row < rows.size(); row++) {
                if (row >= firstNew || rows.time[row] < fromMs || DistressLane.isDistress(rows, row)) {
                    kept.add(rows, row);
                } else {
                    onHeldUp.accept(rows, row);
                }
            }
        }
        bySender.clear();
        return kept;
    }

    /** The last row that a newer one of a craft that was held up follows, or -1. */
    private static int lastOldRow(Observations rows, long fromMs) {
        Map<Craft, List<Integer>> placesByCraft = new HashMap<>();
        for (int row = 0; row < rows.size(); row++) {
            if (rows.time[row] >= fromMs && rows.identity[row] != 0) {
                List<Integer> places = placesByCraft.computeIfAbsent(
                        new Craft(rows.sensor[row], rows.identity[row]), _ -> new ArrayList<>());
                if (places.isEmpty() || metresBetween(rows, places.getLast(), row) > 0) {
                    places.add(row);
                }
            }
        }
        int lastOld = -1;
        for (List<Integer> places : placesByCraft.values()) {
            long arrivingMs = rows.time[places.getLast()] - rows.time[places.getFirst()];
            if (travelMs(rows, places) - arrivingMs > HARMLESS_MS) {
                for (int i = PLACES - 1; i < places.size(); i++) {
                    if (rows.time[places.get(i)] - rows.time[places.get(i - PLACES + 1)] <= AT_ONCE_MS) {
                        lastOld = Math.max(lastOld, places.get(i - 1));
                    }
                }
            }
        }
        return lastOld;
    }

    /** The least time that a craft took to be in these places. */
    private static double travelMs(Observations rows, List<Integer> places) {
        int first = places.getFirst();
        double mps = Double.NaN;
        double farthestM = 0;
        for (int row : places) {
            mps = Double.isNaN(mps) || rows.speedMps[row] > mps ? rows.speedMps[row] : mps;
            float errorM = Float.isNaN(rows.errM[row]) ? USUAL_ERROR_M : rows.errM[row];
            farthestM = Math.max(farthestM, metresBetween(rows, first, row) - errorM);
        }
        long everyMs = Kind.of(rows.kind[first]) == Kind.DRONE ? DRONE_EVERY_MS : AIRCRAFT_EVERY_MS;
        return Double.isNaN(mps) ? (double) (places.size() * everyMs) : 1000 * farthestM / Math.max(mps, SLOWEST_MPS);
    }

    private static double metresBetween(Observations rows, int one, int other) {
        return Degrees.metresBetween(rows.latE7[one], rows.lonE7[one], rows.latE7[other], rows.lonE7[other]);
    }
}
