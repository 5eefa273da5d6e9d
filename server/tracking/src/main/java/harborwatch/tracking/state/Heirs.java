package harborwatch.tracking.state;

import harborwatch.model.Correction.Target;
import harborwatch.tracking.track.Track;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/** Remembers under which id the object of a track went on, when that track was lately merged or suppressed. */
public final class Heirs {
    /** Those who watch a track ask within seconds. */
    private static final int MOST_KEPT = 16_384;

    private static final int LONGEST_CHAIN = 8;

    private final Tracks tracks;
    private final Long2ObjectLinkedOpenHashMap<Target> byId = new Long2ObjectLinkedOpenHashMap<>();

    /** A repair renumbers all of a shard's tracks at once, and the shard that asks for one may be down for long. */
    private final Long2LongOpenHashMap newIds = new Long2LongOpenHashMap(0);

    Heirs(Tracks tracks) {
        this.tracks = tracks;
    }

    /** The shard is {@link Track#NONE} unless the heir is a neighbour's. */
    public void note(long id, long heirId, int shard) {
        byId.putAndMoveToLast(id, new Target(heirId, shard));
        if (byId.size() > MOST_KEPT) {
            byId.removeFirst();
        }
    }

    public void noteNewId(long id, long newId) {
        newIds.put(id, newId);
    }

    /** The newest id and shard that are known here for a track's object. */
    public Target follow(Target from, int self) {
        Target target = from;
        for (int step = 0; step < LONGEST_CHAIN; step++) {
            Track track = tracks.withId(target.id());
            if (track != null) {
                return new Target(track.id, track.isGhost() ? track.ghostOf : self);
            }
            long newId = newIds.get(target.id());
            Target heir = newId == 0 ? byId.get(target.id()) : new Target(newId, Track.NONE);
            if (heir == null) {
                break;
            }
            target = heir.shard() == Track.NONE ? new Target(heir.id(), self) : heir;
        }
        return target;
    }
}
