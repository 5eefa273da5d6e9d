package harborwatch.tracking.association;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.model.Kind;
import harborwatch.tracking.filtering.Motion;
import harborwatch.tracking.geometry.Numbers;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.geometry.Tiling;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.sensor.Rhythm;
import harborwatch.tracking.state.AwakeClock;
import harborwatch.tracking.state.Track;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Finds aircraft among plots that carry no hint: strays in a straight line, evenly paced. */
final class FastStarter {
    private static final Tiling TILING = new Tiling(18);
    private static final long MEMORY_MS = 52_000;
    private static final long USUAL_MEMORY_MS = 27_000;
    private static final double SCANS_BACK = 2.2;
    private static final double WIDEST_SEARCH_M = 18_000;
    /** Where a search finds fewer strays than this, it is made again over a time that bridges three missed scans. */
    private static final int FEW = 4;

    /** It then also allows for twice the speed of sound. */
    private static final double JET_MPS = 700;

    private static final double SCANS_BACK_AMONG_FEW = 4.3;
    private static final long LEAST_BACK_AMONG_FEW_MS = 12_000;
    private static final int MOST_TILES = 50_000;
    private static final int MOST_COMPARED = 24;
    private static final double SLOWEST_MPS = 12;
    private static final double SHORTEST_SPAN_S = 1.2;
    private static final double SHORTEST_LEG_S = 0.05;
    private static final double TURN_MPS2 = 3;
    /** The log odds against a stray being an aircraft's, before any line is seen. */
    private static final double RARITY = 4;

    private static final double SHORTEST_SCAN_S = 0.4;
    private static final double NEAR_M = 200;
    /** Where no other stray has been seen, this many are allowed for. */
    private static final double UNSEEN_STRAYS = 0.03;
    /** An object's own failed tracks make for less clutter than this. */
    private static final double NOTABLE_CLUTTER_PER_M2 = 2.5e-7;

    private static final double CHANCE_LINES = 2;
    private static final double LEAST_SCORE = 0;
    private static final double MOST_SCORE = 5;

    private final Long2ObjectOpenHashMap<Strays> byTile = new Long2ObjectOpenHashMap<>();
    private long sweptMs;
    private final LongArrayList tiles = new LongArrayList();
    private final int[] chosen = new int[Strays.MOST];
    private final Offset offset = new Offset();
    // The strays being compared, measured from the new plot.
    private final double[] east = new double[MOST_COMPARED];
    private final double[] north = new double[MOST_COMPARED];
    private final double[] ageS = new double[MOST_COMPARED];
    private final double[] variance = new double[MOST_COMPARED];
    private final boolean[] isOwn = new boolean[MOST_COMPARED];
    private @Nullable Run[] runs = {};
    private Track[] started = {};
    private int count;
    private double fastestMps;
    private int continued;
    /** The one that a newer stray replaces, once there is no room. */
    private int toReplace;

    /** A velocity for the newest plot, with the log odds that the line is one object's. */
    record Line(double eastMps, double northMps, double variance, double score) {}

    /** Finds the strays that a plot which fits no track could follow from. Call it before asking of that plot. */
    void consider(Report plot, AwakeClock clock) {
        if (clock.awakeMs() - sweptMs > MEMORY_MS || byTile.size() > MOST_TILES) {
            sweptMs = clock.awakeMs();
            boolean full = byTile.size() > MOST_TILES;
            byTile.values().removeIf(strays -> full || plot.timeMs - strays.lastMs > MEMORY_MS);
        }
        runs = new Run[MOST_COMPARED];
        started = new Track[MOST_COMPARED];
        Rhythm rhythm = plot.sensor.rhythm;
        double periodMs = rhythm.isCurrent() ? rhythm.periodMs() : MEMORY_MS;
        double usualMs = Numbers.clamp(SCANS_BACK * periodMs, 3_000, USUAL_MEMORY_MS);
        double usualMps = Motion.fastestMps(plot.kind);
        gather(plot, usualMs, usualMps);
        if (count >= FEW) {
            return;
        }
        double longMs = Numbers.clamp(SCANS_BACK_AMONG_FEW * periodMs, LEAST_BACK_AMONG_FEW_MS, MEMORY_MS);
        gather(plot, longMs, plot.kind == Kind.VESSEL ? usualMps : JET_MPS);
        if (count == MOST_COMPARED) {
            gather(plot, longMs, usualMps);
        }
        if (count == MOST_COMPARED) {
            gather(plot, usualMs, usualMps);
        }
    }

    /** The likeliest run that ends with the plot. */
    @Nullable
    Run bestRun(Report plot) {
        if (count == MOST_COMPARED) {
            // They lie too thick to count.
            return null;
        }
        Run best = null;
        double bestScore = 0;
        double ownVariance = varianceOf(plot);
        for (int last = 0; last < count; last++) {
            if (!isOwn[last]) {
                continue;
            }
            double chance = chancePerM2(last, plot);
            Run run = runs[last];
            double score = run == null ? 0 : run.scoreWith(-east[last], -north[last], ageS[last], ownVariance, chance);
            for (int first = 0; first < count; first++) {
                double legS = ageS[first] - ageS[last];
                if (isOwn[first] && legS > ageS[last] / 3) {
                    Run pair = Run.of(
                            east[last] - east[first],
                            north[last] - north[first],
                            legS,
                            variance[first],
                            variance[last]);
                    double withPair = pair.scoreWith(-east[last], -north[last], ageS[last], ownVariance, chance)
                            - Numbers.roughLog(peers(first, Double.MAX_VALUE));
                    if (withPair > score) {
                        score = withPair;
                        run = pair;
                    }
                }
            }
            if (run != null && score > bestScore) {
                best = run.with(-east[last], -north[last], ageS[last], ownVariance, score);
                bestScore = score;
                continued = last;
            }
        }
        return best;
    }

    /** The track of the plot before, in the last run that was found. */
    Track predecessor() {
        return started[continued];
    }

    /** The density of the strays that a run could have met by chance. They may lie thicker close by. */
    private double chancePerM2(int stray, Report plot) {
        double reachSquared = square(reachMps() * ageS[stray] + 4 * plot.errorM);
        double nearSquared = 4 * (square(east[stray]) + square(north[stray])) + square(NEAR_M);
        double perM2 = Math.max(
                        (peers(stray, Double.MAX_VALUE) - 1 + UNSEEN_STRAYS) / reachSquared,
                        (peers(stray, nearSquared) - 1) / nearSquared)
                / Math.PI;
        perM2 = Math.max(perM2, plot.sensor.strayField.leastPerM2(plot));
        double inClutter = Math.max(plot.clutterPerM2(), plot.suspectedClutterPerM2());
        return Math.max(perM2, inClutter > NOTABLE_CLUTTER_PER_M2 ? inClutter : 0);
    }

    /** How many strays there are of about its age, with itself, within a distance of the plot. */
    private int peers(int stray, double distanceSquared) {
        int peers = 0;
        for (int other = 0; other < count; other++) {
            boolean isPeer = isOwn[other] && Math.abs(ageS[other] - ageS[stray]) < ageS[stray] / 4;
            peers += isPeer && square(east[other]) + square(north[other]) < distanceSquared ? 1 : 0;
        }
        return peers;
    }

    @Nullable
    Line bestLine(Report plot) {
        return bestLine(plot, varianceOf(plot), plot.clutterCost());
    }

    /** Notes a plot that no shown track explains. */
    void remember(Report plot, Track track, @Nullable Run run) {
        Position at = plot.position;
        byTile.computeIfAbsent(TILING.tileAt(at.latE7, at.lonE7), (long _) -> new Strays())
                .add(plot, varianceOf(plot), track, run);
    }

    private static double varianceOf(Report plot) {
        return (plot.error.ee + plot.error.nn) / 2;
    }

    /** Lists the newest strays from which an aircraft could have reached the plot. */
    private void gather(Report plot, double horizonMs, double mostMps) {
        count = 0;
        fastestMps = mostMps;
        long ownTile = TILING.tileAt(plot.position.latE7, plot.position.lonE7);
        // In a crowd this fills the list, and then only newer strays can get on it, which must be near.
        gatherIn(ownTile, plot, horizonMs);
        double radiusM =
                Math.min(fastestMps * usefulMs(horizonMs) * 1e-3 + Strays.REACH_ERRORS * plot.errorM, WIDEST_SEARCH_M);
        TILING.cover(plot.position.latE7, plot.position.lonE7, radiusM, radiusM, tiles);
        for (int i = 0; i < tiles.size(); i++) {
            if (tiles.getLong(i) != ownTile) {
                gatherIn(tiles.getLong(i), plot, horizonMs);
            }
        }
    }

    private void gatherIn(long tile, Report plot, double horizonMs) {
        Strays strays = byTile.get(tile);
        int found = strays == null ? 0 : strays.select(plot, (int) usefulMs(horizonMs), fastestMps, chosen);
        for (int i = 0; strays != null && i < found; i++) {
            consider(strays, chosen[i], plot);
        }
    }

    private double reachMps() {
        return Math.max(fastestMps, Motion.FASTEST_AIRCRAFT_MPS);
    }

    private double usefulMs(double horizonMs) {
        return count == MOST_COMPARED ? Math.min(horizonMs, 1000 * ageS[toReplace]) : horizonMs;
    }

    private void consider(Strays strays, int stray, Report plot) {
        double age = strays.ageMs(stray, plot) * 1e-3;
        if (count == MOST_COMPARED && age >= ageS[toReplace]) {
            return;
        }
        if (strays.isExplained(stray)) {
            strays.remove(stray, stray + 1);
            return;
        }
        offset.between(plot.position.latE7, plot.position.lonE7, strays.latE7(stray), strays.lonE7(stray));
        double distanceSquared = square(offset.east) + square(offset.north);
        if (age < SHORTEST_LEG_S
                || distanceSquared > square(Strays.REACH_MARGIN * fastestMps * age + Strays.REACH_ERRORS * plot.errorM)
                || (distanceSquared < square(SLOWEST_MPS * age) && !plot.hasVelocity())) {
            return;
        }
        int place = count == MOST_COMPARED ? toReplace : count++;
        east[place] = offset.east;
        north[place] = offset.north;
        ageS[place] = age;
        variance[place] = strays.variance(stray);
        isOwn[place] = strays.sensorKey(stray) == plot.sensor.key && age > SHORTEST_SCAN_S;
        runs[place] = strays.run(stray);
        started[place] = strays.track(stray);
        if (count == MOST_COMPARED) {
            toReplace = Numbers.indexOfLargest(ageS);
        }
    }

    private @Nullable Line bestLine(Report plot, double ownVariance, double clutterCost) {
        int best = Track.NONE;
        double bestScore = LEAST_SCORE;
        // Among many strays, three line up by chance.
        double rarity = RARITY + CHANCE_LINES * Numbers.roughLog(Math.max(1, count / 3.0));
        for (int oldest = 0; oldest < count; oldest++) {
            double support = ageS[oldest] < SHORTEST_SPAN_S ? 0 : support(oldest, plot, ownVariance, clutterCost);
            double reachable = Math.PI * square(reachMps() * ageS[oldest]);
            double score = support + clutterCost - Numbers.roughLog(reachable) - rarity;
            if (support > 0 && score > bestScore) {
                bestScore = score;
                best = oldest;
            }
        }
        if (best == Track.NONE) {
            return null;
        }
        double span = ageS[best];
        double doubt = (ownVariance + variance[best]) / (span * span) + square(TURN_MPS2 * span / 2);
        return new Line(-east[best] / span, -north[best] / span, 2 * doubt, Math.min(bestScore, MOST_SCORE));
    }

    /** How much better the strays between one and the plot are explained by a line than as clutter. */
    private double support(int oldest, Report plot, double ownVariance, double clutterCost) {
        double span = ageS[oldest];
        double mistiming = plot.timeVariance * (square(east[oldest]) + square(north[oldest])) / (span * span);
        double support = 0;
        for (int middle = 0; middle < count; middle++) {
            if (span - ageS[middle] >= SHORTEST_LEG_S) {
                double along = ageS[middle] / span;
                double miss =
                        square(east[middle] - along * east[oldest]) + square(north[middle] - along * north[oldest]);
                double spread = variance[middle]
                        + square(along) * variance[oldest]
                        + square(1 - along) * ownVariance
                        + square(TURN_MPS2 * ageS[middle] * (span - ageS[middle]) / 2)
                        + mistiming;
                if (miss < 12 * spread) {
                    support += Math.max(0, clutterCost - Numbers.roughLog(2 * Math.PI * spread) - miss / spread / 2);
                }
            }
        }
        return support;
    }
}
