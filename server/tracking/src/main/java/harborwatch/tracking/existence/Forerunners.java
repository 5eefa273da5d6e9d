package harborwatch.tracking.existence;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.evidence.Blindness;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.geometry.Tiling;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Former;
import harborwatch.tracking.track.Leap;
import harborwatch.tracking.track.Track;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Links a new track to a lost one whose course leads to it, when too little is known to give it that one's id. The link is
 * only published, and no rule goes by it.
 */
final class Forerunners {
    /** About 1.5 km. */
    private static final Tiling TILING = new Tiling(17);

    private static final double SEARCH_M = 1_500;
    private static final long KEPT_MS = 60_000;
    private static final long LONGEST_UNSEEN_MS = 600_000;
    private static final int MOST_KEPT = 100_000;
    private static final int MOST_IN_A_TILE = 512;
    private static final double MARGIN_M = 40;
    private static final double ERRORS = 3;
    private static final double DRIFT_MPS = 0.3;

    private final Tracks tracks;
    /** Oldest first. */
    private final Long2ObjectLinkedOpenHashMap<Lost> byId = new Long2ObjectLinkedOpenHashMap<>();

    private final Long2ObjectOpenHashMap<List<Lost>> byTile = new Long2ObjectOpenHashMap<>();
    private final LongArrayList tiles = new LongArrayList();
    private final Position place = new Position();

    /** The tile is where its course led when it was noted. */
    private record Lost(long id, Former former, Course course, long timeMs, long tile, long notedAwakeMs) {}

    Forerunners(Tracks tracks) {
        this.tracks = tracks;
    }

    /** Call it at each review of one of our tracks. */
    void review(Track track) {
        if (track.formerly != null && isBelied(track, track.formerly)) {
            track.formerly = null;
        }
        if (!track.isPublishedLive() && tracks.clock.nowMs() - track.timeMs > Blindness.DOUBTFUL_MS) {
            note(track);
        }
    }

    /** Call it for a track that is about to end. */
    void note(Track track) {
        long nowMs = tracks.clock.nowMs();
        if (!track.wasEverLive
                || track.isWithheld()
                || track.isMasked()
                || track.isInDistress()
                || nowMs - track.timeMs > LONGEST_UNSEEN_MS) {
            return;
        }
        Lost known = byId.get(track.id);
        if (known != null && known.timeMs == track.timeMs && ageMs(known) < KEPT_MS / 4) {
            return;
        }
        forget(known);
        forgetTheOld();
        track.positionAt(nowMs, place);
        long tile = TILING.tileAt(place.latE7, place.lonE7);
        List<Lost> there = byTile.computeIfAbsent(tile, _ -> new ArrayList<>());
        if (there.size() < MOST_IN_A_TILE) {
            var lost = new Lost(
                    track.id, Former.of(track), Leap.lastSureCourse(track), track.timeMs, tile, tracks.clock.awakeMs());
            byId.put(track.id, lost);
            there.add(lost);
        }
    }

    /** Call it when a track is first live. Of two lost ones that lead about as near to it, neither is named. */
    void link(Track track) {
        forgetTheOld();
        if (byId.isEmpty() || track.hasIdentity() || track.formerly != null) {
            return;
        }
        Lost nearest = null;
        double nearestM = Double.MAX_VALUE;
        double nextM = Double.MAX_VALUE;
        TILING.cover(track.latE7, track.lonE7, SEARCH_M, SEARCH_M, tiles);
        for (long tile : tiles) {
            for (Lost lost : byTile.getOrDefault(tile, List.of())) {
                double missM = mayPrecede(lost, track) ? lost.course.distanceTo(track) : Double.MAX_VALUE;
                nextM = Math.min(nextM, Math.max(nearestM, missM));
                nearest = missM < nearestM ? lost : nearest;
                nearestM = Math.min(nearestM, missM);
            }
        }
        if (nearest != null && nearestM < reachM(nearest.course, track) && nextM > 2 * nearestM + MARGIN_M) {
            track.formerly = nearest.former;
            forget(nearest);
        }
    }

    private boolean mayPrecede(Lost lost, Track track) {
        Track kept = tracks.withId(lost.id);
        return lost.timeMs <= track.birthMs && (kept == null || kept.timeMs == lost.timeMs);
    }

    private static double reachM(Course course, Track track) {
        double seconds = (track.timeMs - course.timeMs()) * 1e-3;
        return MARGIN_M
                + ERRORS * (course.errM() + track.errM)
                + (DRIFT_MPS + Tuning.OFF_COURSE_SHARE * course.speedMps()) * seconds;
    }

    /** True once it has that name for sure, or what it was to continue has been found elsewhere. */
    private boolean isBelied(Track track, Former former) {
        Track other = former.isIdentity() ? tracks.holders.first(former.key()) : tracks.withId(former.key());
        return other != null
                && (other == track || (former.isIdentity() ? other.transponder.heardMs : other.timeMs) > track.birthMs);
    }

    private long ageMs(Lost lost) {
        return tracks.clock.awakeMs() - lost.notedAwakeMs;
    }

    private void forgetTheOld() {
        while (!byId.isEmpty() && (byId.size() >= MOST_KEPT || ageMs(byId.get(byId.firstLongKey())) > KEPT_MS)) {
            forget(byId.get(byId.firstLongKey()));
        }
    }

    private void forget(@Nullable Lost lost) {
        if (lost != null) {
            byId.remove(lost.id);
            List<Lost> there = Objects.requireNonNull(byTile.get(lost.tile));
            there.removeIf(other -> other.id == lost.id);
            if (there.isEmpty()) {
                byTile.remove(lost.tile);
            }
        }
    }
}
