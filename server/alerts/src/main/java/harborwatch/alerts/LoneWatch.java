package harborwatch.alerts;

import harborwatch.alerts.patrol.Beat;
import harborwatch.model.Succession;
import harborwatch.model.Tables;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackedObservations;
import harborwatch.model.alert.Fleet;
import java.util.List;

/** The alerts of a tracker that runs outside a cluster. Nobody reads them, but they decide which tracks show an emergency. */
public final class LoneWatch {
    private final Tables tables = new Tables(List.of());
    private final Watch watch = new Watch(0, tables, 0, () -> 1, this::newId, _ -> true, Beat.WITHOUT_RULES);
    private long lastId;
    private long sequence;

    /** Call it after each of the tracker's steps, before the changes are read. */
    public void step(
            TrackRows changes,
            TrackedObservations observations,
            List<Succession> successions,
            Fleet fleet,
            long nowMs) {
        tables.follow(changes, successions);
        var _ = watch.step(new Turn(++sequence, nowMs, changes, observations, successions, List.of(), 0), fleet);
        var _ = tables.takeChanges();
    }

    private long newId() {
        return ++lastId;
    }
}
