package harborwatch.tracking.jipda;

/** Arithmetic for the inner loops, good to a percent or better. */
final class Fast {
    private static final int STEPS = 8_192;
    private static final float[] COSINE = new float[STEPS + 1];

    static {
        for (int step = 0; step <= STEPS; step++) {
            COSINE[step] = (float) StrictMath.cos(2 * Math.PI * step / STEPS);
        }
    }

    private Fast() {}

    static float exp(float value) {
        float power = Math.max(value, -80) * 1.442695f;
        int whole = (int) (power + 128) - 128;
        float part = power - whole;
        return Float.intBitsToFloat((whole + 127) << 23) * (1 + part * (0.6565f + 0.3435f * part));
    }

    static float log(float value) {
        int bits = Float.floatToRawIntBits(value);
        float part = (bits & 0x7fffff) * 0x1p-23f;
        return ((bits >> 23) - 127 + part + 0.346f * part * (1 - part)) * 0.6931472f;
    }

    static float cosine(float degrees) {
        return COSINE[(int) (Math.abs(degrees) * (STEPS / 360f) + 0.5f) & (STEPS - 1)];
    }

    static float sine(float degrees) {
        return cosine(degrees - 90);
    }

    static float metresPerLon(int latE7) {
        return Math.max(1e-5f, 0.011146f * cosine(latE7 * 1e-7f));
    }

    static int wrap(long lonE7) {
        return (int)
                (Math.abs(lonE7) <= 1_800_000_000
                        ? lonE7
                        : Math.floorMod(lonE7 + 1_800_000_000, 3_600_000_000L) - 1_800_000_000);
    }
}
