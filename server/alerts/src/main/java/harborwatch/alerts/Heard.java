package harborwatch.alerts;

import harborwatch.model.Condition;
import harborwatch.model.Observations;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackedObservations;
import harborwatch.model.alert.Craft;
import harborwatch.model.alert.Fleet;
import harborwatch.model.alert.Sighting;
import harborwatch.model.alert.Signal;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A signal, with what its way here says of it.
 *
 * @param track the one that it is listed on, under its id at the end of the step; 0 if that has ended
 * @param speedMps NaN unless its report has a velocity, as a transponder's has
 */
record Heard(Signal signal, long track, float speedMps) {

    /** The craft that has called. */
    Sighting caller(Fleet fleet, long nowMs) {
        Craft listedOn = fleet.craft(track);
        return listedOn == null
                ? new Sighting(signal.identityKey(), track, signal.place(), nowMs, speedMps, true)
                : listedOn.sighting();
    }

    /** The craft that has cancelled, where the report puts it. */
    Sighting sender(@Nullable Craft listedOn, long nowMs) {
        if (listedOn == null) {
            return new Sighting(
                    signal.identityKey(), Float.isNaN(speedMps) ? 0 : track, signal.place(), nowMs, speedMps, false);
        }
        // A ship that a supervisor has merged away speaks for the survivor.
        long own = listedOn.suppressedFor() == 0 ? track : listedOn.suppressedFor();
        return new Sighting(
                signal.identityKey(), own, signal.place(), nowMs, listedOn.speedMps(), listedOn.isOnlyCalled());
    }

    /** The signals among the observations that a record applies, whatever became of their positions. */
    static List<Heard> in(Turn turn) {
        var all = new ArrayList<Heard>(0);
        Observations rows = turn.observations().rows();
        Map<Long, Long> successors = null;
        for (int row = 0; row < rows.size(); row++) {
            char condition = Signal.conditionOf(rows, row);
            if (condition != Condition.NONE && turn.observations().track(row) != TrackedObservations.NO_TRACK) {
                successors = successors == null ? successorsIn(turn) : successors;
                long track = lastOf(turn.observations().track(row), successors);
                all.add(new Heard(Signal.of(rows, row, condition, turn.nowMs()), track, rows.speedMps[row]));
            }
        }
        return all;
    }

    /** By each id that the step has ended, the one that goes on for it, or 0. */
    private static Map<Long, Long> successorsIn(Turn turn) {
        var successors = new HashMap<Long, Long>();
        TrackRows changes = turn.changes();
        for (int row = 0; row < changes.size(); row++) {
            if (changes.status(row).isFinal()) {
                successors.put(changes.id(row), changes.status(row) == Status.MERGED ? changes.mergedInto(row) : 0);
            }
        }
        turn.successions().forEach(succession -> successors.put(succession.from(), succession.to()));
        // A survivor that is here has changed in the same step. Any other is another shard's.
        var changed = new LongOpenHashSet(changes.size());
        for (int row = 0; row < changes.size(); row++) {
            changed.add(changes.id(row));
        }
        successors.replaceAll((_, next) -> changed.contains((long) next) ? next : 0);
        return successors;
    }

    private static long lastOf(long track, Map<Long, Long> successors) {
        long last = track;
        for (int left = successors.size(); successors.containsKey(last); left--) {
            last = left == 0 ? 0 : successors.get(last);
        }
        return last;
    }
}
