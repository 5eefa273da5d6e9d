package harborwatch.tracking.existence;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.estimation.Height;
import harborwatch.tracking.estimation.Motion;
import harborwatch.tracking.evidence.Detections;
import harborwatch.tracking.evidence.Gaps;
import harborwatch.tracking.evidence.Hull;
import harborwatch.tracking.evidence.Identities;
import harborwatch.tracking.pairs.Encounters;
import harborwatch.tracking.pairs.Pair;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Track;
import harborwatch.tracking.track.Transponder;

/**
 * Keeps one invariant: <b>one echo keeps one track live, unless reports keep proving two craft there.</b> A kind, a height, a
 * berth or a name tells two tracks apart for every other rule, but may be a guess, or out of date. Here each counts only while
 * reports renew it. See journal/verdicts-that-lapse.md.
 */
final class Headcount {
    // What lies at one place and velocity: in squared errors, in plain units, and for flights by their speed.
    private static final double CLOSE_SQUARED = 16;
    private static final double SAME_VELOCITY_SQUARED = 9;
    private static final double CLOSE_M = 60;
    private static final double SAME_VELOCITY_MPS = 10;
    private static final double CLOSE_S = 1.5;
    private static final double SAME_VELOCITY_SHARE = 0.2;

    private static final double TOGETHER_SHARE = 0.25;

    private final Tracks tracks;
    private final Pair pair;

    enum Count {
        /** Nothing here says that they are one. */
        TWO,
        /** They are two on grounds that can lapse within seconds, so they must be counted again. */
        TWO_FOR_NOW,
        ONE
    }

    Headcount(Tracks tracks) {
        this.tracks = tracks;
        pair = new Pair(tracks);
    }

    /** Of a live track and a neighbour. */
    Count of(Track track, Track other) {
        if (other == track
                || !other.isPublishedLive()
                || !(coincide(track, other) || mayBeMisnamed(track, other) || mayBeMisnamed(other, track))
                || track.isMasked()
                || other.isMasked()
                || isVouchedFor(track)
                || isVouchedFor(other)
                || areHeardInTurn(track, other)
                || (Encounters.wereApart(track, other)
                        && !mayBeMisnamed(track, other)
                        && !mayBeMisnamed(other, track))) {
            return Count.TWO;
        }
        if (!haveOneEcho(track, other)) {
            return mayBeMisnamed(track, other) && track.missesInARow > 0 ? Count.TWO_FOR_NOW : Count.TWO;
        }
        boolean areStatedApart =
                track.differsInNatureFrom(other) && isNatureRenewed(track, other) && isNatureRenewed(other, track);
        return areStatedApart ? Count.TWO_FOR_NOW : Count.ONE;
    }

    /** Of two that count as one. A new name yields until the old one is known to have gone. */
    Track spareOf(Track track, Track other) {
        if (track.hasIdentity() != other.hasIdentity()) {
            Track named = track.hasIdentity() ? track : other;
            Track nameless = named == track ? other : track;
            return coincide(track, other) && !Encounters.wereApart(track, other) ? nameless : named;
        }
        if (track.hasIdentity() && isHeard(track, other) != isHeard(other, track)) {
            return isHeard(track, other) ? other : track;
        }
        if (track.hasIdentity() && track.transponder.isSilentSince(other.transponder)) {
            return hasGivenWay(track, other) ? track : other;
        }
        if (track.hasIdentity() && other.transponder.isSilentSince(track.transponder)) {
            return hasGivenWay(other, track) ? other : track;
        }
        return other.outranks(track) ? track : other;
    }

    /** True if a ship has not been heard since another's name came, and has missed her turn, or her berth has been seen empty. */
    static boolean hasGivenWay(Track ship, Track newcomer) {
        Transponder own = ship.transponder;
        return Identities.conflict(ship, newcomer)
                && own.isSilentSince(newcomer.transponder)
                && (own.wasMissed
                        || (newcomer.transponder.intervalS > 0 && own.isOverdueAt(newcomer.transponder.heardMs)));
    }

    /** By its errors alone, a vague flight would lie on everything below it. */
    private boolean coincide(Track track, Track other) {
        double flightMps = track.isFlying() && other.isFlying() ? Math.min(track.speedMps(), other.speedMps()) : 0;
        return Gaps.metresAt(track.timeMs, track, other) < CLOSE_M + CLOSE_S * flightMps
                && Gaps.partingMps(track, other) < SAME_VELOCITY_MPS + SAME_VELOCITY_SHARE * flightMps
                && pair.of(track, other).gap.distanceSquared() < CLOSE_SQUARED
                && pair.partingMisfit() < SAME_VELOCITY_SQUARED;
    }

    /** Rough fixes may have named the echo of a neighbour, which can then go. */
    private boolean mayBeMisnamed(Track ship, Track echo) {
        return ship.hasIdentity()
                && !echo.hasIdentity()
                && ship.speedMps() > Motion.ANCHORED_MPS
                && liesWithinItsFixes(ship, echo)
                && (ship.isSeenAt(echo.timeMs)
                        || (ship.sight.count >= Tuning.LEAST_SCANS && Encounters.wereApart(ship, echo)))
                && pair.of(ship, echo).partingMisfit() < SAME_VELOCITY_SQUARED;
    }

    private static boolean liesWithinItsFixes(Track ship, Track echo) {
        Course fix = ship.transponder.fix;
        return fix != null
                && Hull.mayBeShip(ship)
                && !Identities.hasSharpFixes(ship)
                && fix.distanceTo(echo) < ship.transponder.reachM;
    }

    /** A call of distress or a supervisor's word is no guess of the tracker's. */
    private static boolean isVouchedFor(Track track) {
        return track.isInDistress() || track.isBeacon() || track.label != null;
    }

    /** One aircraft may have identities of two schemes. */
    private static boolean areHeardInTurn(Track track, Track other) {
        return track.hasIdentity()
                && other.hasIdentity()
                && !Identities.areAliases(track, other)
                && (!track.isFlying() || track.identity >> Integer.SIZE == other.identity >> Integer.SIZE)
                && track.transponder.isHeardInTurnWith(other.transponder)
                && isHeard(track, other)
                && isHeard(other, track);
    }

    /** As of the other's last fix, so that a silence of all receivers counts against neither. */
    private static boolean isHeard(Track track, Track other) {
        long timeMs = other.transponder.heardMs;
        // Only a ship slows its reports as it slows down.
        return track.isFlying() ? Identities.isFresh(track, timeMs) : Identities.isBeingHeard(track, timeMs);
    }

    private static boolean isNatureRenewed(Track track, Track other) {
        long timeMs = Math.max(track.timeMs, other.timeMs);
        Height height = track.height;
        boolean isItsOwnWord = track.isKindItsOwn || (height != null && height.isCraftsOwn());
        return timeMs - track.kindMs < Height.RENEWED_MS
                || (height != null && height.isRenewedAt(timeMs))
                || (isItsOwnWord && (!other.hasIdentity() || isHeard(track, other)));
    }

    private boolean isSeenInstead(Track echo, Track ship) {
        return ship.missesInARow >= Tuning.LEAST_SCANS || tracks.detections.isSeenInPlaceOf(echo, ship);
    }

    private boolean haveOneEcho(Track track, Track other) {
        // In a crowd a spare track finds plots too, so there the census knows better than the scans.
        if ((track.mooring != null && track.mooring.sharesABerthWith(other.mooring))
                || (mayBeMisnamed(track, other) && isSeenInstead(other, track))) {
            return true;
        }
        Detections.Overlap scans = tracks.detections.overlap(track, other, Detections.WINDOW_MS, Tuning.LEAST_SCANS);
        // Two tracks with a sensor each are merged, unless a verdict keeps them apart.
        return (scans.telling() || Pair.areKnownApart(track, other))
                && scans.either() >= Detections.SCANS_TO_PROVE
                && scans.both() <= TOGETHER_SHARE * scans.either();
    }
}
