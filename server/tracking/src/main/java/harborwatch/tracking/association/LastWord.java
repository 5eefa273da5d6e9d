package harborwatch.tracking.association;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.model.Status;
import harborwatch.tracking.evidence.Identities;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.pairs.Steadiness;
import harborwatch.tracking.rows.Changes;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Dissent;
import harborwatch.tracking.track.Track;
import harborwatch.tracking.track.Transponder;
import harborwatch.tracking.update.Updater;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one invariant: <b>positions outrank guesses.</b> The rules may hold a fix to be wild, relayed or a second
 * transponder's, or trust its stated velocity or its ship's berth above it. This sees each fix after them. Once fixes
 * that agree with each other have left the shown track behind, that track is put where they are.
 */
final class LastWord {
    private static final double SIGMAS = 3;
    private static final double MARGIN_M = 10;
    private static final double MISTIMING_S = 0.3;
    private static final double WHOLE_SECOND_S = 0.7;
    /** Fixes this close in time say nothing of each other's pace. */
    private static final long SAME_MOMENT_MS = 400;

    private final Tracks tracks;
    private final Changes changes;
    private final Updater updater;
    private final Offset offset = new Offset();

    LastWord(Tracks tracks, Changes changes, Updater updater) {
        this.tracks = tracks;
        this.changes = changes;
        this.updater = updater;
    }

    /** Call it for each fix, with the track of ours that it was listed on, and that track's last fix before it. */
    void review(Report fix, Track taker, @Nullable Course fixBefore) {
        if (!tracks.holds(taker) || fix.timeMs < taker.transponder.heardMs) {
            return;
        }
        boolean liesOnIt = missM(taker, fix) < toleranceM(taker, fix);
        Track shown = liesOnIt && taker.isOnScreen() ? taker : nearestShown(fix);
        // A backlog is no news to a radar, which will have a track of its own for the ship.
        boolean isStale =
                fix.isLate() && fix.sensor.hasShownItsDelay() && !taker.wasEverLive && tracks.radarCover.exists(taker);
        if (liesOnIt && !isStale && (taker.identity == fix.identity || shown == null)) {
            Steadiness.noteFix(taker, fix);
            // Two fixes that bear each other out are not wild, however far the track had gone from them.
            taker.lastFixWasFarOff &=
                    fixBefore == null || !fix.hasVelocity() || !Dissent.leadsTo(fixBefore, Course.of(fix, taker));
        }
        if (shown == null || shown.isGhost() || fix.isLate()) {
            return;
        }
        Course origin = shown == taker ? fixBefore : shown.transponder.fix;
        if (shown == taker && liesOnIt) {
            if (shown.transponder.dissent != null && shown.transponder.dissent.isAnsweredBy(shown)) {
                shown.transponder.dissent = null;
            }
        } else if (origin != null) {
            hear(shown, origin, fix, taker);
        }
    }

    private void hear(Track shown, Course origin, Report fix, Track taker) {
        Dissent before = shown.transponder.dissent;
        if (before == null) {
            shown.transponder.dissent = Dissent.of(origin, fix, taker);
            return;
        }
        if (isRepeatOf(before.last(), fix)) {
            return;
        }
        Dissent dissent = before.with(fix, taker, origin);
        shown.transponder.dissent = dissent;
        if (!dissent.isProven()) {
            return;
        }
        // A track that is still fed is on some object. If that is not the transponder's, Swaps frees the name.
        boolean tookIt = taker == shown && shown.transponder.heardMs == fix.timeMs;
        boolean isFed = shown.timeMs
                        > Math.max(shown.transponder.heardMs, before.last().timeMs())
                || (!tookIt && shown.transponder.heardMs > dissent.first().timeMs());
        boolean isNew = taker.identity == fix.identity && !taker.isOnScreen() && !taker.wasEverLive;
        if (!isFed && !Identities.isDisbelieved(taker) && (tookIt || dissent.isWithinReach(stuckFor(shown)))) {
            if (isNew) {
                changes.mergeInto(taker, shown, false);
            }
            shown.transponder.relayedFix = null;
            overrule(shown, dissent, fix);
        } else if (isNew) {
            taker.transponder.intervalS = (fix.timeMs - before.last().timeMs()) * 1e-3f;
            overrule(taker, dissent, fix);
        } else {
            return;
        }
        shown.transponder.dissent = null;
        if (dissent.proof() == Dissent.Proof.BY_POSITIONS && fix.hasVelocity()) {
            endStrays(fix);
        }
    }

    /** An object goes on while its position is frozen. */
    private static double stuckFor(Track track) {
        Transponder own = track.transponder;
        return own.stuckMs == 0 ? 0 : (own.heardMs - own.stuckMs) * 1e-3;
    }

    private void overrule(Track track, Dissent dissent, Report fix) {
        track.lastFixWasFarOff = false;
        Steadiness.noteFix(track, fix);
        updater.overrule(
                track, fix, dissent.last().eastMps(), dissent.last().northMps(), dissent.velocityVariance(fix));
    }

    /** A false velocity has started a track with each fix, and those would compete for the next. */
    private void endStrays(Report fix) {
        for (Track track = tracks.holders.first(fix.identity), next; track != null; track = next) {
            next = track.nextWithIdentity;
            if (!track.wasEverLive
                    && !track.isOnScreen()
                    && !track.isGhost()
                    && !track.isInDistress()
                    && track.timeMs < fix.timeMs) {
                changes.finish(track, Status.ENDED, 0);
            }
        }
    }

    private static boolean isRepeatOf(Course last, Report fix) {
        long sinceMs = fix.timeMs - last.timeMs();
        return sinceMs < SAME_MOMENT_MS
                || (sinceMs < Transponder.ECHO_MS
                        && last.latE7() == fix.position.latE7
                        && last.lonE7() == fix.position.lonE7);
    }

    private @Nullable Track nearestShown(Report fix) {
        Track nearest = null;
        for (Track holder = tracks.holders.first(fix.identity); holder != null; holder = holder.nextWithIdentity) {
            if (holder.isOnScreen() && (nearest == null || missM(holder, fix) < missM(nearest, fix))) {
                nearest = holder;
            }
        }
        return nearest;
    }

    private double missM(Track track, Report fix) {
        double seconds = (fix.timeMs - track.timeMs) * 1e-3;
        offset.between(track.latE7, track.lonE7, fix.position.latE7, fix.position.lonE7);
        return Math.sqrt(
                square(offset.east - track.eastMps * seconds) + square(offset.north - track.northMps * seconds));
    }

    private static double toleranceM(Track track, Report fix) {
        return MARGIN_M
                + SIGMAS * fix.errorM
                + (fix.sensorTimeMs % 1000 == 0 ? WHOLE_SECOND_S : MISTIMING_S) * track.speedMps();
    }
}
