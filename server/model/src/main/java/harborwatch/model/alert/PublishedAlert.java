package harborwatch.model.alert;

import harborwatch.model.Degrees;
import harborwatch.model.Emergency;
import harborwatch.model.TrackRows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One version of an alert as the public interface spells it, field for field. Null is unknown, or not so. */
public record PublishedAlert(
        String alert,
        long version,
        String on,
        String priority,
        @Nullable String emergency,
        @Nullable String zone,
        @Nullable String list,
        @Nullable String track,
        @Nullable String identity,
        @Nullable String name,
        @Nullable String otherTrack,
        @Nullable String otherIdentity,
        @Nullable String otherName,
        @Nullable String sensor,
        long raised,
        long changed,
        @Nullable Double lat,
        @Nullable Double lon,
        @Nullable Long errM,
        @Nullable Double lastLat,
        @Nullable Double lastLon,
        boolean active,
        @Nullable Boolean stale,
        @Nullable Boolean lost,
        @Nullable String doubt,
        @Nullable String text,
        @Nullable Long count,
        @Nullable Entry acknowledged,
        @Nullable Shelving shelved,
        List<Entry> notes,
        boolean closed,
        @Nullable Entry closedBy,
        @Nullable String into,
        int shard) {
    /** Who did something, and when. Only a note has a text. */
    public record Entry(String by, long time, @Nullable String text) {
        static @Nullable Entry of(Alert.@Nullable Mark mark) {
            return mark == null ? null : new Entry(mark.by(), mark.timeMs(), null);
        }
    }

    public record Shelving(String by, long until) {}

    public static PublishedAlert of(Alert alert, @Nullable String name, @Nullable String otherName) {
        Place place = alert.place();
        Place last = alert.lastSeen();
        Alert.Mark shelved = alert.shelved();
        return new PublishedAlert(
                TrackRows.idText(alert.id()),
                alert.version(),
                alert.on().label(),
                alert.priority().label(),
                alert.emergency() == Emergency.NONE ? null : alert.emergency().label(),
                alert.on() == Cause.LISTED ? null : alert.zone(),
                alert.on() == Cause.LISTED ? alert.zone() : null,
                idOrNull(alert.track()),
                alert.identity(),
                name,
                idOrNull(alert.otherTrack()),
                alert.otherIdentity(),
                otherName,
                alert.sensor(),
                alert.raisedMs(),
                alert.origin().timeMs(),
                place == null ? null : Degrees.fromE7(place.latE7()),
                place == null ? null : Degrees.fromE7(place.lonE7()),
                place == null || Float.isNaN(place.errM()) ? null : Long.valueOf(Math.round(place.errM())),
                last == null ? null : Degrees.fromE7(last.latE7()),
                last == null ? null : Degrees.fromE7(last.lonE7()),
                alert.isActive(),
                alert.isStale() ? true : null,
                alert.isLost() ? true : null,
                alert.doubt(),
                alert.text(),
                alert.count() == 0 ? null : alert.count(),
                Entry.of(alert.acknowledged()),
                shelved == null ? null : new Shelving(shelved.by(), shelved.timeMs()),
                alert.notes().stream()
                        .map(note -> new Entry(note.by(), note.timeMs(), note.text()))
                        .toList(),
                alert.isClosed(),
                Entry.of(alert.closed()),
                idOrNull(alert.into()),
                alert.origin().shard());
    }

    private static @Nullable String idOrNull(long id) {
        return id == 0 ? null : TrackRows.idText(id);
    }
}
