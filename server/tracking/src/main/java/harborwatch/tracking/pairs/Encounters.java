package harborwatch.tracking.pairs;

import harborwatch.model.Kind;
import harborwatch.tracking.Tuning;
import harborwatch.tracking.estimation.Height;
import harborwatch.tracking.estimation.Motion;
import harborwatch.tracking.evidence.Gaps;
import harborwatch.tracking.evidence.Hull;
import harborwatch.tracking.evidence.Identities;
import harborwatch.tracking.sensor.Sensor;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Acquaintance;
import harborwatch.tracking.track.Acquaintance.Proof;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Track;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one invariant: <b>two craft that have been seen apart stay two when they meet.</b> Side by side, one that only sends
 * fixes and one that only gives plots make the very reports of a single craft. Only their past tells, and that is gone from
 * trails and scans within a minute. So a named track that scans do not see looks about it, and remembers its neighbours.
 */
public final class Encounters {
    private static final double REACH_M = 500;
    private static final int MOST_REMEMBERED = 4;
    private static final long SHIP_LOOKS_MS = 12_000;
    private static final long FLIGHT_LOOKS_MS = 4_000;
    private static final long FADING_LOOKS_MS = 1_500;

    private static final int MISSES_TO_FADE = 2;
    private static final long NO_ECHO_MS = 60_000;

    /** So few plots may have been false, or a neighbour's. */
    private static final int STRAY_PLOTS = 2;

    /** Half of what a trail holds. */
    private static final long LEG_MS = 14_000;

    /** For so long after a radar's bias has been corrected, its echoes seem to have sailed up to their ships. */
    private static final long REALIGNED_MS = 45_000;

    private static final double CLOSED_M = 12;
    private static final double APART_M = 2 * Pair.TOUCHING_M;
    private static final double ERRORS = 2;
    private static final double RESOLVED_ERRORS = 3;

    // Of a sensor's last 32 scans, those that must have seen both: of any two, and of two that may be a hull's ends.
    private static final int SCANS_TOGETHER = 5;
    private static final int SCANS_TOGETHER_IN_LINE = 14;

    private record Neighbour(Acquaintance known, double distanceM) {}

    private final Tracks tracks;
    private final Pair pair;

    public Encounters(Tracks tracks) {
        this.tracks = tracks;
        pair = new Pair(tracks);
    }

    public static boolean wereApart(Track track, Track other) {
        return knows(track, other)
                || knows(other, track)
                || Identities.passesBy(track, other)
                || Identities.passesBy(other, track);
    }

    private static boolean knows(Track named, Track other) {
        Acquaintance known = Acquaintance.of(named, other);
        return known != null
                && (known.proof() == Proof.TWO || (known.proof() == Proof.HAD_AN_ECHO && !hasSettledOn(named, other)));
    }

    /** A neighbour's track may have passed to the named one's own echo. One that only crosses her way has not. */
    private static boolean hasSettledOn(Track named, Track other) {
        return Course.of(named).distanceTo(other) < Pair.TOUCHING_M && Gaps.partingMps(named, other) < other.errMps;
    }

    /** True if a plot that fits both is the other's, since that had the only echo while they were apart. */
    public static boolean leavesPlotsTo(Track named, Track other) {
        return !other.hasIdentity() && knows(named, other);
    }

    /** True for a track whose echo may be a named one's, if the two touch: its own boat may have been hoisted aboard. */
    public static boolean hasComeTo(Track track, Track ship) {
        return leavesPlotsTo(ship, track) && ship.isPublishedLive() && !Height.differ(track.level(), ship.level());
    }

    /** A drone that had long hovered on one spot would have been heard before. So such an echo is rather the boat that it rises from. */
    public static boolean mayHaveLaunched(Track boat, Kind heard, Tracks tracks) {
        return heard == Kind.DRONE
                && boat.isLive()
                && !boat.hasIdentity()
                && !flies(boat)
                && !boat.isAboveTheSea()
                && boat.spanMs() > REALIGNED_MS
                && tracks.filters.stillness(boat) > Tuning.SURELY_STILL;
    }

    /** Call it for a track that a drone's fix has just started, with the tracks around it. */
    public static void noteLaunch(Track drone, List<Track> around, Tracks tracks) {
        drone.acquaintances = around.stream()
                .filter(boat -> mayHaveLaunched(boat, drone.kind, tracks))
                .limit(MOST_REMEMBERED)
                .map(boat -> proven(boat, Proof.TWO))
                .toList();
    }

    public boolean isDue(Track track) {
        if (!track.hasIdentity() || tracks.clock.awakeMs() < track.doubts.looksAboutAwakeMs) {
            return false;
        }
        return !track.acquaintances.isEmpty()
                || (track.isOnScreen()
                        && !track.isFlying()
                        && (flies(track)
                                || ((hasFaded(track) || hasNoEcho(track)) && tracks.radarCover.exists(track))));
    }

    /** Renews what one of our tracks remembers. Returns true if it has a new proof, which its row must have at once. */
    public boolean review(Track named) {
        // A first look may come too early to tell, and the next must come before rough fixes allow a merge.
        boolean isFading = hasFaded(named)
                && !Identities.hasSharpFixes(named)
                && tracks.clock.nowMs() - named.sight.timeMs < SHIP_LOOKS_MS;
        long restMs = flies(named) ? FLIGHT_LOOKS_MS : isFading ? FADING_LOOKS_MS : SHIP_LOOKS_MS;
        named.doubts.looksAboutAwakeMs = tracks.clock.awakeMs() + restMs;
        var neighbours = new ArrayList<Neighbour>();
        for (Track other : tracks.vicinity.of(named, tracks.clock.nowMs(), REACH_M)) {
            if (other != named && Acquaintance.of(named, other) == null) {
                add(meet(named, other), named, other, neighbours);
            }
        }
        for (Acquaintance known : named.acquaintances) {
            Track other = tracks.withId(known.id());
            if (other != null && other.identity == known.identity()) {
                add(renew(known, named, other), named, other, neighbours);
                if (hasComeTo(other, named) && Course.of(named).distanceTo(other) < Hull.HALF_LONGEST_M) {
                    tracks.timers.alert(other);
                }
            }
        }
        List<Acquaintance> before = named.acquaintances;
        named.acquaintances = neighbours.isEmpty() ? List.of() : nearest(neighbours);

        return !neighbours.isEmpty()
                && named.acquaintances.stream()
                        .anyMatch(known -> known.proof() == Proof.TWO && !before.contains(known));
    }

    private static void add(@Nullable Acquaintance known, Track named, Track other, List<Neighbour> neighbours) {
        if (known != null) {
            double distanceM = Course.of(named).distanceTo(other);
            if (distanceM < REACH_M) {
                neighbours.add(new Neighbour(known, distanceM));
            }
        }
    }

    /** In a fixed order, since each change costs a row its notes. */
    private static List<Acquaintance> nearest(List<Neighbour> neighbours) {
        return neighbours.stream()
                .sorted(Comparator.comparingDouble(Neighbour::distanceM))
                .limit(MOST_REMEMBERED)
                .map(Neighbour::known)
                .sorted(Comparator.comparingLong(Acquaintance::id))
                .toList();
    }

    private @Nullable Acquaintance meet(Track named, Track other) {
        if (!other.isLive() || (other.hasIdentity() && !mayPassForOne(named, other))) {
            return null;
        }
        if (!other.hasIdentity() && !hasNoEcho(named)) {
            return hasFaded(named) && hadAnEchoEach(named, other) ? proven(other, Proof.HAD_AN_ECHO) : null;
        }
        if (!isSure(named) || !isSure(other) || mayHaveItsEcho(other, named)) {
            return null;
        }
        if (followsInTheWake(named, other)) {
            return proven(other, Proof.LEADS);
        }
        if (haveClosed(named, other)) {
            return proven(other, Proof.TWO);
        }
        // Since its last fix, a ship may have gone anywhere.
        long fixMs = Math.max(named.transponder.heardMs, other.birthMs);
        boolean wereApart = fixMs - named.transponder.heardMs < LEG_MS
                && areClear(named, other, fixMs)
                && areClear(named, other, lastKnownMs(named, other));
        return wereApart ? new Acquaintance(other.id, other.identity, Proof.NONE, (int) pair.gap.length()) : null;
    }

    private @Nullable Acquaintance renew(Acquaintance known, Track named, Track other) {
        // Once scans see the named one too, they tell the two apart.
        if (!other.hasIdentity() && named.missesInARow == 0 && tracks.detections.isSeldomMissed(named)) {
            return null;
        }
        if (known.proof() == Proof.HAD_AN_ECHO) {
            return !knows(named, other)
                    ? null
                    : hasNoEcho(named) && named.sight.count > STRAY_PLOTS ? proven(other, Proof.TWO) : known;
        }
        if (known.proof() != Proof.NONE) {
            return known;
        }
        if (!isSure(named) || !isSure(other)) {
            return null;
        }
        if (haveClosed(named, other)) {
            return proven(other, Proof.TWO);
        }

        double closedM = known.firstM() - gapM(named, other, lastKnownMs(named, other));
        return closedM > APART_M + ERRORS * other.errM ? proven(other, Proof.TWO) : known;
    }

    private static Acquaintance proven(Track other, Proof proof) {
        return new Acquaintance(other.id, other.identity, proof, 0);
    }

    /** True for a track that began as scans ceased to see the named one, whose fixes may have drifted off. */
    private static boolean mayHaveItsEcho(Track other, Track named) {
        return !other.hasIdentity()
                && named.sight.count > STRAY_PLOTS
                && Math.abs(other.birthMs - named.sight.timeMs) < EchoSearch.LONGEST_GAP_MS;
    }

    private boolean followsInTheWake(Track named, Track other) {
        return !flies(named)
                && named.speedMps() > Motion.ANCHORED_MPS
                && Math.sqrt(pair.of(named, other).partingSquared())
                        < Math.max(Tuning.OFF_COURSE_SHARE * named.speedMps(), ERRORS * other.errMps)
                && pair.gap.east * named.eastMps + pair.gap.north * named.northMps > 0
                && Hull.liesOnKeel(named, pair.gap, false);
    }

    /** Ships of two names are never merged, and flights whose names one craft has sent are left to {@link Partners}. */
    private static boolean mayPassForOne(Track named, Track other) {
        return flies(named) && flies(other) && named.identity != other.identity && !Partners.wereOne(named, other);
    }

    /** By their trails. They must have closed on both legs, since a track that was wrong is put right in one leap. */
    private boolean haveClosed(Track named, Track other) {
        long timeMs = lastKnownMs(named, other);
        if (Math.max(named.birthMs, other.birthMs) > timeMs - 2 * LEG_MS) {
            return false;
        }
        double leastM = CLOSED_M + ERRORS * other.errM;
        double betweenM = gapM(named, other, timeMs - LEG_MS);
        return betweenM - gapM(named, other, timeMs) > leastM
                && areClear(named, other, timeMs - 2 * LEG_MS)
                && pair.gap.length() - betweenM > leastM;
    }

    /** It leaves the pair set. */
    private boolean areClear(Track named, Track other, long timeMs) {
        return gapM(named, other, timeMs) > 2 * (APART_M + ERRORS * other.errM) && !mayBeOnItsHull(named);
    }

    private double gapM(Track named, Track other, long timeMs) {
        return pair.at(named, other, timeMs).gap.length();
    }

    private static long lastKnownMs(Track named, Track other) {
        return named.speedMps() < Tuning.AT_REST_MPS ? other.timeMs : Math.min(named.timeMs, other.timeMs);
    }

    /** True if a track has lately been where its craft was, as far as is known. */
    private boolean isSure(Track track) {
        long nowMs = tracks.clock.nowMs();
        if (track.hasIdentity()) {
            return Identities.isBeingHeard(track, nowMs)
                    && track.transponder.isRoutine()
                    && track.believesVelocities()
                    && (track.transponder.intervalS == 0
                            || track.transponder.movesAsSaid
                            || track.transponder.hasFitted);
        }
        Sensor sensor = tracks.sensors.withKey(track.lastSensorKey);
        return track.isSeenAt(nowMs)
                && track.leap == null
                && (sensor == null || nowMs - sensor.realignedMs() > REALIGNED_MS);
    }

    /** For the moments before a ship is found to have faded. Her last few scans alone would make the two one. */
    public static boolean wereLongSeenTogether(Track ship, Track boat, Tracks tracks) {
        return tracks.clock.nowMs() - Math.min(ship.sight.timeMs, boat.sight.timeMs) < SHIP_LOOKS_MS
                && !Hull.isKnownLong(ship)
                && tracks.detections.timesResolved(ship, boat, Integer.SIZE) >= SCANS_TOGETHER_IN_LINE;
    }

    private boolean hadAnEchoEach(Track named, Track other) {
        if (named.mooring != null || !EchoSearch.hasSeenOnly(other, named)) {
            return false;
        }
        pair.at(named, other, named.sight.timeMs);
        // Rough plots of a hull's middle fall to the tracks on its ends by turns, so that either seems to fade.
        boolean mayBeEnds = mayBeOnItsHull(named);
        return pair.gap.length() > Math.max(APART_M, mayBeEnds ? RESOLVED_ERRORS * Math.sqrt(other.sight.widestM2) : 0)
                && tracks.detections.timesResolved(named, other, Integer.SIZE)
                        >= (mayBeEnds ? SCANS_TOGETHER_IN_LINE : SCANS_TOGETHER);
    }

    /** Call it with the pair set. */
    private boolean mayBeOnItsHull(Track named) {
        return !flies(named) && Hull.covers(named, pair.gap, 1, true);
    }

    /** Each fix ends a row of misses, so those alone do not tell. */
    private static boolean hasFaded(Track named) {
        return named.missesInARow >= MISSES_TO_FADE || EchoSearch.isOwed(named);
    }

    private boolean hasNoEcho(Track named) {
        return named.sight.count <= STRAY_PLOTS || tracks.clock.nowMs() - named.sight.timeMs > NO_ECHO_MS;
    }

    private static boolean flies(Track track) {
        return track.kind == Kind.AIRCRAFT || track.kind == Kind.DRONE;
    }
}
