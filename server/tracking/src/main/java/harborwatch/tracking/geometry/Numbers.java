package harborwatch.tracking.geometry;

/** Arithmetic for the inner loops, where the library's care for NaN and the last bit costs too much. */
public final class Numbers {
    private static final int SINE_STEPS = 4096;
    private static final float[] SINE = new float[SINE_STEPS + 1];

    static {
        for (int step = 0; step <= SINE_STEPS; step++) {
            SINE[step] = (float) StrictMath.sin(2 * Math.PI * step / SINE_STEPS);
        }
    }

    private Numbers() {}

    public static double square(double value) {
        return value * value;
    }

    public static double clamp(double value, double low, double high) {
        return value > low ? (value < high ? value : high) : low;
    }

    public static double least(double first, double second) {
        return first < second ? first : second;
    }

    /** For a value well within the range of ints. The addition leaves it, rounded, in the low bits. */
    public static int nearestInt(double value) {
        return (int) Double.doubleToRawLongBits(value + 0x1.8p52);
    }

    /** The natural logarithm of a positive number, to within 0.004. */
    public static double roughLog(double value) {
        long bits = Double.doubleToRawLongBits(value);
        double fraction = (bits & ((1L << 52) - 1)) * 0x1p-52;
        return ((bits >> 52) - 1023 + fraction + 0.346 * fraction * (1 - fraction)) * 0.6931471805599453;
    }

    /** The exponential, to within 0.4%. */
    public static double roughExp(double value) {
        double power = clamp(value, -700, 700) * 1.4426950408889634 + 1023;
        long whole = (long) power;
        double fraction = power - (double) whole;
        return Double.longBitsToDouble(whole << 52) * (1 + fraction - 0.34 * fraction * (1 - fraction));
    }

    public static double sineOfDegrees(double degrees) {
        double steps = degrees * (SINE_STEPS / 360.0);
        double whole = Math.floor(steps);
        int step = (int) whole & (SINE_STEPS - 1);
        return SINE[step] + (steps - whole) * (SINE[step + 1] - SINE[step]);
    }

    public static double cosineOfDegrees(double degrees) {
        return sineOfDegrees(degrees + 90);
    }

    public static int indexOfLargest(double[] values) {
        int largest = 0;
        for (int i = 1; i < values.length; i++) {
            largest = values[i] > values[largest] ? i : largest;
        }
        return largest;
    }
}
