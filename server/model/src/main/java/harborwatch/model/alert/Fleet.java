package harborwatch.model.alert;

import harborwatch.model.Emergency;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** A tracker's own tracks as the alerts see them, between the end of one step and the start of the next. */
public interface Fleet {
    /** For a record that no tracker has made. */
    Fleet UNKNOWN = new Fleet() {
        @Override
        public @Nullable Craft craft(long track) {
            return null;
        }

        @Override
        public List<Craft> answeringTo(long identity) {
            return List.of();
        }

        @Override
        public void mark(long track, Emergency emergency, long heardMs) {}
    };

    /** Null for one that has ended or left. */
    @Nullable
    Craft craft(long track);

    /** The id under which a track's reports are taken now. After a supervisor's merge, that is a hidden track, and not the survivor. */
    default long heirOf(long track) {
        return track;
    }

    /** The shard that has a track near this one's edge. */
    default OptionalInt neighbourWith(long track) {
        return OptionalInt.empty();
    }

    /** The sensors that have heard a track's transponder, and seldom another. It takes a search. */
    default List<String> receiversOf(long track) {
        return List.of();
    }

    /** Whether a report from this place is saved by another shard. */
    default boolean isAnotherShards(Place place) {
        return false;
    }

    /** Whether a neighbouring shard has a casualty near this track, with the same identity or lack of one. */
    default boolean mayBeANeighboursCasualty(long track) {
        return false;
    }

    /** The casualty whose alarm a track has been given, since it is not known which of the two she is. Zero if there is none. */
    default long alarmSharedFrom(long track) {
        return 0;
    }

    /** Whether the tracks were taken over within this time, so that little is known yet of the other shards. */
    default boolean wasTakenOverWithin(long lastMs) {
        return false;
    }

    /** Those that send this identity, or have been given it. */
    List<Craft> answeringTo(long identity);

    /**
     * Says whether a track is a casualty, and when that was last heard. If that is news, the track has a row with it among the
     * changes of the step that has just ended.
     */
    void mark(long track, Emergency emergency, long heardMs);
}
