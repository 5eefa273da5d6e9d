package harborwatch.feeds.adsb;

import harborwatch.feeds.decode.Bits;
import harborwatch.feeds.decode.Transponders;

/** The coded fields of an extended squitter (DO-260B). Offsets count from the frame's first bit. */
final class SquitterFields {
    /** From type code 9 on, the radius that surely holds the aircraft; 0 if it states none. */
    private static final float[] CONTAINMENT_M = {8, 25, 185, 370, 926, 1_852, 3_704, 18_520, 37_040, 0, 0, 8, 25, 0};

    private static final float SIGMAS_IN_CONTAINMENT = 6;
    // Ground speed is coded in seven runs, each from a code and its speed to the next.
    private static final int[] MOVEMENT_CODES = {1, 2, 9, 13, 39, 94, 109, 124};
    private static final double[] MOVEMENT_KNOTS = {0, 0.125, 1, 2, 15, 70, 100, 175};
    // The 13 bits of a squawk or an altitude are sent as C1 A1 C2 A2 C4 A4 X B1 D1 B2 D2 B4 D4. An altitude lacks X.
    private static final int[] SQUAWK_BITS = {5, 3, 1, 11, 9, 7, 4, 2, 0, 12, 10, 8};
    private static final int[] FIVE_HUNDREDS_BITS = {9, 11, 1, 3, 5, 6, 8, 10};
    private static final int[] HUNDREDS_BITS = {0, 2, 4};

    private SquitterFields() {}

    static float airborneErrorM(int type) {
        float radius = CONTAINMENT_M[type - 9];
        return radius == 0
                ? Transponders.UNVOUCHED_ERROR_M
                : Math.max(Transponders.ADSB_ERROR_M, Math.round(radius / SIGMAS_IN_CONTAINMENT - 1));
    }

    /** In steps of 25 feet, or else in Gillham's code. NaN if unknown. */
    static double altitudeFeet(Bits frame) {
        if (frame.unsigned(47, 1) == 1) {
            return (frame.unsigned(40, 7) << 4 | frame.unsigned(48, 4)) * 25 - 1000;
        }
        int fiveHundreds = fromGray(gather(frame, 40, FIVE_HUNDREDS_BITS));
        int hundreds = fromGray(gather(frame, 40, HUNDREDS_BITS));
        if (hundreds == 0 || hundreds == 5 || hundreds == 6) {
            return Double.NaN;
        }
        hundreds = Math.min(hundreds, 5);
        return fiveHundreds * 500 + (fiveHundreds % 2 == 0 ? hundreds : 6 - hundreds) * 100 - 1300;
    }

    static int squawk(Bits frame, int offset) {
        return gather(frame, offset, SQUAWK_BITS);
    }

    /** NaN if unknown. */
    static double surfaceKnots(Bits frame) {
        int code = frame.unsigned(37, 7);
        for (int run = 1; run < MOVEMENT_CODES.length && code > 0; run++) {
            if (code <= MOVEMENT_CODES[run]) {
                double share =
                        (double) (code - MOVEMENT_CODES[run - 1]) / (MOVEMENT_CODES[run] - MOVEMENT_CODES[run - 1]);
                return MOVEMENT_KNOTS[run - 1] + share * (MOVEMENT_KNOTS[run] - MOVEMENT_KNOTS[run - 1]);
            }
        }
        return Double.NaN;
    }

    /** NaN if unknown. */
    static double surfaceCourse(Bits frame) {
        return frame.unsigned(44, 1) == 1 ? frame.unsigned(45, 7) * 360.0 / 128 : Double.NaN;
    }

    /** One component of an airborne velocity. NaN if unknown. */
    static double knots(Bits frame, int offset) {
        int magnitude = frame.unsigned(offset + 1, 10) - 1;
        return magnitude < 0 ? Double.NaN : frame.unsigned(offset, 1) == 0 ? magnitude : -magnitude;
    }

    private static int gather(Bits frame, int offset, int[] bits) {
        int value = 0;
        for (int bit : bits) {
            value = value << 1 | frame.unsigned(offset + bit, 1);
        }
        return value;
    }

    private static int fromGray(int gray) {
        int value = gray;
        for (int shift = 1; shift < Byte.SIZE; shift++) {
            value ^= gray >> shift;
        }
        return value;
    }
}
