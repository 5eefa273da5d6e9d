package harborwatch.tracking.pairs;

import harborwatch.tracking.estimation.Gaussian;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Track;

/** Where a ship's trail leads if she holds her course. Her own filter is ready for any turn, so it follows a step to a neighbour's plots. */
public final class SteadyCourse {
    private static final long PAST_MS = 27_000;
    private static final long STEP_MS = 3_000;
    private static final double SWERVE_M2_PER_S3 = 0.02;
    private static final double UNKNOWN_M2 = 1e6;
    private static final double UNKNOWN_MPS2 = 225;

    private SteadyCourse() {}

    /** As of the track's time, and measured from its position. */
    public static Gaussian of(Track ship, Tracks tracks) {
        var course = new Gaussian().start(new Measurement().spread(UNKNOWN_M2, 0, UNKNOWN_M2), 0, 0, UNKNOWN_MPS2);
        var then = new Gaussian();
        for (long thenMs = ship.timeMs - PAST_MS; thenMs <= ship.timeMs; thenMs += STEP_MS) {
            var _ = tracks.locate(ship, thenMs, then);
            var place = new Measurement().at(then.x, then.y).spread(then.xx, then.xy, then.yy);
            var _ = course.take(STEP_MS * 1e-3, noise(tracks.filters.stillness(ship)), place);
        }
        return course;
    }

    public static double noise(double stillness) {
        return SWERVE_M2_PER_S3 * (1 - stillness);
    }
}
