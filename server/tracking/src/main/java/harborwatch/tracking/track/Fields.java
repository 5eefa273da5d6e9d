package harborwatch.tracking.track;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.tracking.geometry.Numbers;

/**
 * Writes or reads up to 64 fields by one list of them, as in {@code x = fields.whole(x)}. Each call returns what it was
 * given while writing, and what was kept while reading. A field at its usual value costs one bit.
 *
 * <p>The order is stored, so a new field goes last. A release that lacks it then does not read so far.
 */
public final class Fields {
    private static final int TICK_MS = 16;
    private static final double LARGEST_HALF_FLOAT = 65_000;

    private final ByteWriter out = new ByteWriter();
    private ByteReader in = new ByteReader(new byte[0]);
    private boolean isReading;
    private long present;
    private long next;
    /** When the list was written, by this tracker's {@code AwakeClock}. */
    private long awakeMs;

    public void beginWriting(long nowAwakeMs) {
        out.clear();
        isReading = false;
        present = 0;
        next = 1;
        awakeMs = nowAwakeMs;
    }

    public void endWriting(ByteWriter into) {
        into.putVarint(present).putBytes(out.room(0), out.size());
    }

    /** With nothing to read, each field has its usual value. */
    public void beginReading(ByteReader from, long thenAwakeMs) {
        in = from;
        isReading = true;
        present = from.remaining() > 0 ? from.getVarint() : 0;
        next = 1;
        awakeMs = thenAwakeMs;
    }

    public boolean isReading() {
        return isReading;
    }

    public boolean flag(boolean value) {
        present |= value && !isReading ? next : 0;
        boolean isSet = (present & next) != 0;
        next <<= 1;
        return isSet;
    }

    public int whole(int value) {
        return (int) whole(value, 0);
    }

    public long whole(long value, long usual) {
        if (!flag(value != usual)) {
            return usual;
        }
        if (isReading) {
            return usual + in.getSignedVarint();
        }
        out.putSignedVarint(value - usual);
        return value;
    }

    /** Kept to three digits. */
    public float real(float value, float usual) {
        short half = Float.floatToFloat16((float) Numbers.clamp(value, -LARGEST_HALF_FLOAT, LARGEST_HALF_FLOAT));
        if (!flag(half != Float.floatToFloat16(usual))) {
            return isReading ? usual : value;
        }
        if (isReading) {
            return Float.float16ToFloat((short) (in.getByte() << Byte.SIZE | (in.getByte() & 0xff)));
        }
        out.putByte(half >> Byte.SIZE).putByte(half);
        return value;
    }

    /** An awake time that matters until {@code keptMs} after it. One that no longer does is read as {@code lapsed}. */
    public long awake(long valueMs, long keptMs, long lapsed) {
        if (!flag(valueMs > awakeMs - keptMs)) {
            return isReading ? lapsed : valueMs;
        }
        if (isReading) {
            return awakeMs + TICK_MS * in.getSignedVarint();
        }
        out.putSignedVarint((valueMs - awakeMs) / TICK_MS);
        return valueMs;
    }
}
