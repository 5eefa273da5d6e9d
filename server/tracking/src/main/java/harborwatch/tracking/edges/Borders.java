package harborwatch.tracking.edges;

import harborwatch.model.Bbox;
import harborwatch.tracking.Territory;
import harborwatch.tracking.Tuning;
import harborwatch.tracking.filtering.Sweep;
import harborwatch.tracking.filtering.Trails;
import harborwatch.tracking.geometry.Box;
import harborwatch.tracking.geometry.Earth;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.geometry.Tiling;
import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Custody;
import harborwatch.tracking.track.Track;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/** Which neighbours a track is near, from a cache of who owns each tile. */
public final class Borders {

    /** How far from a track its plots can fall. */
    private static final double PLOT_SCATTER_M = 200;
    /** How far past an edge a track must be, so that one which loiters there is not passed to and fro. */
    private static final double WELL_PAST_M = 30;

    /** A settled track's neighbours are found this far ahead, and kept that long. */
    private static final long FORESIGHT_MS = 4_000;

    /** How finely a tile of each level is sampled for its owners. */
    private static final int[] SURVEY_STEPS = {1, 8, 8};

    private static final Tiling CLEARANCES = new Tiling(16);
    private static final int MOST_CLEARANCE_M = 800;
    /** The oldest admissible report's age, with an allowance for turns. */
    private static final double PAST_S = 42;

    private static final int MOST_CACHED_TILES = 500_000;

    private final Territory territory;
    private final Tracks tracks;
    private final AwakeClock clock;
    private final Long2ObjectOpenHashMap<int[]> neighboursByTile = new Long2ObjectOpenHashMap<>();
    private final Long2IntOpenHashMap clearanceByTile = new Long2IntOpenHashMap();
    private final Trails.Chord chord = new Trails.Chord();
    private final Sweep sweep = new Sweep();
    private final LongArrayList tiles = new LongArrayList();
    private final Box box = new Box();
    private final Position position = new Position();
    private final IntSet found = new IntArraySet();
    private long revision;
    private long revisedMs = Long.MIN_VALUE;
    long revisedAwakeMs = Long.MIN_VALUE;

    Borders(Territory territory, Tracks tracks) {
        this.territory = territory;
        this.tracks = tracks;
        clock = tracks.clock;
        clearanceByTile.defaultReturnValue(-1);
    }

    /** The neighbours in whose cells a report of the track could fall. */
    int[] neighboursOf(Track track) {
        followMoves();
        long nowMs = clock.nowMs();
        double spareM = track.isFlying() ? 0 : clearanceM(track) - reachM(track, nowMs);
        track.custody.inlandMs = (int) (1000 * Math.max(spareM, 0) / (track.speedMps() + Sweep.spreadMps(track) + 1));
        if (spareM > 0) {
            if (track.custody.neighbours.length > 0) {
                track.custody.isLeaving = false;
                track.custody.neighbours = Custody.NOBODY;
                track.custody.surveyedMs = Long.MIN_VALUE;
            }
            return Custody.NOBODY;
        }
        boolean mayHaveSwerved = track.hits < Tuning.PREDICTABLE_HITS && track.hits != track.custody.surveyedHits;
        if (mayHaveSwerved
                || track.custody.surveyedMs <= Math.max(revisedMs, nowMs - (track.isLive() ? FORESIGHT_MS : 0) - 1)) {
            track.custody.surveyedHits = track.hits;
            found.clear();
            addNeighbours(sweep.present(track, nowMs).widen(PLOT_SCATTER_M, track.isLive() ? FORESIGHT_MS : 0));
            if (track.wasEverLive && track.speedSquared() > 1) {
                addNeighbours(sweep.past(track, tracks.trails.chord(track, nowMs, chord), nowMs));
            }
            track.custody.neighbours = found.isEmpty() ? Custody.NOBODY : found.toIntArray();
            track.custody.surveyedMs = nowMs;
            track.custody.isLeaving = !found.isEmpty() && ownerAt(track, nowMs + 2 * FORESIGHT_MS) != territory.self();
        }
        return track.custody.neighbours;
    }

    int[] neighboursWithin(Track track, double distanceM) {
        followMoves();
        found.clear();
        addNeighbours(sweep.present(track, clock.nowMs()).widen(distanceM, 0));
        return found.toIntArray();
    }

    /** Those within a distance of where a track was last seen. */
    int[] neighboursAround(Track track, double distanceM) {
        followMoves();
        found.clear();
        box.around(track.latE7, track.lonE7, distanceM, distanceM);
        addNeighbours(1, found);
        return found.toIntArray();
    }

    int ownerAt(Track track, long timeMs) {
        track.positionAt(timeMs, position);
        return territory.ownerAt(position.latE7, position.lonE7);
    }

    boolean isWellOutside(Track track, long timeMs) {
        for (int corner = 0; corner < 4; corner++) {
            track.positionAt(timeMs, position)
                    .move(corner < 2 ? WELL_PAST_M : -WELL_PAST_M, corner % 2 == 0 ? WELL_PAST_M : -WELL_PAST_M);
            if (territory.ownerAt(position.latE7, position.lonE7) == territory.self()) {
                return false;
            }
        }
        return true;
    }

    /** A circle that holds both of a ship's sweeps. */
    private static double reachM(Track track, long nowMs) {
        double aheadS = (Math.max(nowMs - track.timeMs, 0) + FORESIGHT_MS) * 1e-3;
        double speedMps = track.speedMps();
        return 3 * track.errM
                + Math.max(
                        PLOT_SCATTER_M + (speedMps + Sweep.spreadMps(track)) * aheadS,
                        track.wasEverLive ? PAST_S * speedMps : 0);
    }

    /** How far the track is from any neighbour's cell, at least. */
    private int clearanceM(Track track) {
        long tile = CLEARANCES.tileAt(track.latE7, track.lonE7);
        int clearanceM = clearanceByTile.get(tile);
        if (clearanceM < 0) {
            clearanceM = MOST_CLEARANCE_M;
            while (clearanceM > 0 && hasNeighbourWithin(tile, clearanceM)) {
                clearanceM = clearanceM > PLOT_SCATTER_M * 2 ? clearanceM / 2 : 0;
            }
            clearanceByTile.put(tile, clearanceM);
        }
        return clearanceM;
    }

    private boolean hasNeighbourWithin(long tile, double distanceM) {
        double halfM = distanceM + CLEARANCES.sideM() * 0.51;
        int latE7 = CLEARANCES.latE7(tile, 0.5);
        box.around(latE7, CLEARANCES.lonE7(tile, 0.5), halfM, halfM);
        // Tiles are far from square near a pole.
        return Earth.isPolar(latE7) || (addNeighbours(1, new IntArraySet()) && addNeighbours(0, new IntArraySet()));
    }

    /** Forgets what is known of the places whose owners have changed, and wakes the tracks there. */
    void followMoves() {
        if (neighboursByTile.size() + clearanceByTile.size() > MOST_CACHED_TILES) {
            neighboursByTile.clear();
            clearanceByTile.clear();
        }
        if (revision != territory.revision()) {
            revision = territory.revision();
            revisedMs = clock.nowMs();
            revisedAwakeMs = clock.awakeMs();
            forget(territory.takeMoved());
        }
    }

    private void forget(List<Bbox> moved) {
        for (int level = 0; level < Sweep.LEVELS; level++) {
            LongPredicate isStale = tilesNear(moved, Sweep.tiling(level), 0);
            int its = level;
            neighboursByTile
                    .keySet()
                    .removeIf((long key) -> key % Sweep.LEVELS == its && isStale.test(key / Sweep.LEVELS));
        }
        clearanceByTile.keySet().removeIf(tilesNear(moved, CLEARANCES, MOST_CLEARANCE_M));
        LongPredicate isNear = tilesNear(moved, CLEARANCES, Sweep.LARGEST_REACH_M);
        tracks.forEachRead(track -> {
            if (isNear.test(CLEARANCES.tileAt(track.latE7, track.lonE7))) {
                tracks.timers.wake(track);
            }
        });
    }

    private static LongPredicate tilesNear(List<Bbox> boxes, Tiling tiling, double distanceM) {
        double degrees = (distanceM + 2 * tiling.sideM()) / Earth.metresPerLatE7(0) * 1e-7;
        Bbox[] wider = boxes.stream().map(box -> box.widened(degrees)).toArray(Bbox[]::new);
        return tile -> {
            int latE7 = tiling.latE7(tile, 0.5);
            int lonE7 = tiling.lonE7(tile, 0.5);
            for (Bbox box : wider) {
                if (box.contains(latE7, lonE7)) {
                    return true;
                }
            }
            return false;
        };
    }

    private void addNeighbours(Sweep region) {
        int level = region.bound(box, position);
        // Most tracks are far from any edge, which one coarse tile shows.
        if (level > 0 || addNeighbours(1, new IntArraySet())) {
            addNeighbours(level, found);
        }
    }

    /** Returns true if the tiles of a level that the box touches have any. */
    private boolean addNeighbours(int level, IntSet into) {
        Tiling tiling = Sweep.tiling(level);
        tiling.cover(box, tiles);
        for (int i = 0; i < tiles.size(); i++) {
            long tile = tiles.getLong(i);
            long key = tile * Sweep.LEVELS + level;
            int[] neighbours = neighboursByTile.get(key);
            if (neighbours == null) {
                neighbours = survey(tiling, tile, SURVEY_STEPS[level]);
                neighboursByTile.put(key, neighbours);
            }
            for (int neighbour : neighbours) {
                into.add(neighbour);
            }
        }
        return !into.isEmpty();
    }

    private int[] survey(Tiling tiling, long tile, int steps) {
        var owners = new IntArraySet();
        for (int up = 0; up <= steps; up++) {
            for (int across = 0; across <= steps; across++) {
                owners.add(territory.ownerAt(
                        tiling.latE7(tile, (double) up / steps), tiling.lonE7(tile, (double) across / steps)));
            }
        }
        owners.remove(territory.self());
        return owners.isEmpty() ? Custody.NOBODY : owners.toIntArray();
    }
}
