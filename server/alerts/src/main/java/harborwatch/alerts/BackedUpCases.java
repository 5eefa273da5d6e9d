package harborwatch.alerts;

import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCommand.Restore;
import org.jspecify.annotations.Nullable;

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

    /** The shelving that holds, though the cluster may have lost its beginning or its end between two backups. */
    public static Alert.@Nullable Mark shelvingAfter(Restore earlier, Restore later) {
        Alert.Mark was = earlier.alert().shelved();
        Alert now = later.alert();
        if (earlier.itsCase().length == 0 || later.itsCase().length == 0 || shelvedIn(later) > shelvedIn(earlier)) {
            return now.shelved();
        }
        boolean stillCovers = was != null
                && was.timeMs() > now.origin().timeMs()
                && now.escalatedIn() == earlier.alert().escalatedIn()
                && now.priority() == earlier.alert().priority();
        return stillCovers ? was : null;
    }

    private static long shelvedIn(Restore restore) {
        return Case.decode(restore.itsCase(), restore.alert()).shelvedIn;
    }
}
