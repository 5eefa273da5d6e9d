package harborwatch.tracking.jipda;

import static harborwatch.tracking.jipda.Store.BIRTH;
import static harborwatch.tracking.jipda.Store.COLUMN;
import static harborwatch.tracking.jipda.Store.EXISTENCE;
import static harborwatch.tracking.jipda.Store.FINGERPRINT;
import static harborwatch.tracking.jipda.Store.FIXES;
import static harborwatch.tracking.jipda.Store.FIX_TIME;
import static harborwatch.tracking.jipda.Store.HITS;
import static harborwatch.tracking.jipda.Store.IDENTITY;
import static harborwatch.tracking.jipda.Store.LAT;
import static harborwatch.tracking.jipda.Store.LIVE;
import static harborwatch.tracking.jipda.Store.LOG_ODDS;
import static harborwatch.tracking.jipda.Store.LON;
import static harborwatch.tracking.jipda.Store.NEW;
import static harborwatch.tracking.jipda.Store.NEXT_HOLDER;
import static harborwatch.tracking.jipda.Store.NONE;
import static harborwatch.tracking.jipda.Store.SEEN;
import static harborwatch.tracking.jipda.Store.STATE;
import static harborwatch.tracking.jipda.Store.STILL;
import static harborwatch.tracking.jipda.Store.TIME;
import static harborwatch.tracking.jipda.Store.U;
import static harborwatch.tracking.jipda.Store.UU;
import static harborwatch.tracking.jipda.Store.V;
import static harborwatch.tracking.jipda.Store.VV;
import static harborwatch.tracking.jipda.Store.XX;
import static harborwatch.tracking.jipda.Store.YY;

import harborwatch.model.Identity;
import harborwatch.model.Kind;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Joint integrated probabilistic data association (Musicki and Evans, 2004) for one look at a time. */
final class Association {
    private static final int LATE_MS = 2_500;
    private static final float SIGMAS = 3.8f;
    private static final float BIRTH_LOG_ODDS = -3.7f;
    private static final float FLIGHT_LOG_ODDS = -5f;
    private static final float LEAST_SHARE = 0.05f;
    private static final float MERGED = 0.2f;
    private static final float MOST_CREDIT = 5.5f;
    private static final float EXPLAINED = 20f;
    private static final float CAMERA = 0.9f;
    private static final float TWIN = 1f;
    private static final float TWIN_M2 = 330f;
    private static final float TWIN_NEW = 0.4f;
    private static final float BIRTH_ODDS = 1.3f;
    private static final float SURELY_MOVING = 8f;
    private static final float ODDS = Tracks.DETECTION / (1 - Tracks.DETECTION);

    private final Tracks tracks;
    private final Store store;
    private final Filter filter;
    private final Beliefs beliefs = new Beliefs();
    private final IntArrayList found = new IntArrayList();
    private final IntArrayList columns = new IntArrayList();
    private int[] firstFound = {};
    private int[] winners = {};
    private int[] firstEdges = {};
    private float[] support = {};
    private float[] merged = {};
    private float[] best = {};
    private int[] bestPlot = {};
    int fetched;

    Association(Tracks tracks) {
        this.tracks = tracks;
        store = tracks.store;
        filter = tracks.filter;
    }

    void associate(Plot[] plots, int count, Sensor sensor) {
        if (firstEdges.length <= count) {
            firstEdges = new int[2 * count + 1];
            winners = new int[2 * count + 1];
            firstFound = new int[2 * count + 1];
        }
        found.clear();
        for (int i = 0; i < count; i++) {
            tracks.slow.search(plots[i], SIGMAS, found);
            tracks.quick.search(plots[i], SIGMAS, found);
            firstFound[i + 1] = found.size();
        }
        // These reads do not depend on each other, so their waits for memory overlap.
        int[] words = store.words;
        int sum = 0;
        for (int i = 0; i < found.size(); i++) {
            int t = found.getInt(i);
            sum += words[t] + words[t + 16] + words[t + 32] + words[t + 47];
        }
        fetched = sum;
        beliefs.edges = 0;
        for (int i = 0; i < count; i++) {
            if (gate(plots[i], sensor, firstFound[i], firstFound[i + 1]) < EXPLAINED) {
                int from = found.size();
                tracks.flying.search(plots[i], SIGMAS, found);
                gate(plots[i], sensor, from, found.size());
            }
            firstEdges[i + 1] = beliefs.edges;
        }
        beliefs.propagate(firstEdges, count, columns.size());
        decide(plots, count, sensor);
    }

    /** Adds a plot's edges, and returns the sum of their weights. */
    private float gate(Plot plot, Sensor sensor, int from, int to) {
        int[] words = store.words;
        float sum = 0;
        float perClutter = 1 / plot.patch.tile.clutter;
        for (int i = from; i < to; i++) {
            int t = found.getInt(i);
            int seen = words[t + SEEN + (sensor.number & 7)];
            boolean taken = (seen & 0xff) == tag(sensor)
                    && Math.abs(((plot.time << 8) - (seen & ~0xff)) >> 8) < sensor.periodMs * 0.4f;
            if (taken || (words[t + STATE] == NEW && words[t + TIME] - plot.time > LATE_MS)) {
                continue;
            }
            float ratio = filter.likelihood(t, plot) * perClutter;
            float detected = store.get(t + EXISTENCE) * Tracks.DETECTION;
            if (ratio > (tracks.nowMs - plot.time > 4_000 ? 1e-4f : 0.03f)) {
                if (words[t + COLUMN] == NONE) {
                    words[t + COLUMN] = columns.size();
                    columns.add(t);
                }
                float weight = ratio * detected / (1 - detected);
                beliefs.add(words[t + COLUMN], ratio, weight);
                sum += weight;
            }
        }
        return sum;
    }

    private void decide(Plot[] plots, int count, Sensor sensor) {
        int size = columns.size();
        if (support.length < size) {
            support = new float[2 * size];
            merged = new float[2 * size];
            best = new float[2 * size];
            bestPlot = new int[2 * size];
        }
        Arrays.fill(support, 0, size, 0);
        Arrays.fill(merged, 0, size, 0);
        Arrays.fill(best, 0, size, 0);
        for (int i = 0; i < count; i++) {
            int winner = NONE;
            boolean isOvertaken = tracks.nowMs - plots[i].time > 4_000;
            float highest = isOvertaken ? 0 : BIRTH_ODDS;
            for (int edge = firstEdges[i]; edge < firstEdges[i + 1]; edge++) {
                int column = beliefs.columns[edge];
                float odds = ODDS * beliefs.ratios[edge] * beliefs.toTrack[edge];
                support[column] += odds;
                merged[column] = Math.max(
                        merged[column], Math.min(1, beliefs.ratios[edge] * plots[i].patch.tile.clutter * 5e3f));
                if (odds > best[column]) {
                    best[column] = odds;
                    bestPlot[column] = i;
                }
                if (beliefs.toPlot[edge] > highest) {
                    highest = beliefs.toPlot[edge];
                    winner = columns.getInt(column);
                }
            }
            winners[i] = winner;
            if (winner != NONE) {
                tracks.apply(winner, plots[i]);
            } else if (isOvertaken) {
                tracks.discard(plots[i]);
            } else {
                start(plots[i], sensor);
            }
        }
        for (int column = 0; column < size; column++) {
            update(columns.getInt(column), column, plots[bestPlot[column]], sensor);
        }
        columns.clear();
    }

    private void update(int t, int column, Plot plot, Sensor sensor) {
        int[] words = store.words;
        words[t + COLUMN] = NONE;
        if (words[t + TIME] - plot.time > LATE_MS) {
            return;
        }
        int winner = winners[bestPlot[column]];
        boolean lost = winner != NONE && winner != t;
        if (lost && coincide(t, winner, plot)) {
            tracks.credit(t, -TWIN);
            return;
        }
        if (tracks.nowMs - plot.time < 4_000) {
            // The look has been charged as a miss, or will be. Two hulls in one beam give one plot.
            float credit = Fast.log(1 + support[column] + MERGED * merged[column] * store.get(t + STILL));
            credit = sensor.isRadar() || sensor.intervals <= 5 ? credit : CAMERA * (credit - 1.9f);
            tracks.credit(t, Math.min(credit, MOST_CREDIT));
        }
        float share = best[column] / (1 + support[column]);
        if (lost || share < LEAST_SHARE) {
            return;
        }
        int at = t + SEEN + (sensor.number & 7);
        if (share > 0.9f && tracks.nowMs - plot.time < 4_000 && store.get(t + LOG_ODDS) > 0) {
            if ((words[at] & 0xff) == tag(sensor)) {
                sensor.learnInterval(Math.abs(((plot.time << 8) - (words[at] & ~0xff)) >> 8));
            }
        }
        if (words[t + STATE] == LIVE
                && words[t + HITS] > 5
                && filter.likelihood(t, plot) > 0
                && filter.distanceSquared < 20) {
            learn(t, plot, sensor, share);
        }
        words[at] = plot.time << 8 | tag(sensor);
        filter.update(t, plot, share);
        words[t + HITS]++;
    }

    /** Soft updates draw two tracks on one object together, and the messages between twins then favour neither. */
    private boolean coincide(int t, int winner, Plot plot) {
        int[] words = store.words;
        float dt = (words[winner + TIME] - words[t + TIME]) * 1e-3f;
        float east = (words[winner + LON] - words[t + LON]) * plot.metresPerLon - dt * store.get(t + U);
        float north = (words[winner + LAT] - words[t + LAT]) * Plot.METRES_PER_LAT - dt * store.get(t + V);
        float variance = TWIN_M2 + store.get(t + XX) + store.get(t + YY);
        return east * east + north * north < (words[t + STATE] == NEW ? TWIN_NEW * variance : TWIN_M2)
                && (words[t + STATE] == NEW || words[t + BIRTH] >= words[winner + BIRTH])
                && words[t + FIXES] == 0;
    }

    private void learn(int t, Plot plot, Sensor sensor, float share) {
        if (tracks.nowMs - plot.time > 4_000) {
            return;
        }
        float u = store.get(t + U);
        float v = store.get(t + V);
        float speedSquared = u * u + v * v;
        if (speedSquared > 4 + SURELY_MOVING * (store.get(t + UU) + store.get(t + VV))) {
            float inverse = 1 / (filter.see * filter.snn - filter.sen * filter.sen);
            float pe = (filter.snn * u - filter.sen * v) * inverse;
            float pn = (filter.see * v - filter.sen * u) * inverse;
            sensor.clockInformation += (pe * u + pn * v) / 2;
            sensor.clockS -= (pe * filter.east + pn * filter.north) / 2 / sensor.clockInformation;
        }
        if (speedSquared < 1_600 && share > 0.6f && tracks.observations.identity[plot.row] == Identity.NONE) {
            plot.patch.learn(plot, filter);
        }
    }

    private void start(Plot plot, Sensor sensor) {
        Kind kind = Kind.of(tracks.observations.kind[plot.row]);
        boolean flies = kind == Kind.AIRCRAFT || tracks.observations.altM[plot.row] > 120;
        float still = flies || plot.u * plot.u + plot.v * plot.v > 1
                ? 0
                : Math.clamp(plot.patch.tile.stillShare, 0.05f, 0.8f);
        int t = tracks.start(plot, flies ? 130 : 5, still, BIRTH_LOG_ODDS);
        store.words[t + SEEN + (sensor.number & 7)] = plot.time << 8 | tag(sensor);
        tracks.apply(t, plot);
        if (kind == Kind.UNKNOWN && plot.velocityVariance == 0) {
            // The same plot as an aircraft's. It gets an id only if it wins another.
            int flight = tracks.start(plot, 110, 0, FLIGHT_LOG_ODDS);
            store.words[flight + SEEN + (sensor.number & 7)] = plot.time << 8 | tag(sensor);
        }
    }

    /** A report with an identity is decided alone, and never by a track with another. */
    void associateFix(Plot fix, Sensor sensor) {
        int[] words = store.words;
        long identity = tracks.observations.identity[fix.row];
        int fingerprint = 31 * fix.lat + fix.lon;
        int chosen = NONE;
        float highest = 0;
        int first = tracks.holders.get(identity);
        for (int t = first; t != NONE; t = words[t + NEXT_HOLDER]) {
            if (words[t + FINGERPRINT] == fingerprint && Math.abs(fix.time - words[t + FIX_TIME]) < 2_200) {
                tracks.apply(t, fix);
                return;
            }
            float likelihood = filter.likelihood(t, fix) * 3_000;
            float seconds = Math.abs(fix.time - words[t + TIME]) * 1e-3f;
            float speed = (float) Math.sqrt(fix.u * fix.u + fix.v * fix.v);
            if (likelihood == 0 && Math.hypot(filter.east, filter.north) < 150 + (1 + speed) * seconds) {
                likelihood = 1e-9f;
            }
            if (likelihood > highest) {
                highest = likelihood;
                chosen = t;
            }
        }
        if (highest < 1e-3f && (chosen == NONE || words[chosen + TIME] - fix.time < LATE_MS)) {
            highest = chosen == NONE ? 1e-6f : Math.max(highest, 1e-5f);
            found.clear();
            tracks.slow.search(fix, 5, found);
            tracks.quick.search(fix, 5, found);
            tracks.flying.search(fix, 5, found);
            for (int i = 0; i < found.size() && first == NONE; i++) {
                int t = found.getInt(i);
                float likelihood = store.getLong(t + IDENTITY) == Identity.NONE
                        ? filter.likelihood(t, fix) * Math.max(0.2f, store.get(t + EXISTENCE))
                        : 0;
                if (likelihood > highest) {
                    highest = likelihood;
                    chosen = t;
                }
            }
        }
        boolean isNew = chosen == NONE;
        if (isNew) {
            chosen = tracks.start(
                    fix,
                    tracks.observations.kind[fix.row] == Kind.VESSEL.code() ? 5 : 130,
                    fix.u * fix.u + fix.v * fix.v < 0.3f ? 0.95f : 0,
                    0);
        }
        tracks.apply(chosen, fix);
        words = store.words;
        if (words[chosen + TIME] - fix.time > LATE_MS) {
            return;
        }
        if (store.getLong(chosen + IDENTITY) == Identity.NONE) {
            tracks.name(chosen, fix);
        }
        if (!isNew) {
            boolean fits = filter.likelihood(chosen, fix) > 0 && filter.distanceSquared < 30;
            if (fits) {
                if (words[chosen + STATE] == LIVE) {
                    learn(chosen, fix, sensor, 1);
                }
                filter.update(chosen, fix, 1);
            } else {
                filter.start(
                        chosen,
                        fix,
                        fix.velocityVariance > 0 ? fix.velocityVariance : 100,
                        fix.u * fix.u + fix.v * fix.v < 0.3f ? 0.95f : 0);
            }
            tracks.credit(chosen, 4);
            words[chosen + HITS]++;
        }
        words[chosen + FIXES]++;
        words[chosen + FINGERPRINT] = fingerprint;
        words[chosen + FIX_TIME] = Math.max(words[chosen + FIX_TIME], fix.time);
    }

    private static int tag(Sensor sensor) {
        return (sensor.number >> 3) % 255 + 1;
    }
}
