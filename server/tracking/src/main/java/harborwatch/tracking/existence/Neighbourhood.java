package harborwatch.tracking.existence;

import harborwatch.tracking.estimation.Height;
import harborwatch.tracking.evidence.Casualties;
import harborwatch.tracking.evidence.Gaps;
import harborwatch.tracking.evidence.Pace;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.pairs.Encounters;
import harborwatch.tracking.pairs.Pair;
import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.track.Track;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tracks around one track, and how they fare. When a storm leaves one distant radar, every track fares badly, so
 * only the comparison says anything about one of them. Reused, to save garbage.
 */
final class Neighbourhood {
    static final double RADIUS_M = 130;
    private static final double CROWD_M = 80;
    private static final double CONTENDER_M = 60;

    /** From the track to its rival, which is the nearest live track that could be on the same object. */
    final Offset toRival = new Offset();

    double gapM;
    double secondGapM;
    /** Live tracks close by, and those not yet shown that compete for its plots. */
    int crowd;

    int contenders;
    // Means over the track and its live neighbours.
    double evidence;
    double plots;
    double errM;
    double misfit;

    private final AwakeClock clock;
    private int members;

    Neighbourhood(AwakeClock clock) {
        this.clock = clock;
    }

    /** Sets the fields from the tracks around one, and returns the rival if there is one within a distance. */
    @Nullable
    Track survey(Track track, List<Track> near, double withinM) {

        Track rival = null;
        gapM = withinM;
        secondGapM = Double.MAX_VALUE;
        crowd = contenders = members = 0;
        include(track);
        for (Track other : near) {
            if (other == track || !mayShareAnObject(track, other)) {
                continue;
            }
            Offset offset = Gaps.wayAt(clock.nowMs(), track, other);
            double distanceM = offset.length();
            if (!other.isLive()) {
                contenders += !other.wasEverLive && other.hits > 2 && distanceM < CONTENDER_M ? 1 : 0;
                continue;
            }
            crowd += distanceM < CROWD_M ? 1 : 0;
            if (distanceM < RADIUS_M && !other.isGhost()) {
                include(other);
            }
            // Of a doubtful pair, only one need be demoted. It must not be the one that is shown.
            if (other.isUnconfirmed || (other.isMasked() && !track.isMasked())) {
                continue;
            }
            if (distanceM < gapM) {
                secondGapM = rival == null ? secondGapM : gapM;
                gapM = distanceM;
                rival = other;
                toRival.east = offset.east;
                toRival.north = offset.north;
            } else {
                secondGapM = Math.min(secondGapM, distanceM);
            }
        }
        secondGapM = secondGapM < RADIUS_M ? secondGapM : Double.MAX_VALUE;
        return rival;
    }

    private void include(Track track) {
        double share = 1.0 / ++members;
        evidence += share * (track.evidence - evidence);
        plots += share * (Pace.recentPlots(track, clock.awakeMs()) - plots);
        errM += share * (track.errM - errM);
        misfit += share * (track.misfit.mean() - misfit);
    }

    private static boolean mayShareAnObject(Track track, Track other) {
        if (other.isBeacon()
                || Casualties.areApart(track, other)
                || Pair.cross(track, other)
                || Encounters.wereApart(track, other)) {
            return false;
        }
        if (!track.isFlying()) {
            return !other.isFlying() && !other.isFarCoarserThan(track) && !track.differsInNatureFrom(other);
        }
        return Gaps.partingMps(track, other) < track.speedMps() / 2 && !Height.differ(track.height, other.height);
    }
}
