package harborwatch.tracking.identity;

import harborwatch.model.Kind;
import harborwatch.model.Status;
import harborwatch.tracking.Tuning;
import harborwatch.tracking.evidence.Gaps;
import harborwatch.tracking.evidence.Identities;
import harborwatch.tracking.rows.Changes;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Round;
import harborwatch.tracking.track.Rounds;
import harborwatch.tracking.track.Track;
import org.jspecify.annotations.Nullable;

/**
 * Finds craft at rest that share an identity. Where their fixes state no velocity, any few of them could be one craft's
 * dashing about. But one craft does not keep dashing back to the very same places, so each such <i>station</i> has its own.
 */
public final class Stations {
    /** So many fixes in a row that lie on a course are one craft's. */
    private static final int FIXES_UNDER_WAY = 10;

    private final Tracks tracks;
    private final Changes changes;
    /** Those of the identity that was last visited, until the track that takes its fix has them. */
    private @Nullable Rounds inHand;

    public Stations(Tracks tracks, Changes changes) {
        this.tracks = tracks;
        this.changes = changes;
    }

    public static boolean mayBeAtRest(Report fix) {
        return fix.speedMps < Tuning.AT_REST_MPS
                && (fix.kind == Kind.DRONE || !fix.isAirborne())
                && !fix.isCoarse()
                && !fix.signals()
                && !fix.cancels();
    }

    /** The track of a shared identity that rests where a fix is. */
    public @Nullable Track restingAt(Report fix) {
        Track nearest = null;
        double leastM = Round.SIGMAS * fix.errorM;
        for (Track holder = tracks.holders.first(fix.identity); holder != null; holder = holder.nextWithIdentity) {
            double missM = Gaps.metres(holder, fix.position.latE7, fix.position.lonE7);
            if (holder.transponder.isShared
                    && Identities.isStationary(holder)
                    && holder.isOnScreen()
                    && missM < leastM) {
                leastM = missM;
                nearest = holder;
            }
        }
        return nearest;
    }

    /** Notes a fix. If it shows a station that has no track, returns the time between that one's fixes, and else zero. */
    public long visit(Report fix) {
        Track foreseer = foreseerOf(fix);
        Rounds rounds = roundsOf(fix);
        Round round = rounds == null ? null : rounds.of(fix);
        if (rounds == null || round == null) {
            if (foreseer != null || tracks.holders.first(fix.identity) == null) {
                return 0;
            }
            rounds = rounds == null ? new Rounds() : rounds;
            round = rounds.open(fix);
        }
        inHand = rounds;
        rounds.timeMs = Math.max(rounds.timeMs, fix.timeMs);
        round.foreseen = foreseer == null ? 0 : round.foreseen + 1;
        if (round.foreseen > FIXES_UNDER_WAY && foreseer != null && !foreseer.transponder.isShared) {
            rounds.close(round);
            return 0;
        }
        long gapMs = round.visit(fix);
        if (gapMs == 0 || (foreseer != null && Identities.isStationary(foreseer))) {
            return 0;
        }
        endWanderers(round, fix);
        return gapMs;
    }

    /** Call it after each fix, with the track that took it. That one's row then has the count so far. */
    public void leaveCountWith(Track taker) {
        if (inHand != null && !taker.isGhost()) {
            taker.transponder.rounds = inHand;
            taker.trackerStateIsDue();
        }
        inHand = null;
    }

    /** After a takeover, or as a ghost, each track has the count as of its own last fix. */
    private @Nullable Rounds roundsOf(Report fix) {
        Rounds newest = null;
        for (Track holder = tracks.holders.first(fix.identity); holder != null; holder = holder.nextWithIdentity) {
            Rounds rounds = holder.transponder.rounds;
            if (rounds != null && (newest == null || rounds.timeMs > newest.timeMs)) {
                newest = rounds;
            }
        }
        return newest;
    }

    /** A track that has been going from station to station is nobody's. */
    private void endWanderers(Round round, Report fix) {
        for (Track holder = tracks.holders.first(fix.identity), next; holder != null; holder = next) {
            next = holder.nextWithIdentity;
            Course last = holder.transponder.fix;
            if (last != null
                    && !Identities.isStationary(holder)
                    && !holder.isGhost()
                    && !holder.isInDistress()
                    && !holder.isSeenAt(fix.timeMs)
                    && round.includes(last)) {
                changes.finish(holder, Status.ENDED, 0);
            }
        }
    }

    /** A track of its identity that expects a fix where it is, one at rest if there is any. */
    private @Nullable Track foreseerOf(Report fix) {
        Track found = null;
        for (Track holder = tracks.holders.first(fix.identity); holder != null; holder = holder.nextWithIdentity) {
            double missM = Course.of(holder).distanceTo(fix.timeMs, fix.position.latE7, fix.position.lonE7);
            double runM = holder.speedMps() * Math.abs(fix.timeMs - holder.timeMs) * 1e-3;
            if (missM < Round.SIGMAS * fix.errorM + Tuning.OFF_COURSE_SHARE * runM
                    && (found == null || Identities.isStationary(holder))) {
                found = holder;
            }
        }
        return found;
    }
}
