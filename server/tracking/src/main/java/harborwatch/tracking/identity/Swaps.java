package harborwatch.tracking.identity;

import harborwatch.tracking.estimation.Gaussian;
import harborwatch.tracking.evidence.Identities;
import harborwatch.tracking.evidence.Score;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.pairs.EchoSearch;
import harborwatch.tracking.rows.Changes;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Track;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds, between two fixes, that plots have carried a named track off its transponder's object. */
public final class Swaps {
    private static final double BERTH_M = 25;
    private static final long EARLIER_MS = 28_000;

    private final Tracks tracks;
    private final Changes changes;
    private final Gaussian earlier = new Gaussian();
    private final Position berth = new Position();

    public Swaps(Tracks tracks, Changes changes) {
        this.tracks = tracks;
        this.changes = changes;
    }

    /** Takes the identity from a track that is no longer on its object, and then returns true. */
    public boolean undo(Track track) {
        Track namesake = tracks.holders.namesake(track);
        if (namesake != null && Identities.hasLostTo(track, namesake) && !Rivalry.keepsItsName(track, namesake)) {
            Track heir = Identities.haveSwapped(track, namesake) ? namesake : null;
            if (track.isInDistress() && (heir == null || heir.isGhost())) {
                return false;
            }
            changes.disown(track, heir);
            EchoSearch.noteDisowned(track, namesake);
            return true;
        }
        Track leftBehind = track.wasEverLive ? leftAtItsBerth(track) : null;
        if (leftBehind != null) {
            changes.disown(track, leftBehind);
        }
        return leftBehind != null;
    }

    /** No ship takes another's berth while that is still leaving it, so one that lies there never left. */
    private @Nullable Track leftAtItsBerth(Track track) {
        Course fix = track.transponder.fix;
        if (fix == null || !Identities.seemsToLeaveItsBerth(track, fix)) {
            return null;
        }
        List<Track> near = tracks.vicinity.at(fix.latE7(), fix.lonE7(), track.timeMs, BERTH_M);
        Track nearest = null;
        double nearestM = BERTH_M;
        for (Track other : near) {
            if (mayInherit(other, fix) && fix.distanceTo(fix.timeMs(), other.latE7, other.lonE7) < nearestM) {
                nearestM = fix.distanceTo(fix.timeMs(), other.latE7, other.lonE7);
                nearest = other;
            }
        }
        return nearest;
    }

    private boolean mayInherit(Track track, Course fix) {
        return !track.hasIdentity()
                && !track.isGhost()
                && (track.isLive() || track.score > Score.TO_HIDE)
                && !track.isCandidate()
                && tracks.filters.stillness(track) > 0.5
                && !layAlongside(track, fix);
    }

    /** A neighbour that was there all along is not the ship. */
    private boolean layAlongside(Track track, Course fix) {
        if (track.spanMs() < EARLIER_MS) {
            return false;
        }
        tracks.locate(track, track.timeMs - EARLIER_MS, earlier);
        berth.set(track.latE7, track.lonE7).move(earlier.x, earlier.y);
        return fix.distanceTo(fix.timeMs(), berth.latE7, berth.lonE7) < BERTH_M;
    }
}
