package harborwatch.tracking.pairs;

import harborwatch.model.Kind;
import harborwatch.tracking.Tuning;
import harborwatch.tracking.evidence.Detections;
import harborwatch.tracking.evidence.Hull;
import harborwatch.tracking.evidence.Identities;
import harborwatch.tracking.evidence.Pace;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Track;
import java.util.List;

/** Tells whether a nameless track follows an echo of a named ship, by where it lies and by which scans see it. */
public final class Echoes {
    private static final double PARTING_MISFIT = 7;
    private static final int WINDOW_MS = 12_000;
    private static final int WINDOW_SCANS = 16;
    /** For so long, a radar's scans that came only in part stay in that window. */
    private static final long REMEMBERED_MS = 45_000;

    private static final double UNSEEN_SHARE = 0.75;
    private static final double STANDS_FOR_SHARE = 0.6;
    private static final double STANDS_FOR_TOGETHER = 0.25;
    private static final int AFTER_OUTAGE_MS = 20_000;
    private static final int NEWCOMER_MS = 25_000;
    private static final double COARSE_M = 60;
    private static final double AT_ANCHOR_M = 50;
    private static final int WATCHED_MS = 4_000;
    private static final int SCANS_TO_HIDE = 4;
    /** Scans see two ships together more often than this, unless they miss a third of them. */
    private static final double TURNS_SHARE = 0.45;

    private static final double LONG_TURNS_SHARE = 0.6;

    private static final double TOGETHER_SHARE = 0.15;

    private static final int SCANS_OF_DOUBT = 8;
    /** For a ship that is not known to be long, if it lies at anchor or its echo lies off the line of its course. */
    private static final int SCANS_IF_UNSIZED = 12;

    private final Tracks tracks;
    private final AwakeClock clock;
    private final Room room;
    private final Pair pair;
    private final Antennas antennas;
    private final Position place = new Position();

    public Echoes(Tracks tracks, Room room) {
        this.tracks = tracks;
        this.room = room;
        clock = tracks.clock;
        pair = new Pair(tracks);
        antennas = new Antennas(tracks);
    }

    /** For a track that is not a part yet. The peer is the whole, or one of its parts. */
    public Match test(Track track, Track peer, Track whole) {
        boolean isSized = Hull.isKnownLong(whole);
        if (!whole.hasIdentity() || (!isSized && !Room.mayBeLong(whole))) {
            return Match.NONE;
        }
        // In a crowd, only a named ship that the scans plainly miss can have its echo elsewhere.
        // After an outage they miss any, since plots go to new tracks until its next fix.
        boolean isUnseen = peer == whole
                && clock.downtimeSince(clock.awakeMs() - AFTER_OUTAGE_MS) <= Tuning.OUTAGE_MS
                && Pace.recentPlots(whole, clock.awakeMs()) < UNSEEN_SHARE * track.plots;
        if (!isSized && !isUnseen && (room.wasCrowded(whole) || room.wasCrowded(track))) {
            return Match.NONE;
        }
        if (!Hull.mayReach(whole, peer, track)) {
            return Match.NONE;
        }
        Match match = match(track, peer, whole, 1);
        if (match != Match.NONE && !isSized && !room.allowsLong(whole)) {
            match = isUnseen && !clock.wereScansMissingWithin(REMEMBERED_MS) ? Match.DOUBTFUL : Match.NONE;
        }
        return match == Match.NONE || isBesideAnEcho(track, peer, whole) ? Match.NONE : match;
    }

    /** True if scans see a nameless track in place of a named ship, on whose hull it keeps station. */
    public boolean standsFor(Track track, Track ship) {
        if (track.hasIdentity()
                || !ship.hasIdentity()
                || track.hits < Tuning.CONVERGED_HITS
                || Hull.reachM(ship) == 0
                || !Hull.mayReach(ship, ship, track)
                || (track.part == null
                        && Pace.recentPlots(ship, clock.awakeMs())
                                > STANDS_FOR_SHARE * Pace.recentPlots(track, clock.awakeMs()))
                || clock.downtimeSince(clock.awakeMs() - AFTER_OUTAGE_MS) > Tuning.OUTAGE_MS
                || !Hull.mayBeShip(track)
                || track.lastErrorM > COARSE_M
                || track.isMoored()
                || (ship.transponder.intervalS > 0 && !Identities.isFresh(ship, clock.nowMs()))
                || !Identities.liesWhereItsFixLeads(ship)
                || tracks.holders.namesake(ship) != null
                || !pair.of(ship, track).moveAsOne()) {
            return false;
        }
        boolean isOnItsHull = (ship.transponder.intervalS > 0 || Hull.isStatedLong(ship))
                && Identities.isFresh(ship, clock.nowMs())
                && Antennas.mayLeadToEcho(ship, pair.gap, true);
        if (!isOnItsHull && !swingsWith(track, ship)) {
            return false;
        }
        double echoM = pair.gap.length();
        Detections.Overlap overlap = tracks.detections.overlap(track, ship, WINDOW_MS, WINDOW_SCANS);
        int scansNeeded = Hull.isStatedLong(ship) ? SCANS_TO_HIDE : SCANS_OF_DOUBT;
        if (!isOnItsHull || (!Hull.isKnownLong(track) && !Antennas.mayLeadToEcho(ship, pair.gap))) {
            scansNeeded = SCANS_IF_UNSIZED;
        }
        return overlap.either() >= scansNeeded
                && overlap.both() <= STANDS_FOR_TOGETHER * overlap.either()
                && Passages.judge(track, ship, tracks, pair) == Passages.Finding.KEEPS_STATION
                && (Hull.isSeenToReach(track, echoM, track.timeMs - Hull.ENDS_PLAIN_MS)
                        || !isBesideAnEcho(track, ship, ship))
                && antennas.isOnlyEcho(
                        ship.positionAt(track.timeMs, place), track.timeMs, pair.of(ship, track).gap, ship, track);
    }

    /**
     * Call it with the pair set. A ship at anchor that states no size would be on the screen twice until its second fix,
     * minutes later. Where radars see nearly every ship, one that they miss is the echo that lies still close by.
     */
    private boolean swingsWith(Track track, Track ship) {
        return ship.transponder.intervalS == 0
                && ship.kind == Kind.VESSEL
                && Math.max(ship.speedMps(), track.speedMps()) < Tuning.AT_REST_MPS
                && track.mooring == null
                && pair.gap.length() < AT_ANCHOR_M
                && (!Hull.hasAxis(ship) || Hull.liesOnKeel(ship, pair.gap, false))
                && tracks.radarCover.seesNearlyAll(ship);
    }

    public Match match(Track track, Track peer, Track whole, double slack) {
        boolean isOutOfDate = whole.downtimeBy(clock) > Tuning.OUTAGE_MS;
        if (isOutOfDate || !whole.hasIdentity() || !Hull.mayBeShip(track) || !Hull.mayBeShip(whole)) {
            return Match.NONE;
        }
        Passages.Finding finding = Passages.judge(track, whole, tracks, pair);
        if (finding == Passages.Finding.PASSES) {
            return Match.NONE;
        }
        pair.of(whole, track);
        if (!Hull.covers(whole, pair.gap, slack)
                && !(peer != whole
                        && !Hull.isStatedLong(whole)
                        && Hull.covers(whole, pair.of(peer, track).gap, slack))) {
            return Match.NONE;
        }
        if (pair.partingMisfit() > slack * PARTING_MISFIT) {
            return Match.NONE;
        }
        Detections.Overlap overlap = tracks.detections.overlap(track, peer, WINDOW_MS, WINDOW_SCANS);
        boolean isAlong = Hull.liesAlong(whole, pair.gap);
        if (overlap.both() > slack * TOGETHER_SHARE * overlap.either()) {
            if (peer == whole && isAlong && mayBeAnEnd(track, whole)) {
                return Match.SURE;
            }
            boolean isWithin = Hull.isStatedLong(whole) && Hull.hasAxis(whole) && pair.moveAsOne();
            boolean takeTurns = peer == whole
                    && overlap.either() >= SCANS_OF_DOUBT
                    && overlap.both() < (Hull.isStatedLong(whole) ? LONG_TURNS_SHARE : TURNS_SHARE) * overlap.either();
            return takeTurns || (isAlong && isWithin) ? Match.DOUBTFUL : Match.NONE;
        }
        // Close tracks are better merged. Two sensors that each see one track may not cover the other.
        if ((pair.of(peer, track).isClose() && !Pair.areKnownApart(track, peer))
                || (!peer.hasIdentity() && !(overlap.telling() && isAlong))) {
            return Match.NONE;
        }
        // A sharp track does not take a coarse sensor's plots.
        if (track.lastErrorM > COARSE_M) {
            return Match.NONE;
        }
        // A boat that is only passing has another velocity.
        boolean passes = finding == Passages.Finding.UNCLEAR || (track.wasEverLive && !pair.moveAsOne());
        if (overlap.either() >= (Hull.isStatedLong(whole) ? SCANS_TO_HIDE / 2 : SCANS_TO_HIDE)) {
            return passes ? Match.DOUBTFUL : Match.SURE;
        }
        // A failover leaves no scans to go by.
        boolean isWatched = overlap.either() > 0 && peer.watchedFor((int) clock.nowMs()) > WATCHED_MS;
        return isWatched || !track.wasEverShown ? Match.POSSIBLE : Match.NONE;
    }

    /** Call it with the pair set. The end of a hull appears with the ship, where a boat has come from elsewhere. */
    private boolean mayBeAnEnd(Track track, Track whole) {
        return Hull.isStatedLong(whole)
                && Hull.hasAxis(whole)
                && pair.moveAsOne()
                && (!track.wasEverLive || track.spanMs() < NEWCOMER_MS);
    }

    /**
     * True if scans see a track together with another that is more likely the whole's echo. Then it is a boat alongside,
     * unless the two can be the ends of one hull.
     */
    public boolean isBesideAnEcho(Track track, Track peer, Track whole) {
        List<Track> around = tracks.vicinity.of(whole, Hull.reachM(whole));
        double offM = Hull.offCentreM(whole, pair.of(whole, track).gap);
        boolean mayHaveEnds =
                mayBeAnEnd(track, whole) || tracks.detections.hasSeenSince(peer, track.timeMs - WINDOW_MS);
        for (Track other : around) {
            if (other != track
                    && other != whole
                    && (other.isOnScreen() || other.hits >= Tuning.CONVERGED_HITS)
                    && Hull.offCentreM(whole, pair.of(whole, other).gap) < offM
                    && !(mayHaveEnds && Hull.liesAlong(whole, pair.of(track, other).gap))) {
                Detections.Overlap overlap = tracks.detections.overlap(track, other, WINDOW_MS, WINDOW_SCANS);
                if (2 * overlap.both() > overlap.either()) {
                    return true;
                }
            }
        }
        return false;
    }

    public enum Match {
        NONE,
        /** Scans see now one and now both, as they do a hull that they sometimes split. */
        DOUBTFUL,
        /** It is enough to keep a track from being shown, but not to hide one. */
        POSSIBLE,
        SURE
    }
}
