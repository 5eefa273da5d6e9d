package harborwatch.tracking.jipda;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Tracks by where they are at one moment, each as a point with a velocity and a radius. It is sorted afresh each second,
 * so that the cells of one row lie side by side in memory. Tracks that come between two sorts are chained.
 */
final class Grid {
    private static final int ENTRY = 6;
    private static final int ROW_STEP = 40_507;

    private final int bits;
    private final float fastestMps;
    private final float widestM;
    private int timeMs;
    private int mask;
    private int[] starts = new int[2];
    private int[] sorted = {};
    private int[] heads = {Store.NONE};
    /** Latitude, longitude, velocity, radius and track, and then the bucket or the next in the chain. */
    private final IntArrayList added = new IntArrayList();

    private boolean isSorted = true;

    /** A cell is 2 to the power of {@code bits} times 1e-7 degrees high, and as many degrees wide. */
    Grid(int bits, float fastestMps, float widestM) {
        this.bits = bits;
        this.fastestMps = fastestMps;
        this.widestM = widestM;
    }

    boolean suits(float speedSquared, float radiusM) {
        return speedSquared <= fastestMps * fastestMps && radiusM <= widestM;
    }

    void begin(int atMs) {
        timeMs = atMs;
        added.clear();
        isSorted = false;
    }

    void add(int track, int lat, int lon, int atMs, float u, float v, float radiusM) {
        float dt = (timeMs - atMs) * 1e-3f;
        int movedLat = lat + (int) (v * dt / Plot.METRES_PER_LAT);
        int movedLon = Fast.wrap(lon + (long) (u * dt / Fast.metresPerLon(lat)));
        int at = added.size();
        added.size(at + ENTRY + 1);
        int[] entry = added.elements();
        entry[at] = movedLat;
        entry[at + 1] = movedLon;
        entry[at + 2] = Float.floatToRawIntBits(u);
        entry[at + 3] = Float.floatToRawIntBits(v);
        entry[at + 4] = Float.floatToRawIntBits(radiusM);
        entry[at + 5] = track;
        int key = (movedLat >> bits) * ROW_STEP + (movedLon >> bits);
        entry[at + ENTRY] = isSorted ? heads[key & mask] : key;
        if (isSorted) {
            heads[key & mask] = at;
        }
    }

    void sort() {
        int count = added.size() / (ENTRY + 1);
        int buckets = Integer.highestOneBit(Math.max(count, 256)) * 4;
        if (buckets != mask + 1) {
            mask = buckets - 1;
            starts = new int[buckets + 2];
            heads = new int[buckets];
        }
        if (sorted.length < count * ENTRY) {
            sorted = new int[2 * count * ENTRY];
        }
        Arrays.fill(starts, 0);
        Arrays.fill(heads, Store.NONE);
        int[] entries = added.elements();
        for (int at = 0; at < added.size(); at += ENTRY + 1) {
            starts[(entries[at + ENTRY] & mask) + 2] += ENTRY;
        }
        for (int bucket = 2; bucket < starts.length; bucket++) {
            starts[bucket] += starts[bucket - 1];
        }
        for (int at = 0; at < added.size(); at += ENTRY + 1) {
            int bucket = (entries[at + ENTRY] & mask) + 1;
            System.arraycopy(entries, at, sorted, starts[bucket], ENTRY);
            starts[bucket] += ENTRY;
        }
        added.clear();
        isSorted = true;
    }

    /** Appends the tracks whose radius reaches a plot's error ellipse. */
    void search(Plot plot, float sigmas, IntArrayList found) {
        if (starts[starts.length - 1] == 0 && added.isEmpty()) {
            return;
        }
        float dt = (plot.time - timeMs) * 1e-3f;
        float slackM = widestM + fastestMps * Math.abs(dt);
        int halfHeight = (int) ((slackM + sigmas * (float) Math.sqrt(plot.nn)) / Plot.METRES_PER_LAT);
        long halfWidth = (long) ((slackM + sigmas * (float) Math.sqrt(plot.ee)) / plot.metresPerLon);
        int west = (int) ((plot.lon - halfWidth) >> bits);
        int columns = Math.min((int) ((plot.lon + halfWidth) >> bits) - west + 1, mask);
        float swerve = Math.max(0, -dt - 1.5f) * 0.3f;
        float scale = sigmas * sigmas;
        for (int row = (plot.lat - halfHeight) >> bits; row <= (plot.lat + halfHeight) >> bits; row++) {
            int first = (row * ROW_STEP + west) & mask;
            int last = Math.min(first + columns, mask + 1);
            scan(sorted, starts[first], starts[last], plot, dt, swerve, scale, found);
            if (first + columns > last) {
                scan(sorted, 0, starts[first + columns - last], plot, dt, swerve, scale, found);
            }
            for (int column = 0; column < columns && !added.isEmpty(); column++) {
                for (int at = heads[(first + column) & mask]; at != Store.NONE; at = added.getInt(at + ENTRY)) {
                    scan(added.elements(), at, at + ENTRY, plot, dt, swerve, scale, found);
                }
            }
        }
    }

    private static void scan(
            int[] entries, int from, int to, Plot plot, float dt, float swerve, float scale, IntArrayList found) {
        for (int at = from; at < to; at += ENTRY) {
            float u = Float.intBitsToFloat(entries[at + 2]);
            float v = Float.intBitsToFloat(entries[at + 3]);
            float east = (plot.lon - entries[at + 1]) * plot.metresPerLon - u * dt;
            float north = (plot.lat - entries[at]) * Plot.METRES_PER_LAT - v * dt;
            float radius = Float.intBitsToFloat(entries[at + 4]);
            float spread = radius * radius + swerve * swerve * (u * u + v * v);
            float ee = scale * plot.ee + spread;
            float en = scale * plot.en;
            float nn = scale * plot.nn + spread;
            if (east * east * nn - 2 * east * north * en + north * north * ee < ee * nn - en * en) {
                found.add(entries[at + 5]);
            }
        }
    }
}
