package harborwatch.tracking.gating;

import static harborwatch.tracking.gating.SweepGrid.EAST_MPS;
import static harborwatch.tracking.gating.SweepGrid.ENTRY;
import static harborwatch.tracking.gating.SweepGrid.LAT;
import static harborwatch.tracking.gating.SweepGrid.LON;
import static harborwatch.tracking.gating.SweepGrid.NORTH_MPS;
import static harborwatch.tracking.gating.SweepGrid.REACH_M;
import static harborwatch.tracking.gating.SweepGrid.SLOT;
import static harborwatch.tracking.gating.SweepGrid.TIME;

import harborwatch.tracking.geometry.Box;
import harborwatch.tracking.geometry.Earth;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Numbers;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.state.Prefetch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * One search for the sweeps that meet an error ellipse. It has three stages, so that many searches can wait for memory
 * at once. Its work is bounded, whatever the ellipse and the crowd. Reused, to save garbage.
 */
public final class Search {
    public static final int MOST_FOUND = 64;

    public static final double WIDEST_M = 2_500;
    private static final int MOST_READ = 1_000;

    private final SweepGrid present;
    private final SweepGrid past;
    private final Scratch scratch;
    private final int[] hits;
    private final Offset offset = new Offset();
    private final Box box = new Box();
    private final IntArrayList buckets = new IntArrayList();
    private int presentBuckets;
    private int latE7;
    private int lonE7;
    private int timeMs;
    private float ee;
    private float en;
    private float nn;

    /** Shared by searches that do not run at once. */
    static final class Scratch {
        private final int[] hits = new int[SweepGrid.MOST_PER_BUCKET + 2];
        /** A bit for each slot, set while the search that is running has found it. */
        private long[] isFound = {};

        /** Returns false if the slot was found before. */
        private boolean find(int slot) {
            if (slot >> 6 >= isFound.length) {
                isFound = Arrays.copyOf(isFound, 2 * (slot >> 6) + 1);
            }
            long before = isFound[slot >> 6];
            isFound[slot >> 6] = before | 1L << slot;
            return (before & 1L << slot) == 0;
        }
    }

    Search(SweepGrid present, SweepGrid past, Scratch scratch) {
        this.present = present;
        this.past = past;
        this.scratch = scratch;
        hits = scratch.hits;
    }

    /** The grids must not change from here until {@link #run}. */
    void aim(Position at, long atMs, Measurement error, double sigmas, boolean inThePastToo) {
        latE7 = at.latE7;
        lonE7 = at.lonE7;
        timeMs = (int) atMs;
        ee = (float) (error.ee * sigmas * sigmas);
        en = (float) (error.en * sigmas * sigmas);
        nn = (float) (error.nn * sigmas * sigmas);
        box.around(latE7, lonE7, Numbers.clamp(Math.sqrt(ee), 0, WIDEST_M), Numbers.clamp(Math.sqrt(nn), 0, WIDEST_M));
        buckets.clear();
        present.findBuckets(box, buckets);
        presentBuckets = buckets.size();
        if (inThePastToo) {
            past.findBuckets(box, buckets);
        }
    }

    /** See {@link Prefetch}. */
    int fetch() {
        int sum = 0;
        for (int i = 0; i < buckets.size(); i++) {
            int[] bucket = bucket(i);
            int last = bucket[0] - 1;
            sum += bucket[Math.min(Prefetch.LINE, last)]
                    + bucket[Math.min(2 * Prefetch.LINE, last)]
                    + bucket[Math.min(3 * Prefetch.LINE, last)]
                    + bucket[Math.min(4 * Prefetch.LINE, last)]
                    + bucket[last];
        }
        return sum;
    }

    /** Appends the slots, each once, and returns how many buckets and entries it read. */
    int run(IntArrayList found) {
        boolean flat = !Earth.isPolar(latE7) && Math.abs(lonE7) < Earth.FULL_TURN_E7 / 2 - Earth.POLE_E7 / 9;
        float eastScale = (float) Earth.metresPerLonE7(latE7);
        float northScale = (float) Earth.metresPerLatE7(latE7);
        int first = found.size();
        int read = 0;
        for (int i = 0; i < buckets.size() && read < MOST_READ && found.size() - first < MOST_FOUND; i++) {
            int[] bucket = bucket(i);
            int count = flat ? scanFlat(bucket, eastScale, northScale) : scanCurved(bucket);
            read += 1 + bucket[0] / ENTRY;
            for (int hit = 0; hit < count && found.size() - first < MOST_FOUND; hit++) {
                if (scratch.find(hits[hit])) {
                    found.add(hits[hit]);
                }
            }
        }
        for (int i = first; i < found.size(); i++) {
            scratch.isFound[found.getInt(i) >> 6] = 0;
        }
        return read;
    }

    private int[] bucket(int i) {
        return (i < presentBuckets ? present : past).bucket(buckets.getInt(i));
    }

    private int scanFlat(int[] bucket, float eastScale, float northScale) {
        int count = 0;
        for (int at = bucket[0] - ENTRY; at > 0; at -= ENTRY) {
            // No branch, since which entries are inside cannot be foreseen.
            hits[count] = bucket[at + SLOT];
            count += meets(bucket, at, (lonE7 - bucket[at + LON]) * eastScale, (latE7 - bucket[at + LAT]) * northScale);
        }
        return count;
    }

    private int scanCurved(int[] bucket) {
        int count = 0;
        for (int at = bucket[0] - ENTRY; at > 0; at -= ENTRY) {
            offset.between(bucket[at + LAT], bucket[at + LON], latE7, lonE7);
            hits[count] = bucket[at + SLOT];
            count += meets(bucket, at, (float) offset.east, (float) offset.north);
        }
        return count;
    }

    /** 1 if the ellipse, widened by an entry's reach, holds the entry's place at the search's time; else 0. */
    private int meets(int[] bucket, int at, float fromEast, float fromNorth) {
        float seconds = (timeMs - bucket[at + TIME]) * 1e-3f;
        float east = fromEast - Float.intBitsToFloat(bucket[at + EAST_MPS]) * seconds;
        float north = fromNorth - Float.intBitsToFloat(bucket[at + NORTH_MPS]) * seconds;
        float reach = Float.intBitsToFloat(bucket[at + REACH_M]);
        return holds(east, north, ee + reach * reach, nn + reach * reach);
    }

    private int holds(float east, float north, float wide, float high) {
        float outside = east * (east * high - 2 * north * en) + north * north * wide - (wide * high - en * en);
        return Float.floatToRawIntBits(outside) >>> 31;
    }
}
