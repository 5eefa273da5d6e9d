package harborwatch.stream.segment;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Observations;
import java.util.Arrays;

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
 * fields     in the order of their bits; the shape has a bit for each optional field that is present
 * text       of an identity that has changed, if its key needs one
 * </pre>
 */
final class Fields {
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
    static final int CONDITION = 9;
    static final int IDENTITY = 10;
    static final int KIND = 11;
    static final int COUNT = 12;

    /** The last values of a sensor in a lane, or of a track, take this many longs: one cache line. */
    private static final int WORDS = 8;

    static final int SENSOR_SEQ = 0;
    static final int SENSOR_TIME = 1;
    static final int TRACK_LAT = 0;
    static final int TRACK_LON = 1;

    private static final int OF_SENSOR =
            1 << ERR | 1 << ERR_AXIS | 1 << ERR_MINOR | 1 << SCAN | 1 << SHAPE | 1 << ERR_ALT;
    private static final int FLOATS =
            1 << ERR | 1 << ERR_AXIS | 1 << ERR_MINOR | 1 << SPEED | 1 << COURSE | 1 << ALT | 1 << ERR_ALT;
    private static final int[] WORD = {2, 3, 4, 5, 2, 3, 6, 4, 7, 5, 6, 7};

    // A float's code ends in 0 if it counts tenths, and in 01 if hundredths. Any other float follows this one whole.
    private static final int WHOLE_FLOAT = 3;

    private Fields() {}

    /** Where the values of a lane's sensor start, among the lane's last values. */
    static int ofSensor(int number) {
        return 2 * number * WORDS;
    }

    static int ofTrack(int number) {
        return ofSensor(number) + WORDS;
    }

    /** The lane's last values, with room for a sensor or track of that number. */
    static long[] withRoom(long[] last, int number) {
        return ofSensor(number + 1) <= last.length ? last : Arrays.copyOf(last, ofSensor(2 * number + 2));
    }

    /** Where a field's last value is, given where the sensor's and the track's values start. */
    static int place(int field, int sensor, int track) {
        return (((OF_SENSOR >> field) & 1) != 0 ? sensor : track) + WORD[field];
    }

    /** Copies a row's optional fields into {@code values}, floats as their bits, and returns the shape. */
    static int get(Observations batch, int row, long[] values) {
        return get(ERR, batch.errM[row], values)
                | get(ERR_AXIS, batch.errAxisDeg[row], values)
                | get(ERR_MINOR, batch.errMinorM[row], values)
                | get(SPEED, batch.speedMps[row], values)
                | get(COURSE, batch.courseDeg[row], values)
                | get(ALT, batch.altM[row], values)
                | get(ERR_ALT, batch.errAltM[row], values)
                | get(SCAN, batch.scan[row], Observations.NO_SCAN, values)
                | get(CONDITION, batch.condition[row], 0, values)
                | get(IDENTITY, batch.identity[row], 0, values)
                | get(KIND, batch.kind[row], 0, values);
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
            case CONDITION -> batch.condition[row] = (char) value;
            case IDENTITY -> batch.identity[row] = value;
            case KIND -> batch.kind[row] = (byte) value;
            default -> throw new IllegalStateException("an observation has no field " + field);
        }
    }

    static void write(ByteWriter out, int field, long last, long value) {
        if (((FLOATS >> field) & 1) == 0) {
            out.putSignedVarint(value - last);
        } else if (unscale(scale(value, 10), 10) == value) {
            out.putVarint(ByteWriter.zigzag(scale(value, 10) - scale(last, 10)) << 1);
        } else if (unscale(scale(value, 100), 100) == value) {
            out.putVarint(ByteWriter.zigzag(scale(value, 100) - scale(last, 100)) << 2 | 1);
        } else {
            out.putByte(WHOLE_FLOAT).putInt((int) value);
        }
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
        return Float.floatToRawIntBits(units / unit);
    }

    private static int get(int field, float value, long[] values) {
        values[field] = Float.floatToRawIntBits(value);
        return Float.isNaN(value) ? 0 : 1 << field;
    }

    private static int get(int field, long value, long absent, long[] values) {
        values[field] = value;
        return value == absent ? 0 : 1 << field;
    }
}
