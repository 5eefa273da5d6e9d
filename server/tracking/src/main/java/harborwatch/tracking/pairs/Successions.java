package harborwatch.tracking.pairs;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.estimation.Motion;
import harborwatch.tracking.evidence.Blindness;
import harborwatch.tracking.evidence.Detections;
import harborwatch.tracking.evidence.Identities;
import harborwatch.tracking.evidence.Score;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Leap;
import harborwatch.tracking.track.Track;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the track that has carried on where another fell silent. */
public final class Successions {
    private static final long OVERLAP_MS = 1_500;
    private static final double ON_COURSE_M = 80;

    private final Tracks tracks;
    private final Pair pair;
    private final Pasts pasts;

    public Successions(Tracks tracks) {
        this.tracks = tracks;
        pair = new Pair(tracks);
        pasts = new Pasts(tracks);
    }

    /** True if a track that is being fed was where a silent one was last seen, and no scan has seen the two. */
    public boolean tookOver(Track fed, Track silent, List<Track> around) {
        int laterMs = Math.clamp(fed.timeMs - silent.timeMs, 0, 60_000);
        if (laterMs < silent.overdueMs() / 2
                || Identities.reportsItself(silent, fed.timeMs)
                || fliesPast(silent, fed)
                || !mayCarryOn(fed, silent)
                || mayBeAnother(fed, silent, around)) {
            return false;
        }
        pair.at(silent, fed, silent.timeMs);
        if (pair.gap.distanceSquared() > Sightings.NEAR_SQUARED / 2 && shareOfReach(fed, silent) > 1) {
            return false;
        }
        Detections.Overlap overlap =
                tracks.detections.overlap(silent, fed, laterMs + Detections.WINDOW_MS, Tuning.LEAST_SCANS);
        return overlap.both() < Detections.SCANS_TO_PROVE
                && (overlap.either() >= Tuning.LEAST_SCANS || fed.transponder.heardMs >= fed.timeMs);
    }

    /** The nearest once-shown track that has had no report since this one began, and could have turned into it. */
    public @Nullable Track lostPredecessor(Track track, List<Track> around) {
        Track namesake = tracks.holders.namesake(track);
        if (namesake != null && !Identities.areTwoTransponders(track, namesake) && shareOfReach(track, namesake) < 2) {
            return namesake;
        }
        Track best = null;
        double nearest = 1;
        for (Track other : around) {
            if (other.wasEverLive
                    && (track.timeMs - other.timeMs >= OVERLAP_MS || other.leap != null)
                    && !Identities.reportsItself(other, track.timeMs)
                    && !Pair.areKnownApart(track, other)
                    && !pasts.areTwo(track, other)
                    && mayCarryOn(track, other)) {
                double share = shareOfReach(track, other);
                if (share < nearest) {
                    nearest = share;
                    best = other;
                }
            }
        }
        return best == null || mayBeAnother(track, best, around) ? null : best;
    }

    /**
     * After a long gap, as where scans are thinned, a newcomer could be any ship around that has gone unseen too. It is
     * then taken for a lost one only on that one's course, and only if scans have not missed it there.
     */
    public boolean mayBeAnother(Track track, Track lost, List<Track> around) {
        Course course = Leap.lastSureCourse(lost);
        if (track.timeMs - course.timeMs() < Blindness.DOUBTFUL_MS
                || lost.isFlying()
                || (lost.isOnScreen() && course.distanceTo(track) < ON_COURSE_M + 3 * track.errM)) {
            return false;
        }
        for (Track other : around) {
            if (other != lost
                    && other != track
                    && other.wasEverLive
                    && (!lost.isOnScreen() || track.timeMs - other.timeMs > Blindness.DOUBTFUL_MS / 2)) {
                return true;
            }
        }
        return false;
    }

    /** A named track that scans have missed for so long that a nameless one would have ended only waits for its fixes. */
    private static boolean mayCarryOn(Track track, Track silent) {
        return Identities.mayCarryOn(track, silent)
                && (track.hasIdentity()
                        || !Identities.restsUnseen(silent, track.timeMs)
                        || Identities.liesWhereFixLeads(track, silent))
                && (track.hasIdentity() || !silent.hasIdentity() || silent.isFlying() || !Score.isHopeless(silent));
    }

    /** True for a ship that has leapt, but is still fed, and has kept far nearer to its old course than a newcomer. */
    private static boolean isItsOwnBetterHeir(Track leapt, Track newcomer) {
        Leap leap = leapt.leap;
        return leap != null
                && !leapt.isFlight()
                && leapt.timeMs > newcomer.birthMs
                && leap.before.distanceTo(newcomer) > 2 * leap.before.distanceTo(leapt) + ON_COURSE_M;
    }

    /** An aircraft that is lost over a ship has not become it. */
    private static boolean fliesPast(Track lost, Track other) {
        return lost.hits >= Pair.YOUNG_HITS
                && lost.speedMps() > Math.max(Motion.FASTEST_VESSEL_MPS, 3 * other.speedMps());
    }

    /**
     * How far a lost track is from one that began since, as a share of how far its object could have swerved. A track
     * whose leap is in doubt counts as lost since before it.
     */
    private double shareOfReach(Track track, Track lost) {
        Course course = Leap.lastSureCourse(lost);
        long silentMs = track.timeMs - course.timeMs();
        if (!lost.wasEverLive
                || fliesPast(lost, track)
                || isItsOwnBetterHeir(lost, track)
                || silentMs < Math.max(track.spanMs() - OVERLAP_MS, OVERLAP_MS)) {
            return Double.MAX_VALUE;
        }
        double seconds = silentMs * 1e-3;
        double speedMps = Math.max(course.speedMps(), Math.min(track.speedMps(), course.speedMps() + seconds));
        double reach = 3 * (track.errM + course.errM() + Pair.MARGIN_M) + Motion.swerveM(speedMps, seconds);
        return course.distanceTo(track) / reach;
    }
}
