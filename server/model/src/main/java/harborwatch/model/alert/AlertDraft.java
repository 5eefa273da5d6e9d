package harborwatch.model.alert;

import harborwatch.model.Bbox;
import harborwatch.model.Emergency;
import harborwatch.model.alert.Alert.Mark;
import harborwatch.model.alert.Alert.Note;
import harborwatch.model.alert.Alert.Origin;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An {@link Alert} while it is being made or changed. The fields are as there. */
public final class AlertDraft {
    public final long id;
    public final Cause on;
    public final long raisedMs;
    public final List<Note> notes = new ArrayList<>();

    public final List<Bbox> otherPlaces = new ArrayList<>();
    public long version = 1;
    public long calledMs;
    public Origin origin;
    public @Nullable Origin previous;
    public Priority priority;
    public Emergency emergency = Emergency.NONE;
    public long track;
    public @Nullable String identity;
    public @Nullable String zone;
    public long otherTrack;
    public @Nullable String otherIdentity;
    public @Nullable String sensor;
    public @Nullable Place place;
    public @Nullable Place lastSeen;
    public boolean isActive = true;
    public boolean isStale;
    public boolean isLost;
    public @Nullable String doubt;
    public @Nullable String text;
    public long count;
    public @Nullable Mark acknowledged;
    public @Nullable Mark shelved;
    public @Nullable Mark closed;
    public long into;
    public long escalatedIn;

    public AlertDraft(long id, Cause on, Priority priority, long raisedMs, Origin origin) {
        this.id = id;
        this.on = on;
        this.priority = priority;
        this.raisedMs = raisedMs;
        calledMs = raisedMs;
        this.origin = origin;
    }

    AlertDraft(Alert alert) {
        this(alert.id(), alert.on(), alert.priority(), alert.raisedMs(), alert.origin());
        version = alert.version();
        calledMs = alert.calledMs();
        previous = alert.previous();
        emergency = alert.emergency();
        track = alert.track();
        identity = alert.identity();
        zone = alert.zone();
        otherTrack = alert.otherTrack();
        otherIdentity = alert.otherIdentity();
        sensor = alert.sensor();
        place = alert.place();
        lastSeen = alert.lastSeen();
        otherPlaces.addAll(alert.otherPlaces());
        isActive = alert.isActive();
        isStale = alert.isStale();
        isLost = alert.isLost();
        doubt = alert.doubt();
        text = alert.text();
        count = alert.count();
        acknowledged = alert.acknowledged();
        shelved = alert.shelved();
        notes.addAll(alert.notes());
        closed = alert.closed();
        into = alert.into();
        escalatedIn = alert.escalatedIn();
    }

    public Alert toAlert() {
        return new Alert(
                id,
                version,
                origin,
                previous,
                on,
                priority,
                emergency,
                track,
                identity,
                zone,
                otherTrack,
                otherIdentity,
                sensor,
                raisedMs,
                calledMs,
                place,
                lastSeen,
                otherPlaces,
                isActive,
                isStale,
                isLost,
                doubt,
                text,
                count,
                acknowledged,
                shelved,
                notes,
                closed,
                into,
                escalatedIn);
    }
}
