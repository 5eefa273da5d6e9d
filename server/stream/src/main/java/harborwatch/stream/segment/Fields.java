package harborwatch.stream.segment;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.model.Outline;

/**
 * How a data lane holds an observation, without loss. A value is written as its difference from the last one in the
 * lane that had the same sensor, or the same track, and an optional one only if it differs.
 *
 * <pre>
 * sensor     its number in the lane; the next free number is followed by the name
 * track      likewise, by the difference from the lane's last new id
 * changed    a bit for each optional field that follows, and one for the shape
 * seq, time  against the sensor's last
 * lat, lon   against the track's last, or the lane's for a new track
 * fields     the sensor's and then the track's, in the order of their bits. The shape has a bit for each optional field
 *            that is present, and the kind above those.
 * text       of an identity that has changed, if its key needs one
 * age        of its signal, if its condition says that it has one
 * </pre>
 *
 * <p>Since 0.6.0, the number after the next free one may stand in the sensor's place. A sensor and a {@link
 * harborwatch.model.PlotBlock} follow it, which neither use nor change any last values.
 */
final class Fields {
    /** Added to the next free number of a sensor. */
    static final int BLOCK_MARK = 1;

    // The bits. Those that change most come first, so that the mask mostly takes one byte.
    static final int ERR = 0;
    static final int ERR_AXIS = 1;
    static final int ERR_MINOR = 2;
    static final int SCAN = 3;
    static final int SPEED = 4;
    static final int COURSE = 5;
    static final int SHAPE = 6;
    static final int ALT = 7;
    static final int ERR_ALT = 8;
    /** With the outline above it, and above that {@link #HAS_SIGNAL_AGE}. */
    static final int CONDITION = 9;

    static final long HAS_SIGNAL_AGE = 1L << (Character.SIZE + Outline.BITS);

    static final int IDENTITY = 10;
    static final int KIND_SHIFT = 11;
    static final int ALL = (1 << KIND_SHIFT) - 1;

    static final int OF_SENSOR = 1 << ERR | 1 << ERR_AXIS | 1 << ERR_MINOR | 1 << SCAN | 1 << SHAPE | 1 << ERR_ALT;
    static final int OF_TRACK = ALL & ~OF_SENSOR;

    // The last values of a sensor in a lane, or of a track, take a cache line. A track's first two words are free.
    static final int SENSOR_WORDS = 8;
    static final int SENSOR_SEQ = 0;
    static final int SENSOR_TIME = 1;
    static final int TRACK_WORDS = 8;
    static final int TRACK_POSITION = 2;

    /** Four bits for each field, from the lowest: which of those words holds it. */
    private static final long WORD_BY_FIELD = 0x76756435432L;

    private static final int FLOATS =
            1 << ERR | 1 << ERR_AXIS | 1 << ERR_MINOR | 1 << SPEED | 1 << COURSE | 1 << ALT | 1 << ERR_ALT;

    // A float's code ends in 0 if it counts tenths, and in 01 if hundredths. Any other float follows this one whole.
    private static final int WHOLE_FLOAT = 3;

    private static final int LEAST_NAN = 0x7f800001;

    private Fields() {}

    static int word(int field) {
        return (int) (WORD_BY_FIELD >>> (4 * field)) & 7;
    }

    static long position(int latE7, int lonE7) {
        return (long) latE7 << 32 | Integer.toUnsignedLong(lonE7);
    }

    static int latE7(long position) {
        return (int) (position >> 32);
    }

    static int lonE7(long position) {
        return (int) position;
    }

    static long condition(Observations batch, int row) {
        return (batch.hasSignalAge(row) ? HAS_SIGNAL_AGE : 0)
                | (long) batch.outline[row] << Character.SIZE
                | batch.condition[row];
    }

    /** Gives each row a bit for each optional field that it has, and its kind. By columns, which compile to vectors. */
    static void findShapes(Observations batch, int from, int to, int[] shapes) {
        for (int row = from; row < to; row++) {
            shapes[row] = (batch.kind[row] & 0xff) << KIND_SHIFT
                    | (-(batch.condition[row] | batch.outline[row] | (batch.signalAgeMs[row] + 1)) >>> 31) << CONDITION;
        }
        markPresent(ERR, batch.errM, from, to, shapes);
        markPresent(ERR_AXIS, batch.errAxisDeg, from, to, shapes);
        markPresent(ERR_MINOR, batch.errMinorM, from, to, shapes);
        markPresent(SPEED, batch.speedMps, from, to, shapes);
        markPresent(COURSE, batch.courseDeg, from, to, shapes);
        markPresent(ALT, batch.altM, from, to, shapes);
        markPresent(ERR_ALT, batch.errAltM, from, to, shapes);
        for (int row = from; row < to; row++) {
            shapes[row] |= (batch.scan[row] == Observations.NO_SCAN ? 0 : 1 << SCAN)
                    | (batch.identity[row] == Identity.NONE ? 0 : 1 << IDENTITY);
        }
    }

    private static void markPresent(int field, float[] column, int from, int to, int[] shapes) {
        for (int row = from; row < to; row++) {
            int magnitude = Float.floatToRawIntBits(column[row]) & Integer.MAX_VALUE;
            shapes[row] |= (magnitude - LEAST_NAN) >>> 31 << field;
        }
    }

    static void set(Observations batch, int row, int field, long value) {
        float real = Float.intBitsToFloat((int) value);
        switch (field) {
            case ERR -> batch.errM[row] = real;
            case ERR_AXIS -> batch.errAxisDeg[row] = real;
            case ERR_MINOR -> batch.errMinorM[row] = real;
            case SPEED -> batch.speedMps[row] = real;
            case COURSE -> batch.courseDeg[row] = real;
            case ALT -> batch.altM[row] = real;
            case ERR_ALT -> batch.errAltM[row] = real;
            case SCAN -> batch.scan[row] = value;
            case CONDITION -> {
                batch.condition[row] = (char) value;
                batch.outline[row] = (int) ((value & ~HAS_SIGNAL_AGE) >>> Character.SIZE);
            }
            case IDENTITY -> batch.identity[row] = value;
            default -> throw new IllegalStateException("an observation has no field " + field);
        }
    }

    /** Takes floats as their bits, and returns where the next value goes. */
    static int write(byte[] out, int at, int field, long last, long value) {
        if (((FLOATS >> field) & 1) == 0) {
            return ByteWriter.putVarint(out, at, ByteWriter.zigzag(value - last));
        }
        long tenths = scale(value, 10);
        return unscale(tenths, 10) == value
                ? ByteWriter.putVarint(out, at, ByteWriter.zigzag(tenths - scale(last, 10)) << 1)
                : writeFinerFloat(out, at, last, value);
    }

    private static int writeFinerFloat(byte[] out, int at, long last, long value) {
        long hundredths = scale(value, 100);
        if (unscale(hundredths, 100) == value) {
            return ByteWriter.putVarint(out, at, ByteWriter.zigzag(hundredths - scale(last, 100)) << 2 | 1);
        }
        out[at] = WHOLE_FLOAT;
        return ByteWriter.putInt(out, at + 1, (int) value);
    }

    static long read(ByteReader in, int field, long last) {
        if (((FLOATS >> field) & 1) == 0) {
            return last + in.getSignedVarint();
        }
        long code = in.getVarint();
        if ((code & 1) == 0) {
            return unscale(scale(last, 10) + ByteReader.unzigzag(code >>> 1), 10);
        }
        return code == WHOLE_FLOAT ? in.getInt() : unscale(scale(last, 100) + ByteReader.unzigzag(code >>> 2), 100);
    }

    private static long scale(long floatBits, float unit) {
        return (int) Math.rint(Float.intBitsToFloat((int) floatBits) * unit);
    }

    private static long unscale(long units, float unit) {
        return Float.floatToRawIntBits((int) units / unit);
    }
}
