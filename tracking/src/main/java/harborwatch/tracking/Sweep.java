package harborwatch.tracking;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The tiles in which a report of a track could lie: its course from the oldest admissible report to just ahead. */
final class Sweep {
    static final Tiling FINE = new Tiling(15);
    static final Tiling COARSE = new Tiling(19);

    private static final long BEHIND_MS = 31_000;
    private static final long AHEAD_MS = 2_500;
    private static final double LARGEST_FINE_M = 900;
    private static final double LARGEST_M = 20_000;
    private static final double LARGEST_UNCERTAINTY_M = 4_000;

    final LongArrayList tiles = new LongArrayList();
    private final Position centre = new Position();
    private boolean fine;

    /** How fast the region that a track may be in grows. A fast object can turn, or be timed by a wrong clock. */
    static double spreadMps(Track track) {
        return 3 * track.errMps + 0.4 * track.speedMps() + 0.5;
    }

    Sweep of(Track track, long nowMs, double marginM) {
        long fromMs = Math.min(nowMs - (track.hits > 2 ? BEHIND_MS : AHEAD_MS), track.timeMs);
        long toMs = Math.max(nowMs, track.timeMs) + AHEAD_MS;
        double halfSeconds = (toMs - fromMs) * 0.5e-3;
        double uncertainty = 3 * track.errM + spreadMps(track) * (toMs - track.timeMs) * 1e-3;
        double margin = marginM
                + Numbers.clamp(
                        uncertainty, 0, track.hasIdentity() && track.speedMps() < 1 ? 200 : LARGEST_UNCERTAINTY_M);
        double halfWidth = Numbers.clamp(Math.abs(track.eastMps) * halfSeconds + margin, 0, LARGEST_M);
        double halfHeight = Numbers.clamp(Math.abs(track.northMps) * halfSeconds + margin, 0, LARGEST_M);
        track.positionAt(fromMs + (toMs - fromMs) / 2, centre);
        fine = halfWidth + halfHeight < 2 * LARGEST_FINE_M;
        tiling().cover(centre.latE7, centre.lonE7, halfWidth, halfHeight, tiles);
        return this;
    }

    boolean isFine() {
        return fine;
    }

    Tiling tiling() {
        return fine ? FINE : COARSE;
    }
}
