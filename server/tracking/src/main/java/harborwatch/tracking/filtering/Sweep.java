package harborwatch.tracking.filtering;

import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.TrackRows;
import harborwatch.tracking.estimation.Motion;
import harborwatch.tracking.geometry.Box;
import harborwatch.tracking.geometry.Numbers;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.geometry.Tiling;
import harborwatch.tracking.track.Track;

/** Where reports of a track could lie: within a reach of a straight course, over a span of time. */
public final class Sweep {
    static final Tiling FINE = new Tiling(15);
    private static final Tiling COARSE = new Tiling(18);

    private static final Tiling WIDE = new Tiling(21);

    public static final int LEVELS = 3;

    public static final long OLDEST_REPORT_MS = 31_000;
    public static final long RECENT_MS = 4_000;
    public static final long AHEAD_MS = 1_500;
    public static final double SIGMAS = 3;
    private static final double LARGEST_FINE_M = 800;
    private static final double LARGEST_COARSE_M = 3_000;
    private static final double LARGEST_M = 15_000;
    public static final double LARGEST_REACH_M = 4_000;
    /** A transponder's own reports find its track wherever it is, and they can be minutes apart. */
    private static final double LARGEST_TRANSPONDER_REACH_M = 250;

    private static final double LONGEST_ECHO_M = 200;
    private static final double SHOWN_ERROR_MPS = 3;
    private static final double SHOWN_AFTER_S = 3;

    int latE7;
    int lonE7;
    long timeMs;
    float eastMps;
    float northMps;
    float reachM;
    private long fromMs;
    private long toMs;

    public static Tiling tiling(int level) {
        return level == 0 ? FINE : level == 1 ? COARSE : WIDE;
    }

    /** How fast the region that a track may be in grows. A fast object can turn, or be timed by a wrong clock. */
    public static double spreadMps(Track track) {
        return spreadMps(track.errMps, track.speedMps());
    }

    private static double spreadMps(double errMps, double speedMps) {
        return 2.5 * errMps + 0.35 * speedMps;
    }

    public static double mostGrowthM(Track track) {
        return track.hasIdentity() && !track.isFlying() ? LARGEST_TRANSPONDER_REACH_M : LARGEST_REACH_M;
    }

    /** The most that {@code TrackIndex} lets the track of a row reach after some seconds. Only its tracker state has its speed's error. */
    public static double mostReachM(TrackRows rows, int row, double speedMps, double seconds) {
        boolean isShip = speedMps < Motion.FASTEST_VESSEL_MPS;
        double errMps = rows.isOnScreen(row)
                ? SHOWN_ERROR_MPS + rows.errM(row) / SHOWN_AFTER_S
                : Motion.birthSpeedMps(rows.kind(row), rows.kind(row) == Kind.AIRCRAFT || rows.altM(row) > 0);
        double growthM = spreadMps(errMps, speedMps) * seconds;
        boolean isHeard = isShip && rows.identity(row) != Identity.NONE;
        double mostM = isHeard ? LARGEST_TRANSPONDER_REACH_M : LARGEST_REACH_M;
        return SIGMAS * rows.errM(row) + Numbers.least(growthM, mostM) + (isHeard ? LONGEST_ECHO_M : 0);
    }

    /** From just before the track's own time, or from the oldest admissible report's, to just after now. */
    public Sweep present(Track track, long nowMs) {
        long aheadMs = Math.max(nowMs - track.timeMs, 0) + AHEAD_MS;
        double growthM = Math.min(spreadMps(track) * aheadMs * 1e-3, mostGrowthM(track));
        fromMs = Math.max(track.timeMs - RECENT_MS, nowMs - OLDEST_REPORT_MS);
        toMs = track.timeMs + aheadMs;
        return along(track, track.eastMps, track.northMps, SIGMAS * track.errM + growthM);
    }

    /** From the oldest admissible report's time to the track's own. */
    public Sweep past(Track track, Trails.Chord chord, long nowMs) {
        fromMs = Math.min(nowMs - OLDEST_REPORT_MS, track.timeMs);
        toMs = track.timeMs;
        return along(track, chord.eastMps, chord.northMps, chord.strayM);
    }

    /** Makes it reach further and last longer. */
    public Sweep widen(double extraM, long extraMs) {
        reachM += (float) extraM;
        toMs += extraMs;
        return this;
    }

    /** Sets a box around it, and returns the level of the finest tiling in which that touches few tiles. */
    public int bound(Box box, Position scratch) {
        double halfS = (toMs - fromMs) * 0.5e-3;
        double middleS = (fromMs - timeMs) * 1e-3 + halfS;
        double halfWidth = Numbers.clamp(Math.abs(eastMps) * halfS + reachM, 0, LARGEST_M);
        double halfHeight = Numbers.clamp(Math.abs(northMps) * halfS + reachM, 0, LARGEST_M);
        scratch.set(latE7, lonE7).move(eastMps * middleS, northMps * middleS);
        box.around(scratch.latE7, scratch.lonE7, halfWidth, halfHeight);
        double halfSizeM = (halfWidth + halfHeight) / 2;
        return halfSizeM < LARGEST_FINE_M ? 0 : halfSizeM < LARGEST_COARSE_M ? 1 : 2;
    }

    private Sweep along(Track track, double east, double north, double reach) {
        latE7 = track.latE7;
        lonE7 = track.lonE7;
        timeMs = track.timeMs;
        eastMps = (float) east;
        northMps = (float) north;
        reachM = (float) Numbers.clamp(reach + track.echoM(), 0, LARGEST_REACH_M);
        return this;
    }
}
