package harborwatch.tracking.rows;

import harborwatch.model.Condition;
import harborwatch.model.Correction;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.alert.Craft;
import harborwatch.model.alert.Fleet;
import harborwatch.model.alert.Place;
import harborwatch.tracking.Territory;
import harborwatch.tracking.sensor.Sensors;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Distress;
import harborwatch.tracking.track.Track;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** Shows our own tracks to the alerts, and takes their word on which are casualties. */
public final class OwnFleet implements Fleet {
    /** How far from a casualty its double can begin. */
    private static final double DOUBLE_M = 300;

    private final Tracks tracks;
    private final Sensors sensors;
    private final Changes changes;
    private final Territory territory;
    private final List<Track> marked = new ArrayList<>();

    public OwnFleet(Tracks tracks, Sensors sensors, Changes changes, Territory territory) {
        this.territory = territory;
        this.sensors = sensors;
        this.tracks = tracks;
        this.changes = changes;
    }

    @Override
    public @Nullable Craft craft(long id) {
        Track track = id == 0 ? null : tracks.withId(id);
        return track != null && isOurs(track) ? craftOf(track) : null;
    }

    @Override
    public long heirOf(long id) {
        return tracks.heirs
                .follow(new Correction.Target(id, territory.self()), territory.self())
                .id();
    }

    @Override
    public OptionalInt neighbourWith(long id) {
        Track track = id == 0 ? null : tracks.withId(id);
        return track != null && track.isGhost() ? OptionalInt.of(track.ghostOf) : OptionalInt.empty();
    }

    @Override
    public List<String> receiversOf(long id) {
        Track track = tracks.withId(id);
        return track == null ? List.of() : sensors.namesAmong(track.transponder.receivers);
    }

    @Override
    public boolean isAnotherShards(Place place) {
        return territory.ownerAt(place.latE7(), place.lonE7()) != territory.self();
    }

    @Override
    public boolean mayBeANeighboursCasualty(long id) {
        Track track = tracks.withId(id);
        return track != null
                && tracks.vicinity.of(track, DOUBLE_M).stream()
                        .anyMatch(other -> other.isGhost() && other.isInDistress() && other.identity == track.identity);
    }

    @Override
    public long alarmSharedFrom(long id) {
        Track track = tracks.withId(id);
        return track == null || !track.isInDistress() ? 0 : track.companion().sharedFromId;
    }

    @Override
    public boolean wasTakenOverWithin(long lastMs) {
        return tracks.clock.downtimeSince(tracks.clock.awakeMs() - lastMs) > 0;
    }

    @Override
    public List<Craft> answeringTo(long identity) {
        var found = new LinkedHashSet<>(tracks.labels.tracksWith(identity));
        for (Track track = tracks.holders.first(identity); track != null; track = track.nextWithIdentity) {
            found.add(track);
        }
        return found.stream().filter(this::isOurs).map(OwnFleet::craftOf).toList();
    }

    @Override
    public void mark(long id, Emergency emergency, long heardMs) {
        Track track = tracks.withId(id);
        if (track == null || !isOurs(track)) {
            return;
        }
        if (emergency != Emergency.NONE) {
            track.distressMs = Math.max(track.distressMs, heardMs);
        }
        if (emergency != Condition.emergency(track.condition)) {
            Distress.set(track, emergency);
            changes.touch(track);
            changes.writeRows();
            marked.add(track);
        }
    }

    /** Call it early in each step, which then shows the new casualties and tells the neighbours. */
    public void publishMarks() {
        marked.stream().filter(this::isOurs).forEach(changes::noteCasualty);
        marked.clear();
    }

    private boolean isOurs(Track track) {
        return tracks.holds(track) && !track.isCandidate() && !track.isGhost() && !track.isRelic();
    }

    private static Craft craftOf(Track track) {
        Track.Label shown = track.label == null ? track.ownLabel() : track.label;
        return new Craft(
                track.id,
                Identity.text(shown.identity(), shown.text()),
                track.identity,
                Condition.emergency(track.condition),
                new Place(track.latE7, track.lonE7, track.errM),
                (float) track.speedMps(),
                track.timeMs,
                track.transponder.heardMs,
                track.isOnScreen() && !track.isMasked(),
                track.isOnlyCalled,
                track.removal == null ? 0 : track.removal.survivorId);
    }
}
