package harborwatch.tracking.pipeline;

import harborwatch.model.Condition;
import harborwatch.model.Correction;
import harborwatch.model.DistressLane;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.tracking.Headroom;
import harborwatch.tracking.Tracking;
import harborwatch.tracking.gating.Gate;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Numbers;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Track;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Says which reports a full tracker can still take, before they are saved. Only association can tell for sure whether a report
 * starts a track, so one that seems to be of a known object is taken, and may start one after all. That is what the slack is for.
 */
final class Capacity {
    private static final double SLACK = 0.05;
    private static final int LEAST_SLACK = 100;
    /** Allows for a radar's bias, and for a report that states no error. */
    private static final double LEAST_ERROR_M = 40;
    /** A vague report lies near some track wherever it falls. */
    private static final double LARGEST_ERROR_M = 500;

    private static final int NOT_FULL = -1;

    private final Tracks tracks;
    private final Headroom headroom;
    private final Position position = new Position();
    private final Measurement error = new Measurement();
    private int ownedWhenFull = NOT_FULL;

    Capacity(Tracks tracks, Headroom headroom) {
        this.tracks = tracks;
        this.headroom = headroom;
    }

    /** Call it after each step. */
    void review() {
        if (headroom.allowsMore(tracks.owned(), tracks.ghosts()) && tracks.owned() < Tracking.MOST_TRACKS) {
            ownedWhenFull = NOT_FULL;
        } else if (ownedWhenFull == NOT_FULL) {
            ownedWhenFull = tracks.owned();
        }
    }

    boolean isFull() {
        return ownedWhenFull != NOT_FULL;
    }

    /** Distress is always taken. {@code DistressShares} bounds the tracks that it starts. */
    boolean takes(Observations rows, int row) {
        if (!isFull()
                || DistressLane.isDistress(rows, row)
                || Condition.cancels(rows.condition[row])
                || rows.sensor[row].startsWith(Correction.SENSOR_PREFIX)) {
            return true;
        }
        boolean hasSlack = tracks.owned() < ownedWhenFull + Math.max(LEAST_SLACK, SLACK * ownedWhenFull);
        long identity = rows.identity[row];
        boolean isFix = identity != Identity.NONE;
        if (hasSlack && isFix && tracks.holders.first(identity) != null) {
            return true;
        }
        IntArrayList near = tracksNear(rows, row);
        for (int i = 0; i < near.size(); i++) {
            Track track = tracks.at(near.getInt(i));
            if (track != null && ((isFix && track.hasIdentity()) ? track.identity == identity : hasSlack)) {
                return true;
            }
        }
        return false;
    }

    private IntArrayList tracksNear(Observations rows, int row) {
        double errorM = Float.isNaN(rows.errM[row]) ? 0 : rows.errM[row];
        double variance = Numbers.square(Numbers.clamp(errorM, LEAST_ERROR_M, LARGEST_ERROR_M));
        return tracks.index.near(
                position.set(rows.latE7[row], rows.lonE7[row]),
                rows.time[row],
                error.spread(variance, 0, variance),
                Gate.SEARCH_SIGMAS);
    }
}
