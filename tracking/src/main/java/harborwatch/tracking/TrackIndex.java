package harborwatch.tracking;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Finds the tracks that may have been near a position at a time. One grid lists tracks by their present course. A
 * second lists their trails, and only late reports search it.
 */
final class TrackIndex {
    static final double WIDEST_SEARCH_M = 2_500;

    private static final double SIGMAS = 3.5;
    /** How far a track may stray from the course under which it was listed. */
    private static final double DRIFT_M = 40;
    /** Trails change slowly, so they are listed at every third rebuild. */
    private static final int TRAIL_REBUILDS = 3;

    private static final int RECENT_MS = 6_000;

    private final SketchGrid present = new SketchGrid(-RECENT_MS, Integer.MAX_VALUE);
    private final SketchGrid past = new SketchGrid(Integer.MIN_VALUE, 0);
    private final Trails trails;
    private final Sweep sweep = new Sweep();
    private final Trails.Chord chord = new Trails.Chord();
    private final IntArrayList found = new IntArrayList();
    private long newestMs = Long.MIN_VALUE / 2;
    private int rebuilds;

    TrackIndex(Trails trails) {
        this.trails = trails;
    }

    void rebuild(Tracks tracks, long nowMs) {
        newestMs = nowMs;
        present.clear();
        tracks.forEach(track -> insert(track, nowMs));
        if (rebuilds++ % TRAIL_REBUILDS == 0 || past.isCrowded()) {
            past.clear();
            tracks.forEach(track -> insertTrail(track, nowMs));
        }
    }

    boolean isCrowded() {
        return present.isCrowded() || past.isCrowded();
    }

    void insert(Track track, long nowMs) {
        sketch(track);
        present.list(track, sweep.present(track, nowMs, 0));
    }

    void insertTrail(Track track, long nowMs) {
        if (track.wasEverLive) {
            trails.chord(track, nowMs, chord);
            past.sketch(track, chord.eastMps, chord.northMps, chord.strayM, 0);
            past.list(track, sweep.past(track, chord, nowMs, 0));
        }
    }

    /** Follows a change to a listed track. */
    void update(Track track, long nowMs) {
        if (present.driftSquared(track, Math.abs(nowMs - track.timeMs) * 1e-3 + 2) > DRIFT_M * DRIFT_M) {
            insert(track, nowMs);
        } else {
            sketch(track);
        }
    }

    void remove(Track track) {
        present.remove(track);
        past.remove(track);
    }

    /** The slots of the tracks whose uncertainty reaches an error ellipse; valid until the next search. */
    IntArrayList near(Position position, long timeMs, Measurement error, double sigmas) {
        found.clear();
        present.search(position, (int) timeMs, error, sigmas, found);
        if (newestMs - timeMs > RECENT_MS - 2_000) {
            int recent = found.size();
            past.search(position, (int) timeMs, error, sigmas, found);
            for (int i = found.size() - 1; i >= recent; i--) {
                if (found.indexOf(found.getInt(i)) < recent) {
                    found.removeInt(i);
                }
            }
        }
        return found;
    }

    private void sketch(Track track) {
        present.sketch(track, track.eastMps, track.northMps, SIGMAS * track.errM, Sweep.spreadMps(track));
    }
}
