package harborwatch.api.history;

import harborwatch.api.alerts.SectorEndpoints;
import harborwatch.control.registry.Tables;
import harborwatch.history.BackupItem;
import harborwatch.model.Levels;
import harborwatch.services.alerts.OldAlerts;
import harborwatch.services.incidents.Closures;
import harborwatch.services.notes.Note;
import harborwatch.services.notes.PastNotes;
import java.util.Arrays;
import java.util.Optional;

/** The tables of a backup: those of the registry that are worth keeping, and the shards' alerts. */
public enum BackupTable {
    NAMES("names", Levels.THIRD),
    SENSORS("sensors", Levels.THIRD),
    MUTED_SENSORS("muted-sensors", Levels.THIRD),
    TOKENS(Tables.TOKENS, Levels.THIRD),
    ALERTS("alerts", Levels.THIRD),
    SECTORS(SectorEndpoints.TABLE, Levels.THIRD),
    NOTES(Note.TABLE, Levels.THIRD),
    ORDERS(Tables.ORDERS, Levels.THIRD),
    AUDIT(Tables.AUDIT, Levels.THIRD),
    AUDIT_DROPPED("audit-dropped", Levels.THIRD),
    ENDINGS("endings", Levels.THIRD),
    OLD_ALERTS(OldAlerts.TABLE, Levels.THIRD),
    CLOSURES(Closures.TABLE, Levels.THIRD),
    PAST_NOTES(PastNotes.TABLE, Levels.THIRD),
    HOLDS("holds", Levels.THIRD),
    LAST_KNOWN("last-known", Levels.THIRD);

    public final String table;

    /** Every release that runs at this level can restore it. The others refuse a whole backup whose items include it. */
    private final int level;

    BackupTable(String table, int level) {
        this.table = table;
        this.level = level;
    }

    public static Optional<BackupTable> of(String itemId) {
        return Arrays.stream(values())
                .filter(table -> table.itemId().equals(itemId))
                .findAny();
    }

    public String itemId() {
        return BackupItem.TABLE + "-" + table;
    }

    /** Whether a release that the cluster may go back to lacks it. Even a finalized one may, by way of its backup. */
    boolean isLaterThan(int clusterLevel) {
        return level > Math.min(clusterLevel, Levels.OWN.highest() - 1);
    }
}
