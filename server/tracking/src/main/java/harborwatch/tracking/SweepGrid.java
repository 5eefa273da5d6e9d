package harborwatch.tracking;

import static harborwatch.tracking.Numbers.square;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Slots listed by tile. Each entry holds its slot's sweep, so a search reads a few short arrays and touches no track
 * that it can rule out. A slot is listed with slack, and again only when it outgrows that: a ship at anchor costs nothing.
 */
final class SweepGrid {
    static final double WIDEST_SEARCH_M = 2_500;
    /** These bound the work when thousands of tracks lie on one spot. */
    private static final int MOST_PER_BUCKET = 1_000;

    static final int MOST_FOUND = 64;
    private static final double SLACK_M = 8;
    private static final double SLACK_SHARE = 0.25;
    private static final double COURSE_AHEAD_M = 100;

    // A bucket is its used length, then its entries. Tiles can share a bucket.
    private static final int SLOT = 0;
    private static final int LAT = 1;
    private static final int LON = 2;
    private static final int TIME = 3;
    private static final int EAST_MPS = 4;
    private static final int NORTH_MPS = 5;
    private static final int REACH_M = 6;
    private static final int ENTRY = 7;
    private static final int[] EMPTY = {1};

    private final Offset offset = new Offset();
    private final Position position = new Position();
    private final LongArrayList tiles = new LongArrayList();
    private @Nullable Sweep[] listed = new Sweep[16];
    private int[][] buckets = emptyBuckets(256);
    private final IntArrayList wanted = new IntArrayList();
    private final int[] inside = new int[MOST_PER_BUCKET + 2];
    private int entries;
    private int coarseSweeps;

    /** Makes sure that a slot is found throughout a sweep. */
    void cover(int slot, Sweep needed) {
        if (slot >= listed.length) {
            listed = Arrays.copyOf(listed, 2 * slot);
        }
        Sweep old = listed[slot];
        if (old != null && old.reachM < 2 * (needed.reachM + SLACK_M) && old.contains(needed, offset)) {
            return;
        }
        remove(slot);
        double lastsS = COURSE_AHEAD_M / Math.sqrt(square(needed.eastMps) + square(needed.northMps));
        Sweep sweep =
                needed.widened(SLACK_M + SLACK_SHARE * needed.reachM, (long) (1000 * Numbers.clamp(lastsS, 2, 120)));
        listed[slot] = sweep;
        list(slot, sweep);
        if (entries > buckets.length) {
            grow();
        }
    }

    void remove(int slot) {
        Sweep sweep = slot < listed.length ? listed[slot] : null;
        if (sweep == null) {
            return;
        }
        listed[slot] = null;
        Tiling tiling = sweep.cover(tiles, position);
        coarseSweeps -= tiling == Sweep.COARSE ? 1 : 0;
        for (int i = 0; i < tiles.size(); i++) {
            int[] bucket = buckets[bucketOf(tiling, tiles.getLong(i))];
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

    /** Finds all the buckets first, so that nothing stands between the reads. */
    int fetchBuckets(List<Report> plots, int from, int to) {
        wanted.clear();
        for (int i = from; i < to; i++) {
            Position at = plots.get(i).position;
            wanted.add(bucketOf(Sweep.FINE, Sweep.FINE.tileAt(at.latE7, at.lonE7)));
        }
        int sum = 0;
        for (int i = 0; i < wanted.size(); i++) {
            int[] bucket = buckets[wanted.getInt(i)];
            int last = bucket.length - 1;
            sum += bucket[0] + bucket[Math.min(Prefetch.LINE, last)] + bucket[Math.min(2 * Prefetch.LINE, last)];
        }
        return sum;
    }

    int fetchListing(int slot) {
        Sweep sweep = slot < listed.length ? listed[slot] : null;
        return sweep == null ? 0 : sweep.latE7;
    }

    /** Adds the slots whose reach meets an error ellipse, stretched by {@code sigmas}, around a position. */
    void search(Position at, long timeMs, Measurement error, double sigmas, IntArrayList found) {
        search(Sweep.FINE, at, (int) timeMs, error, sigmas, found);
        if (coarseSweeps > 0) {
            search(Sweep.COARSE, at, (int) timeMs, error, sigmas, found);
        }
    }

    private void search(
            Tiling tiling, Position centre, int timeMs, Measurement error, double sigmas, IntArrayList found) {
        float ee = (float) (error.ee * sigmas * sigmas);
        float en = (float) (error.en * sigmas * sigmas);
        float nn = (float) (error.nn * sigmas * sigmas);
        int latE7 = centre.latE7;
        int lonE7 = centre.lonE7;
        tiling.cover(
                latE7,
                lonE7,
                Numbers.clamp(Math.sqrt(ee), 0, WIDEST_SEARCH_M),
                Numbers.clamp(Math.sqrt(nn), 0, WIDEST_SEARCH_M),
                tiles);
        float eastScale = (float) Earth.metresPerLonE7(latE7);
        float northScale = (float) Earth.metresPerLatE7(latE7);
        boolean flat = !Earth.isPolar(latE7) && Math.abs(lonE7) < Earth.FULL_TURN_E7 / 2 - Earth.POLE_E7 / 9;
        for (int i = 0; i < tiles.size() && found.size() < MOST_FOUND; i++) {
            int[] bucket = buckets[bucketOf(tiling, tiles.getLong(i))];
            int hits = 0;
            for (int at = 1, end = bucket[0]; at < end; at += ENTRY) {
                float east = (lonE7 - bucket[at + LON]) * eastScale;
                float north = (latE7 - bucket[at + LAT]) * northScale;
                if (!flat) {
                    offset.between(bucket[at + LAT], bucket[at + LON], latE7, lonE7);
                    east = (float) offset.east;
                    north = (float) offset.north;
                }
                float seconds = (timeMs - bucket[at + TIME]) * 1e-3f;
                east -= Float.intBitsToFloat(bucket[at + EAST_MPS]) * seconds;
                north -= Float.intBitsToFloat(bucket[at + NORTH_MPS]) * seconds;
                float reach = Float.intBitsToFloat(bucket[at + REACH_M]);
                float wide = ee + reach * reach;
                float high = nn + reach * reach;
                float outside = east * (east * high - 2 * north * en) + north * north * wide - (wide * high - en * en);
                // No branch, since which entries are inside cannot be foreseen.
                inside[hits] = bucket[at + SLOT];
                hits += Float.floatToRawIntBits(outside) >>> 31;
            }
            for (int hit = 0; hit < hits && found.size() < MOST_FOUND; hit++) {
                if (!found.contains(inside[hit])) {
                    found.add(inside[hit]);
                }
            }
        }
    }

    private void list(int slot, Sweep sweep) {
        Tiling tiling = sweep.cover(tiles, position);
        coarseSweeps += tiling == Sweep.COARSE ? 1 : 0;
        for (int i = 0; i < tiles.size(); i++) {
            int index = bucketOf(tiling, tiles.getLong(i));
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

    private void grow() {
        buckets = emptyBuckets(2 * buckets.length);
        entries = 0;
        coarseSweeps = 0;
        for (int slot = 0; slot < listed.length; slot++) {
            Sweep sweep = listed[slot];
            if (sweep != null) {
                list(slot, sweep);
            }
        }
    }

    /** Neighbours in a band get neighbouring buckets. */
    private int bucketOf(Tiling tiling, long tile) {
        int band = (int) (tile >> 32);
        return (HashCommon.murmurHash3(tiling == Sweep.FINE ? band : ~band) + (int) tile) & (buckets.length - 1);
    }

    private static int[][] emptyBuckets(int count) {
        int[][] buckets = new int[count][];
        Arrays.fill(buckets, EMPTY);
        return buckets;
    }
}
