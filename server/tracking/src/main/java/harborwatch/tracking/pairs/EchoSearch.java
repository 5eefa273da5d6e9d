package harborwatch.tracking.pairs;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.estimation.Gaussian;
import harborwatch.tracking.estimation.Motion;
import harborwatch.tracking.evidence.Gaps;
import harborwatch.tracking.evidence.Hull;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.LostEcho;
import harborwatch.tracking.track.Sight;
import harborwatch.tracking.track.Track;
import harborwatch.tracking.track.Transponder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the nameless track that has carried on the echo of a named one, which scans have begun to miss. */
public final class EchoSearch {
    /** The named track's last plots may have come while the other was beginning. */
    private static final long OVERLAP_MS = 15_000;

    private static final long LONGEST_OVERLAP_MS = 30_000;
    private static final long SOON_MS = 14_000;
    private static final double SOON_SCANS = 3.5;
    /** A slow radar takes this long to begin a track. */
    public static final long LONGEST_GAP_MS = 50_000;

    private static final long LONGEST_SEARCH_MS = 90_000;
    private static final double SCANS_MISSED = 1.5;
    private static final int SIGHTINGS_TO_LOSE = 2;
    private static final int SIGHTINGS_TO_FIND = 3;
    private static final int SIGHTINGS_BEFORE = 8;
    private static final int SIGHTINGS_SINCE = 4;
    private static final double MARGIN_M = 60;
    private static final double ABOARD_M = 50;
    private static final double ERRORS = 3;
    private static final double SAME_ECHO_SQUARED = 12;
    private static final double SIGMAS = 5;
    /** With another track this near, plots may as well have gone to that. */
    private static final double CLEAR_M = 120;

    private static final double SEARCH_MPS = 25;
    /** Flights that keep this near each other fly in formation, and scans then see both. */
    private static final double FORMATION_M = 2_000;

    private static final double FORMATION_MPS = 6;

    private final Tracks tracks;
    private final Aliases aliases;
    private final Position place = new Position();
    private final Measurement gap = new Measurement();
    private final Offset offset = new Offset();
    private final Gaussian belief = new Gaussian();

    public EchoSearch(Tracks tracks) {
        this.tracks = tracks;
        aliases = new Aliases(tracks);
    }

    public static boolean isFree(Track track) {
        return !track.hasIdentity() && !track.isSuppressed() && track.label == null && !track.isInDistress();
    }

    /** True if scans have gone on seeing one track, and have missed the other. */
    public static boolean hasSeenOnly(Track echo, Track ship) {
        return wasMissedBy(ship, echo.timeMs);
    }

    private static double hullM(Track ship) {
        return Math.max(ship.echoM(), Hull.isKnownLong(ship) ? Hull.reachM(ship) : 0);
    }

    /** When the ship was last known to be on its track: at its last plot, or as its position froze. */
    private static long lastTrueMs(Track ship) {
        return Math.max(ship.sight.timeMs, ship.transponder.stuckMs);
    }

    private static boolean wasMissedBy(Track ship, long timeMs) {
        return timeMs - ship.sight.timeMs > Math.max(2.0 * Transponder.ECHO_MS, SCANS_MISSED * ship.sight.gapMs);
    }

    /** True if a track has lately gone on by its fixes alone, so that its echo may yet turn up on another. */
    public static boolean isOwed(Track ship) {
        return ship.timeMs - lastTrueMs(ship) < LONGEST_SEARCH_MS
                && (ship.sight.count >= SIGHTINGS_TO_LOSE || ship.transponder.stuckMs != 0)
                && ship.timeMs - ship.sight.timeMs > Math.max(2f * Transponder.ECHO_MS, ship.sight.gapMs);
    }

    /** Echoes of the shore come and go around a ship at its berth. */
    static boolean eitherMoves(Track echo, Track ship) {
        return Math.max(ship.speedMps(), echo.speedMps() - echo.errMps) > Motion.ANCHORED_MPS;
    }

    private static boolean liesClearOf(Track echo, Track ship) {
        return echo.lastErrorM < ABOARD_M && Course.of(ship).distanceTo(echo) > ABOARD_M + ERRORS * echo.lastErrorM;
    }

    /** False once an echo has been lost for too long. */
    public boolean mayFind(long lostMs) {
        return tracks.clock.nowMs() - lostMs < LONGEST_SEARCH_MS;
    }

    public @Nullable Track find(Track ship, @Nullable Track except) {
        if (tracks.clock.nowMs() - ship.sight.timeMs < 2 * Transponder.ECHO_MS
                || !ship.isOnScreen()
                || ship.mooring != null) {
            return null;
        }
        LostEcho lost = ship.transponder.lostEcho;
        Track echo = lost != null && mayFind(lost.course.timeMs()) ? heirOf(lost.course, ship, except) : null;
        if (echo == null
                && ship.sight.count >= SIGHTINGS_TO_LOSE
                && mayFind(ship.sight.timeMs)
                && !hadABoatsEcho(ship)) {
            echo = heirOf(lastSeen(ship), ship, except);
        }
        long stuckMs = ship.transponder.stuckMs;
        Course leg = echo == null && mayFind(stuckMs) ? ship.transponder.route.legAt(stuckMs) : null;
        if (leg != null) {
            echo = heirOf(leg.at(stuckMs), ship, except);
        }
        return echo == null && ship.isFlying() ? wingmanOf(ship) : echo;
    }

    /** True if its plots only kept station on fixes that hold one course, and so show no sign of being false. */
    private static boolean hadABoatsEcho(Track ship) {
        Sight sight = ship.sight;
        Course leg = ship.transponder.route.legAt(sight.timeMs);
        return leg != null
                && Hull.mayBeShip(ship)
                && ship.transponder.route.isStraight()
                && leg.distanceTo(sight.timeMs, sight.latE7, sight.lonE7) > ABOARD_M + ERRORS * sight.errorM;
    }

    /** Its last plot, and how its fixes had it move shortly before. */
    private static Course lastSeen(Track ship) {
        Sight sight = ship.sight;
        Course leg = ship.transponder.route.legAt(sight.timeMs - OVERLAP_MS / 3);
        Course then = leg == null ? Course.of(ship) : leg;
        return new Course(sight.timeMs, sight.latE7, sight.lonE7, then.eastMps(), then.northMps(), sight.errorM);
    }

    private @Nullable Track heirOf(Course last, Track ship, @Nullable Track except) {
        List<Track> near = around(last, hullM(ship));
        Track echo = null;
        double nearest = 1;
        for (Track other : near) {
            double share = other != except
                            && mayBeItsEcho(other, ship)
                            && other.birthMs < last.timeMs() + LONGEST_GAP_MS
                            && (ship.sight.count > 0 || other.birthMs > last.timeMs() - LONGEST_OVERLAP_MS)
                    ? shareOfReach(other, last, ship)
                    : 1;
            if (share < nearest) {
                nearest = share;
                echo = other;
            }
        }
        return echo;
    }

    /** A flight's fixes may have been false before any scan saw it. */
    private @Nullable Track wingmanOf(Track flight) {
        long nowMs = tracks.clock.nowMs();
        for (Track other : tracks.vicinity.of(flight, nowMs, FORMATION_M)) {
            if (mayBeItsEcho(other, flight) && Gaps.partingMps(other, flight) < FORMATION_MPS + 2 * other.errMps) {
                return other;
            }
        }
        return null;
    }

    /** The live track of another identity that a flight flies as one with. */
    public @Nullable Track aliasOf(Track flight) {
        for (Track other : around(Course.of(flight), 0)) {
            if (other.isLive() && !Encounters.wereApart(flight, other) && aliases.isAlias(flight, other, 1)) {
                return other;
            }
        }
        return null;
    }

    private List<Track> around(Course last, double hullM) {
        long nowMs = tracks.clock.nowMs();
        Course due = last.at(nowMs);
        double radiusM = CLEAR_M + hullM + Math.max(SEARCH_MPS, last.speedMps()) * (nowMs - last.timeMs()) * 1e-3;
        return tracks.vicinity.at(due.latE7(), due.lonE7(), nowMs, radiusM);
    }

    /** A track that has long been shown beside the ship's has an echo of its own. */
    private static boolean mayBeItsEcho(Track track, Track ship) {
        return isFree(track)
                && track.isOnScreen()
                && track.hits >= SIGHTINGS_TO_FIND
                && hasSeenOnly(track, ship)
                && (eitherMoves(track, ship) || liesClearOf(track, ship))
                && track.birthMs > lastTrueMs(ship) - LONGEST_OVERLAP_MS
                && !track.differsInNatureFrom(ship)
                && !Encounters.wereApart(ship, track);
    }

    /** How near a track's past comes to the echo's. The ship's last plots may be false, so its trail before them counts too. */
    private double shareOfReach(Track track, Course last, Track ship) {
        double share = wayFrom(last, track).length() / reachM(track, ship, last.timeMs());
        long firstMs = Math.min(track.birthMs, ship.sight.timeMs);
        for (long thenMs = firstMs; thenMs >= firstMs - OVERLAP_MS; thenMs -= OVERLAP_MS / 3) {
            if (tracks.trails.locate(ship, thenMs, 0, belief)) {
                place.set(ship.latE7, ship.lonE7).move(belief.x, belief.y);
                share = Math.min(share, wayFrom(place, thenMs, track).length() / reachM(track, ship, thenMs));
            }
        }
        return share;
    }

    private static double reachM(Track echo, Track ship, long thenMs) {
        double unseenS = Math.max(0, echo.birthMs - thenMs) * 1e-3;
        return MARGIN_M
                + ERRORS * Math.hypot(widestErrorM(ship, ship.sight.errorM), widestErrorM(echo, echo.lastErrorM))
                + hullM(ship)
                + (2 * echo.errMps + Tuning.OFF_COURSE_SHARE * echo.speedMps()) * unseenS;
    }

    /** A far radar's plots stray many times further across its beam than their mean error says. */
    private static double widestErrorM(Track track, double meanM) {
        return Math.max(meanM, Math.sqrt(track.sight.widestM2));
    }

    /** True if a track began on a ship's very last plot, in clear water, and has kept a course that the fixes have left. */
    public boolean hasKeptCourse(Track echo, Track ship) {
        Sight sight = ship.sight;
        Course last = lastSeen(ship);
        return mayFind(sight.timeMs)
                && echo.sight.count >= SIGHTINGS_SINCE
                && sight.count >= SIGHTINGS_BEFORE
                && ship.leap == null
                && echo.timeMs - sight.timeMs > 3 * Transponder.ECHO_MS
                && echo.birthMs > sight.timeMs - OVERLAP_MS
                && echo.birthMs - sight.timeMs < Math.max((double) SOON_MS, SOON_SCANS * sight.gapMs)
                && ship.transponder.heardMs > sight.timeMs - OVERLAP_MS
                && ship.transponder.route.wasKeptOnlyBy(echo, sight.timeMs)
                && wayFrom(last, echo).distanceSquared() < SAME_ECHO_SQUARED
                && gap.length() < SIGMAS * sight.errorM + echo.speedMps() * Math.max(sight.gapMs, 2_500) * 1e-3
                && wasInClearWater(last, ship, echo);
    }

    private boolean wasInClearWater(Course last, Track ship, Track echo) {
        for (Track other : around(last, 0)) {
            if (other != ship
                    && other != echo
                    && other.wasEverLive
                    && other.timeMs >= last.timeMs()
                    && wayFrom(last, other).length() < CLEAR_M) {
                return false;
            }
        }
        return true;
    }

    private Measurement wayFrom(Course from, Track track) {
        return wayFrom(place.set(from.latE7(), from.lonE7()), from.timeMs(), track);
    }

    /** To where a track was at a time. */
    private Measurement wayFrom(Position from, long thenMs, Track track) {
        tracks.locate(track, thenMs, belief);
        offset.between(from.latE7, from.lonE7, track.latE7, track.lonE7);
        double variance = square(track.lastErrorM);
        return gap.at(offset.east + belief.x, offset.north + belief.y)
                .spread(belief.xx + variance, belief.xy, belief.yy + variance);
    }

    /** Call it for a track that has lost its name to another. Until scans see that one, there is only one echo. */
    public static void noteDisowned(Track echo, Track ship) {
        if (!ship.isSeenAt(echo.timeMs)) {
            link(ship, echo);
        }
    }

    /** A part that is first shown while both lie still has been found to be a neighbour. */
    public static boolean isLiveApart(Track echo, Track ship, LostEcho lost) {
        return echo.isPublishedLive() && (lost.wasLive || ship.sight.count > 0 || eitherMoves(echo, ship));
    }

    public static LostEcho link(Track ship, Track echo) {
        Transponder own = ship.transponder;
        LostEcho lost = own.lostEcho == null ? new LostEcho(Course.of(echo)) : own.lostEcho;
        own.lostEcho = lost;
        lost.hasKeptCourse &= lost.trackId == echo.id;
        lost.trackId = echo.id;
        lost.course = Course.of(echo);
        lost.wasLive = isLiveApart(echo, ship, lost);
        if (hasSeenOnly(echo, ship)) {
            lost.missedMs = echo.timeMs;
        }
        return lost;
    }
}
