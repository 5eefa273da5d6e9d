package harborwatch.tracking;

import static harborwatch.tracking.Numbers.square;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Slots listed by tile, each with a sketch of a straight course and of how far from it an object may be. The sketches
 * are small and together, so a search rules out most of what it meets without touching a track.
 */
final class SketchGrid {
    /** Bounds the work when thousands of tracks lie on one spot. */
    private static final int MOST_EXAMINED = 1_500;

    private static final int MOST_FOUND = 96;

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
    private final Offset offset = new Offset();
    private final LongArrayList tiles = new LongArrayList();
    private final int earliestMs;
    private final int latestMs;
    private int[] sketches = new int[16 * STRIDE];
    private int search;

    /** A search finds a slot only if its time, less the sketch's, is from {@code earliestMs} to below {@code latestMs}. */
    SketchGrid(int earliestMs, int latestMs) {
        this.earliestMs = earliestMs;
        this.latestMs = latestMs;
    }

    void clear() {
        fine.clear(fine.size());
        coarse.clear(coarse.size());
    }

    boolean isCrowded() {
        return fine.isCrowded() || coarse.isCrowded();
    }

    void list(Track track, Sweep sweep) {
        TileLists lists = sweep.isFine() ? fine : coarse;
        for (int i = 0; i < sweep.tiles.size(); i++) {
            lists.add(sweep.tiles.getLong(i), track.slot);
        }
    }

    void sketch(Track track, double eastMps, double northMps, double reachM, double reachMps) {
        int at = track.slot * STRIDE;
        if (at >= sketches.length) {
            sketches = Arrays.copyOf(sketches, 2 * at);
        }
        sketches[at + LAT] = track.latE7;
        sketches[at + LON] = track.lonE7;
        sketches[at + TIME] = (int) track.timeMs;
        sketches[at + EAST_MPS] = Float.floatToRawIntBits((float) eastMps);
        sketches[at + NORTH_MPS] = Float.floatToRawIntBits((float) northMps);
        sketches[at + REACH_M] = Float.floatToRawIntBits((float) reachM);
        sketches[at + REACH_MPS] = Float.floatToRawIntBits((float) reachMps);
    }

    void remove(Track track) {
        if (track.slot * STRIDE < sketches.length) {
            sketches[track.slot * STRIDE + LAT] = REMOVED;
        }
    }

    /** The square of the distance between a track's course and its sketch's, some seconds after the track's time. */
    double driftSquared(Track track, double aheadS) {
        int at = track.slot * STRIDE;
        double seconds = ((int) track.timeMs - sketches[at + TIME]) * 1e-3 + aheadS;
        offset.between(sketches[at + LAT], sketches[at + LON], track.latE7, track.lonE7);
        return square(offset.east + track.eastMps * aheadS - real(at + EAST_MPS) * seconds)
                + square(offset.north + track.northMps * aheadS - real(at + NORTH_MPS) * seconds);
    }

    /** Adds the slots whose reach meets an error ellipse, stretched by {@code sigmas}, around a position. */
    void search(Position at, int timeMs, Measurement error, double sigmas, IntArrayList found) {
        search++;
        double halfWidth = Numbers.clamp(sigmas * Math.sqrt(error.ee), 0, TrackIndex.WIDEST_SEARCH_M);
        double halfHeight = Numbers.clamp(sigmas * Math.sqrt(error.nn), 0, TrackIndex.WIDEST_SEARCH_M);
        Sweep.FINE.cover(at.latE7, at.lonE7, halfWidth, halfHeight, tiles);
        collect(fine, at, timeMs, error, sigmas * sigmas, found);
        if (coarse.size() > 0) {
            Sweep.COARSE.cover(at.latE7, at.lonE7, halfWidth, halfHeight, tiles);
            collect(coarse, at, timeMs, error, sigmas * sigmas, found);
        }
    }

    private void collect(
            TileLists lists, Position centre, int timeMs, Measurement error, double stretch, IntArrayList found) {
        double eastScale = Earth.metresPerLonE7(centre.latE7);
        double northScale = Earth.metresPerLatE7(centre.latE7);
        double ee = error.ee * stretch;
        double en = error.en * stretch;
        double nn = error.nn * stretch;
        boolean polar = Earth.isPolar(centre.latE7);
        int budget = MOST_EXAMINED;
        for (int i = 0; i < tiles.size(); i++) {
            for (int entry = lists.first(tiles.getLong(i)); entry != TileLists.END; entry = lists.next(entry)) {
                if (--budget < 0 || found.size() >= MOST_FOUND) {
                    return;
                }
                int at = lists.value(entry) * STRIDE;
                int sinceMs = timeMs - sketches[at + TIME];
                double east = Earth.wrap((long) centre.lonE7 - sketches[at + LON]) * eastScale;
                double north = ((long) centre.latE7 - sketches[at + LAT]) * northScale;
                if (polar && sketches[at + LAT] != REMOVED) {
                    offset.between(sketches[at + LAT], sketches[at + LON], centre.latE7, centre.lonE7);
                    east = offset.east;
                    north = offset.north;
                }
                double seconds = sinceMs * 1e-3;
                east -= real(at + EAST_MPS) * seconds;
                north -= real(at + NORTH_MPS) * seconds;
                double reach = square(real(at + REACH_M) + real(at + REACH_MPS) * Math.abs(seconds));
                double weighed = east * east * (nn + reach) - 2 * east * north * en + north * north * (ee + reach);
                if (weighed < (ee + reach) * (nn + reach) - en * en
                        && sinceMs >= earliestMs
                        && sinceMs < latestMs
                        && sketches[at + LAST_SEARCH] != search
                        && sketches[at + LAT] != REMOVED) {
                    sketches[at + LAST_SEARCH] = search;
                    found.add(at / STRIDE);
                }
            }
        }
    }

    private double real(int at) {
        return Float.intBitsToFloat(sketches[at]);
    }
}
