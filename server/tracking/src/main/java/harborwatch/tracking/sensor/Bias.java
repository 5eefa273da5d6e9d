package harborwatch.tracking.sensor;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Numbers;

/** One systematic error of a sensor: an unknown number that shifts each report by a known vector times itself. */
public final class Bias {
    private final double priorVariance;
    private final double driftPerSecond;
    private final double largest;
    private double value;
    private double variance;
    private double information;
    private double pull;
    private double notedValue;

    /** The drift keeps the estimate moving while the tracks, which share the error at first, shed it. */
    Bias(double priorVariance, double driftPerSecond, double largest) {
        this.largest = largest;
        this.priorVariance = priorVariance;
        this.driftPerSecond = driftPerSecond;
        variance = priorVariance;
    }

    public double value() {
        return value;
    }

    public double variance() {
        return variance;
    }

    boolean isSettled() {
        return variance < priorVariance / 8;
    }

    /** Gathers what is left between a corrected report and its track. */
    public void learn(Measurement residual, double shiftEast, double shiftNorth) {
        information += residual.weigh(shiftEast, shiftNorth, shiftEast, shiftNorth);
        pull += residual.weigh(shiftEast, shiftNorth, residual.east, residual.north);
    }

    /** Takes in what was gathered. A scan is corrected as a whole, so it must be learnt from as a whole. */
    void settle() {
        // Half a Kalman step, since the residuals of one track are not independent.
        variance /= 1 + variance * information / 2;
        add(variance * pull / 2);
        information = 0;
        pull = 0;
    }

    void add(double amount) {
        value = Numbers.clamp(value + amount, -largest, largest);
    }

    /** A jump is measured roughly, so the rest is learnt afresh. */
    void jump(double amount) {
        add(amount);
        variance = Math.max(variance, priorVariance / 16);
    }

    /** True once each time that it has moved so far. */
    boolean hasMovedBy(double amount) {
        boolean hasMoved = Math.abs(value - notedValue) > amount;
        notedValue = hasMoved ? value : notedValue;
        return hasMoved;
    }

    void reopen() {
        variance = priorVariance;
    }

    void forget() {
        reopen();
        value = information = pull = 0;
    }

    void age(double seconds) {
        variance = Math.min(variance + driftPerSecond * seconds, priorVariance);
    }

    void write(ByteWriter out) {
        out.putFloat((float) value).putFloat((float) variance);
    }

    void read(ByteReader in) {
        notedValue = value = in.getFloat();
        variance = in.getFloat();
    }
}
