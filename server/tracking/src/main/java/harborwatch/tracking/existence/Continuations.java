package harborwatch.tracking.existence;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.estimation.Gaussian;
import harborwatch.tracking.estimation.Trail;
import harborwatch.tracking.evidence.Blindness;
import harborwatch.tracking.evidence.Identities;
import harborwatch.tracking.gating.Gate;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.pairs.Dormancy;
import harborwatch.tracking.pairs.Pasts;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Track;
import org.jspecify.annotations.Nullable;

/** Finds the track of which a trail of late reports is a piece: one that was, or could have been, at both its ends. */
final class Continuations {
    private static final double GATE_SQUARED = 12;
    /** For both ends together. A track that fits only because it is vague costs more. */
    private static final double HIGHEST_COST = 24;

    private static final double SEARCH_M = 50;
    private static final double SEARCH_S = 4;

    private final Tracks tracks;
    private final Pasts pasts;
    private final Measurement gap = new Measurement();
    private final Gaussian belief = new Gaussian();
    private final Position position = new Position();
    private final Offset offset = new Offset();

    private record End(long timeMs, int latE7, int lonE7, double variance) {}

    Continuations(Tracks tracks) {
        this.tracks = tracks;
        pasts = new Pasts(tracks);
    }

    @Nullable
    Track find(Track piece, Trail trail) {
        var first = new End(piece.timeOf(trail.timeMs(0)), trail.latE7(0), trail.lonE7(0), trail.variance(0));
        var last = new End(piece.timeMs, piece.latE7, piece.lonE7, square(piece.errM));
        double reachM = SEARCH_M + SEARCH_S * piece.speedMps();
        Track best = null;
        double least = HIGHEST_COST;
        for (End end : new End[] {first, last}) {
            for (Track other : tracks.vicinity.at(end.latE7, end.lonE7, end.timeMs, reachM)) {
                if (mayBeOneObject(piece, other) && !pasts.areTwo(piece, other)) {
                    double cost = costOfPassing(other, first) + costOfPassing(other, last);
                    if (cost < least) {
                        least = cost;
                        best = other;
                    }
                }
            }
        }
        return best;
    }

    private static boolean mayBeOneObject(Track piece, Track other) {
        return other != piece
                && other.trail != null
                && !other.isGhost()
                && !other.isCandidate()
                && !Dormancy.holds(other)
                && !piece.differsInNatureFrom(other)
                && !Identities.conflict(piece, other);
    }

    private double costOfPassing(Track track, End end) {
        tracks.locate(track, end.timeMs, belief);
        offset.between(track.latE7, track.lonE7, end.latE7, end.lonE7);
        gap.at(offset.east - belief.x, offset.north - belief.y)
                .spread(belief.xx + 2 * end.variance, belief.xy, belief.yy + 2 * end.variance);
        return gap.distanceSquared() < GATE_SQUARED
                        && !Blindness.wasElsewhere(
                                track,
                                end.timeMs,
                                position.set(end.latE7, end.lonE7),
                                Math.sqrt(2 * GATE_SQUARED * end.variance))
                ? gap.cost(gap.distanceSquared())
                : Gate.NO_FIT;
    }
}
