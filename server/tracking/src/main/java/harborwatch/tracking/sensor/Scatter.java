package harborwatch.tracking.sensor;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.tracking.geometry.Numbers;

/** The error that is assumed for reports that state none. It follows what their residuals show, fast at first. */
public final class Scatter {
    private static final double PRIOR_M = 32;
    private static final double LARGEST_M = 300;
    private static final double LARGEST_SQUARED = 12;

    private final double leastM;
    private final int priorWeight;
    private final int memory;
    private double metres = PRIOR_M;
    /** What the scan in hand was given. Its later reports must not teach again what its earlier ones have. */
    private double assumedM = PRIOR_M;

    private int samples;

    Scatter(double leastM, int priorWeight, int memory) {
        this.leastM = leastM;
        this.priorWeight = priorWeight;
        this.memory = memory;
    }

    double metres() {
        return metres;
    }

    boolean isLearnt() {
        return samples == memory;
    }

    void forget() {
        metres = assumedM = PRIOR_M;
        samples = 0;
    }

    /** Call it between scans. */
    void settle() {
        assumedM = metres;
    }

    /** A residual's squared distance is 2 on average, if the error is right. */
    public void learn(double distanceSquared) {
        samples = Math.min(samples + 1, memory);
        double squared = Numbers.clamp(distanceSquared, 0, LARGEST_SQUARED) * Numbers.square(assumedM / metres);
        double excess = (Math.min(squared, LARGEST_SQUARED) - 2) / (priorWeight + samples);
        metres = Numbers.clamp(metres * (1 + excess), leastM, LARGEST_M);
    }

    void write(ByteWriter out) {
        out.putFloat((float) metres).putVarint(samples);
    }

    void read(ByteReader in) {
        metres = in.getFloat();
        samples = Math.min(in.getVarintAsInt(), memory);
    }
}
