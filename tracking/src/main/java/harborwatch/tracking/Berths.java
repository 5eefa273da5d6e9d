package harborwatch.tracking;

import static harborwatch.tracking.Numbers.square;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Finds a ship that has no track in a crowded anchorage. Its plots seldom start one, since they nearly always fit a
 * neighbour that the same look has missed. But ships keep clear of each other, so it lies in a gap between the tracks.
 */
final class Berths {
    private static final double CLEARANCE_M = 37;
    private static final double AMPLE_M = 50;
    private static final double AROUND_M = 65;
    private static final int LEAST_AROUND = 5;
    private static final double ANCHORAGE = 0.6;
    private static final double MISFIT_SQUARED = 4;
    private static final double LARGEST_ERROR_M = 70;
    private static final double STEP_SIGMAS = 0.4;
    private static final int STEPS = 4;
    /** What a squared standard deviation between the plot and a berth is worth in clearance. */
    private static final double METRES_PER_MISFIT = 2;

    private final Tracks tracks;
    private final Gate gate;
    private final Measurement reach = new Measurement();
    private final Position berth = new Position();
    private final Offset offset = new Offset();
    /** East and north from the plot, for each. */
    private final DoubleArrayList neighbours = new DoubleArrayList();

    Berths(Tracks tracks) {
        this.tracks = tracks;
        gate = new Gate(tracks);
    }

    /** The widest gap that a plot could have come from, if the plot fits the track that won it badly. */
    @Nullable
    Position find(Report plot, Track winner, Contest contest) {
        if (contest.anchorage < ANCHORAGE
                || !winner.wasEverLive
                || winner.timeMs - plot.timeMs > Trails.PAST_MS
                || plot.error.ee + plot.error.nn > square(LARGEST_ERROR_M)) {
            return null;
        }
        gate.compare(winner, plot);
        return gate.distanceSquared < MISFIT_SQUARED ? null : widestGap(plot);
    }

    /** Tries a grid of places over the plot's error ellipse. */
    private @Nullable Position widestGap(Report plot) {
        listNeighbours(plot);
        Measurement error = plot.error;
        double east = Math.sqrt(error.ee);
        double skew = error.en / east;
        double north = Math.sqrt(error.nn - skew * skew);
        double best = CLEARANCE_M;
        for (int i = -STEPS; i <= STEPS; i++) {
            for (int j = -STEPS; j <= STEPS; j++) {
                double misfit = square(STEP_SIGMAS) * (i * i + j * j);
                offset.east = STEP_SIGMAS * i * east;
                offset.north = STEP_SIGMAS * (i * skew + j * north);
                double merit = clearance(offset) - METRES_PER_MISFIT * misfit;
                if (merit > best) {
                    best = merit;
                    berth.set(plot.position.latE7, plot.position.lonE7).move(offset.east, offset.north);
                }
            }
        }
        return best > CLEARANCE_M ? berth : null;
    }

    private void listNeighbours(Report plot) {
        double sigmas = STEPS * STEP_SIGMAS;
        double variance = square(sigmas * Math.sqrt(plot.error.ee + plot.error.nn) + AROUND_M);
        IntArrayList slots = tracks.index.near(plot.position, plot.timeMs, reach.spread(variance, 0, variance), 1);
        neighbours.clear();
        for (int i = 0; i < slots.size(); i++) {
            Track track = tracks.at(slots.getInt(i));
            if (track != null && !track.isFlying()) {
                offset.between(plot.position.latE7, plot.position.lonE7, track.latE7, track.lonE7);
                neighbours.add(offset.east);
                neighbours.add(offset.north);
            }
        }
    }

    /** Zero for a place in open water, where a ship's plots would start a track. */
    private double clearance(Offset place) {
        double least = square(AMPLE_M);
        int around = 0;
        for (int at = 0; at < neighbours.size(); at += 2) {
            double east = neighbours.getDouble(at) - place.east;
            double north = neighbours.getDouble(at + 1) - place.north;
            least = Numbers.clamp(square(east) + square(north), 0, least);
            around += square(east) + square(north) < square(AROUND_M) ? 1 : 0;
        }
        return around < LEAST_AROUND ? 0 : Math.sqrt(least);
    }
}
