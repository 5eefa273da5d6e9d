package harborwatch.tracking.estimation;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A height and a rate of climb with their errors: a track's Kalman filter, or one report's measurement.
 *
 * <p>A height has one <i>source</i>: a sensor, or a craft's own altimeter. No number of reports averages a source's bias
 * away, so a track follows its best source alone, and the biases count only between two sources.
 */
public final class Height {
    /** Two heights that are further apart than this, in squared errors, are two objects'. */
    private static final double APART_SQUARED = 3.5 * 3.5;
    /** The most that one plot's height can say against another. */
    private static final double LONE_SQUARED = 5;

    private static final double ROUGHER = 2;

    /** Barometric and satellite heights differ by a few times this, and so do those above the sea and above the ellipsoid. */
    public static final float DATUM_M = 46;

    private static final float CLIMB_MPS = 15;
    private static final float STEEPEST_MPS = 150;
    /** The density of the white noise that starts and ends climbs, in m2/s3. */
    private static final double NOISE = 6;

    private static final double LONGEST_CLIMB_S = 30;
    /** Any climb may have ended just after it was last measured. */
    private static final double LEVELLING_SHARE = 0.35;

    /** Sensors take the top or the middle of a craft, and round what they measure. */
    private static final double MARGIN_M = 10;

    /** A sensor that still sees what a craft is, or how high, says so again within this time. */
    public static final long RENEWED_MS = 6_000;

    /** Where every vessel is. */
    public static final Height SURFACE = new Height().set(0, 0, 0, 0, 1);

    private long timeMs;
    /** How far its track has gone on since, by reports that gave no height. */
    private long trackedMs;

    private float metres;
    private float climbMps;
    // The covariance of the two.
    private float hh;
    private float hv;
    private float vv;
    private float biasM;
    /** Odd for a craft's own word. */
    private int source;
    /** True while a track's rests on one plot, which may have been clutter or another craft's. */
    private boolean isLone;

    public static int sourceOfSensor(int key) {
        return key << 1;
    }

    public static int sourceOfCraft(long identity) {
        return Long.hashCode(identity) << 1 | 1;
    }

    /** Makes it a measurement. */
    public Height set(long atMs, float heightM, float errorM, float sourceBiasM, int from) {
        trackedMs = timeMs = atMs;
        metres = heightM;
        climbMps = hv = 0;
        hh = errorM * errorM;
        vv = CLIMB_MPS * CLIMB_MPS;
        biasM = sourceBiasM;
        source = from;
        isLone = false;
        return this;
    }

    public Height copy() {
        Height copy = new Height().set(timeMs, metres, 0, biasM, source);
        copy.climbMps = climbMps;
        copy.hh = hh;
        copy.hv = hv;
        copy.vv = vv;
        copy.isLone = isLone;
        copy.trackedMs = trackedMs;
        return copy;
    }

    /** Makes it a track's first height. */
    public Height begin(Height measured) {
        set(measured.timeMs, measured.metres, (float) Math.sqrt(measured.hh), measured.biasM, measured.source);
        isLone = !isCraftsOwn();
        return this;
    }

    /** As of its last measurement. */
    public float metres() {
        return metres;
    }

    public boolean isCraftsOwn() {
        return (source & 1) != 0;
    }

    public boolean hasSourceOf(Height other) {
        return source == other.source;
    }

    /** True if it has lately been measured. */
    public boolean isRenewedAt(long atMs) {
        return atMs - timeMs < RENEWED_MS;
    }

    /** False if either is unknown. */
    public static boolean differ(@Nullable Height one, @Nullable Height other) {
        return misfit(one, other) > APART_SQUARED;
    }

    /** As {@link #differ}, if the two are one instrument's, whatever their sources are called. */
    public static boolean differAsRead(@Nullable Height one, @Nullable Height other) {
        return one != null && other != null && one.misfit(other, 0) > APART_SQUARED;
    }

    /** The square of their difference, over what their errors and the time between them account for. Zero if either is unknown. */
    public static double misfit(@Nullable Height one, @Nullable Height other) {
        return one == null || other == null
                ? 0
                : Math.min(one.misfit(other), one.isLone || other.isLone ? LONE_SQUARED : Double.MAX_VALUE);
    }

    private double misfit(Height other) {
        return misfit(other, hasSourceOf(other) ? 0 : square(biasM) + square(other.biasM));
    }

    private double misfit(Height other, double biasVariance) {
        double aboveM = above(other);
        // The sea lies up to 100 m below the ellipsoid.
        boolean isBelowTheSea = this == SURFACE ? aboveM > 0 : other == SURFACE && aboveM < 0;
        return isBelowTheSea ? 0 : square(aboveM) / (varianceBeside(other) + biasVariance + square(MARGIN_M));
    }

    /** At the time of the newer one. */
    public double above(Height other) {
        return metres + climbTo(other) - other.metres - other.climbTo(this);
    }

    /** Of {@link #above}, without the biases. */
    public double varianceBeside(Height other) {
        return varianceAt(other) + other.varianceAt(this);
    }

    private double varianceAt(Height other) {
        return varianceAfter(secondsTo(other)) + square(LEVELLING_SHARE * climbTo(other));
    }

    private double secondsTo(Height other) {
        return this == SURFACE ? 0 : Math.max(0, Math.max(trackedMs, other.timeMs) - timeMs) * 1e-3;
    }

    private double climbTo(Height other) {
        return climbMps * Math.min(secondsTo(other), LONGEST_CLIMB_S);
    }

    private double varianceAfter(double seconds) {
        return hh + seconds * (2 * hv + seconds * (vv + seconds * NOISE / 3));
    }

    /** True if it says more of where its object now is than the other does, by enough to be worth a step between their datums. */
    public boolean isBetterThan(Height other) {
        double stepVariance = hasSourceOf(other) ? 0 : square(DATUM_M);
        return isLone == other.isLone ? doubtBeside(other) + stepVariance < other.doubtBeside(this) : other.isLone;
    }

    /** A craft's own word is what others are asked to keep clear of, so its bias is not held against it. */
    private double doubtBeside(Height other) {
        return varianceAt(other) + (isCraftsOwn() ? 0 : square(biasM));
    }

    /** Makes it less sure, even beside a height that is as old, or beside the surface. */
    public void ageTo(long atMs) {
        trackedMs = Math.max(trackedMs, atMs);
    }

    /** Call it for a flight. Its gate sweeps over ships, so plots that put it at their height show no more than one plot does. */
    public void doubtIfAtSea() {
        isLone |= !isCraftsOwn() && !differ(this, SURFACE);
    }

    /** Takes in a measurement, unless that is old, or of another source that is no better. */
    public void update(Height measured) {
        boolean isOwn = hasSourceOf(measured);
        if (isOwn && measured.timeMs <= timeMs) {
            return;
        }
        trackedMs = measured.timeMs;
        double seconds = secondsTo(measured);
        double misfit = misfit(measured);
        boolean isSurprise = misfit > APART_SQUARED;
        if (seconds > 2 * LONGEST_CLIMB_S || (isLone && misfit > LONE_SQUARED)) {
            begin(measured);
            return;
        }
        // A far rougher height would agree with any.
        isLone &= measured.hh > ROUGHER * ROUGHER * varianceAfter(seconds);
        if (!isOwn && (isLone || !measured.isBetterThan(this))) {
            return;
        }
        double missM = measured.above(this);
        metres += (float) climbTo(measured);
        hh = (float) varianceAfter(seconds);
        hv += (float) (seconds * (vv + seconds * NOISE / 2));
        vv += (float) (seconds * NOISE);
        timeMs = measured.timeMs;
        if (isSurprise) {
            // It may be garbled, or another craft's, or the start of a dive. Either height will do for the next one.
            metres = measured.isCraftsOwn() ? measured.metres : metres;
            hh += (float) square(missM);
            vv = Math.max(vv, CLIMB_MPS * CLIMB_MPS);
        } else {
            hh += isOwn ? 0 : (float) (square(biasM) + square(measured.biasM));
            correct(missM, measured.hh);
        }
        if (!isSurprise || measured.isCraftsOwn()) {
            source = measured.source;
            biasM = measured.biasM;
        }
    }

    private void correct(double missM, double variance) {
        double total = hh + variance;
        metres += (float) (hh / total * missM);
        climbMps = (float) Math.clamp(climbMps + hv / total * missM, -STEEPEST_MPS, STEEPEST_MPS);
        vv = (float) Math.max(0, vv - hv / total * hv);
        hv *= (float) (variance / total);
        hh *= (float) (variance / total);
    }

    /** All but the height itself, which a row has. The covariance goes as a Cholesky factor, in half floats. */
    public void write(ByteWriter out, long rowMs) {
        double errorM = Math.sqrt(hh);
        double shared = hv / errorM;
        out.putInt(halves(errorM, shared))
                .putInt(halves(Math.sqrt(Math.max(0, vv - square(shared))), climbMps))
                .putVarint(2L * Math.round(biasM) + (isLone ? 1 : 0))
                .putSignedVarint(rowMs - timeMs)
                .putInt(source);
    }

    public void read(ByteReader in, long rowMs, float heightM) {
        int first = in.getInt();
        int second = in.getInt();
        long bias = in.getVarint();
        set(rowMs - in.getSignedVarint(), heightM, half(first), (float) (bias >> 1), in.getInt());
        isLone = (bias & 1) != 0;
        trackedMs = rowMs;
        hv = half(first) * half(first >> Short.SIZE);
        vv = (float) (square(half(first >> Short.SIZE)) + square(half(second)));
        climbMps = half(second >> Short.SIZE);
    }

    private static int halves(double low, double high) {
        return Short.toUnsignedInt(toHalf(low)) | toHalf(high) << Short.SIZE;
    }

    private static short toHalf(double value) {
        return Float.floatToFloat16((float) Math.clamp(value, -65_000, 65_000));
    }

    private static float half(int word) {
        return Float.float16ToFloat((short) word);
    }
}
