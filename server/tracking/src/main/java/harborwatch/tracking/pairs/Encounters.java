package harborwatch.tracking.pairs;

import harborwatch.model.Kind;
import harborwatch.tracking.Tuning;
import harborwatch.tracking.evidence.Hull;
import harborwatch.tracking.evidence.Identities;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Acquaintance;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Track;
import it.unimi.dsi.fastutil.ints.IntArrayList;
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

    private static final int MISSES_TO_FADE = 2;
    private static final long NO_ECHO_MS = 60_000;

    /** So few plots may have been false, or a neighbour's. */
    private static final int STRAY_PLOTS = 2;

    /** Half of what a trail holds. */
    private static final long LEG_MS = 14_000;

    private static final double CLOSED_M = 12;
    private static final double APART_M = 2 * Pair.TOUCHING_M;
    private static final double ERRORS = 2;

    // Of a sensor's last 32 scans, those that must have seen both: of any two, and of two that may be a hull's ends.
    private static final int SCANS_TOGETHER = 10;
    private static final int SCANS_TOGETHER_IN_LINE = 24;

    private record Neighbour(Acquaintance known, double distanceM) {}

    private final Tracks tracks;
    private final Room room;
    private final Pair pair;

    public Encounters(Tracks tracks) {
        this.tracks = tracks;
        room = new Room(tracks);
        pair = new Pair(tracks);
    }

    public static boolean wereApart(Track track, Track other) {
        return knows(track, other) || knows(other, track);
    }

    /** Where each had an echo, a track that has come to the ship's very place may have passed to the ship's. */
    private static boolean knows(Track named, Track other) {
        Acquaintance known = Acquaintance.of(named, other);
        return known != null && (known.cameFromElsewhere() || Course.of(named).distanceTo(other) > APART_M);
    }

    /** True if a plot that fits both is the other's, since that had the only echo while they were apart. */
    public static boolean leavesPlotsTo(Track named, Track other) {
        Acquaintance known = Acquaintance.of(named, other);
        return known != null && known.cameFromElsewhere() && !other.hasIdentity();
    }

    public boolean isDue(Track track) {
        if (!track.hasIdentity() || tracks.clock.awakeMs() < track.looksAboutAwakeMs) {
            return false;
        }
        return !track.acquaintances.isEmpty()
                || (track.isLive()
                        && !track.isFlying()
                        && (flies(track)
                                || ((hasFaded(track) || hasNoEcho(track)) && tracks.radarCover.exists(track))));
    }

    /** Renews what one of our tracks remembers. Returns true if that has changed. */
    public boolean review(Track named) {
        named.looksAboutAwakeMs = tracks.clock.awakeMs() + (flies(named) ? FLIGHT_LOOKS_MS : SHIP_LOOKS_MS);
        var neighbours = new ArrayList<Neighbour>();
        IntArrayList around = room.around(named, REACH_M);
        for (int i = 0; i < around.size(); i++) {
            Track other = tracks.at(around.getInt(i));
            if (other != null && other != named && Acquaintance.of(named, other) == null) {
                add(meet(named, other), named, other, neighbours);
            }
        }
        for (Acquaintance known : named.acquaintances) {
            Track other = tracks.withId(known.id());
            if (other != null && other.identity == known.identity()) {
                add(renew(known, named, other), named, other, neighbours);
            }
        }
        List<Acquaintance> before = named.acquaintances;
        named.acquaintances = neighbours.isEmpty() ? List.of() : nearest(neighbours);
        return !named.acquaintances.equals(before);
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
        if (!other.isLive() || other.leap != null || (other.hasIdentity() && !mayPassForOne(named, other))) {
            return null;
        }
        if ((other.hasIdentity() || hasNoEcho(named)) && haveClosed(named, other)) {
            return new Acquaintance(other.id, other.identity, true);
        }
        return !other.hasIdentity() && hasFaded(named) && !hasNoEcho(named) && hadAnEchoEach(named, other)
                ? new Acquaintance(other.id, other.identity, false)
                : null;
    }

    /** Once scans see the named one too, they tell the two apart. */
    private @Nullable Acquaintance renew(Acquaintance known, Track named, Track other) {
        boolean isSeen = named.missesInARow == 0 && tracks.detections.isSeldomMissed(named);
        return isSeen && !other.hasIdentity() ? null : known;
    }

    /** Ships of two names are never merged, and flights whose names one craft has sent are left to {@link Partners}. */
    private static boolean mayPassForOne(Track named, Track other) {
        return flies(named) && flies(other) && named.identity != other.identity && !Partners.wereOne(named, other);
    }

    /** They must close on both legs, since a radar that is aligned anew moves an echo towards its ship in one leap. */
    private boolean haveClosed(Track named, Track other) {
        long timeMs = named.speedMps() < Tuning.AT_REST_MPS ? other.timeMs : Math.min(named.timeMs, other.timeMs);
        if (Math.max(named.birthMs, other.birthMs) > timeMs - 2 * LEG_MS || !isSure(named) || !isSure(other)) {
            return false;
        }
        double errorM = ERRORS * other.errM;
        double nowM = pair.at(named, other, timeMs).gap.length();
        double betweenM = pair.at(named, other, timeMs - LEG_MS).gap.length();
        if (betweenM - nowM < CLOSED_M + errorM) {
            return false;
        }
        double firstM = pair.at(named, other, timeMs - 2 * LEG_MS).gap.length();
        return firstM - betweenM > CLOSED_M + errorM && firstM > 2 * (APART_M + errorM) && !mayBeOnItsHull(named);
    }

    /** True if a track is where its craft is, as far as is known. */
    private boolean isSure(Track track) {
        long nowMs = tracks.clock.nowMs();
        return track.hasIdentity()
                ? Identities.isBeingHeard(track, nowMs) && track.transponder.isRoutine() && track.believesVelocities()
                : track.isSeenAt(nowMs);
    }

    private boolean hadAnEchoEach(Track named, Track other) {
        if (!other.isPublishedLive()
                || named.mooring != null
                || Course.of(named).distanceTo(other) > REACH_M / 2) {
            return false;
        }
        pair.at(named, other, named.sight.timeMs);
        return pair.gap.length() > APART_M
                && tracks.detections
                                .overlap(named, other, tracks.sensors, 0, Integer.SIZE)
                                .resolved()
                        >= (mayBeOnItsHull(named) ? SCANS_TOGETHER_IN_LINE : SCANS_TOGETHER);
    }

    /** Call it with the pair set. */
    private boolean mayBeOnItsHull(Track named) {
        return !flies(named) && Hull.covers(named, pair.gap, 1, true);
    }

    private static boolean hasFaded(Track named) {
        return named.missesInARow >= MISSES_TO_FADE;
    }

    private boolean hasNoEcho(Track named) {
        return named.sight.count <= STRAY_PLOTS || tracks.clock.nowMs() - named.sight.timeMs > NO_ECHO_MS;
    }

    private static boolean flies(Track track) {
        return track.kind == Kind.AIRCRAFT || track.kind == Kind.DRONE;
    }
}
