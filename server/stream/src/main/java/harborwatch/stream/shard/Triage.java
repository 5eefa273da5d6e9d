package harborwatch.stream.shard;

import static harborwatch.model.ClosedAreas.AREAS;
import static harborwatch.model.ClosedAreas.PARTS_OF_AN_AREA;

import harborwatch.model.ClosedAreas;
import harborwatch.model.Observations;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/**
 * Chooses which of one sender's rows are refused. A tracker's time goes by the objects that it follows, so thinning all their
 * reports would hardly relieve it, and whole areas are closed instead. Each row has a rank, and the highest go first:
 *
 * <ol>
 *   <li>the rows of a sensor that sends far more than the others;
 *   <li>old rows;
 *   <li>the areas that the sender began to report last. Fixes are few and name their ships, so they outlast plots;
 *   <li>distress.
 * </ol>
 */
final class Triage {
    /** Fixes are taken from this many times as many areas as plots. */
    private static final int REACH_OF_FIXES = 4;

    private static final long OLD_AFTER_MS = 2_000;
    private static final double LOUD_SHARE = 0.25;
    private static final int SAMPLE_EVERY = 8;
    // An area that opens for a moment leaves tracks that cost for a minute, so one stall or lull must change little.
    /** To trim a whole queue's worth of live rows closes this share of what is open. */
    private static final double CLOSING_PER_QUEUE = 0.2;

    /** An excess delay of a tenth of this closes a tenth of what is open each second. */
    private static final double STEERING_MS = 2_500;

    private static final double GROWTH_WHEN_IDLE = 5;

    /** A long queue drains if live rows come at this share of the rate at which rows are served. */
    private static final double DRAINING_SHARE = 0.8;

    private static final double ALL_OPEN = Double.POSITIVE_INFINITY;

    /** Counts from 1, in the order in which areas were first heard of. */
    private final short[] seniority = new short[AREAS];

    private int areas;
    private String firstSensor = "";
    private boolean severalSensors;
    private double highestOpenRank = ALL_OPEN;
    /** Of the queue after the last trim, while it stays long: old rows and loud sensors' rows, for which no area is closed. */
    private double lesserShare;

    private ClosedAreas closed = ClosedAreas.NONE;

    /** While areas are closed, sheds their rows, and old ones: those may have waited where no worker could see it. */
    void screen(Batch batch) {
        Observations rows = batch.submit.observations();
        for (int row = 0; row < batch.rows(); row += isClosing() ? 1 : SAMPLE_EVERY) {
            if (rank(batch, row, Set.of()) > highestOpenRank) {
                batch.shed(row);
            }
            if (!severalSensors) {
                firstSensor = firstSensor.isEmpty() ? rows.sensor[row] : firstSensor;
                severalSensors = !firstSensor.equals(rows.sensor[row]);
            }
        }
    }

    /**
     * Sheds all but {@code keptRows} of what waits. The live rows of ordinary sensors are spared, unless they came too fast
     * for the queue to drain. Areas are then closed.
     *
     * @param servedRows how many were served while these came
     */
    void trim(Collection<Batch> waiting, int keptRows, double servedRows) {
        Set<String> loud = loudSensors(waiting);
        var ranks = new IntArrayList();
        int[] rowsByRank = new int[3 * ranksByArea(AREAS)];
        for (Batch batch : waiting) {
            for (int row = batch.nextWanted(batch.next); row < batch.rows(); row = batch.nextWanted(row + 1)) {
                int rank = rank(batch, row, loud);
                ranks.add(rank);
                rowsByRank[rank]++;
            }
        }
        int liveRows = Arrays.stream(rowsByRank, 0, ranksByArea(AREAS)).sum();
        lesserShare = Math.max(0, 1 - (double) liveRows / Math.max(keptRows, 1));
        int allowedRows = Math.max(keptRows, Math.min(liveRows, (int) (DRAINING_SHARE * servedRows)));
        int lastRank = rankThatFills(allowedRows, rowsByRank);
        int room = allowedRows - Arrays.stream(rowsByRank, 0, lastRank).sum();
        IntIterator inOrder = ranks.iterator();
        for (Batch batch : waiting) {
            for (int row = batch.nextWanted(batch.next); row < batch.rows(); row = batch.nextWanted(row + 1)) {
                int rank = inOrder.nextInt();
                if (rank > lastRank || (rank == lastRank && room-- <= 0)) {
                    batch.shed(row);
                }
            }
        }
        if (isClosing()) {
            grow(-CLOSING_PER_QUEUE * Math.max(0, liveRows - allowedRows) / Math.max(allowedRows, 1));
        } else if (liveRows > allowedRows) {
            openUpTo(rankThatFills((int) servedRows, rowsByRank));
        }
    }

    /**
     * Closes areas while the queue is longer than wanted, and opens them while it is shorter.
     *
     * @param spare the share of its time that the sender has lately left unused
     */
    void steer(long excessDelayMs, double spare, double elapsedMs) {
        lesserShare = excessDelayMs > 0 ? lesserShare : 0;
        if (isClosing()) {
            double perSecond = lesserShare > 0
                    ? GROWTH_WHEN_IDLE * lesserShare * lesserShare
                    : GROWTH_WHEN_IDLE * spare * spare - (double) excessDelayMs / STEERING_MS;
            grow(perSecond * elapsedMs / 1e3);
        }
    }

    boolean isClosing() {
        return highestOpenRank != ALL_OPEN;
    }

    /** False if all the sender's rows are alike, so that a gateway may as well refuse them unread. */
    boolean hasChoice() {
        return areas > 1 || severalSensors;
    }

    ClosedAreas closed() {
        return closed;
    }

    private static int rankThatFills(int rows, int[] rowsByRank) {
        int rank = 0;
        for (int room = rows; rank < rowsByRank.length && rowsByRank[rank] <= room; rank++) {
            room -= rowsByRank[rank];
        }
        return rank;
    }

    private void grow(double exponent) {
        openUpTo(Math.max(1, (highestOpenRank + PARTS_OF_AN_AREA) * StrictMath.exp(exponent) - PARTS_OF_AN_AREA));
    }

    private void openUpTo(double rank) {
        highestOpenRank = rank + 1 >= ranksByArea(areas) ? ALL_OPEN : rank;
        var bits = new BitSet();
        for (int area = 0; area < AREAS && isClosing(); area++) {
            if (seniority[area] > 0) {
                bits.set(ClosedAreas.bit(area, false), rankByArea(seniority[area], 0, false) > highestOpenRank);
                bits.set(ClosedAreas.bit(area, true), rankByArea(seniority[area], 0, true) > highestOpenRank);
            }
        }
        closed = new ClosedAreas(bits);
    }

    private int rank(Batch batch, int row, Set<String> loud) {
        Observations rows = batch.submit.observations();
        int rank = rankByArea(batch, row);
        int tier = loud.contains(rows.sensor[row]) ? 2 : rows.time[row] < batch.logTime - OLD_AFTER_MS ? 1 : 0;
        return rank == 0 ? 0 : tier * ranksByArea(AREAS) + rank;
    }

    private int rankByArea(Batch batch, int row) {
        Observations rows = batch.submit.observations();
        long leaf = batch.submit.leaves()[row];
        int area = ClosedAreas.areaOf(leaf);
        if (seniority[area] == 0) {
            seniority[area] = (short) ++areas;
        }
        return ClosedAreas.isDistress(rows, row)
                ? 0
                : rankByArea(seniority[area], ClosedAreas.partOf(leaf), ClosedAreas.isFix(rows, row));
    }

    private static int rankByArea(int seniority, int part, boolean isFix) {
        return 1 + ((seniority - 1) * PARTS_OF_AN_AREA + part) / (isFix ? REACH_OF_FIXES : 1);
    }

    private static int ranksByArea(int areas) {
        return 1 + areas * PARTS_OF_AN_AREA;
    }

    /** Rows that are already shed count too, or shedding a sensor would make it seem quiet. */
    private static Set<String> loudSensors(Collection<Batch> waiting) {
        var samples = new Object2IntOpenHashMap<String>();
        int all = 0;
        for (Batch batch : waiting) {
            for (int row = batch.next; row < batch.rows(); row += SAMPLE_EVERY, all++) {
                samples.addTo(batch.submit.observations().sensor[row], 1);
            }
        }
        var loud = new HashSet<String>();
        for (var sensor : samples.object2IntEntrySet()) {
            if (sensor.getIntValue() > LOUD_SHARE * all) {
                loud.add(sensor.getKey());
            }
        }
        return loud.size() == samples.size() ? Set.of() : loud;
    }
}
