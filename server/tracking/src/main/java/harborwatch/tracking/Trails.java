package harborwatch.tracking;

import static harborwatch.tracking.Numbers.square;

import java.util.Arrays;

/**
 * Where each track has been while reports of it can still come: a few waypoints, newest first. A late report is
 * compared with these, since running the present course backwards fails for anything that has turned.
 */
final class Trails {
    /** A report that is less far behind its track than this can still update the filter. */
    static final int PAST_MS = 2_500;

    private static final int WAYPOINTS = 8;
    private static final int SPACING_MS = 4_200;
    private static final int USEFUL_MS = 33_000;
    private static final double WAYPOINT_DOUBT = 1.5;
    private static final double BEND_NOISE_SHARE = 0.3;

    private static final int TIME = 0;
    private static final int LAT = 1;
    private static final int LON = 2;
    private static final int VARIANCE = 3;
    private static final int POINT = 4;
    private static final int STRIDE = WAYPOINTS * POINT;

    private int[] points = new int[16 * STRIDE];
    private final Offset offset = new Offset();

    /** A straight course back from a track's position, and how far its trail strays from that. Reused. */
    static final class Chord {
        double eastMps;
        double northMps;
        double strayM;
    }

    /** Leaves a waypoint at the track's position, if one is due. Call it before the track moves on. */
    void mark(Track track, long nextTimeMs) {
        if (track.waypoints > 0 && (int) nextTimeMs - track.waypointMs < SPACING_MS + 500) {
            return;
        }
        int start = track.slot * STRIDE;
        if (start >= points.length) {
            points = Arrays.copyOf(points, 2 * start);
        }
        if (track.waypoints > 0 && (int) track.timeMs == track.waypointMs) {
            return;
        }
        System.arraycopy(points, start, points, start + POINT, STRIDE - POINT);
        track.waypoints = Math.min(track.waypoints + 1, WAYPOINTS);
        track.waypointMs = (int) track.timeMs;
        points[start + TIME] = track.waypointMs;
        points[start + LAT] = track.latE7;
        points[start + LON] = track.lonE7;
        points[start + VARIANCE] = Float.floatToRawIntBits(track.errM * track.errM);
    }

    /** Sets where the track was at an earlier time, from its present position. False if the trail is too short. */
    boolean locate(Track track, long timeMs, double stillness, Gaussian into) {
        int start = track.slot * STRIDE;
        int end = start + track.waypoints * POINT;
        int before = start;
        while (before < end && points[before + TIME] - (int) timeMs > 0) {
            before += POINT;
        }
        if (before == end) {
            return false;
        }
        double afterEast = 0;
        double afterNorth = 0;
        double afterVariance = square(track.errM);
        int afterMs = (int) track.timeMs;
        if (before > start) {
            offsetOf(track, before - POINT);
            afterEast = offset.east;
            afterNorth = offset.north;
            afterVariance = Float.intBitsToFloat(points[before - POINT + VARIANCE]);
            afterMs = points[before - POINT + TIME];
        }
        offsetOf(track, before);
        double span = Math.max(1, afterMs - points[before + TIME]) * 1e-3;
        double back = (afterMs - (int) timeMs) * 1e-3;
        double share = back / span;
        into.u = (afterEast - offset.east) / span;
        into.v = (afterNorth - offset.north) / span;
        into.x = afterEast - into.u * back;
        into.y = afterNorth - into.v * back;
        double bend = BEND_NOISE_SHARE * (1 - stillness) * Motion.agileNoise(track.kind, track.speedSquared());
        double variance = (1 - share) * afterVariance + share * Float.intBitsToFloat(points[before + VARIANCE]);
        into.xx = into.yy = WAYPOINT_DOUBT * variance + bend * square(back * (span - back)) / (3 * span);
        into.uu = into.vv = 2 * variance / (span * span) + bend * span;
        into.xy = into.uv = 0;
        return true;
    }

    Chord chord(Track track, long nowMs, Chord into) {
        int start = track.slot * STRIDE;
        int oldest = start + (track.waypoints - 1) * POINT;
        while (oldest > start && (int) nowMs - points[oldest - POINT + TIME] > USEFUL_MS) {
            oldest -= POINT;
        }
        into.eastMps = track.eastMps;
        into.northMps = track.northMps;
        into.strayM = 0;
        double span = track.waypoints == 0 ? 0 : ((int) track.timeMs - points[oldest + TIME]) * 1e-3;
        if (span > 2 * SPACING_MS * 1e-3) {
            offsetOf(track, oldest);
            into.eastMps = -offset.east / span;
            into.northMps = -offset.north / span;
            double strayed = 0;
            for (int at = start; at < oldest; at += 2 * POINT) {
                double back = ((int) track.timeMs - points[at + TIME]) * 1e-3;
                offsetOf(track, at);
                double miss = square(offset.east + into.eastMps * back) + square(offset.north + into.northMps * back);
                strayed = miss > strayed ? miss : strayed;
            }
            into.strayM = Math.sqrt(strayed);
        }
        double uncharted = Math.max(0, Math.min(USEFUL_MS - (nowMs - track.timeMs), track.spanMs()) * 1e-3 - span);
        into.strayM += 3 * track.errM + 3 * track.speedMps() + uncharted * Sweep.spreadMps(track) / 2;
        return into;
    }

    private void offsetOf(Track track, int at) {
        offset.between(track.latE7, track.lonE7, points[at + LAT], points[at + LON]);
    }
}
