package harborwatch.tracking.identity;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.estimation.Gaussian;
import harborwatch.tracking.evidence.Identities;
import harborwatch.tracking.evidence.Score;
import harborwatch.tracking.filtering.Filters;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.rows.Changes;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Track;

/**
 * Keeps one invariant: <b>radar does not make a ship at rest worse than its transponder alone has it.</b> When its echo
 * fades, the track goes back to its last fix, and does not coast on with whatever speed the last plots gave it.
 */
public final class Anchors {
    private static final int MISSES_TO_FADE = 2;
    private static final int MISSES_TO_HAVE_GONE = 6;
    private static final double CLEAR_M = 160;
    private static final double LEAVING_MPS = 20;
    private static final double LONGEST_LEAVING_S = 30;
    private static final double SURELY_STILL = 0.98;
    private static final double SWING_MPS = 0.05;

    private final Tracks tracks;
    private final Changes changes;
    private final Gaussian belief = new Gaussian();
    private final Measurement error = new Measurement();

    public Anchors(Tracks tracks, Changes changes) {
        this.tracks = tracks;
        this.changes = changes;
    }

    /** Call it before each review of one of our tracks. */
    public void review(Track track) {
        if ((track.mooring != null && track.mooring.hasLeftItsBerth) || isGivenUp(track)) {
            noteMissed(track);
        }
        Course fix = track.missesInARow < MISSES_TO_FADE ? null : track.transponder.fix;
        if (fix == null || !track.isLive() || fix.speedMps() > Tuning.AT_REST_MPS) {
            return;
        }
        // A neighbour that has since sailed on may have been the ship itself.
        track.transponder.isHemmedIn =
                (track.transponder.isHemmedIn && track.missesInARow > MISSES_TO_FADE) || hasNeighbour(track);
        if (track.missesInARow >= MISSES_TO_HAVE_GONE && !track.transponder.isHemmedIn) {
            noteMissed(track);
        }
        if (!Identities.restsOnTime(track, tracks.clock.nowMs())) {
            return;
        }
        track.score = (float) Math.max(track.score, Score.TO_SHOW);
        if (track.timeMs > fix.timeMs() && (track.latE7 != fix.latE7() || track.lonE7 != fix.lonE7())) {
            track.latE7 = fix.latE7();
            track.lonE7 = fix.lonE7();
            belief.start(error.spread(square(fix.errM()), 0, square(fix.errM())), 0, 0, square(SWING_MPS));
            tracks.filters.start(track, belief, Filters.USUAL_AGILITY, SURELY_STILL);
            tracks.tallies.clear(track);
            tracks.index.follow(track);
            changes.touch(track);
        }
    }

    /** A named ship's track waits long after scans have lost her, and gets no row meanwhile. */
    private static boolean isGivenUp(Track ship) {
        return ship.hasIdentity() && !ship.isOnScreen() && !ship.isSuppressed() && Score.isHopeless(ship);
    }

    /** It goes in a row at once, with her score. Else a new tracker would take her last fix at its word, and give her hope again. */
    private void noteMissed(Track ship) {
        if (!ship.transponder.wasMissed) {
            ship.transponder.wasMissed = true;
            ship.trackerStateIsDue();
            changes.touch(ship);
        }
    }

    /** True if another track is near, or has begun there since the ship's last plot, as the ship's own would if it had left. */
    private boolean hasNeighbour(Track ship) {
        long nowMs = tracks.clock.nowMs();
        double radiusM = CLEAR_M + LEAVING_MPS * Math.min((nowMs - ship.timeMs) * 1e-3, LONGEST_LEAVING_S);
        for (Track other : tracks.vicinity.at(ship.latE7, ship.lonE7, nowMs, radiusM)) {
            if (other != ship && other.wasEverLive && other.isOnScreen()) {
                long thenMs = other.birthMs > ship.timeMs ? other.birthMs : other.timeMs;
                if (Course.of(other).distanceTo(thenMs, ship.latE7, ship.lonE7) < CLEAR_M) {
                    return true;
                }
            }
        }
        return false;
    }
}
