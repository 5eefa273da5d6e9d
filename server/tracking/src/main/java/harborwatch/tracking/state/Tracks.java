package harborwatch.tracking.state;

import harborwatch.tracking.anchorage.Census;
import harborwatch.tracking.existence.Detections;
import harborwatch.tracking.filtering.Filters;
import harborwatch.tracking.filtering.Gaussian;
import harborwatch.tracking.filtering.Tallies;
import harborwatch.tracking.filtering.Trails;
import harborwatch.tracking.gating.TrackIndex;
import harborwatch.tracking.identity.Holders;
import harborwatch.tracking.identity.Labels;
import harborwatch.tracking.identity.Relays;
import harborwatch.tracking.sensor.RadarCover;
import harborwatch.tracking.sensor.Sensors;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** All tracks and ghosts, by slot and by id, with the flat arrays that hold the rest of their state. */
public final class Tracks {
    public final Filters filters = new Filters();
    public final Tallies tallies = new Tallies();
    public final Detections detections = new Detections();
    public final Trails trails = new Trails(filters);
    public final TrackIndex index;
    public final Holders holders = new Holders();
    public final Labels labels = new Labels();
    public final Relays relays = new Relays();
    public final Heirs heirs = new Heirs(this);

    public final AwakeClock clock;
    public final Sensors sensors;
    public final RadarCover radarCover;
    public final Census census;
    public final Timers timers;
    public final Rota rota;
    public final Prefetch prefetch = new Prefetch(this);

    private final Long2ObjectOpenHashMap<Track> byId = new Long2ObjectOpenHashMap<>();
    private final IntArrayList freeSlots = new IntArrayList();
    private @Nullable Track[] bySlot = new Track[16];
    private int slots;
    private int ghosts;

    public Tracks(AwakeClock clock) {
        this.clock = clock;
        sensors = new Sensors(clock);
        index = new TrackIndex(this, clock);
        index.reserve(bySlot.length);
        timers = new Timers(clock);
        rota = new Rota(timers);
        census = new Census(this, clock);
        radarCover = new RadarCover(clock);
    }

    /** Before the first track. Growing on the way to so many would do much of a takeover's work twice. */
    public void expect(int count) {
        if (count >= RestoreOrder.MANY) {
            // In the usual steps, so that no array ends up larger than a worker's that grew.
            int room = HashCommon.nextPowerOfTwo(count);
            bySlot = new Track[room];
            byId.ensureCapacity(count);
            holders.reserve(count);
            filters.reserve(room);
            index.reserve(room);
            index.expect(count);
        }
    }

    /** A blank track. The caller starts its filter and then indexes it. */
    public Track add() {
        int slot = freeSlots.isEmpty() ? slots++ : freeSlots.popInt();
        if (slot == bySlot.length) {
            bySlot = Arrays.copyOf(bySlot, 2 * slot);
            index.reserve(2 * slot);
        }
        var track = new Track(slot);
        bySlot[slot] = track;
        detections.clear(track);
        tallies.clear(track);
        timers.wake(track);
        rota.enter(track);
        return track;
    }

    void name(Track track, long id) {
        track.id = id;
        byId.put(id, track);
    }

    /** Leaves a track with no id, like a candidate. */
    void unname(Track track) {
        byId.remove(track.id);
        track.id = 0;
    }

    /** The owner is a neighbour, or {@link Track#NONE} for a track of ours. */
    public void setOwner(Track track, int owner) {
        ghosts += (owner == Track.NONE ? 0 : 1) - (track.isGhost() ? 1 : 0);
        track.ghostOf = owner;
    }

    public void remove(Track track) {
        ghosts -= track.isGhost() ? 1 : 0;
        byId.remove(track.id);
        holders.unbind(track);
        labels.set(track, null);
        index.remove(track);
        bySlot[track.slot] = null;
        freeSlots.add(track.slot);
    }

    public boolean holds(Track track) {
        return at(track.slot) == track;
    }

    public @Nullable Track at(int slot) {
        return bySlot[slot];
    }

    public @Nullable Track withId(long id) {
        return byId.get(id);
    }

    /** How many slots have ever been in use. */
    public int slots() {
        return slots;
    }

    /** How many are ours. */
    public int owned() {
        return slots - freeSlots.size() - ghosts;
    }

    public int ghosts() {
        return ghosts;
    }

    /** The action may remove tracks. */
    public void forEach(Consumer<Track> action) {
        for (int slot = 0; slot < slots; slot++) {
            Track track = bySlot[slot];
            if (track != null) {
                action.accept(track);
            }
        }
    }

    /** Sets where a track was or will be, measured from its position. Returns true if that was read off its trail. */
    public boolean locate(Track track, long timeMs, Gaussian into) {
        if (track.timeMs - timeMs >= Trails.PAST_MS
                && (trails.locate(track, timeMs, filters.stillness(track), into)
                        || trails.extend(track, timeMs, filters.stillness(track), into))) {
            return true;
        }
        filters.predict(track, timeMs, into);
        return false;
    }
}
