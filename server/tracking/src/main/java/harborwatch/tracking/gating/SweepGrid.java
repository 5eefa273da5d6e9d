package harborwatch.tracking.gating;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.geometry.Box;
import harborwatch.tracking.geometry.Numbers;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Slots listed by tile. Each entry holds its slot's sweep, so a search reads a few short arrays and touches no track
 * that it can rule out. A sweep goes into the finest tiling in which it touches few tiles. It is listed with slack, and
 * again only when it outgrows that: a ship at anchor costs nothing.
 */
final class SweepGrid {
    // An entry of a bucket. A bucket is its used length, then its entries. Tiles can share a bucket.
    static final int SLOT = 0;
    static final int LAT = 1;
    static final int LON = 2;
    static final int TIME = 3;
    static final int EAST_MPS = 4;
    static final int NORTH_MPS = 5;
    static final int REACH_M = 6;
    static final int ENTRY = 7;

    /** Bounds the work when thousands of tracks lie on one spot. The rest are found by their identities alone. */
    static final int MOST_PER_BUCKET = 600;

    private static final double SLACK_M = 8;
    private static final double SLACK_SHARE = 0.25;
    private static final double COURSE_AHEAD_M = 100;
    private static final int[] EMPTY = {1};

    private final Offset offset = new Offset();
    private final Position position = new Position();
    private final Box box = new Box();
    private final IntArrayList touched = new IntArrayList();
    private final int[] sweepsAtLevel = new int[Sweep.LEVELS];
    private @Nullable Sweep[] listed = new Sweep[16];
    private int[][] buckets = emptyBuckets(256);
    private int entries;

    /** Makes sure that a slot is found throughout a sweep. */
    void cover(int slot, Sweep needed) {
        if (slot >= listed.length) {
            listed = Arrays.copyOf(listed, 2 * slot);
        }
        Sweep sweep = listed[slot];
        if (sweep == null) {
            sweep = listed[slot] = new Sweep();
        } else if (sweep.reachM < 2 * (needed.reachM + SLACK_M) && sweep.contains(needed, offset)) {
            return;
        } else {
            unlist(slot, sweep);
        }
        double lastsS = COURSE_AHEAD_M / Math.sqrt(square(needed.eastMps) + square(needed.northMps));
        sweep.copy(needed).widen(SLACK_M + SLACK_SHARE * needed.reachM, (long) (1000 * Numbers.clamp(lastsS, 2, 120)));
        list(slot, sweep);
        if (entries > buckets.length) {
            grow();
        }
    }

    void remove(int slot) {
        Sweep sweep = slot < listed.length ? listed[slot] : null;
        if (sweep != null) {
            unlist(slot, sweep);
            listed[slot] = null;
        }
    }

    int fetchListing(int slot) {
        Sweep sweep = slot < listed.length ? listed[slot] : null;
        return sweep == null ? 0 : sweep.latE7;
    }

    /** Adds the numbers of the buckets that a box touches, those of the finest tiling first. */
    void findBuckets(Box box, IntArrayList found) {
        for (int level = 0; level < sweepsAtLevel.length; level++) {
            if (sweepsAtLevel[level] > 0) {
                Sweep.tiling(level).hash(box, buckets.length - 1, found);
            }
        }
    }

    int[] bucket(int number) {
        return buckets[number];
    }

    private void unlist(int slot, Sweep sweep) {
        sweepsAtLevel[findBuckets(sweep)]--;
        for (int i = 0; i < touched.size(); i++) {
            int[] bucket = buckets[touched.getInt(i)];
            int at = 1;
            while (at < bucket[0] && bucket[at + SLOT] != slot) {
                at += ENTRY;
            }
            if (at < bucket[0]) {
                bucket[0] -= ENTRY;
                System.arraycopy(bucket, bucket[0], bucket, at, ENTRY);
                entries--;
            }
        }
    }

    private void list(int slot, Sweep sweep) {
        sweepsAtLevel[findBuckets(sweep)]++;
        for (int i = 0; i < touched.size(); i++) {
            int index = touched.getInt(i);
            int at = buckets[index][0];
            if (at > MOST_PER_BUCKET * ENTRY) {
                continue;
            }
            if (at == buckets[index].length) {
                buckets[index] = Arrays.copyOf(buckets[index], 2 * (at - 1 + ENTRY) + 1);
            }
            int[] bucket = buckets[index];
            bucket[at + SLOT] = slot;
            bucket[at + LAT] = sweep.latE7;
            bucket[at + LON] = sweep.lonE7;
            bucket[at + TIME] = (int) sweep.timeMs;
            bucket[at + EAST_MPS] = Float.floatToRawIntBits(sweep.eastMps);
            bucket[at + NORTH_MPS] = Float.floatToRawIntBits(sweep.northMps);
            bucket[at + REACH_M] = Float.floatToRawIntBits(sweep.reachM);
            bucket[0] = at + ENTRY;
            entries++;
        }
    }

    /** Sets {@link #touched}, and returns the sweep's level. */
    private int findBuckets(Sweep sweep) {
        int level = sweep.bound(box, position);
        touched.clear();
        Sweep.tiling(level).hash(box, buckets.length - 1, touched);
        return level;
    }

    private void grow() {
        buckets = emptyBuckets(2 * buckets.length);
        entries = 0;
        Arrays.fill(sweepsAtLevel, 0);
        for (int slot = 0; slot < listed.length; slot++) {
            Sweep sweep = listed[slot];
            if (sweep != null) {
                list(slot, sweep);
            }
        }
    }

    private static int[][] emptyBuckets(int count) {
        int[][] buckets = new int[count][];
        Arrays.fill(buckets, EMPTY);
        return buckets;
    }
}
