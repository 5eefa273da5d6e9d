package harborwatch.tracking.identity;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.model.Kind;
import harborwatch.tracking.existence.Hull;
import harborwatch.tracking.filtering.Gaussian;
import harborwatch.tracking.filtering.Motion;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.state.Changes;
import harborwatch.tracking.state.Track;
import harborwatch.tracking.state.Tracks;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Finds a named track that false fixes have drawn off its object. Scans saw it steadily, and have missed it ever since a
 * nameless track began on its last plot, and kept a course that the fixes have left. The named track then goes on as that one, and its transponder has parted from it.
 */
public final class Partings {
    /** The named track's last plots may have come while the other was beginning. */
    private static final long OVERLAP_MS = 15_000;

    private static final long LONGEST_GAP_MS = 14_000;
    private static final long LONGEST_SEARCH_MS = 60_000;
    private static final int SIGHTINGS_BEFORE = 8;
    private static final int SIGHTINGS_SINCE = 4;
    private static final double SAME_ECHO_SQUARED = 12;
    private static final double SIGMAS = 5;
    private static final double PARTING_MPS = 0.8;
    private static final double APART_SQUARED = 25;
    /** With another track this near, plots may as well have gone to that. */
    private static final double CLEAR_M = 120;

    private static final double SEARCH_MPS = 25;

    private final Tracks tracks;
    private final Changes changes;
    private final Position lastPlot = new Position();
    private final Position place = new Position();
    private final Measurement gap = new Measurement();
    private final Offset offset = new Offset();
    private final Gaussian belief = new Gaussian();

    public Partings(Tracks tracks, Changes changes) {
        this.tracks = tracks;
        this.changes = changes;
    }

    /** Call it at each review of one of our tracks. */
    public void review(Track ship) {
        Transponder own = ship.transponder;
        long unseenMs = tracks.clock.nowMs() - ship.sight.timeMs;
        if (!ship.hasIdentity() || unseenMs < 2 * Identities.ECHO_MS || own.isParted || ship.isInDistress()) {
            own.echoId = 0;
            return;
        }
        Track echo = own.echoId == 0 ? null : tracks.withId(own.echoId);
        if (echo == null && unseenMs < LONGEST_SEARCH_MS && mayHaveBeenDrawnOff(ship)) {
            echo = findEcho(ship, unseenMs);
        }
        own.echoId = echo != null && isFree(echo) ? echo.id : 0;
        if (echo != null && own.echoId != 0 && echo.timeMs > ship.timeMs - LONGEST_GAP_MS && isOffItsHull(echo, ship)) {
            ship.setEcho(0, 0);
            changes.mergeInto(echo, ship, true);
            ship.leanOnScans();
            own.isParted = own.wasLedAway = true;
            ship.memoIsDue();
        }
    }

    private static boolean mayHaveBeenDrawnOff(Track ship) {
        return ship.sight.count >= SIGHTINGS_BEFORE
                && ship.transponder.heardMs > ship.sight.timeMs - OVERLAP_MS
                && ship.isOnScreen()
                && ship.leap == null
                && ship.mooring == null;
    }

    private @Nullable Track findEcho(Track ship, long unseenMs) {
        lastPlot.set(ship.sight.latE7, ship.sight.lonE7);
        double radiusM =
                CLEAR_M + (ship.kind == Kind.AIRCRAFT ? Motion.FASTEST_AIRCRAFT_MPS : SEARCH_MPS) * unseenMs * 1e-3;
        gap.spread(square(radiusM), 0, square(radiusM));
        IntArrayList slots = tracks.index.near(lastPlot, tracks.clock.nowMs(), gap, 1);
        Track echo = null;
        for (int i = 0; i < slots.size(); i++) {
            Track other = tracks.at(slots.getInt(i));
            if (other == null || other == ship || other.timeMs < ship.sight.timeMs) {
                continue;
            }
            if (echo == null && carriesOnItsEcho(other, ship)) {
                echo = other;
            } else if (other.wasEverLive && wayFromLastPlot(other, ship).length() < CLEAR_M) {
                return null;
            }
        }
        return echo;
    }

    private static boolean isFree(Track track) {
        return !track.hasIdentity()
                && !track.isGhost()
                && !track.isSuppressed()
                && track.label == null
                && !track.isInDistress();
    }

    private boolean carriesOnItsEcho(Track track, Track ship) {
        return isFree(track)
                && (track.wasEverLive || track.part != null)
                && track.sight.count >= SIGHTINGS_SINCE
                && track.timeMs - ship.sight.timeMs > 3 * Identities.ECHO_MS
                && track.birthMs > ship.sight.timeMs - OVERLAP_MS
                && track.birthMs < ship.sight.timeMs + LONGEST_GAP_MS
                && ship.transponder.route.wasKeptOnlyBy(track, ship.sight.timeMs)
                && wayFromLastPlot(track, ship).distanceSquared() < SAME_ECHO_SQUARED
                && gap.length()
                        < SIGMAS * ship.sight.errorM + track.speedMps() * Math.max(ship.sight.gapMs, 2_500) * 1e-3;
    }

    /** To where a track was at the time of the ship's last plot. */
    private Measurement wayFromLastPlot(Track track, Track ship) {
        tracks.locate(track, ship.sight.timeMs, belief);
        offset.between(lastPlot.latE7, lastPlot.lonE7, track.latE7, track.lonE7);
        double variance = square(track.lastErrorM);
        return gap.at(offset.east + belief.x, offset.north + belief.y)
                .spread(belief.xx + variance, belief.xy, belief.yy + variance);
    }

    /** A long ship's plots lie far from its antenna too. */
    private boolean isOffItsHull(Track echo, Track ship) {
        ship.positionAt(echo.timeMs, place);
        offset.between(place.latE7, place.lonE7, echo.latE7, echo.lonE7);
        double variance = square(echo.errM) + square(ship.errM);
        gap.at(offset.east, offset.north).spread(variance, 0, variance);
        double partingMps = Math.hypot(echo.eastMps - ship.eastMps, echo.northMps - ship.northMps);
        boolean mayBeOnIt = Hull.mayBeShip(ship)
                && (partingMps > PARTING_MPS + echo.errMps
                        ? Hull.covers(ship, gap, 1, true)
                        : gap.length() < Hull.reachM(ship));
        return gap.distanceSquared() > APART_SQUARED && !mayBeOnIt;
    }
}
