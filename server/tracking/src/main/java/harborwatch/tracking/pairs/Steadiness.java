package harborwatch.tracking.pairs;

import harborwatch.model.Kind;
import harborwatch.tracking.Tuning;
import harborwatch.tracking.evidence.Identities;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Track;

/**
 * Keeps one invariant: <b>what is steadily reported is on the screen.</b> A fix vouches for the track that lies on it,
 * and so does a sensor that sees a track scan after scan. Until the next reports are overdue, no rule can then end that
 * track or take it off the screen. Doubt can only make it unconfirmed.
 *
 * <p>Reports that agree with each other but with no track are given one first: plots by {@code Runs}, and fixes by
 * {@code Dissent}.
 */
public final class Steadiness {
    private static final int LAST_SCANS = 0xff;
    private static final int STEADY_SCANS = 5;
    private static final int SCANS_TO_STAY = 3;
    private static final double ALONE = 0.1;
    /** Plots that a shown neighbour could as well have had, or that clutter explains, count for less than this. */
    private static final double LEAST_EVIDENCE = 3;
    /** A sensor may miss its object three times. */
    private static final double SCANS_VOUCHED = 4.3;

    private static final int MISSES_TO_BE_GONE = 3;
    private static final long LATELY_MS = 45_000;
    private static final double WILD_M = 2_000;

    private Steadiness() {}

    /** Call it for a plot that a track has won, with a bit for each of that sensor's last scans that saw the track. */
    public static void notePlot(Track track, Report plot, int seenScans) {
        if (Integer.bitCount(seenScans & LAST_SCANS) >= (track.wasEverLive ? SCANS_TO_STAY : STEADY_SCANS)
                && (track.evidence > LEAST_EVIDENCE || track.crowding < ALONE)
                && !plot.isInHeavyClutter()) {
            noteRun(track, plot, plot.sensor.rhythm.periodMs());
        }
    }

    /** Call it for a plot that ends a proven run, with the time between that run's plots. */
    public static void noteRun(Track track, Report plot, double periodMs) {
        vouch(track, plot.dueAwakeMs + (long) (SCANS_VOUCHED * periodMs));
    }

    /** Call it for a fix of a track's own transponder, if the track lies on it. */
    public static void noteFix(Track track, Report fix) {
        vouch(track, fix.dueAwakeMs + Identities.patienceMs(track));
    }

    /**
     * Call it for a track that was taken over. A row does not say until when it was vouched for, but it has the time of
     * the last fix, and what was vouched for is on the screen.
     */
    public static void resume(Track track, long fixAwakeMs) {
        if (track.isOnScreen() && track.hasIdentity()) {
            // Plots since the fix may have given a ship at rest a little speed, within its error.
            boolean mayRest = track.speedMps() < Tuning.AT_REST_MPS + track.errMps;
            vouch(track, fixAwakeMs + Identities.patienceMs(track, mayRest));
        }
    }

    private static void vouch(Track track, long untilAwakeMs) {
        track.doubts.vouchedUntilAwakeMs = Math.max(track.doubts.vouchedUntilAwakeMs, untilAwakeMs);
    }

    /** True if the track must be on the screen. */
    public static boolean holds(Track track, Tracks tracks, long awakeMs) {
        if (awakeMs >= track.doubts.vouchedUntilAwakeMs) {
            return false;
        }
        // One fix of an object that is shown elsewhere agrees with nothing, even once that one's ghost has lapsed.
        if ((track.transponder.intervalS == 0 || track.lastFixWasFarOff) && isShownElsewhere(track, tracks)) {
            track.doubts.vouchedUntilAwakeMs = 0;
            return false;
        }
        return !track.isWithheld() && (!hasGone(track, tracks) || Identities.restsOnTime(track, tracks.clock.nowMs()));
    }

    /** One sensor can lose an object behind another, but two do not lose it at once. */
    private static boolean hasGone(Track track, Tracks tracks) {
        return (track.isBehind && Identities.hadAFixLast(track))
                ? track.missesInARow > 0
                : track.missesInARow >= MISSES_TO_BE_GONE
                        && tracks.detections.seersSince(track, track.timeMs - LATELY_MS) > 1;
    }

    private static boolean isShownElsewhere(Track track, Tracks tracks) {
        for (Track other = track.hasIdentity() ? tracks.holders.first(track.identity) : null;
                other != null;
                other = other.nextWithIdentity) {
            if (other != track && ((other.isOnScreen() && !mayBeTheWildOne(other, track)) || other.isWithheld())) {
                return true;
            }
        }
        return false;
    }

    /** Of two lone fixes of a ship that lie too far apart for any false velocity, the first is as likely to be wild. */
    private static boolean mayBeTheWildOne(Track shown, Track track) {
        return shown.isLoneFix()
                && shown.kind == Kind.VESSEL
                && !shown.isInDistress()
                && Course.of(shown).distanceTo(track) > WILD_M;
    }
}
