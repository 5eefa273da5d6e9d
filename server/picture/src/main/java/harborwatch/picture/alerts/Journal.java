package harborwatch.picture.alerts;

import harborwatch.stream.commit.LogPosition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;

/** The newest changes to one shard's alerts, without gaps. */
final class Journal {
    /** Of alerts. Older changes are read back from a log. */
    private static final int MOST_KEPT = 2_000;

    private static final int ENOUGH_AT_ONCE = 500;

    private final TreeMap<Long, Change> changes = new TreeMap<>();
    private long fromSequence;
    private LogPosition end;
    private int kept;

    Journal(LogPosition start) {
        fromSequence = start.sequence();
        end = start;
    }

    LogPosition end() {
        return end;
    }

    /** Whether it has all that follows a place, as far as that is known. */
    boolean reachesBackTo(LogPosition place) {
        return place.sequence() >= fromSequence;
    }

    /** The change must be the next, if it is not empty. */
    void add(Change change) {
        advanceTo(change.position());
        if (!change.isEmpty()) {
            changes.put(end.sequence(), change);
            kept += change.size();
        }
        while (kept > MOST_KEPT && changes.size() > 1) {
            Change oldest = changes.pollFirstEntry().getValue();
            kept -= oldest.size();
            fromSequence = oldest.position().sequence();
        }
    }

    void advanceTo(LogPosition place) {
        end = place.index() > end.index() ? place : end;
    }

    /** As far back as it has them. */
    Collection<Change> since(long sequence) {
        return changes.tailMap(sequence, false).values();
    }

    /** Only for a place that it reaches back to. */
    Stretch after(LogPosition place) {
        List<Change> found = new ArrayList<>();
        int size = 0;
        for (Change change : changes.tailMap(place.sequence(), false).values()) {
            found.add(change);
            size += change.size();
            if (size >= ENOUGH_AT_ONCE) {
                return new Stretch(found, change.position());
            }
        }
        return new Stretch(found, end.sequence() > place.sequence() ? end : place);
    }
}
