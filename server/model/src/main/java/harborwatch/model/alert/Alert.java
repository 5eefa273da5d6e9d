package harborwatch.model.alert;

import harborwatch.model.Bbox;
import harborwatch.model.Emergency;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One version of an alert, which is one occurrence that the watch must see to. Times are the cluster's.
 *
 * @param previous the origin of the version before, unless this cluster has published none
 * @param emergency {@link Emergency#NONE} unless it is a call of distress
 * @param track 0 if none is known
 * @param zone the zone or the watch list whose rule raised it
 * @param otherTrack of a pair, or 0
 * @param sensor the one whose report raised it
 * @param calledMs when the call that raised it was made, if that came late; else {@code raisedMs}
 * @param place where it was raised, or where its craft was first found
 * @param lastSeen where its track ended, if {@code place} is one that an officer gave
 * @param otherPlaces a few boxes around all the other positions that its calls have given
 * @param isActive its condition still holds, for all that is known
 * @param isStale nothing has confirmed its condition for a long time
 * @param isLost its track has ended
 * @param doubt why it may be false, in words for the watch
 * @param text the words of the call, which are the caller's and may be anything
 * @param count for the one alert that stands for a storm of them, how many calls that is so far; else 0
 * @param shelved who has set it aside, and until when. It sounds for nobody meanwhile.
 * @param notes the oldest first
 * @param into the alert that it was merged into when it closed, or 0
 * @param escalatedIn the last version in which its priority rose, its emergency changed or it sounded for new words. An action on an older one is refused.
 */
public record Alert(
        long id,
        long version,
        Origin origin,
        @Nullable Origin previous,
        Cause on,
        Priority priority,
        Emergency emergency,
        long track,
        @Nullable String identity,
        @Nullable String zone,
        long otherTrack,
        @Nullable String otherIdentity,
        @Nullable String sensor,
        long raisedMs,
        long calledMs,
        @Nullable Place place,
        @Nullable Place lastSeen,
        List<Bbox> otherPlaces,
        boolean isActive,
        boolean isStale,
        boolean isLost,
        @Nullable String doubt,
        @Nullable String text,
        long count,
        @Nullable Mark acknowledged,
        @Nullable Mark shelved,
        List<Note> notes,
        @Nullable Mark closed,
        long into,
        long escalatedIn) {
    /** Who signs what no person did. */
    public static final String SYSTEM = "system";

    /** The commit that published a version, and its log time. */
    public record Origin(int shard, long sequence, long timeMs) {}

    public record Mark(String by, long timeMs) {}

    public record Note(String by, long timeMs, String text) {}

    public Alert {
        otherPlaces = List.copyOf(otherPlaces);
        notes = List.copyOf(notes);
    }

    public boolean isClosed() {
        return closed != null;
    }

    /** A call that nobody has cancelled or closed, whether or not its craft is still tracked. */
    public boolean isStandingEmergency() {
        return emergency != Emergency.NONE && priority == Priority.EMERGENCY && (isActive || isLost) && !isClosed();
    }

    public boolean wasOpenIn(long fromMs, long toMs) {
        return raisedMs <= toMs && (closed == null || closed.timeMs >= fromMs);
    }

    public AlertDraft draft() {
        return new AlertDraft(this);
    }
}
