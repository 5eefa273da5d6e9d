package harborwatch.tracking.state;

import static java.lang.Float.floatToRawIntBits;
import static java.lang.Float.intBitsToFloat;

import harborwatch.tracking.geometry.Box;
import harborwatch.tracking.geometry.Numbers;
import harborwatch.tracking.sensor.Report;
import java.util.Arrays;

/**
 * Where the surface tracks were at one moment, and how they were moving, sorted by place in one flat array. It is written once and only
 * read after that, so a search costs a few adjacent cache lines. It is no copy of a track's state: it only says which tracks to ask.
 */
final class Snapshot {
    static final int LAT = 0;
    static final int LON = 1;
    /** East and north, in a half each. */
    static final int VELOCITY = 2;
    /** Of the place, along each axis. */
    static final int VARIANCE = 3;

    /** With {@link #ORDINARY}. */
    static final int SLOT = 4;

    static final int ORDINARY = Integer.MIN_VALUE;
    static final int WORDS = 5;

    /** Bands are 182 m high, and their columns half as wide on the equator. */
    private static final int BAND_BITS = 14;

    private static final int COLUMN_BITS = 13;
    /** About 730 m. */
    private static final int SQUARE_BITS = 16;

    private static final float STEPS_PER_MPS = 512;

    // A search allows for so much error and speed in a track. One that it misses by that is left to the index.
    private static final float TRACK_M2 = 40;
    private static final float SPEED_MPS = 12;
    private static final float SIGMAS = 4;

    /** How far a ship is likely to have been off a course that is run back for long, as a share of the way. */
    private static final float OFF_COURSE_SHARE = 0.12f;

    // These bound the work for one plot, whatever the crowd.
    private static final int MOST_COLUMNS = 64;
    static final int MOST_READ = 256;

    long takenMs;
    /** Snapshots are numbered from one. */
    int number;

    /** The first entry of each bucket. A band's columns have adjacent buckets. */
    private int[] starts = {};

    private int mask;
    private int[] entries = {};

    /** A bit for each square that a flight may cross. Squares share bits. */
    private long[] flown = {};

    static void describe(int[] into, int at, int latE7, int lonE7, double eastMps, double northMps, double variance) {
        into[at + LAT] = latE7;
        into[at + LON] = lonE7;
        into[at + VELOCITY] = Numbers.nearestInt(eastMps * STEPS_PER_MPS) << Short.SIZE
                | (char) Numbers.nearestInt(northMps * STEPS_PER_MPS);
        into[at + VARIANCE] = floatToRawIntBits((float) variance);
    }

    void clear(int tracks) {
        int words = Integer.highestOneBit(Math.max(tracks / 2, 16));
        if (flown.length == words) {
            Arrays.fill(flown, 0);
        } else {
            flown = new long[words];
        }
    }

    /** Flights are too fast and too vague to be listed by a point, so the plots below one are left to the index. */
    void addFlight(Box box) {
        long east = Math.min(box.eastE7 >> SQUARE_BITS, (box.westE7 >> SQUARE_BITS) + MOST_COLUMNS);
        for (int band = box.southE7 >> SQUARE_BITS; band <= box.northE7 >> SQUARE_BITS; band++) {
            for (long column = box.westE7 >> SQUARE_BITS; column <= east; column++) {
                int bit = hash(band, (int) column);
                flown[(bit >> 6) & (flown.length - 1)] |= 1L << bit;
            }
        }
    }

    boolean isRunBackTo(Report plot) {
        return takenMs - plot.timeMs > Snapshots.FURTHEST_MS + Snapshots.SERVES_MS;
    }

    boolean isFlownOver(Report plot) {
        int bit = hash(plot.position.latE7 >> SQUARE_BITS, plot.position.lonE7 >> SQUARE_BITS);
        return (flown[(bit >> 6) & (flown.length - 1)] >>> bit & 1) != 0;
    }

    /** Takes some entries, by a counting sort. */
    void fill(int[] unsorted, int count) {
        int buckets = 2 * Integer.highestOneBit(Math.max(count, 2 * MOST_COLUMNS));
        mask = buckets - 1;
        if (starts.length == buckets + 2) {
            Arrays.fill(starts, 0);
        } else {
            starts = new int[buckets + 2];
        }
        // A search reads ahead to one entry past the last.
        if (entries.length < WORDS * (count + 1) || entries.length > 2 * WORDS * (count + 1)) {
            entries = new int[WORDS * (count + count / 16 + 1)];
        }
        for (int at = 0; at < WORDS * count; at += WORDS) {
            starts[bucketOf(unsorted[at + LAT] >> BAND_BITS, unsorted[at + LON] >> COLUMN_BITS) + 2]++;
        }
        for (int bucket = 2; bucket < starts.length; bucket++) {
            starts[bucket] += starts[bucket - 1];
        }
        for (int at = 0; at < WORDS * count; at += WORDS) {
            int bucket = bucketOf(unsorted[at + LAT] >> BAND_BITS, unsorted[at + LON] >> COLUMN_BITS);
            System.arraycopy(unsorted, at, entries, WORDS * starts[bucket + 1]++, WORDS);
        }
    }

    /** Appends the first bucket and the end of each run of buckets that a plot's search must read, or nothing if they are too many. */
    void aim(Report plot, Nearby into) {
        int latE7 = plot.position.latE7;
        int halfLat = halfLatE7(plot);
        int halfLon = halfLonE7(plot);
        int west = (plot.position.lonE7 - halfLon) >> COLUMN_BITS;
        int columns = ((plot.position.lonE7 + halfLon) >> COLUMN_BITS) - west + 1;
        int south = (latE7 - halfLat) >> BAND_BITS;
        int north = (latE7 + halfLat) >> BAND_BITS;
        if (columns > MOST_COLUMNS || 2 * (north - south + 1) > Nearby.MOST_RUNS) {
            return;
        }
        for (int band = south; band <= north; band++) {
            int first = bucketOf(band, west);
            if (first + columns > mask + 1) {
                into.addRun(0, (first + columns) & mask);
            }
            into.addRun(first, Math.min(first + columns, mask + 1));
        }
    }

    /** Turns some runs of buckets into runs of entries. Each loop's reads are independent, so that they wait for memory together. */
    int fetch(int[] runs, int from, int to) {
        for (int i = from; i < to; i++) {
            runs[i] = WORDS * starts[runs[i]];
        }
        int sum = 0;
        for (int i = from; i < to; i += 2) {
            int first = runs[i];
            int end = runs[i + 1];
            sum += entries[first] + entries[(2 * first + end) / 3] + entries[(first + 2 * end) / 3] + entries[end];
        }
        return sum;
    }

    /** Adds the entries of some runs that lie within a squared distance of a plot, unless they are a crowd. */
    void select(Report plot, int number, int[] runs, int from, int to, Nearby into) {
        int count = findInBox(plot, runs, from, to, into.inBox);
        int latE7 = plot.position.latE7;
        int lonE7 = plot.position.lonE7;
        float metresPerStep = (int) (plot.timeMs - takenMs) * (1e-3f / STEPS_PER_MPS);
        float offCourseShare = isRunBackTo(plot) ? OFF_COURSE_SHARE : 0;
        float ee = (float) plot.error.ee;
        float en = (float) plot.error.en;
        float nn = (float) plot.error.nn;
        int[] words = entries;
        int[] found = into.found;
        int end = into.end;
        for (int i = 0; i < count; i++) {
            int at = into.inBox[i];
            int velocity = words[at + VELOCITY];
            float runEast = (velocity >> Short.SIZE) * metresPerStep;
            float runNorth = (short) velocity * metresPerStep;
            float east = (lonE7 - words[at + LON]) * plot.eastScale - runEast;
            float north = (latE7 - words[at + LAT]) * plot.northScale - runNorth;
            float variance = intBitsToFloat(words[at + VARIANCE])
                    + offCourseShare * offCourseShare * (runEast * runEast + runNorth * runNorth);
            float wide = ee + variance;
            float high = nn + variance;
            float outside = east * (east * high - 2 * north * en)
                    + north * north * wide
                    - Nearby.MOST_SQUARED * (wide * high - en * en);
            found[end + Nearby.PLOT] = number;
            found[end + Nearby.SLOT] = words[at + SLOT];
            found[end + Nearby.EAST] = floatToRawIntBits(east);
            found[end + Nearby.NORTH] = floatToRawIntBits(north);
            found[end + Nearby.VARIANCE] = floatToRawIntBits(variance);
            end += (floatToRawIntBits(outside) >> 31) & Nearby.WORDS;
        }
        if (end - into.end <= Nearby.WORDS * Nearby.MOST_FOUND) {
            into.end = end;
        }
    }

    /** These loops have no branch, since which entries fit cannot be foreseen. */
    private int findInBox(Report plot, int[] runs, int from, int to, int[] into) {
        int latE7 = plot.position.latE7;
        int lonE7 = plot.position.lonE7;
        int halfLatE7 = halfLatE7(plot);
        int halfLonE7 = halfLonE7(plot);
        int[] words = entries;
        int count = 0;
        int left = WORDS * MOST_READ;
        for (int run = from; run < to; run += 2) {
            int end = runs[run + 1];
            left -= end - runs[run];
            if (left < 0) {
                return 0;
            }
            for (int at = runs[run]; at < end; at += WORDS) {
                into[count] = at;
                count += ((Math.abs(words[at + LAT] - latE7) - halfLatE7)
                                & (Math.abs(words[at + LON] - lonE7) - halfLonE7))
                        >>> 31;
            }
        }
        return count;
    }

    private int halfLatE7(Report plot) {
        return (int) (reachM(plot, plot.error.nn) / plot.northScale);
    }

    private int halfLonE7(Report plot) {
        return (int) (reachM(plot, plot.error.ee) / plot.eastScale);
    }

    private float reachM(Report plot, double variance) {
        return SIGMAS * (float) Math.sqrt((float) variance + TRACK_M2)
                + SPEED_MPS * 1e-3f * Math.abs((int) (plot.timeMs - takenMs));
    }

    private int bucketOf(int band, int column) {
        return hash(band, column) & mask;
    }

    private static int hash(int band, int column) {
        return ((band * 0x9E3779B1) >>> 8) + column;
    }
}
