package harborwatch.tracking.identity;

import harborwatch.model.Identity;
import harborwatch.model.Status;
import harborwatch.model.Succession;
import harborwatch.tracking.estimation.Height;
import harborwatch.tracking.estimation.Motion;
import harborwatch.tracking.evidence.Gaps;
import harborwatch.tracking.evidence.Hull;
import harborwatch.tracking.evidence.Identities;
import harborwatch.tracking.pairs.Partners;
import harborwatch.tracking.rows.Changes;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Dissent;
import harborwatch.tracking.track.Former;
import harborwatch.tracking.track.Route;
import harborwatch.tracking.track.Track;
import harborwatch.tracking.track.Transponder;
import harborwatch.tracking.track.Transponder.Credit;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one invariant: <b>two tracks that may have one transponder are both live only once each has been heard while the
 * other went on.</b> They may if they have one identity, or if one began exactly where the other was due.
 *
 * <p>Until then one is the <i>forerunner</i>, which fell silent, and the other its <i>successor</i>. The forerunner is live
 * while scans hold it, or until it is overdue. It all goes by the two records, so each shard judges its own track alike.
 */
public final class Rivalry {
    private static final double SIGMAS = 4.5;
    private static final double OFF_COURSE_SHARE = 0.15;
    /** In radians a second. */
    private static final double TURN_RATE = 0.1;

    private static final double SAME_VELOCITY_MPS = 1.5;
    /** A transponder that comes back within this many of its intervals has kept its rhythm. */
    private static final double IN_RHYTHM = 1.5;
    /** A renamed ship's two tracks lie no further apart than this. */
    private static final double RENAMED_M = 150;

    /** A feed may cut its times to whole seconds. */
    private static final long CUT_MS = 1_000;

    private static final long BRIEFLY_AWAITED_MS = 3_000;
    private static final long AWAITED_MS = 20_000;
    private static final double POOR_FIX_M = 200;

    /** False positions that pass over another ship, or through clutter, pick up fewer plots than this. */
    private static final int SIGHTINGS_TO_CLEAR = 12;

    private final Tracks tracks;
    private final Changes changes;
    private Credit credit = Credit.SOUND;

    public Rivalry(Tracks tracks, Changes changes) {
        this.tracks = tracks;
        this.changes = changes;
    }

    /** Call it before a fix is applied to the track that has its identity. */
    public void noteTurn(Track track, Report fix) {
        Transponder own = track.transponder;
        if (!track.mayHaveNamesake
                || track.identity != fix.identity
                || fix.timeMs < own.heardMs + Transponder.ECHO_MS / 4) {
            return;
        }
        for (Track other = tracks.holders.first(fix.identity); other != null; other = other.nextWithIdentity) {
            Transponder theirs = other.transponder;
            if (other != track
                    && theirs.intervalS > 0
                    && theirs.heardMs > own.heardMs
                    && theirs.heardMs <= fix.timeMs) {
                if (isAStraysFix(track, fix)) {
                    own.opening = Course.of(fix, track);
                } else if (own.intervalS == 0 || fix.timeMs - own.heardMs < IN_RHYTHM * 1_000 * own.intervalS) {
                    own.isShared = true;
                    // Among very many holders, that one may not see this.
                    theirs.isShared |= theirs.firstMs < own.heardMs && theirs.intervalS < IN_RHYTHM * own.intervalS;
                } else if (!own.isShared || own.credit != Credit.SOUND || mayHaveGone(track, fix)) {
                    own.opening = Course.of(fix, track);
                }
            } else if (spokeWith(track, other) && fix.timeMs - own.heardMs < IN_RHYTHM * 1_000 * own.intervalS) {
                own.isShared = true;
            }
        }
    }

    /** The ghost of a namesake that reports at the same moments is always a report behind. */
    private static boolean spokeWith(Track track, Track other) {
        return other.isGhost()
                && other.transponder.intervalS > 0
                && Math.abs(track.transponder.heardMs - other.transponder.heardMs) < Transponder.ECHO_MS
                && !succeeds(track, other)
                && !succeeds(other, track)
                && !Identities.haveSwapped(track, other);
    }

    /** True if a track's own ship may have gone, so that a fix on it is a namesake's false one. */
    private static boolean mayHaveGone(Track track, Report fix) {
        return !Identities.isFresh(track, fix.timeMs) && !Identities.followsItsLastFix(track, fix);
    }

    /** The gate of a wild fix's track grows, until it takes whatever fix fits no other. */
    private static boolean isAStraysFix(Track track, Report fix) {
        return !track.isOnScreen()
                && fix.timeMs - track.transponder.heardMs > 1_000 * Transponder.SLOWEST_UNDER_WAY_S
                && !Identities.followsItsLastFix(track, fix);
    }

    /** Call it for a track that a fix has just started, with the tracks around it. */
    public void noteBirth(Track track, Report fix, List<Track> around) {
        for (Track other : around) {
            if (Identities.excludes(other, fix) && wasDueAt(other, fix, track)) {
                track.transponder.alias = other.identity;
                other.transponder.alias = track.identity;
                return;
            }
        }
    }

    /** Call it for each ghost. It may have begun where a track of ours was due. */
    public static void noteGhost(Track ghost, Tracks tracks) {
        Partners.introduce(ghost, tracks);
        for (Track ours = ghost.mayHaveNamesake ? tracks.holders.first(ghost.identity) : null;
                ours != null;
                ours = ours.nextWithIdentity) {
            if (!ours.isGhost() && succeeds(ghost, ours)) {
                tracks.timers.wake(ours);
            }
        }
        long alias = ghost.transponder.alias;
        Track forerunner = alias == Identity.NONE ? null : tracks.holders.first(alias);
        if (forerunner != null && !forerunner.isGhost() && succeeds(ghost, forerunner)) {
            forerunner.transponder.alias = ghost.identity;
            tracks.timers.wake(forerunner);
        }
    }

    private static boolean wasDueAt(Track track, Report fix, Track started) {
        Transponder own = track.transponder;
        Course last = own.fix;
        // Boats in a marina lie this close, and are all new at first.
        if (last == null
                || (own.intervalS == 0 && last.speedMps() < Motion.ANCHORED_MPS)
                || !track.isOnScreen()
                || track.kind != fix.kind
                || fix.timeMs <= own.heardMs
                || !Identities.isBeingHeard(track, fix.timeMs)
                || Height.differAsRead(track.height, fix.height())) {
            return false;
        }
        Course first = Course.of(fix, started);
        return continues(last, first, fix) || (track.isSeenAt(fix.timeMs) && continues(Course.of(track), first, fix));
    }

    /** Over a longer gap a ship can turn by more, and the way between is that of the mean of the two velocities. */
    private static boolean continues(Course last, Course first, Report fix) {
        double seconds = Math.abs(fix.timeMs - last.timeMs()) * 1e-3;
        double changeMps = fix.hasVelocity() ? Gaps.partingMps(first, last) : 0;
        double missM = fix.hasVelocity()
                ? Route.missM(last, first)
                : last.distanceTo(fix.timeMs, first.latE7(), first.lonE7());
        double offCourseMps = OFF_COURSE_SHARE * (last.speedMps() + changeMps);
        return missM < SIGMAS * Math.max(first.errM(), last.errM()) + offCourseMps * seconds
                && changeMps < SAME_VELOCITY_MPS + last.speedMps() * Math.min(1, TURN_RATE * (seconds + 1));
    }

    /** Call it after a fix. The taker's rivals are judged first, since it may only be waiting for them to give way. */
    public void reviewAround(Track taker) {
        if (tracks.holds(taker) && hasRivals(taker)) {
            long alias = taker.transponder.alias;
            reviewHolders(taker.identity, taker);
            reviewHolders(alias, taker);
            review(taker);
        }
    }

    private void reviewHolders(long identity, Track except) {
        for (Track holder = firstWith(identity), next; holder != null; holder = next) {
            next = holder.nextWithIdentity;
            if (holder != except) {
                review(holder);
            }
        }
    }

    private static boolean hasRivals(Track track) {
        return track.hasIdentity()
                && (track.mayHaveNamesake
                        || track.transponder.alias != Identity.NONE
                        || track.transponder.partner != Identity.NONE
                        || track.transponder.lostEcho != null
                        || track.transponder.credit != Credit.SOUND
                        || Partings.hangsInTheAir(track));
    }

    /** Sets the credit of one of our tracks. That may end it. */
    public void review(Track track) {
        Transponder own = track.transponder;
        if (track.isGhost() || !hasRivals(track) || (own.credit == Credit.SOUND && awaitsRival(track))) {
            return;
        }

        credit = isFree(track) && Partings.contests(track, tracks) ? Credit.CONTESTED : Credit.SOUND;
        if (own.partner != Identity.NONE) {
            Partners.introduce(track, tracks);
            weighSplit(track, track.identity);
            weighSplit(track, own.partner);
        }
        for (Track other = firstWith(track.identity); other != null; other = other.nextWithIdentity) {
            if (mayCompete(track, other)) {
                weighNamesake(track, other);
            }
        }
        if (awaitsRival(track)) {
            return;
        }
        Track renamed = renamedOf(track);
        if (renamed == null) {
            if (track.formerly != null && track.formerly.key() == own.alias && firstWith(own.alias) != null) {
                track.formerly = null;
                changes.touch(track);
            }
            own.alias = Identity.NONE;
        } else {
            weighUnseen(track, renamed, succeeds(track, renamed), own.heardMs);
            if (credit == Credit.VOID) {
                changes.successions.add(new Succession(track.id, renamed.id));
                changes.finish(track, Status.ENDED, 0);
                return;
            }
            noteIfContinues(track, renamed);
        }
        if (credit != own.credit) {
            grant(track);
        }
    }

    /** True for namesakes that have each been heard while the other went on. */
    public static boolean areKnownTwo(Track track, Track other) {
        return track.transponder.isShared
                && other.transponder.isShared
                && !succeeds(track, other)
                && !succeeds(other, track)
                && !Partners.wereOne(track, other);
    }

    /** The track that decides its credit may be another shard's, whose ghost can be away for a while, as after a takeover. */
    private boolean awaitsRival(Track track) {
        Transponder own = track.transponder;
        long nowMs = tracks.clock.nowMs();
        boolean isInView = tracks.withId(own.rivalId) != null || firstWith(own.alias) != null;
        own.rivalledMs = isInView || own.rivalledMs == 0 ? nowMs : own.rivalledMs;
        return !isInView
                && (own.credit != Credit.SOUND || own.isShared)
                && isFree(track)
                && nowMs - own.rivalledMs < (Identities.isDisbelieved(track) ? AWAITED_MS : BRIEFLY_AWAITED_MS);
    }

    /** It is taken back if the old name is heard again. */
    private void noteIfContinues(Track track, Track forerunner) {
        if (track.formerly == null
                && succeeds(track, forerunner)
                && forerunner.transponder.isOverdueAt(track.transponder.heardMs)) {
            track.formerly = Former.of(forerunner);
            changes.touch(track);
        }
    }

    private void grant(Track track) {
        track.transponder.credit = credit;
        if (credit == Credit.VOID) {
            track.status = Status.TENTATIVE;
            track.isUnconfirmed = false;
        } else if (credit != Credit.SOUND && track.isLive()) {
            track.isUnconfirmed = true;
        }
        track.trackerStateIsDue();
        changes.touch(track);
    }

    private @Nullable Track renamedOf(Track track) {
        for (Track other = firstWith(track.transponder.alias); other != null; other = other.nextWithIdentity) {
            Track older = succeeds(track, other) ? other : track;
            Track newer = older == track ? other : track;
            if (succeeds(newer, older)
                    && mayCompete(track, other)
                    && (!older.isSeenAt(newer.timeMs) || Course.of(older).distanceTo(newer) < RENAMED_M)) {
                return other;
            }
        }
        return null;
    }

    private @Nullable Track firstWith(long identity) {
        return identity == Identity.NONE ? null : tracks.holders.first(identity);
    }

    /** An alarm is never doubted for this, and a supervisor's word stands. */
    public static boolean mayCompete(Track track, Track other) {
        return other != track && isFree(track) && isFree(other);
    }

    private static boolean isFree(Track track) {
        return !track.isInDistress() && !track.isOnlyCalled && !track.isSuppressed() && track.label == null;
    }

    /** Of two tracks that were one aircraft's, the one that scans hold is live, or else the one that moves on, or the older. */
    private void weighSplit(Track track, long identity) {
        for (Track other = firstWith(identity); other != null; other = other.nextWithIdentity) {
            if (!mayCompete(track, other) || !other.isLive() || !Partners.wereOne(track, other)) {
                continue;
            }
            if (Partners.turnApart(track, other)) {
                track.transponder.partner = other.transponder.partner = Identity.NONE;
            } else {
                long nowMs = Math.max(track.timeMs, other.timeMs);
                boolean isStuck = track.transponder.stuckMs != 0;
                boolean isSeen = track.isSeenAt(nowMs);
                boolean isJunior = isStuck == (other.transponder.stuckMs != 0)
                        ? other.isPublishedLive() && (!track.isPublishedLive() || other.outranks(track))
                        : isStuck;
                boolean yields = isSeen == other.isSeenAt(nowMs)
                        ? isJunior && (!isSeen || !tracks.detections.hasSeenBoth(track, other))
                        : !isSeen;
                lower(
                        track,
                        other,
                        yields || (!isSeen && other.transponder.lostEcho != null && other.transponder.lostEcho.wasLive)
                                ? Credit.CONTESTED
                                : Credit.SOUND);
            }
        }
    }

    private void weighNamesake(Track track, Track other) {
        boolean isSuccessor = succeeds(track, other);
        Track forerunner = isSuccessor ? other : track;
        Track successor = isSuccessor ? track : other;
        if (!succeeds(successor, forerunner)) {
            weighInTurn(track, other);
            return;
        }
        Transponder first = forerunner.transponder;
        long nowMs = successor.transponder.heardMs;
        if (isSuccessor) {
            Partings.inherit(successor, forerunner);
        }
        boolean isHeld = isScanned(forerunner, nowMs) || (first.isParted && forerunner.isOnScreen());
        if (!isHeld) {
            boolean mayBeWild = first.intervalS == 0 && forerunner.sight.count < SIGHTINGS_TO_CLEAR;
            if (!mayBeWild && !(isSuccessor && successor.isSeenAt(nowMs))) {
                weighUnseen(track, other, isSuccessor, track.timeMs);
            }
        } else if (isScanned(successor, nowMs)) {
            boolean mayBePassing = first.isParted && successor.sight.count < SIGHTINGS_TO_CLEAR;
            lower(track, other, isSuccessor && mayBePassing ? Credit.CONTESTED : Credit.SOUND);
        } else if (first.isShared && hasLikelierSuccessor(forerunner, successor)) {
            return;
        } else if (!hasJumped(forerunner, successor)) {
            lower(track, other, isSuccessor && forerunner.isPublishedLive() ? Credit.CONTESTED : Credit.SOUND);
        } else {
            boolean isSure = first.isParted || (successor.transponder.intervalS > 0 && first.isOverdueAt(nowMs));
            if (isSuccessor) {
                lower(track, other, isSure && !first.wasLedAway ? Credit.VOID : Credit.ASTRAY);
            } else if (isSure && nowMs > first.spokeMs) {
                first.isParted = true;
                track.leanOnScans();
                first.spokeMs = nowMs;
                changes.touch(track);
            }
        }
    }

    /** Each has been heard since the other began. But one that has yet to be heard again may have handed the word back. */
    private void weighInTurn(Track track, Track other) {

        boolean spokeLast = track.transponder.heardMs > other.transponder.heardMs;
        Track silent = spokeLast ? other : track;
        long nowMs = Math.max(track.transponder.heardMs, other.transponder.heardMs);
        if (silent.transponder.isShared || track.isSeenAt(nowMs)) {
            return;
        }
        if (silent.isSeenAt(nowMs)) {
            lower(track, other, silent.transponder.isParted ? Credit.CONTESTED : Credit.SOUND);
        } else if (silent.transponder.intervalS > 0) {
            weighUnseen(track, other, spokeLast, track.timeMs);
        }
    }

    /** Two that share an identity may jump together. If scans hold only one, its false track is the one that moves more like it. */
    private boolean hasLikelierSuccessor(Track forerunner, Track successor) {
        long nowMs = successor.transponder.heardMs;
        boolean isFound = false;
        for (Track third = firstWith(forerunner.identity); third != null; third = third.nextWithIdentity) {
            if (third != forerunner && succeeds(successor, third) && third.isSeenAt(nowMs)) {
                return false;
            }
            isFound |= third != successor
                    && succeeds(third, forerunner)
                    && Math.abs(third.birthMs - successor.birthMs) < Identities.patienceMs(forerunner, false)
                    && areKnownTwo(third, successor)
                    && !third.transponder.isOverdueAt(nowMs)
                    && changeMps(forerunner, third) < changeMps(forerunner, successor);
        }
        return isFound;
    }

    private static double changeMps(Track forerunner, Track successor) {
        Course last = Objects.requireNonNullElse(forerunner.transponder.fix, Course.of(forerunner));
        return Gaps.partingMps(last, Objects.requireNonNull(successor.transponder.opening));
    }

    /** Plots that come by a slow link are as late as this. */
    private boolean isScanned(Track track, long nowMs) {
        return track.isSeenAt(nowMs)
                || (track.isSeenAt(nowMs - AWAITED_MS)
                        && tracks.clock.awakeMs() - AWAITED_MS / 2 < track.backlog.lateAwakeMs);
    }

    /** Where scans do not tell which of two tracks is on the object, the transponder's last word does. */
    private void weighUnseen(Track track, Track other, boolean spokeLast, long lastSignMs) {
        if (spokeLast) {
            lower(track, other, other.isPublishedLive() ? Credit.CONTESTED : Credit.SOUND);
            return;
        }
        Transponder theirs = other.transponder;
        if (theirs.intervalS > 0 && !other.isWithheld() && track.transponder.isOverdueAt(theirs.heardMs)) {
            boolean isGone = other.isOnScreen() && theirs.heardMs - lastSignMs > Identities.patienceMs(track);
            lower(track, other, isGone ? Credit.VOID : Credit.CONTESTED);
        } else if (track.transponder.credit != Credit.SOUND && other.isSeenAt(theirs.heardMs)) {
            // Fixes that return to a craft under radar do nothing to clear the track that they had gone to.
            lower(track, other, Credit.CONTESTED);
        }
    }

    private void lower(Track track, Track rival, Credit to) {
        if (to != Credit.SOUND && to.compareTo(track.transponder.credit) >= 0) {
            track.transponder.rivalId = rival.id;
        }
        credit = to.compareTo(credit) > 0 ? to : credit;
    }

    /** True if a namesake's fixes do not show that plots have led a track astray: they are another ship's, or have jumped to where scans see nothing. */
    static boolean keepsItsName(Track track, Track namesake) {
        return succeeds(namesake, track)
                ? namesake.sight.count == 0 && hasJumped(track, namesake)
                : areKnownTwo(track, namesake) && !Identities.haveSwapped(track, namesake);
    }

    /** True if one track's fixes began when the other's had ceased. */
    private static boolean succeeds(Track track, Track other) {
        Course opening = track.transponder.opening;
        Course earlier = other.transponder.opening;
        return opening != null
                && other.transponder.heardMs < opening.timeMs() + CUT_MS
                && (earlier == null || earlier.timeMs() < opening.timeMs());
    }

    /**
     * False if it may as well be the held track that has left its object. A ship can turn away in a shadow while plots carry
     * its track off to a neighbour, but not if the track has kept its course, and not beyond the ship's reach.
     */
    private static boolean hasJumped(Track held, Track successor) {
        Transponder from = held.transponder;
        Transponder to = successor.transponder;
        Course last = from.fix;
        Course next = to.opening;
        Course newest = to.fix;
        if (last == null || next == null || newest == null) {
            return false;
        }
        // A false velocity, or an antenna far from the echo, also keeps fixes from their track.
        boolean isAboard = Course.of(held).distanceTo(newest.timeMs(), newest.latE7(), newest.lonE7())
                < SIGMAS * (held.errM + newest.errM()) + (held.isFlying() ? held.speedMps() : Hull.reachM(held));
        boolean mayHaveTurned =
                Dissent.leadsTo(last, next) && !(held.isFlying() && newest.speedMps() < held.speedMps() / 2);
        if (!from.isParted && (isAboard || mayHaveTurned)) {
            return false;
        }
        if (from.isParted
                || Identities.isDisbelieved(successor)
                || held.isFlying()
                || Identities.liesWhereItsFixLeads(held)) {
            return true;
        }
        double speedMps = Math.max(last.speedMps(), next.speedMps());
        double reachM = Motion.swerveM(speedMps, (next.timeMs() - last.timeMs()) * 1e-3)
                + Identities.MISTIMING_S * speedMps
                + Math.max(POOR_FIX_M, from.reachM + to.reachM);
        return last.distanceTo(next.timeMs(), next.latE7(), next.lonE7()) > reachM
                || (speedMps < Motion.FASTEST_VESSEL_MPS && Identities.contradict(last, next));
    }
}
