package harborwatch.tracking.sensor;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.tracking.geometry.Numbers;
import java.util.Arrays;

/**
 * A sensor's period: the commonest time between two of its plots on one track. It is the peak of a histogram, so
 * neither missed scans nor the one long interval that a silence gives every track can move it. It is dropped once a
 * whole scan's intervals, and some of the next one's, have not fitted it.
 */
public final class Rhythm {
    /** Plots this close in time are of one scan, even if nothing is known of the sensor. */
    static final int INSTANT_MS = 20;

    /**
     * The tracker's rules count plots, and take it that objects move between them. So of a faster sensor's plots on a
     * track, only the first in each beat counts.
     */
    private static final int BEAT_MS = 700;

    private static final long DOUBTED_MS = 5_000;
    private static final int BINS = 48;
    private static final double BINS_PER_E_FOLD = 4.3;
    private static final double REGULAR = 0.55;
    private static final double REMEMBERED_PERIODS = 10;
    private static final double REMEMBERED_MS = 20_000;
    private static final double HEAVIEST_MISS = 3;
    private static final double LIGHTEST_MISS = 0.3;
    private static final double FITTING_SHARE_OF_PERIOD = 0.2;
    private static final double LEAST_FITTING = 0.15;
    private static final int MISFITS_TO_DROP = 12;
    private static final double PERIODS_TO_DROP = 1.3;

    private final float[] counts = new float[BINS];
    private final float[] sums = new float[BINS];
    private int intervals;
    private int intervalsAtUpkeep;
    private double periodMs;
    private double scansPerMs;
    /** The share of intervals that are one period long: about the chance of detection. */
    private double regularity;

    // Of the intervals since the period last held, and when the first of them came.
    private int fits;
    private int misfits;
    private double misfitsMs;
    private long misfitSinceMs;

    private long doubtedForMs;
    private long untestedMs;
    private double missWeight = LIGHTEST_MISS;

    /** Zero while unknown. */
    public double periodMs() {
        return periodMs;
    }

    public double scansPerMs() {
        return scansPerMs;
    }

    public boolean isRegular() {
        return regularity > REGULAR && intervals > 1;
    }

    /** False as soon as intervals have ceased to fit the period, which is dropped only a scan or two later. */
    public boolean stillFits() {
        return isRegular() && misfitSinceMs == 0;
    }

    public boolean isProven() {
        return isRegular() && intervals > 8;
    }

    /** False once no track has borne the period out for some scans. The sensor may have another by now. */
    public boolean isCurrent() {
        return isRegular() && untestedMs < DOUBTED_MS + 2 * periodMs;
    }

    /** The nearest whole number of periods in a span of time. */
    public int scansIn(int spanMs) {
        return (int) Math.rint(spanMs * scansPerMs);
    }

    /** For reports with no scan number: how close in time two must be to be of different objects. */
    public int sameScanMs() {
        return isProven() && doubtedForMs <= 0 ? (int) (periodMs / 3) : INSTANT_MS;
    }

    /** Its plots may come in bursts of several scans, or it may have sped up, so the period says little of what a scan is. */
    void doubt() {
        doubtedForMs = DOUBTED_MS;
    }

    public boolean isDoubted() {
        return doubtedForMs > 0;
    }

    /** What one scan counts for: 1, or less if there are several to a beat. */
    public double scanWeight() {
        return periodMs > 0 && periodMs < BEAT_MS ? periodMs / BEAT_MS : 1;
    }

    /** The interval is the time since the sensor's last plot of the same track, or zero if that is unknown. */
    public boolean isOffBeat(long timeMs, int intervalMs, long progressMs) {
        if (intervalMs == 0) {
            return isRegular() && periodMs < BEAT_MS && timeMs < progressMs - BEAT_MS;
        }
        return Math.floorMod(timeMs, BEAT_MS) >= intervalMs;
    }

    /** The evidence against a track of one scan that did not see it. */
    public double missWeight() {
        return missWeight;
    }

    public void learn(int intervalMs) {
        if (intervalMs > INSTANT_MS) {
            int bin = Math.min(
                    (int) (Numbers.roughLog((double) intervalMs / INSTANT_MS) * BINS_PER_E_FOLD) + 1, BINS - 2);
            counts[bin]++;
            sums[bin] += intervalMs;
            if (Math.abs(intervalMs - periodMs) < FITTING_SHARE_OF_PERIOD * periodMs) {
                fits++;
            } else {
                misfits++;
                misfitsMs += intervalMs;
            }
            if (Integer.bitCount(++intervals) == 1) {
                findPeak();
            }
        }
    }

    /** Nothing is forgotten while the sensor is silent. */
    void upkeep(long elapsedMs, long progressMs) {
        doubtedForMs -= elapsedMs;
        untestedMs = intervals == intervalsAtUpkeep ? untestedMs + elapsedMs : 0;
        if (intervals == intervalsAtUpkeep) {
            return;
        }
        if (hasStoppedFitting(progressMs)) {
            forget();
            return;
        }
        intervals = Math.min(intervals, 1 << 20);
        intervalsAtUpkeep = intervals;
        findPeak();
        float kept = (float) (1 - elapsedMs / Math.max(REMEMBERED_MS, REMEMBERED_PERIODS * periodMs));
        for (int bin = 0; bin < BINS; bin++) {
            counts[bin] = counts[bin] < 1e-6 ? 0 : counts[bin] * kept;
            sums[bin] = counts[bin] == 0 ? 0 : sums[bin] * kept;
        }
    }

    void forget() {
        Arrays.fill(counts, 0);
        Arrays.fill(sums, 0);
        intervals = intervalsAtUpkeep = fits = misfits = 0;
        periodMs = scansPerMs = regularity = misfitsMs = 0;
        misfitSinceMs = 0;
        missWeight = LIGHTEST_MISS;
    }

    private boolean hasStoppedFitting(long progressMs) {
        if (!isRegular() || fits > LEAST_FITTING * misfits) {
            fits = misfits = 0;
            misfitsMs = 0;
            misfitSinceMs = 0;
            return false;
        }
        misfitSinceMs = misfitSinceMs == 0 ? progressMs : misfitSinceMs;
        return misfits >= MISFITS_TO_DROP
                && progressMs - misfitSinceMs > PERIODS_TO_DROP * Math.max(periodMs, misfitsMs / misfits);
    }

    private void findPeak() {
        int peak = 1;
        double total = 0;
        for (int bin = 1; bin < BINS - 1; bin++) {
            total += counts[bin];
            peak = around(counts, bin) + counts[bin] > around(counts, peak) + counts[peak] ? bin : peak;
        }
        periodMs = around(sums, peak) / around(counts, peak);
        scansPerMs = 1 / periodMs;
        regularity = around(counts, peak) / total;
        missWeight = Numbers.clamp(-Numbers.roughLog(1.001 - regularity), LIGHTEST_MISS, HEAVIEST_MISS);
    }

    private static double around(float[] bins, int bin) {
        return (double) bins[bin - 1] + bins[bin] + bins[bin + 1];
    }

    void write(ByteWriter out) {
        out.putVarint(intervals);
        for (int bin = 1; bin < BINS; bin++) {
            if (counts[bin] > 0) {
                out.putByte(bin).putFloat(counts[bin]).putFloat(sums[bin]);
            }
        }
        out.putByte(0);
    }

    void read(ByteReader in) {
        intervals = in.getVarintAsInt();
        intervalsAtUpkeep = intervals;
        for (int bin = in.getByte(); bin != 0; bin = in.getByte()) {
            counts[bin] = in.getFloat();
            sums[bin] = in.getFloat();
        }
        if (intervals > 0) {
            findPeak();
        }
    }
}
