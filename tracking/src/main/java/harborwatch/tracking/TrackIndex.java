package harborwatch.tracking;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Finds the tracks that may have been near a position at a time. Each track is listed in every tile of its {@link
 * Sweep}, and has a compact sketch of its motion that rules out most of them without touching the track.
 */
final class TrackIndex {
    private static final double SIGMAS = 3.5;
    private static final double WIDEST_SEARCH_M = 2_500;
    /** Bounds the work when thousands of tracks lie on one spot. */
    private static final int MOST_EXAMINED = 1_500;

    private static final int MOST_FOUND = 96;
    /** How far a track may stray from the course under which it was listed. */
    private static final double DRIFT_M = 40;

    private static final int LAT = 0;
    private static final int LON = 1;
    private static final int TIME = 2;
    private static final int EAST_MPS = 3;
    private static final int NORTH_MPS = 4;
    private static final int REACH_M = 5;
    private static final int REACH_MPS = 6;
    private static final int LAST_SEARCH = 7;
    private static final int STRIDE = 8;
    private static final int REMOVED = Integer.MAX_VALUE;

    private final TileLists fine = new TileLists();
    private final TileLists coarse = new TileLists();
    private final Sweep sweep = new Sweep();
    private final Offset offset = new Offset();
    private final LongArrayList tiles = new LongArrayList();
    private final IntArrayList found = new IntArrayList();
    private int[] sketches = new int[16 * STRIDE];
    private int search;

    void clear() {
        fine.clear(fine.size());
        coarse.clear(coarse.size());
    }

    boolean isCrowded() {
        return fine.isCrowded() || coarse.isCrowded();
    }

    void insert(Track track, long nowMs) {
        sketch(track);
        sweep.of(track, nowMs, 0);
        TileLists lists = sweep.isFine() ? fine : coarse;
        for (int i = 0; i < sweep.tiles.size(); i++) {
            lists.add(sweep.tiles.getLong(i), track.slot);
        }
    }

    /** Follows a change to a listed track. */
    void update(Track track, long nowMs) {
        int at = track.slot * STRIDE;
        double seconds = ((int) track.timeMs - sketches[at + TIME]) * 1e-3;
        double eastMps = real(at + EAST_MPS);
        double northMps = real(at + NORTH_MPS);
        double ahead = Math.abs(nowMs - track.timeMs) * 1e-3 + 2;
        double east = Earth.wrap((long) track.lonE7 - sketches[at + LON]) * Earth.metresPerLonE7(track.latE7);
        double north = (track.latE7 - sketches[at + LAT]) * Earth.metresPerLatE7(track.latE7);
        east += (track.eastMps - eastMps) * ahead - eastMps * seconds;
        north += (track.northMps - northMps) * ahead - northMps * seconds;
        if (east * east + north * north > DRIFT_M * DRIFT_M) {
            insert(track, nowMs);
        } else {
            sketch(track);
        }
    }

    void remove(Track track) {
        sketches[track.slot * STRIDE + LAT] = REMOVED;
    }

    /** The slots of the tracks whose own uncertainty reaches a box around a position; valid until the next search. */
    IntArrayList near(int latE7, int lonE7, long timeMs, double halfWidthM, double halfHeightM) {
        found.clear();
        search++;
        double width = Numbers.clamp(halfWidthM, 0, WIDEST_SEARCH_M);
        double height = Numbers.clamp(halfHeightM, 0, WIDEST_SEARCH_M);
        Sweep.FINE.cover(latE7, lonE7, width, height, tiles);
        collect(fine, latE7, lonE7, (int) timeMs, width, height);
        if (coarse.size() > 0) {
            Sweep.COARSE.cover(latE7, lonE7, width, height, tiles);
            collect(coarse, latE7, lonE7, (int) timeMs, width, height);
        }
        return found;
    }

    private void collect(TileLists lists, int latE7, int lonE7, int timeMs, double widthM, double heightM) {
        double eastScale = Earth.metresPerLonE7(latE7);
        double northScale = Earth.metresPerLatE7(latE7);
        boolean polar = Earth.isPolar(latE7);
        int budget = MOST_EXAMINED;
        for (int i = 0; i < tiles.size(); i++) {
            for (int entry = lists.first(tiles.getLong(i)); entry != TileLists.END; entry = lists.next(entry)) {
                if (--budget < 0 || found.size() == MOST_FOUND) {
                    return;
                }
                int slot = lists.value(entry);
                int at = slot * STRIDE;
                if (sketches[at + LAST_SEARCH] == search || sketches[at + LAT] == REMOVED) {
                    continue;
                }
                sketches[at + LAST_SEARCH] = search;
                double east = Earth.wrap((long) lonE7 - sketches[at + LON]) * eastScale;
                double north = (latE7 - sketches[at + LAT]) * northScale;
                if (polar) {
                    offset.between(sketches[at + LAT], sketches[at + LON], latE7, lonE7);
                    east = offset.east;
                    north = offset.north;
                }
                double seconds = (timeMs - sketches[at + TIME]) * 1e-3;
                double reach = Numbers.square(real(at + REACH_M) + real(at + REACH_MPS) * Math.abs(seconds));
                if (Numbers.square(east - real(at + EAST_MPS) * seconds) < widthM * widthM + reach
                        && Numbers.square(north - real(at + NORTH_MPS) * seconds) < heightM * heightM + reach) {
                    found.add(slot);
                }
            }
        }
    }

    private void sketch(Track track) {
        int at = track.slot * STRIDE;
        if (at >= sketches.length) {
            sketches = Arrays.copyOf(sketches, 2 * at);
        }
        sketches[at + LAT] = track.latE7;
        sketches[at + LON] = track.lonE7;
        sketches[at + TIME] = (int) track.timeMs;
        sketches[at + EAST_MPS] = Float.floatToRawIntBits(track.eastMps);
        sketches[at + NORTH_MPS] = Float.floatToRawIntBits(track.northMps);
        sketches[at + REACH_M] = Float.floatToRawIntBits((float) (SIGMAS * track.errM));
        sketches[at + REACH_MPS] = Float.floatToRawIntBits((float) Sweep.spreadMps(track));
    }

    private double real(int at) {
        return Float.intBitsToFloat(sketches[at]);
    }
}
