package harborwatch.tracking;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** All tracks and ghosts, by slot and by id, with the flat arrays that hold the rest of their state. */
final class Tracks {
    final Filters filters = new Filters();
    final Looks looks = new Looks();
    final Trails trails = new Trails(filters);
    final TrackIndex index;
    final Holders holders = new Holders();
    final Relays relays = new Relays();

    final RadarCover radarCover;
    final Census census;
    final Prefetch prefetch = new Prefetch(this);

    private final Long2ObjectOpenHashMap<Track> byId = new Long2ObjectOpenHashMap<>();
    private final IntArrayList freeSlots = new IntArrayList();
    private @Nullable Track[] bySlot = new Track[16];
    private int slots;

    Tracks(AwakeClock clock) {
        index = new TrackIndex(trails, clock);
        census = new Census(this, clock);
        radarCover = new RadarCover(clock);
    }

    /** A blank track. The caller starts its filter and then indexes it. */
    Track add() {
        int slot = freeSlots.isEmpty() ? slots++ : freeSlots.popInt();
        if (slot == bySlot.length) {
            bySlot = Arrays.copyOf(bySlot, 2 * slot);
        }
        var track = new Track(slot);
        bySlot[slot] = track;
        looks.clear(track);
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

    void remove(Track track) {
        byId.remove(track.id);
        holders.unbind(track);
        index.remove(track);
        bySlot[track.slot] = null;
        freeSlots.add(track.slot);
    }

    boolean holds(Track track) {
        return at(track.slot) == track;
    }

    @Nullable
    Track at(int slot) {
        return bySlot[slot];
    }

    @Nullable
    Track withId(long id) {
        return byId.get(id);
    }

    /** How many slots have ever been in use. */
    int slots() {
        return slots;
    }

    int size() {
        return slots - freeSlots.size();
    }

    /** The action may remove tracks. */
    void forEach(Consumer<Track> action) {
        for (int slot = 0; slot < slots; slot++) {
            Track track = bySlot[slot];
            if (track != null) {
                action.accept(track);
            }
        }
    }

    /** Sets where a track was or will be, measured from its position. Returns true if that was read off its trail. */
    boolean locate(Track track, long timeMs, Gaussian into) {
        if (track.timeMs - timeMs >= Trails.PAST_MS
                && (trails.locate(track, timeMs, filters.stillness(track), into)
                        || trails.extend(track, timeMs, filters.stillness(track), into))) {
            return true;
        }
        filters.predict(track, timeMs, into);
        return false;
    }
}
