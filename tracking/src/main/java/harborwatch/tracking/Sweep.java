package harborwatch.tracking;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The tiles in which a report of a track could lie: a box around its course over a span of time. Reused. */
final class Sweep {
    static final Tiling FINE = new Tiling(15);
    static final Tiling COARSE = new Tiling(19);

    private static final long OLDEST_REPORT_MS = 31_000;
    private static final long AHEAD_MS = 2_000;
    private static final double LARGEST_FINE_M = 900;
    private static final double LARGEST_M = 20_000;
    private static final double LARGEST_UNCERTAINTY_M = 4_000;
    /** A transponder's own reports find its track wherever it is, and at anchor they are minutes apart. */
    private static final double LARGEST_ANCHORED_UNCERTAINTY_M = 200;

    final LongArrayList tiles = new LongArrayList();
    private final Position centre = new Position();
    private boolean fine;

    /** How fast the region that a track may be in grows. A fast object can turn, or be timed by a wrong clock. */
    static double spreadMps(Track track) {
        return 3 * track.errMps + 0.4 * track.speedMps() + 0.3;
    }

    /** From just before the track's own time, or the oldest admissible report's, to just after now. */
    Sweep present(Track track, long nowMs, double marginM) {
        double from = Math.max(-Trails.PAST_MS, nowMs - OLDEST_REPORT_MS - track.timeMs) * 1e-3;
        double to = (Math.max(nowMs - track.timeMs, 0) + AHEAD_MS) * 1e-3;
        boolean anchored = track.hasIdentity() && track.speedSquared() < 1;
        double uncertainty = Numbers.clamp(
                3 * track.errM + spreadMps(track) * to,
                0,
                anchored ? LARGEST_ANCHORED_UNCERTAINTY_M : LARGEST_UNCERTAINTY_M);
        return along(track, track.eastMps, track.northMps, from, to, marginM + uncertainty);
    }

    /** From the oldest admissible report's time to the track's own. */
    Sweep past(Track track, Trails.Chord chord, long nowMs, double marginM) {
        double from = Math.min(0, nowMs - OLDEST_REPORT_MS - track.timeMs) * 1e-3;
        return along(track, chord.eastMps, chord.northMps, from, 0, marginM + chord.strayM);
    }

    boolean isFine() {
        return fine;
    }

    Tiling tiling() {
        return fine ? FINE : COARSE;
    }

    private Sweep along(Track track, double eastMps, double northMps, double fromS, double toS, double marginM) {
        double halfWidth = Numbers.clamp(Math.abs(eastMps) * (toS - fromS) / 2 + marginM, 0, LARGEST_M);
        double halfHeight = Numbers.clamp(Math.abs(northMps) * (toS - fromS) / 2 + marginM, 0, LARGEST_M);
        centre.set(track.latE7, track.lonE7).move(eastMps * (fromS + toS) / 2, northMps * (fromS + toS) / 2);
        fine = halfWidth + halfHeight < 2 * LARGEST_FINE_M;
        tiling().cover(centre.latE7, centre.lonE7, halfWidth, halfHeight, tiles);
        return this;
    }
}
