package harborwatch.tracking.pairs;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.evidence.Blindness;
import harborwatch.tracking.evidence.Gaps;
import harborwatch.tracking.evidence.Identities;
import harborwatch.tracking.evidence.Score;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Track;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A suppressed track that has lost its object does not end, since the correction would end with it. It lies
 * <i>dormant</i>: it takes only its own transponder's fixes, and bars no track, so it cannot catch a boat that passes. It
 * carries on as a new track that proves to lie on its course and to move as it did.
 */
public final class Dormancy {
    private static final double ERRORS = 3;
    private static final double WIDEST_REACH_M = 80;
    private static final double SAME_VELOCITY_MPS = 1;
    private static final double VELOCITY_ERRORS = 2.5;
    /** New tracks that are nearer to each other may be one object's. */
    private static final double APART_M = 26;

    /** From a boat's last plot before an outage to its first after, less the outage. */
    public static final long SOON_AFTER_MS = 15_000;

    private static final long NEW_MS = 90_000;
    /** Fewer plots do not tell an echo from a boat that happens to be passing its place. */
    public static final int HITS_TO_RESUME = 7;

    private Dormancy() {}

    /** The score says so, since a row keeps that. */
    public static boolean holds(Track track) {
        return track.isSuppressed() && !track.isRelic() && Score.isHopeless(track);
    }

    /** The dormant track, among some, that a new one carries on. */
    public static @Nullable Track predecessorOf(Track track, List<Track> around) {
        Track nearest = null;
        for (Track other : around) {
            if (holds(other)
                    && carriesOn(track, other)
                    && (nearest == null || missM(track, other) < missM(track, nearest))) {
                nearest = other;
            }
        }
        return nearest == null || hasABetterHeir(nearest, track, around) ? null : nearest;
    }

    /** After an outage, its neighbours have new tracks too. The pieces that a backlog leaves behind do not count. */
    private static boolean hasABetterHeir(Track dormant, Track track, List<Track> around) {
        for (Track other : around) {
            if (other.hits > 1
                    && track.timeMs - other.timeMs < track.usualGapMs / 2
                    && carriesOn(other, dormant)
                    && missM(other, dormant) < missM(track, dormant)
                    && Course.of(other).distanceTo(track) > APART_M) {
                return true;
            }
        }
        return false;
    }

    private static boolean carriesOn(Track track, Track dormant) {
        double reachM = Math.min(Blindness.reachM(dormant, track.timeMs), WIDEST_REACH_M) + ERRORS * track.errM;

        double errMps = Math.hypot(track.errMps, dormant.speedMps() < Tuning.AT_REST_MPS ? 0 : dormant.errMps);
        return mayCarryOn(track, dormant)
                && missM(track, dormant) < reachM
                && Gaps.partingMps(track, dormant) < SAME_VELOCITY_MPS + VELOCITY_ERRORS * errMps;
    }

    private static boolean mayCarryOn(Track track, Track dormant) {
        return (!track.wasEverLive || beganWhileDown(track, dormant))
                && !track.hasIdentity()
                && dormant.bars(track)
                && !track.differsInNatureFrom(dormant)
                && !Identities.awaitsFix(dormant, track.timeMs);
    }

    /** A neighbour that comes back from an outage sooner has no ghost of the dormant track, and shows its object. */
    private static boolean beganWhileDown(Track track, Track dormant) {
        return dormant.downtimeMs > Tuning.OUTAGE_MS
                && track.birthMs > dormant.timeMs
                && track.birthMs - dormant.timeMs < dormant.downtimeMs + SOON_AFTER_MS
                && track.spanMs() < NEW_MS
                && track.label == null;
    }

    /** The two speeds must agree within their errors, and the higher may be the true one. */
    public static boolean isWithinItsRun(Track track, Track dormant) {
        double slackMps = SAME_VELOCITY_MPS + Math.hypot(track.errMps, dormant.errMps);
        double fasterMps = track.speedMps() - dormant.speedMps();
        double speedMps = dormant.speedMps() + Math.max(fasterMps, 0);
        double runM = speedMps * (track.timeMs - dormant.timeMs) * 1e-3;
        return Math.abs(fasterMps) < slackMps && Gaps.metres(dormant, track) < runM + WIDEST_REACH_M;
    }

    /** A speed that is within its error would in minutes lead far from an echo that lies still. */
    private static double missM(Track track, Track dormant) {
        double offCourseM = Course.of(dormant).distanceTo(track);
        return dormant.speedMps() < Tuning.AT_REST_MPS + dormant.errMps
                ? Math.min(offCourseM, Gaps.metres(dormant, track))
                : offCourseM;
    }
}
