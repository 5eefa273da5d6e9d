package harborwatch.tracking.association;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.filtering.Motion;
import harborwatch.tracking.gating.Gate;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.state.Track;
import harborwatch.tracking.state.Tracks;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Follows a flight whose reported position jumps. Another tracker's output does so by kilometres when it changes from one
 * radar to another, while its velocity and height carry on. Aircraft keep too far apart for that to be a second one.
 */
final class Jumps {
    /** What such a plot adds to its track's score. */
    static final double EVIDENCE = 3;

    private static final double LONGEST_M = 6_000;
    private static final long LONGEST_GAP_MS = 16_000;
    private static final double VELOCITY_SHARE = 0.5;
    private static final double VELOCITY_MPS = 20;
    private static final double HEIGHT_M = 250;

    private final Tracks tracks;
    private final Gate gate;
    private final Measurement reach = new Measurement().spread(square(LONGEST_M), 0, square(LONGEST_M));

    Jumps(Tracks tracks) {
        this.tracks = tracks;
        gate = new Gate(tracks);
    }

    /** The flight that a plot which fits no track carries on, made vague enough to take it. */
    @Nullable
    Track follow(Report plot) {
        if (!plot.hasVelocity() || !(plot.isAirborne() || plot.velocity.length() > Motion.FASTEST_VESSEL_MPS)) {
            return null;
        }
        Track nearest = null;
        double nearestM = LONGEST_M;
        IntArrayList slots = tracks.index.near(plot.position, plot.timeMs, reach, 1);
        for (int i = 0; i < slots.size(); i++) {
            Track track = tracks.at(slots.getInt(i));
            if (track != null && isAwaiting(track, plot) && fliesLike(track, plot)) {
                gate.compare(track, plot);
                if (gate.residual.length() < nearestM) {
                    nearestM = gate.residual.length();
                    nearest = track;
                }
            }
        }
        if (nearest != null) {
            tracks.filters.loosen(nearest, nearestM, VELOCITY_MPS);
        }
        return nearest;
    }

    /** True if the plot's sensor alone feeds the track, and is due to report it. */
    private boolean isAwaiting(Track track, Report plot) {
        long gapMs = plot.timeMs - track.timeMs;
        return track.lastSensorKey == plot.sensor.key
                && !track.isGhost()
                && track.column == Track.NONE
                && plot.sensor.rhythm.isRegular()
                && plot.sensor.rhythm.scansIn((int) gapMs) > 0
                && gapMs < LONGEST_GAP_MS;
    }

    private static boolean fliesLike(Track track, Report plot) {
        double seconds = (plot.timeMs - track.timeMs) * 1e-3;
        return Math.hypot(plot.velocity.east - track.eastMps, plot.velocity.north - track.northMps)
                        < VELOCITY_MPS + VELOCITY_SHARE * track.speedMps()
                && !(Math.abs(plot.altM - track.altM) > HEIGHT_M + Tuning.CLIMB_MPS * seconds);
    }
}
