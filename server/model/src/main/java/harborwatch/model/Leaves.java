package harborwatch.model;

import com.google.common.geometry.S2CellId;

/**
 * Finds the S2 leaf cell of a position, as {@link S2CellId#fromLatLng} does in three times as long. The two can differ
 * only for a position within nanometres of a leaf's edge. This one gives the same on every machine.
 */
final class Leaves {
    private static final double RADIANS_PER_UNIT = Math.PI / 180e7;

    /** The table has a sine and a cosine for every 0.42 degrees. */
    private static final int STEP_BITS = 22;

    private static final int STEPS = 1 << (Integer.SIZE - STEP_BITS);
    private static final double[] SINES = new double[STEPS];
    private static final double[] COSINES = new double[STEPS];

    static {
        for (int step = 0; step < STEPS; step++) {
            SINES[step] = StrictMath.sin((step << STEP_BITS) * RADIANS_PER_UNIT);
            COSINES[step] = StrictMath.cos((step << STEP_BITS) * RADIANS_PER_UNIT);
        }
    }

    private Leaves() {}

    static long at(int latE7, int lonE7) {
        return leafOf(squareAt(latE7, lonE7));
    }

    /** One position is a long chain of steps. In two shorter loops, the processor works on several at once. */
    static long[] at(int[] latE7, int[] lonE7, int count) {
        long[] leaves = new long[count];
        for (int row = 0; row < count; row++) {
            leaves[row] = squareAt(latE7[row], lonE7[row]);
        }
        for (int row = 0; row < count; row++) {
            leaves[row] = leafOf(leaves[row]);
        }
        return leaves;
    }

    /** The cube's face, and the coordinates i and j on it, in one word. */
    private static long squareAt(int latE7, int lonE7) {
        double level = cos(latE7);
        double x = cos(lonE7) * level;
        double y = sin(lonE7) * level;
        double z = sin(latE7);
        if (Math.abs(z) >= Math.max(Math.abs(x), Math.abs(y))) {
            return z > 0 ? onFace(2, -x / z, -y / z) : onFace(5, -y / z, -x / z);
        }
        if (Math.abs(x) > Math.abs(y)) {
            return x > 0 ? onFace(0, y / x, z / x) : onFace(3, z / x, y / x);
        }
        return y > 0 ? onFace(1, -x / y, z / y) : onFace(4, z / y, -x / y);
    }

    private static double sin(int e7) {
        int step = nearestStep(e7);
        double rest = (e7 - (step << STEP_BITS)) * RADIANS_PER_UNIT;
        return SINES[step] * cosOfSmall(rest) + COSINES[step] * sinOfSmall(rest);
    }

    private static double cos(int e7) {
        int step = nearestStep(e7);
        double rest = (e7 - (step << STEP_BITS)) * RADIANS_PER_UNIT;
        return COSINES[step] * cosOfSmall(rest) - SINES[step] * sinOfSmall(rest);
    }

    private static int nearestStep(int e7) {
        return (e7 + (1 << (STEP_BITS - 1))) >>> STEP_BITS;
    }

    private static double sinOfSmall(double angle) {
        double square = angle * angle;
        return angle + angle * square * (square * (1.0 / 120) - 1.0 / 6);
    }

    private static double cosOfSmall(double angle) {
        double square = angle * angle;
        return 1 + square * (square * (1.0 / 24) - 0.5);
    }

    private static long onFace(int face, double u, double v) {
        return ((long) face << S2CellId.MAX_LEVEL | coordinate(u)) << S2CellId.MAX_LEVEL | coordinate(v);
    }

    private static long leafOf(long square) {
        int face = (int) (square >>> (2 * S2CellId.MAX_LEVEL));
        int i = (int) (square >>> S2CellId.MAX_LEVEL) & (S2CellId.MAX_SIZE - 1);
        int j = (int) square & (S2CellId.MAX_SIZE - 1);
        return (long) face << S2CellId.POS_BITS | alongCurve(face & 1, i, j) << 1 | 1;
    }

    /** S2's quadratic projection. */
    private static int coordinate(double u) {
        double half = 0.5 * Math.sqrt(1 + 3 * Math.abs(u));
        return Math.min((int) ((u >= 0 ? half : 1 - half) * S2CellId.MAX_SIZE), S2CellId.MAX_SIZE - 1);
    }

    /**
     * The place on a face's Hilbert curve. Each level's bits of i and j change the curve's orientation, two bits, by an
     * affine map. The maps of all levels are composed at once, a level a bit, in five rounds of doubling. The
     * library looks them up in a table, which has left the cache by each request.
     */
    private static long alongCurve(int firstSwap, int i, int j) {
        int differ = i ^ j;
        // swap' = a swap + b invert + e, and invert' = c swap + d invert + f
        int a = ~differ;
        int b = -1;
        int c = differ;
        int d = ~differ;
        int e = (~j & (S2CellId.MAX_SIZE - 1)) | firstSwap << S2CellId.MAX_LEVEL;
        int f = i & differ;
        for (int span = 1; span < Integer.SIZE; span *= 2) {
            int nextE = e ^ (a & (e >>> span)) ^ (b & (f >>> span));
            f ^= (c & (e >>> span)) ^ (d & (f >>> span));
            e = nextE;
            int nextA = (a & (a >>> span)) ^ (b & (c >>> span));
            int nextB = (a & (b >>> span)) ^ (b & (d >>> span));
            int nextC = (c & (a >>> span)) ^ (d & (c >>> span));
            d = (c & (b >>> span)) ^ (d & (d >>> span));
            a = nextA;
            b = nextB;
            c = nextC;
        }
        return spread(i ^ ((e >>> 1) & differ) ^ (f >>> 1)) << 1 | spread(differ);
    }

    /** Puts a zero before each bit. */
    private static long spread(long bits) {
        bits = (bits | bits << 16) & 0x0000ffff0000ffffL;
        bits = (bits | bits << 8) & 0x00ff00ff00ff00ffL;
        bits = (bits | bits << 4) & 0x0f0f0f0f0f0f0f0fL;
        bits = (bits | bits << 2) & 0x3333333333333333L;
        return (bits | bits << 1) & 0x5555555555555555L;
    }
}
