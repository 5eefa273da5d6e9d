package harborwatch.tracking;

import static harborwatch.tracking.Numbers.square;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds aircraft among plots that carry no hint: three strays in a straight line, evenly paced. */
final class FastStarter {
    private static final long MEMORY_MS = 25_000;
    private static final double SEARCH_M = 4_000;
    private static final int MOST_EXAMINED_PER_TILE = 120;
    private static final int MOST_COMPARED = 20;
    private static final double SLOWEST_MPS = 15;
    private static final double SHORTEST_LEG_S = 0.15;
    private static final double GATE_SQUARED = 9;
    private static final double TURN_MPS2 = 3;
    private static final double LEAST_SCORE = -2;
    private static final double MOST_SCORE = 4;

    private List<Stray> strays = new ArrayList<>();
    private final TileLists byTile = new TileLists();
    private long sweptAwakeMs;
    private final LongArrayList tiles = new LongArrayList();
    private final Offset offset = new Offset();
    private final double[] east = new double[MOST_COMPARED];
    private final double[] north = new double[MOST_COMPARED];
    private final double[] ageS = new double[MOST_COMPARED];
    private final double[] variance = new double[MOST_COMPARED];

    /** A velocity for the newest plot, with the log odds that the three plots are one object. */
    record Guess(double eastMps, double northMps, double variance, double score) {}

    private record Stray(int latE7, int lonE7, long timeMs, float variance, long awakeMs, Track track) {}

    /** Remembers a plot that has started a track, and returns the best line that it completes. */
    @Nullable
    Guess offer(Report plot, Track started, long awakeMs) {
        if (awakeMs - sweptAwakeMs > MEMORY_MS / 5 || byTile.isCrowded()) {
            forgetOld(awakeMs);
        }
        double ownVariance = (plot.error.ee + plot.error.nn) / 2;
        Guess guess = bestLine(gather(plot), ownVariance, plot.patch.clutterCost(plot.sensor, awakeMs));
        remember(new Stray(
                plot.position.latE7, plot.position.lonE7, plot.timeMs, (float) ownVariance, awakeMs, started));
        return guess;
    }

    /** Lists the newest strays from which an aircraft could have reached the plot. */
    private int gather(Report plot) {
        int count = 0;
        Sweep.COARSE.cover(plot.position.latE7, plot.position.lonE7, SEARCH_M, SEARCH_M, tiles);
        for (int i = 0; i < tiles.size(); i++) {
            int entry = byTile.first(tiles.getLong(i));
            for (int left = MOST_EXAMINED_PER_TILE; left > 0 && entry != TileLists.END; left--) {
                count = consider(strays.get(byTile.value(entry)), plot, count);
                entry = byTile.next(entry);
            }
        }
        return count;
    }

    private int consider(Stray stray, Report plot, int count) {
        double age = (plot.timeMs - stray.timeMs) * 1e-3;
        double reach = Motion.FASTEST_AIRCRAFT_MPS * age;
        if (age < SHORTEST_LEG_S || Math.abs(stray.latE7 - plot.position.latE7) * 0.011 > reach) {
            return count;
        }
        double distance = offset.between(plot.position.latE7, plot.position.lonE7, stray.latE7, stray.lonE7)
                .length();
        if (distance > reach || distance < SLOWEST_MPS * age || stray.track.wasEverLive) {
            return count;
        }
        int place = count;
        if (count == MOST_COMPARED) {
            place = 0;
            for (int i = 1; i < count; i++) {
                place = ageS[i] > ageS[place] ? i : place;
            }
            if (age >= ageS[place]) {
                return count;
            }
        }
        east[place] = offset.east;
        north[place] = offset.north;
        ageS[place] = age;
        variance[place] = stray.variance;
        return Math.max(count, place + 1);
    }

    private @Nullable Guess bestLine(int count, double ownVariance, double clutterCost) {
        Guess best = null;
        for (int oldest = 0; oldest < count; oldest++) {
            double span = ageS[oldest];
            for (int middle = 0; middle < count; middle++) {
                if (span - ageS[middle] < SHORTEST_LEG_S) {
                    continue;
                }
                double along = ageS[middle] / span;
                double spread = variance[middle]
                        + square(along) * variance[oldest]
                        + square(1 - along) * ownVariance
                        + square(TURN_MPS2 * ageS[middle] * (span - ageS[middle]) / 2);
                double miss =
                        square(east[middle] - along * east[oldest]) + square(north[middle] - along * north[oldest]);
                if (miss > GATE_SQUARED * spread) {
                    continue;
                }
                double reachable = Math.PI * square(Motion.FASTEST_AIRCRAFT_MPS * span);
                double score =
                        2 * clutterCost - Numbers.roughLog(reachable * 2 * Math.PI * spread) - miss / spread / 2 - 3;
                if (score > (best == null ? LEAST_SCORE : best.score)) {
                    double doubt = (ownVariance + variance[oldest]) / (span * span) + square(TURN_MPS2 * span / 2);
                    best = new Guess(-east[oldest] / span, -north[oldest] / span, 2 * doubt, score);
                }
            }
        }
        return best == null
                ? null
                : new Guess(best.eastMps, best.northMps, best.variance, Math.min(best.score, MOST_SCORE));
    }

    private void remember(Stray stray) {
        byTile.add(Sweep.COARSE.tileAt(stray.latE7, stray.lonE7), strays.size());
        strays.add(stray);
    }

    private void forgetOld(long awakeMs) {
        sweptAwakeMs = awakeMs;
        List<Stray> before = strays.subList(Math.max(0, strays.size() - 100_000), strays.size());
        strays = new ArrayList<>();
        byTile.clear(before.size());
        for (Stray stray : before) {
            if (awakeMs - stray.awakeMs < MEMORY_MS && !stray.track.wasEverLive) {
                remember(stray);
            }
        }
    }
}
