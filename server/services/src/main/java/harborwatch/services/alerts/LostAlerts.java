package harborwatch.services.alerts;

import harborwatch.alerts.BackedUpCases;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCommand.Restore;
import harborwatch.model.alert.AlertDraft;
import java.util.Base64;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;

/** Finds what an earlier {@link AlertBackup} knows and the cluster's does not: whole alerts, and closes, shelvings and notes that it has lost. */
public final class LostAlerts {
    /** An alert with so many drops its oldest on purpose. */
    private static final int MOST_NOTES = 100;

    private LostAlerts() {}

    /** The rows that outrank those of {@code current}. */
    public static Map<String, String> between(Map<String, String> held, Map<String, String> current) {
        var lost = new LinkedHashMap<String, String>();
        held.forEach((id, was) -> {
            String is = current.get(id);
            if (is == null) {
                lost.put(id, was);
            } else if (!is.equals(was)) {
                Restore earlier = decode(was);
                Restore later = decode(is);
                Alert both = merged(earlier, later);
                if (!both.equals(later.alert())) {
                    byte[] itsCase = (both.isClosed() == later.alert().isClosed() ? later : earlier).itsCase();
                    lost.put(id, Base64.getEncoder().encodeToString(new Restore(both, itsCase).encode()));
                }
            }
        });
        return lost;
    }

    private static Alert merged(Restore held, Restore current) {
        Alert earlier = held.alert();
        Alert later = current.alert();
        Alert.Mark close = earlier.closed();
        // Whoever closed it did not see a later escalation or call.
        boolean staysClosed = close != null
                && !later.isClosed()
                && later.escalatedIn() <= earlier.escalatedIn()
                && !BackedUpCases.wasCalledAfter(current, close.timeMs());
        AlertDraft both = (staysClosed ? earlier : later).draft();
        Alert.Mark seen = earlier.acknowledged();
        if (seen != null && both.acknowledged == null && later.escalatedIn() <= earlier.escalatedIn()) {
            both.acknowledged = seen;
        }
        if (both.closed == null) {
            both.shelved = BackedUpCases.shelvingAfter(held, current);
        }
        both.notes.addAll(Stream.concat(earlier.notes().stream(), later.notes().stream())
                .filter(note -> !note.by().equals(Alert.SYSTEM) && !both.notes.contains(note))
                .limit(Math.max(0, MOST_NOTES - both.notes.size()))
                .toList());
        if (both.notes.size() > later.notes().size()) {
            both.notes.sort(Comparator.comparingLong(Alert.Note::timeMs));
        }
        return both.toAlert();
    }

    static Restore decode(String row) {
        return Restore.decode(Base64.getDecoder().decode(row));
    }
}
