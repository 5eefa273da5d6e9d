package harborwatch.tracking;

import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/** Which neighbours a track is near, from a cache of who owns each tile. */
final class Borders {

    /** How far past an edge a track must be, so that one which loiters there is not passed to and fro. */
    private static final double WELL_PAST_M = 30;

    private static final int MOST_CACHED_TILES = 500_000;
    private static final int[] NOBODY = {};

    private final Territory territory;
    private final Long2ObjectOpenHashMap<int[]> neighboursByTile = new Long2ObjectOpenHashMap<>();
    private final Trails trails;
    private final Trails.Chord chord = new Trails.Chord();
    private final Sweep sweep = new Sweep();
    private final Position position = new Position();
    private final IntSet found = new IntArraySet();
    private long revision;

    Borders(Territory territory, Trails trails) {
        this.trails = trails;
        this.territory = territory;
    }

    /** The neighbours in whose cells a report of the track could fall; valid until the next call. */
    IntSet neighboursNear(Track track, long nowMs, double marginM) {
        if (revision != territory.revision() || neighboursByTile.size() > MOST_CACHED_TILES) {
            revision = territory.revision();
            neighboursByTile.clear();
        }
        found.clear();
        addNeighbours(sweep.present(track, nowMs, marginM));
        if (track.wasEverLive && track.speedSquared() > 1) {
            addNeighbours(sweep.past(track, trails.chord(track, nowMs, chord), nowMs, 0));
        }
        return found;
    }

    private void addNeighbours(Sweep sweep) {
        for (int i = 0; i < sweep.tiles.size(); i++) {
            long tile = sweep.tiles.getLong(i);
            long key = sweep.isFine() ? tile : ~tile;
            int[] neighbours = neighboursByTile.get(key);
            if (neighbours == null) {
                neighbours = survey(sweep.tiling(), tile, sweep.isFine() ? 1 : 8);
                neighboursByTile.put(key, neighbours);
            }
            for (int neighbour : neighbours) {
                found.add(neighbour);
            }
        }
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

    private int[] survey(Tiling tiling, long tile, int steps) {
        var owners = new IntArraySet();
        for (int up = 0; up <= steps; up++) {
            for (int across = 0; across <= steps; across++) {
                owners.add(territory.ownerAt(
                        tiling.latE7(tile, (double) up / steps), tiling.lonE7(tile, (double) across / steps)));
            }
        }
        owners.remove(territory.self());
        return owners.isEmpty() ? NOBODY : owners.toIntArray();
    }
}
