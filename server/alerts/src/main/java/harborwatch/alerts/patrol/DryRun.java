package harborwatch.alerts.patrol;

import harborwatch.alerts.rules.Rulebook;
import harborwatch.alerts.rules.Rulebook.Edition;
import harborwatch.model.Succession;
import harborwatch.model.Tables;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import harborwatch.model.TrackedObservations;
import harborwatch.model.alert.Fleet;
import java.util.List;

/** Judges updates by a rulebook outside any shard, as if one had all the tracks. */
public final class DryRun {
    private final Tables tables = new Tables(List.of());
    private final Patrol patrol;

    public DryRun(Rulebook book, Alerter alerter) {
        var edition = new Edition(book, 0);
        var none = new TrackTable();
        patrol = new Patrol(0, tables, new Beat(() -> edition, Beat.WITHOUT_RULES.cells(), () -> none), alerter);
    }

    public void step(TrackRows changes, TrackedObservations observations, List<Succession> successions, long nowMs) {
        tables.follow(changes, successions);
        patrol.step(changes, observations, new Heirs(changes, successions, Fleet.UNKNOWN), nowMs);
        for (var none = new TrackRows(0); patrol.isBehind(); ) {
            patrol.step(none, new TrackedObservations(), new Heirs(none, List.of(), Fleet.UNKNOWN), nowMs);
        }
        var _ = tables.takeChanges();
    }
}
