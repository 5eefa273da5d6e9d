package harborwatch.tracking.existence;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.model.Kind;
import harborwatch.tracking.Tuning;
import harborwatch.tracking.estimation.Height;
import harborwatch.tracking.estimation.Motion;
import harborwatch.tracking.evidence.Casualties;
import harborwatch.tracking.evidence.Detections;
import harborwatch.tracking.evidence.Detections.Overlap;
import harborwatch.tracking.evidence.Hull;
import harborwatch.tracking.evidence.Identities;
import harborwatch.tracking.evidence.Score;
import harborwatch.tracking.existence.Headcount.Count;
import harborwatch.tracking.pairs.Encounters;
import harborwatch.tracking.pairs.Pair;
import harborwatch.tracking.pairs.Room;
import harborwatch.tracking.pairs.StationKeeping;
import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.sensor.Sensor;
import harborwatch.tracking.state.Search;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Track;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one invariant: <b>two close tracks stay live only while the reports show two objects.</b> A merge needs proof of
 * one object, which slow scans take longer to give than a double may last. So here the burden is the other way round, and
 * the weaker of the two is unconfirmed meanwhile. Nothing is merged or hidden.
 */
final class Distinctness {
    // What is close: in squared errors, and in metres.
    private static final double FLIGHTS_CLOSE_SQUARED = 40;
    private static final double SHIPS_CLOSE_SQUARED = 25;
    private static final double SAME_VELOCITY_SQUARED = 9;
    private static final double FORMATION_M = 1_000;
    private static final double ENDS_M = 300;
    private static final double IN_LINE_COSINE = 0.85;
    private static final double LEFT_BEHIND_M = 600;

    /** A radar that is further off than so many of its errors is soon aligned. */
    private static final double MISALIGNED_ERRORS = 14;

    private static final long ALIGNED_MS = 30_000;

    private static final long COURSE_KNOWN_MS = 10_000;

    /** How late a relay may pass fixes on. */
    private static final double LAG_S = 130;

    // Two objects are seen together in a larger share of the scans: any two, two in line, and a long ship and a boat.
    private static final double TOGETHER_SHARE = 0.25;
    private static final double IN_LINE_SHARE = 0.5;
    private static final double BESIDE_LONG_SHARE = 0.7;

    private static final int FLIGHT_SCANS = 6;
    /** A row keeps no more. */
    private static final int HULL_SCANS = 16;

    /** Neighbours that so many scans have seen together are still two when the echo of one fades. */
    private static final int SCANS_OF_COMPANY = 10;

    private static final int SHIP_MISSES = 2;
    private static final long PAST_MS = 45_000;
    private static final long UNFED_MS = 5_000;
    private static final long LONG_UNSEEN_MS = 20_000;
    /** A track that has had no news for this long is reviewed less often; see {@link Vigilance}. */
    private static final long DOZE_MS = 8_000;

    private final Tracks tracks;
    private final AwakeClock clock;
    private final Pair pair;
    private final Room room;
    private final Headcount headcount;
    private final StationKeeping stationKeeping;

    Distinctness(Tracks tracks) {
        this.tracks = tracks;
        clock = tracks.clock;
        pair = new Pair(tracks);
        room = new Room(tracks);
        headcount = new Headcount(tracks);
        stationKeeping = new StationKeeping(tracks);
    }

    /** Doubts a live track, or those of its neighbours that are weaker. Returns true if it has found any such pair. */
    boolean review(Track track, List<Track> near) {
        boolean hasFound = false;
        for (Track other : near) {
            Count count = headcount.of(track, other);
            hasFound |= count == Count.TWO_FOR_NOW || (count == Count.ONE && doubtSpare(track, other));
        }
        if (track.isMoored() || track.isBeacon()) {
            return hasFound;
        }
        if (staysInDoubt(track)) {
            doubt(track, 0);
            return hasFound;
        }
        double reachM = farReachM(track);
        List<Track> around = reachM > 0 ? tracks.vicinity.of(track, reachM) : near;
        for (Track other : around) {
            hasFound |= mayBeOne(track, other) && doubtWeaker(weakerOf(track, other), track);
        }
        return hasFound;
    }

    private boolean doubtSpare(Track track, Track other) {
        Track spare = headcount.spareOf(track, other);
        if (!spare.isGhost() && Headcount.hasGivenWay(spare, spare == track ? other : track)) {
            // Else the old name would go on winning the newcomer's plots.
            Score.discredit(spare);
        }
        return doubtWeaker(spare, track);
    }

    /** Of the track under review and a neighbour. Returns false if neither is to be doubted here. */
    private boolean doubtWeaker(@Nullable Track weaker, Track track) {
        if (weaker != null && weaker.isGhost()) {
            // Its own shard has no cause to look while it is at ease.
            weaker = weaker.isAtEase ? track : null;
        }
        if (weaker == null || (weaker != track && track.isUnconfirmed)) {
            return false;
        }
        doubt(weaker, dozeMs(track));
        tracks.timers.alert(weaker);
        return true;
    }

    /** Only a report lifts the doubt of a track that may have been left behind, however far the two drift apart. */
    boolean staysInDoubt(Track track) {
        return track.isUnconfirmed
                && track.doubts.doubtedAwakeMs > track.heardAwakeMs + UNFED_MS
                && (isUnfed(track) || isUnwatched(track) || tracks.holders.namesake(track) != null);
    }

    /** A doubt must last until the track that has raised it looks again. */
    private void doubt(Track track, long forMs) {
        track.doubts.doubtedAwakeMs = Math.max(track.doubts.doubtedAwakeMs, clock.awakeMs() + forMs);
    }

    private long dozeMs(Track track) {
        long quietMs = clock.awakeMs() - track.heardAwakeMs;
        return quietMs > DOZE_MS ? Math.min(quietMs / 4, DOZE_MS) : 0;
    }

    /** Zero for a track whose double can only be among its near neighbours. */
    private double farReachM(Track track) {
        if (track.isFlying()) {
            return track.hasIdentity() && !isUnfed(track) ? 0 : Search.WIDEST_M;
        }
        double doubtedM = track.isUnconfirmed && track.isAtEase && track.mooring == null
                ? Math.max(ENDS_M, MISALIGNED_ERRORS * track.lastErrorM)
                : 0;
        return Math.max(isUnfed(track) ? LEFT_BEHIND_M : doubtedM, hasNoEcho(track) ? LAG_S * track.speedMps() : 0);
    }

    private boolean mayBeOne(Track track, Track other) {
        return other != track
                && other.isPublishedLive()
                && !other.isMoored()
                && (track.isFlight() == other.isFlight() || flies(track) == flies(other))
                && !other.isBeacon()
                && (!track.differsInNatureFrom(other) || (!track.isFlight() && !isPastKnown()))
                && !Casualties.areApart(track, other)
                && (track.label == null || other.label == null);
    }

    /** An aircraft's track stands still while its velocity is unknown or misstated. */
    private static boolean flies(Track track) {
        return track.isFlight() || track.kind == Kind.AIRCRAFT;
    }

    /** Null unless the two are close, and the reports fail to show two objects. */
    private @Nullable Track weakerOf(Track track, Track other) {
        if (Identities.conflict(track, other)) {
            // One flight's two identities can seem to have been apart, if the track of one has strayed.
            boolean mayBeAliases = Encounters.wereApart(track, other) && coincide(track, other);
            return !mayBeAliases ? null : other.outranks(track) ? track : other;
        }
        if (isLeftBehind(track, other)) {
            return track;
        }
        if (isLeftBehind(other, track)) {
            return other;
        }
        if (track.hasIdentity() && other.hasIdentity()) {
            return mayHaveMovedOn(track, other) ? track : mayHaveMovedOn(other, track) ? other : null;
        }
        if (isPastKnown() && Encounters.wereApart(track, other)) {
            return null;
        }
        boolean yields = track.hasIdentity() == other.hasIdentity() ? other.outranks(track) : other.hasIdentity();
        Track junior = yields ? track : other;
        Track senior = yields ? other : track;
        if (track.isFlight() || other.isFlight()) {
            return !Pair.cross(senior, junior) && flyAsOne(senior, junior) ? junior : null;
        }
        if (takeTurns(senior, junior) || mayBeEnds(senior, junior)) {
            return junior;
        }
        return trails(senior, junior) || isMisledFrom(senior, junior) ? senior : null;
    }

    /** True if no scan sees a ship, and its identity has since been heard where it can have gone. */
    private boolean mayHaveMovedOn(Track ship, Track namesake) {
        Course last = ship.transponder.fix;
        Course next = namesake.transponder.fix;
        if (ship.identity != namesake.identity || last == null || next == null || ship.isSeenAt(next.timeMs())) {
            return false;
        }
        long sinceMs = next.timeMs() - last.timeMs();
        double reachM = Math.max(ship.speedMps(), namesake.speedMps()) * sinceMs * 1e-3;
        return sinceMs > UNFED_MS && last.distanceTo(last.timeMs(), next.latE7(), next.lonE7()) < reachM;
    }

    /** At one place and height, and with one echo, two names do not show two craft. */
    private boolean coincide(Track track, Track other) {
        return pair.of(track, other).isTouching()
                && pair.isClose()
                && !Height.differAsRead(track.height, other.height)
                && isSeldom(scansOf(track, other, Tuning.LEAST_SCANS), TOGETHER_SHARE, 0);
    }

    private boolean flyAsOne(Track senior, Track junior) {
        return (pair.of(senior, junior).gap.length() < FORMATION_M
                        || pair.gap.distanceSquared() < FLIGHTS_CLOSE_SQUARED)
                && isSeldom(scansOf(senior, junior, FLIGHT_SCANS), TOGETHER_SHARE, 0);
    }

    /** True if one ship's reports can fall to either track, and scans seldom see both. */
    private boolean takeTurns(Track ship, Track other) {
        if ((ship.isAtEase && other.isAtEase && ship.isSeenAt(other.timeMs)) || other.isCoarse() || ship.isCoarse()) {
            return false;
        }
        if (pair.of(ship, other).partingMisfit() > SAME_VELOCITY_SQUARED) {
            return false;
        }
        boolean isOnHull = (ship.hasIdentity() || ship.ends.wereSeen())
                && (Hull.isKnownLong(ship) || pair.moveAsOne())
                && Hull.covers(ship, pair.gap, 1, Hull.isKnownLong(ship) || !ship.believesVelocities());
        boolean isPlaced = pair.gap.distanceSquared() < SHIPS_CLOSE_SQUARED || (isOnHull && Hull.hasAxis(ship));
        return (isPlaced || isOnHull || mayBeMisaligned(ship, other))
                && (isUnseenBeside(ship, other)
                        || isSeldom(
                                scansOf(ship, other, Tuning.LEAST_SCANS), TOGETHER_SHARE, Detections.SCANS_TO_PROVE))
                && (pair.isTouching() || !haveKeptCompany(ship, other))
                && (!Pair.areKnownApart(ship, other)
                        || (!isPastKnown() && pair.isTouching())
                        || (isUnseenBeside(ship, other) && pair.isClose()))
                // A double that may lie in any direction would put all the neighbours in doubt.
                && (isPlaced || room.isClearAround(ship, Math.max(Hull.reachM(ship), pair.gap.length()), 1));
    }

    private static boolean isUnseenBeside(Track ship, Track echo) {
        return ship.sight.count == 0 && echo.isSeenAt(echo.timeMs);
    }

    /** Call it with the pair set. */
    private boolean mayBeMisaligned(Track ship, Track echo) {
        return ship.hasIdentity()
                && !ship.isSeenAt(echo.timeMs)
                && (ship.speedMps() > Motion.ANCHORED_MPS || ship.sight.count == 0)
                && pair.gap.length() < MISALIGNED_ERRORS * echo.lastErrorM
                && pair.moveAsOne()
                && !(ship.sight.count == 0 && isPlacedRight(echo));
    }

    /** Two radars are not off in the same way, and one that has long had named ships in view has learnt what was left of its bias. */
    private boolean isPlacedRight(Track echo) {
        Sensor sensor = tracks.sensors.withKey(echo.lastSensorKey);
        return (sensor != null && sensor.bearings.isTested && sensor.watchedMs > ALIGNED_MS)
                || (echo.isAtEase && tracks.detections.seersSince(echo, echo.timeMs - COURSE_KNOWN_MS) > 1);
    }

    /**
     * Scans see two boats together more often than a hull's end and its middle, but now and then miss one of them, whereas
     * its two ends come and go together. If they never do, a pair in line stays in doubt, and one at rest is taken for two.
     */
    private boolean mayBeEnds(Track ship, Track other) {
        if (ship.mooring != null
                || other.crowding > Hull.MOST_CROWDING
                || (room.wasCrowded(ship) && !Hull.isKnownLong(ship))
                || ship.sight.count == 0
                || !Hull.mayBeShip(ship)
                || pair.of(ship, other).gap.length() > ENDS_M
                || !pair.moveAsOne()
                || !(Hull.covers(ship, pair.gap, 1) || !(ship.hasIdentity() || Hull.hasAxis(ship)))) {
            return false;
        }
        boolean isUnderWay = ship.speedMps() > Motion.ANCHORED_MPS;
        if (isUnderWay && Math.abs(aheadM(ship)) < IN_LINE_COSINE * pair.gap.length()) {
            return false;
        }
        Overlap scans = scansOf(ship, other, HULL_SCANS);
        if (scans.alone() == 0 && !ship.hasIdentity() && Math.abs(ship.birthMs - other.birthMs) < ship.overdueMs()) {
            return (other.hits < TwinSearch.SPLITS_IN_A_ROW || isUnderWay) && room.isClearAround(ship, 2 * ENDS_M, 1);
        }
        boolean isLong = Hull.isKnownLong(ship) || ship.ends.wereSeen() || other.ends.wereSeen();
        return ship.isSeenAt(other.timeMs)
                && isSeldom(scans, isLong ? BESIDE_LONG_SHARE : IN_LINE_SHARE, Tuning.LEAST_SCANS)
                && room.isClearAround(ship, ENDS_M, isLong ? 2 : 1);
    }

    /** Fixes that were late from the first keep station astern of their ship's echo, and have none of their own. */
    private boolean trails(Track ship, Track echo) {
        return hasNoEcho(ship)
                && pair.of(ship, echo).gap.length() < LAG_S * ship.speedMps()
                && aheadM(ship) > 0
                && pair.partingSquared() < square(Motion.ANCHORED_MPS)
                && Hull.liesOnKeel(ship, pair.gap, false)
                && !Pair.areKnownApart(ship, echo);
    }

    /** A stated velocity may be an old one, so only the places of her fixes tell a ship from an echo that is seen instead. */
    private boolean isMisledFrom(Track ship, Track echo) {
        return ship.hasIdentity()
                && Math.min(ship.speedMps(), echo.speedMps()) > Motion.ANCHORED_MPS
                && tracks.detections.isSeenInPlaceOf(echo, ship)
                && stationKeeping.holds(ship, echo)
                && !haveKeptCompany(ship, echo)
                && (stationKeeping.liesInLine(echo) || room.isClearAround(echo, ENDS_M, 1));
    }

    /** Call it with the pair set, for a ship under way. */
    private double aheadM(Track ship) {
        return (pair.gap.east * ship.eastMps + pair.gap.north * ship.northMps) / ship.speedMps();
    }

    /** Where scans have come only in part, any ship seems to have had no echo, and a track may have passed to a neighbour. */
    private boolean isPastKnown() {
        return !clock.wereScansMissingWithin(PAST_MS);
    }

    private boolean haveKeptCompany(Track ship, Track other) {
        return tracks.detections.timesResolved(ship, other, Integer.SIZE) >= SCANS_OF_COMPANY;
    }

    private boolean hasNoEcho(Track track) {
        return track.hasIdentity()
                && track.sight.count == 0
                && track.speedMps() > Motion.ANCHORED_MPS
                && tracks.radarCover.exists(track);
    }

    /** True if scans miss a track, and another has since begun where its object can have gone. */
    private boolean isLeftBehind(Track lost, Track heir) {
        if (wasNotFoundAgain(lost, heir)) {
            return true;
        }
        if (!(isUnfed(lost) || isUnwatched(lost))
                || heir.birthMs < lost.timeMs - lost.overdueMs()
                || heir.timeMs <= lost.timeMs) {
            return false;
        }
        // Echoes of the shore come and go around a ship at its berth.
        boolean hasSailed = heir.speedMps() > Motion.ANCHORED_MPS + heir.errMps
                && !heir.isFarCoarserThan(lost)
                && lost.isSeenAt(lost.timeMs);
        double seconds = Math.max(0, heir.birthMs - lost.timeMs) * 1e-3;
        pair.at(lost, heir, heir.birthMs);
        double reachM = Math.sqrt(pair.partingSquared()) * seconds + 3 * Math.sqrt(pair.gap.ee + pair.gap.nn);
        return (lost.isFlight() || hasSailed)
                && pair.gap.length() < reachM
                && isSeldom(scansOf(lost, heir, Tuning.LEAST_SCANS), TOGETHER_SHARE, 0);
    }

    /** A boat can leave its berth while scans are lost. They are slow to count as misses again, but they do see its neighbour. */
    private boolean wasNotFoundAgain(Track lost, Track found) {
        return found.timeMs - lost.timeMs > LONG_UNSEEN_MS
                && isUnwatched(lost)
                && found.sight.count >= Tuning.LEAST_SCANS;
    }

    /** While scans are lost or refused, none counts as a miss. */
    boolean isUnwatched(Track track) {
        return clock.nowMs() - track.timeMs > Math.max(UNFED_MS, track.overdueMs())
                && !track.hasIdentity()
                && !isPastKnown();
    }

    private boolean isUnfed(Track track) {
        return track.missesInARow >= (track.isFlying() ? 1 : SHIP_MISSES) && clock.nowMs() - track.timeMs > UNFED_MS;
    }

    private Overlap scansOf(Track one, Track other, int leastScans) {
        return tracks.detections.overlap(one, other, Detections.WINDOW_MS, leastScans);
    }

    private static boolean isSeldom(Overlap scans, double share, int leastScans) {
        return scans.either() >= leastScans && scans.both() <= share * scans.either();
    }
}
