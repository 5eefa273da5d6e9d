package harborwatch.alerts;

import harborwatch.model.alert.AlertCommand.Restore;

/** What a backup may know of the cases that it carries. */
public final class BackedUpCases {
    private BackedUpCases() {}

    /** Whether a call that still stands was made after a time. An earlier release's backup does not say. */
    public static boolean wasCalledAfter(Restore restore, long timeMs) {
        if (restore.itsCase().length == 0) {
            return false;
        }
        Case its = Case.decode(restore.itsCase(), restore.alert());
        return its.stands() && its.saidMs > timeMs;
    }
}
