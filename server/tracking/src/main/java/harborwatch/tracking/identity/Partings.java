package harborwatch.tracking.identity;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.model.Correction.Target;
import harborwatch.model.Kind;
import harborwatch.tracking.estimation.Motion;
import harborwatch.tracking.evidence.Gaps;
import harborwatch.tracking.evidence.Hull;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.pairs.EchoSearch;
import harborwatch.tracking.pairs.Partners;
import harborwatch.tracking.rows.Changes;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.LostEcho;
import harborwatch.tracking.track.Track;
import harborwatch.tracking.track.Transponder;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one invariant: <b>one echo bears out one live track.</b> False fixes draw a named track off its object, whose echo then
 * begins a nameless one. A boat with no echo of its own, that had lain alongside, gives the same reports. So the named track is
 * contested until scans see it again. If the echo keeps a course that the fixes have left, the named track goes on as that one,
 * and its transponder has parted from it.
 */
public final class Partings {
    /** A plot or two may be false. */
    private static final long SEEN_AGAIN_MS = 12_000;

    private static final long BELIED_MS = 300_000;
    private static final float ALOFT_M = 500;
    private static final long STALE_MS = 14_000;
    private static final double PARTING_MPS = 0.8;
    private static final double APART_SQUARED = 25;

    private final Tracks tracks;
    private final Changes changes;
    private final EchoSearch search;
    private final Measurement gap = new Measurement();

    public Partings(Tracks tracks, Changes changes) {
        this.tracks = tracks;
        this.changes = changes;
        search = new EchoSearch(tracks);
    }

    /** Call it at each review of one of our tracks, before its credit is set. */
    public void review(Track track) {
        Track whole = track.part == null ? null : tracks.wholeOf(track);
        if (whole != null && whole.hasIdentity()) {
            notePart(track, whole);
        }
        if (track.hasIdentity()) {
            Track alias = track.isUnconfirmed && !track.isLive() && track.isFlying() ? search.aliasOf(track) : null;
            if (alias != null) {
                Partners.notePart(track, alias);
            }
            reviewNamed(track);
        }
    }

    /** A hidden part may have had all of its ship's plots, or its second transponder's fixes. It is shown once the two part. */
    private void notePart(Track part, Track whole) {
        if (part.hasIdentity()) {
            Partners.notePart(part, whole);
        } else if (!whole.transponder.route.isStraight()
                && part.isSeenAt(whole.timeMs)
                && EchoSearch.hasSeenOnly(part, whole)) {
            EchoSearch.link(whole, part);
        }
    }

    private void reviewNamed(Track ship) {
        Transponder own = ship.transponder;
        if (own.isParted || ship.isInDistress()) {
            own.lostEcho = null;
            return;
        }
        Track echo = own.lostEcho == null ? null : follow(own.lostEcho, ship);
        if (echo == null || (echo.isUnconfirmed && echo.wasEverLive)) {
            Track found = search.find(ship, echo);
            echo = found != null && (echo == null || found.isPublishedLive()) ? found : echo;
        }
        LostEcho lost = echo == null ? own.lostEcho : EchoSearch.link(ship, echo);
        if (lost == null) {
            return;
        }
        if (ship.sight.timeMs > lost.missedMs + SEEN_AGAIN_MS
                || (lost.trackId == 0 && !search.mayFind(lost.course.timeMs()) && !isStillBelied(lost, tracks))) {
            own.lostEcho = null;
        } else if (echo != null) {
            lost.hasKeptCourse = lost.hasKeptCourse || search.hasKeptCourse(echo, ship);
            if (lost.hasKeptCourse && mayJoin(echo, ship)) {
                join(echo, ship);
            }
        }
    }

    /** Has a track that no scan sees watch for the echo of the one that its fixes have left. */
    static void inherit(Track successor, Track forerunner) {
        Transponder own = successor.transponder;
        Transponder first = forerunner.transponder;
        if (successor.sight.count > 0 || (own.lostEcho != null && own.lostEcho.trackId != 0)) {
            return;
        }
        if (first.isParted && !first.isShared) {
            own.lostEcho = new LostEcho(Course.of(forerunner));
            own.lostEcho.wasLive = true;
            own.lostEcho.missedMs = forerunner.sight.timeMs;
        } else if (first.lostEcho != null) {
            own.lostEcho = first.lostEcho;
        } else if (own.lostEcho == null
                && first.fix != null
                && forerunner.wasEverLive
                && first.isOverdueAt(own.heardMs)
                && own.heardMs - first.heardMs < EchoSearch.LONGEST_GAP_MS) {
            own.lostEcho = new LostEcho(first.fix);
        }
    }

    /** True if a track's place is belied, as by another that is live on its echo. One that is out of view has gone to another shard. */
    static boolean contests(Track ship, Tracks tracks) {
        LostEcho lost = ship.transponder.lostEcho;
        if (hangsInTheAir(ship)) {
            return true;
        }
        if (lost == null || lost.trackId == 0) {
            return lost != null && isStillBelied(lost, tracks);
        }
        Track echo = tracks.withId(lost.trackId);
        return echo == null ? lost.wasLive : EchoSearch.isLiveApart(echo, ship, lost);
    }

    /** False fixes do not come true when their craft's echo is lost, as in a shadow.  But echoes of the shore come and go. */
    private static boolean isStillBelied(LostEcho lost, Tracks tracks) {
        return lost.wasLive
                && lost.course.speedMps() > Motion.ANCHORED_MPS
                && tracks.clock.nowMs() - lost.course.timeMs() < BELIED_MS;
    }

    /** True for an aircraft aloft whose position has frozen, and that no scan holds. One that hovers still wavers. */
    static boolean hangsInTheAir(Track track) {
        Transponder own = track.transponder;
        return track.kind == Kind.AIRCRAFT
                && track.altM() > ALOFT_M
                && (own.stuckMs != 0 || (own.lastPrint == own.printBefore && own.intervalS > 0 && !track.isFlying()))
                && !track.isSeenAt(own.spokeMs);
    }

    /** True while a named track must be reviewed every second. */
    public static boolean watches(Track track) {
        return track.hasIdentity() && (track.transponder.lostEcho != null || EchoSearch.isOwed(track));
    }

    private @Nullable Track follow(LostEcho lost, Track ship) {
        Track echo = tracks.withId(tracks.heirs
                .follow(new Target(lost.trackId, Track.NONE), Track.NONE)
                .id());
        if (echo == null
                || ((EchoSearch.isFree(echo) || (echo != ship && echo.identity == ship.identity))
                        && (echo.isOnScreen() || echo.part != null))) {
            return echo;
        }
        lost.wasLive &= echo != ship;
        lost.trackId = 0;
        return null;
    }

    private boolean mayJoin(Track echo, Track ship) {
        return !echo.isGhost()
                && EchoSearch.isFree(echo)
                && (echo.wasEverLive || echo.part != null)
                && echo.timeMs > ship.timeMs - STALE_MS
                && isOffItsHull(echo, ship);
    }

    private void join(Track echo, Track ship) {
        ship.setEcho(0, 0);
        changes.mergeInto(echo, ship, true);
        ship.leanOnScans();
        ship.transponder.lostEcho = null;
        ship.transponder.isParted = ship.transponder.wasLedAway = true;
        ship.trackerStateIsDue();
    }

    /** A long ship's plots lie far from its antenna too. */
    private boolean isOffItsHull(Track echo, Track ship) {
        Offset offset = Gaps.wayAt(echo.timeMs, ship, echo);
        double variance = square(echo.errM) + square(ship.errM);
        gap.at(offset.east, offset.north).spread(variance, 0, variance);

        boolean mayBeOnIt = Hull.mayBeShip(ship)
                && (Gaps.partingMps(echo, ship) > PARTING_MPS + echo.errMps
                        ? Hull.covers(ship, gap, 1, true)
                        : gap.length() < Hull.reachM(ship));
        return gap.distanceSquared() > APART_SQUARED && !mayBeOnIt;
    }
}
