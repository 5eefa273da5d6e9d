package harborwatch.tracking.existence;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.estimation.Height;
import harborwatch.tracking.evidence.Casualties;
import harborwatch.tracking.evidence.Pace;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;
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
    private final Position centre = new Position();
    private final Offset offset = new Offset();
    private int members;

    Neighbourhood(AwakeClock clock) {
        this.clock = clock;
    }

    /** Sets the fields from the tracks around one, and returns the rival if there is one within a distance. */
    @Nullable
    Track survey(Track track, List<Track> near, double withinM) {
        track.positionAt(clock.nowMs(), centre);
        Track rival = null;
        gapM = withinM;
        secondGapM = Double.MAX_VALUE;
        crowd = contenders = members = 0;
        include(track);
        for (Track other : near) {
            if (other == track || !mayShareAnObject(track, other)) {
                continue;
            }
            double distanceM = distanceTo(other);
            if (!other.isLive()) {
                contenders += !other.wasEverLive && other.hits > 2 && distanceM < CONTENDER_M ? 1 : 0;
                continue;
            }
            crowd += distanceM < CROWD_M ? 1 : 0;
            if (distanceM < RADIUS_M && !other.isGhost()) {
                include(other);
            }
            // Of a doubtful pair, only one need be demoted.
            if (other.isUnconfirmed) {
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

    private double distanceTo(Track other) {
        double seconds = (clock.nowMs() - other.timeMs) * 1e-3;
        offset.between(centre.latE7, centre.lonE7, other.latE7, other.lonE7);
        offset.east += other.eastMps * seconds;
        offset.north += other.northMps * seconds;
        return offset.length();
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
        double partingSquared = square(track.eastMps - other.eastMps) + square(track.northMps - other.northMps);
        return partingSquared < track.speedSquared() / 4 && !Height.differ(track.height, other.height);
    }
}
