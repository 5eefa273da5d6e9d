package harborwatch.tracking.existence;

import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.geometry.Tiling;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Track;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * The ships that were known before a downtime, by where they were last seen. Each may have gone any way since, so the
 * index, which follows their courses, cannot say who may have come to a place.
 */
final class Rivals {
    /** About 1.5 km. */
    private static final Tiling TILING = new Tiling(17);

    private final Long2ObjectMap<List<Track>> shipsByTile = new Long2ObjectOpenHashMap<>();
    private final LongArrayList tiles = new LongArrayList();
    private final Position place = new Position();
    private final Offset gap = new Offset();
    private final long nowMs;
    private double widestM;

    Rivals(Tracks tracks, long nowMs) {
        this.nowMs = nowMs;
        tracks.forEach(track -> {
            if (track.isOnScreen() && track.wasEverLive && !track.isFlying()) {
                shipsByTile
                        .computeIfAbsent(TILING.tileAt(track.latE7, track.lonE7), _ -> new ArrayList<>())
                        .add(track);
                widestM = Math.max(widestM, Voyage.reachM(track, nowMs));
            }
        });
    }

    /** True if another ship can have come to where a track's course leads. */
    boolean reach(Track track) {
        track.positionAt(nowMs, place);
        if (anyReaches(TILING.tileAt(place.latE7, place.lonE7), track)) {
            return true;
        }
        TILING.cover(place.latE7, place.lonE7, widestM, widestM, tiles);
        return tiles.longStream().anyMatch(tile -> anyReaches(tile, track));
    }

    private boolean anyReaches(long tile, Track track) {
        for (Track other : shipsByTile.getOrDefault(tile, List.of())) {
            if (other != track
                    && gap.between(place.latE7, place.lonE7, other.latE7, other.lonE7)
                                    .length()
                            < Voyage.reachM(other, nowMs)) {
                return true;
            }
        }
        return false;
    }
}
