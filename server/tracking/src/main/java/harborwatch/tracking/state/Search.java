package harborwatch.tracking.state;

import static harborwatch.tracking.state.Listings.EAST_MPS;
import static harborwatch.tracking.state.Listings.LAT;
import static harborwatch.tracking.state.Listings.LON;
import static harborwatch.tracking.state.Listings.MOST_REACH_M;
import static harborwatch.tracking.state.Listings.NORTH_MPS;
import static harborwatch.tracking.state.Listings.REACH_M;
import static harborwatch.tracking.state.Listings.SPREAD_MPS;
import static harborwatch.tracking.state.Listings.STRIDE;
import static harborwatch.tracking.state.Listings.TIME;
import static java.lang.Float.intBitsToFloat;

import harborwatch.tracking.geometry.Box;
import harborwatch.tracking.geometry.Earth;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Numbers;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Searches for the courses that meet some error ellipses: first for the boxes that meet theirs, and then among those. Each
 * stage is done for all ellipses, so that they wait for memory together. The work for one is bounded, whatever the crowd.
 */
public final class Search {
    public static final int MOST_FOUND = 64;
    public static final double WIDEST_M = 2_500;
    static final int MOST_AT_ONCE = 64;

    private static final int MOST_READ = 3_000;
    private static final int MOST_BOXES = 400;

    /** See {@code Prefetch}. */
    int checksum;

    private final Listings listings;
    private final Ellipse[] ellipses = new Ellipse[MOST_AT_ONCE];
    private final LongArrayList probes = new LongArrayList();
    private final Offset offset = new Offset();
    private final Box box = new Box();
    private int aimed;
    private int[] numbers = {};
    /** A bit for each slot, set while the ellipse in hand has found it. */
    private long[] isFound = {};

    private static final class Ellipse {
        int latE7;
        int lonE7;
        int timeMs;
        float ee;
        float en;
        float nn;
        boolean isInThePastToo;
        int probesEnd;
        int numbersEnd;
    }

    Search(Listings listings) {
        this.listings = listings;
        Arrays.setAll(ellipses, _ -> new Ellipse());
    }

    void reserve(int slots) {
        isFound = new long[Math.ceilDiv(slots, Long.SIZE)];
    }

    /** Adds an ellipse. */
    void aim(Position at, long atMs, Measurement error, double sigmas, boolean inThePastToo) {
        Ellipse ellipse = ellipses[aimed++];
        ellipse.latE7 = at.latE7;
        ellipse.lonE7 = at.lonE7;
        ellipse.timeMs = (int) atMs;
        ellipse.ee = (float) (error.ee * sigmas * sigmas);
        ellipse.en = (float) (error.en * sigmas * sigmas);
        ellipse.nn = (float) (error.nn * sigmas * sigmas);
        ellipse.isInThePastToo = inThePastToo;
    }

    private void findProbes(Ellipse ellipse) {
        box.around(ellipse.latE7, ellipse.lonE7, halfSizeM(ellipse.ee), halfSizeM(ellipse.nn));
        listings.grid.aim(box, Listings.PRESENT, probes);
        if (ellipse.isInThePastToo) {
            listings.grid.aim(box, Listings.PAST, probes);
        }
        ellipse.probesEnd = probes.size();
    }

    /** Lists the slots for each ellipse in turn, up to {@code ends[1]} and so on. Returns the work, in units of 3 ns. */
    int run(IntArrayList slots, int[] ends) {
        for (int i = 0; i < aimed; i++) {
            findProbes(ellipses[i]);
        }
        listings.grid.fetch(probes.elements(), probes.size());
        int read = findBoxes();
        int boxes = ellipses[aimed - 1].numbersEnd;
        fetchCourses(boxes);
        slots.size(boxes + 1);
        int from = 0;
        for (int i = 0; i < aimed; i++) {
            ends[i + 1] = select(ellipses[i], from, slots.elements(), ends[i]);
            from = ellipses[i].numbersEnd;
        }
        slots.size(ends[aimed]);
        aimed = 0;
        probes.clear();
        return read / 2 + 2 * boxes;
    }

    private int findBoxes() {
        BoxGrid grid = listings.grid;
        long[] pieces = probes.elements();
        int allRead = 0;
        int end = 0;
        int probe = 0;
        for (int i = 0; i < aimed; i++) {
            int limit = end + MOST_BOXES;
            if (numbers.length <= limit + BoxGrid.MOST_PER_BUCKET) {
                numbers = IntArrays.grow(numbers, limit + BoxGrid.MOST_PER_BUCKET + 1);
            }
            int read = 0;
            for (; probe < ellipses[i].probesEnd && read < MOST_READ && end < limit; probe++) {
                read += 4 + grid.entriesAt(pieces[probe]);
                end = grid.scan(pieces[probe], numbers, end);
            }
            probe = ellipses[i].probesEnd;
            ellipses[i].numbersEnd = end = Math.min(end, limit);
            allRead += read;
        }
        return allRead;
    }

    private void fetchCourses(int count) {
        int[] words = listings.words;
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += words[numbers[i] * STRIDE] + words[numbers[i] * STRIDE + MOST_REACH_M];
        }
        checksum += sum;
    }

    /** Keeps the courses that come within their reach of the ellipse at its time, and returns the new end. */
    private int select(Ellipse ellipse, int from, int[] slots, int first) {
        int latE7 = ellipse.latE7;
        int lonE7 = ellipse.lonE7;
        boolean flat = Earth.isFlatAround(latE7, lonE7);
        float eastScale = (float) Earth.metresPerLonE7(latE7);
        float northScale = (float) Earth.metresPerLatE7(latE7);
        int[] words = listings.words;
        int end = first;
        for (int i = from; i < ellipse.numbersEnd; i++) {
            int at = numbers[i] * STRIDE;
            float east = (lonE7 - words[at + LON]) * eastScale;
            float north = (latE7 - words[at + LAT]) * northScale;
            if (!flat) {
                offset.between(words[at + LAT], words[at + LON], latE7, lonE7);
                east = (float) offset.east;
                north = (float) offset.north;
            }
            float seconds = (ellipse.timeMs - words[at + TIME]) * 1e-3f;
            east -= intBitsToFloat(words[at + EAST_MPS]) * seconds;
            north -= intBitsToFloat(words[at + NORTH_MPS]) * seconds;
            float grown = intBitsToFloat(words[at + REACH_M])
                    + intBitsToFloat(words[at + SPREAD_MPS]) * 0.5f * (seconds + Math.abs(seconds));
            // The bits of positive floats are in order, and the minimum of ints needs no branch.
            float reach = intBitsToFloat(Math.min(Float.floatToRawIntBits(grown), words[at + MOST_REACH_M]));
            float wide = ellipse.ee + reach * reach;
            float high = ellipse.nn + reach * reach;
            float en = ellipse.en;
            float outside = east * (east * high - 2 * north * en) + north * north * wide - (wide * high - en * en);
            slots[end] = Listings.slotOf(numbers[i]);
            end += Float.floatToRawIntBits(outside) >>> 31;
        }
        return end - first < 2 ? end : dropRepeats(slots, first, end);
    }

    /** A track can be found by both its courses, or twice in a bucket that two tiles share. */
    private int dropRepeats(int[] slots, int first, int end) {
        int kept = first;
        for (int i = first; i < end && kept - first < MOST_FOUND; i++) {
            int slot = slots[i];
            long before = isFound[slot >> 6];
            isFound[slot >> 6] = before | 1L << slot;
            slots[kept] = slot;
            kept += (int) (~before >>> slot) & 1;
        }
        for (int i = first; i < kept; i++) {
            isFound[slots[i] >> 6] = 0;
        }
        return kept;
    }

    static double halfSizeM(double squared) {
        return Numbers.clamp(Math.sqrt(squared), 0, WIDEST_M);
    }
}
