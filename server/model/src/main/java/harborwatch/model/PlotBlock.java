package harborwatch.model;

import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * Up to 64 observations of one sensor that name no object, with their tracks, as a {@link BitColumn} for each field and
 * without loss. It takes a third of the time of writing them one by one, and a reader passes over it by a column or two.
 *
 * <pre>
 * count, u16 length of the rest
 * time, track (its high and low bits), latitude, longitude, seq, scan plus one, kind
 * for each float: its scale, and unless that says that all are absent, its codes
 * </pre>
 */
public final class PlotBlock {
    public static final int ROWS = BitColumn.ROWS;

    private static final int LOW_ID_BITS = 12;
    private static final int FLOATS = 7;

    // A float's scale. Its code is a count of tenths or hundredths, or else its bits; plus one unless that is negative.
    private static final int ALL_ABSENT = 0;
    private static final int BITS = 1;
    private static final int TENTHS = 10;
    private static final int HUNDREDTHS = 100;

    private final long[] scratch = new long[ROWS];
    private final BitColumn time = new BitColumn(BitColumn.Type.REQUIRED, scratch);
    private final BitColumn highId = new BitColumn(BitColumn.Type.OPTIONAL, scratch);
    private final BitColumn lowId = new BitColumn(BitColumn.Type.REQUIRED, scratch);
    private final BitColumn lat = new BitColumn(BitColumn.Type.REQUIRED, scratch);
    private final BitColumn lon = new BitColumn(BitColumn.Type.REQUIRED, scratch);
    private final BitColumn whole = new BitColumn(BitColumn.Type.REQUIRED, scratch);
    private final BitColumn codes = new BitColumn(BitColumn.Type.OPTIONAL, scratch);

    // Of the run that is being written: a bit for each float that some row has.
    private int floatsPresent;

    // Of the block that is being read.
    private ByteReader in = new ByteReader(new byte[0]);
    private int size;

    /** True if the rows {@code [from, to)} can go into blocks, which {@link #write} then may. */
    public boolean prepare(Observations rows, int from, int to) {
        long named = 0;
        for (int row = from; row < to; row++) {
            named |= rows.identity[row];
        }
        int described = 0;
        for (int row = from; row < to; row++) {
            described |= rows.condition[row] | rows.outline[row] | (rows.signalAgeMs[row] + 1);
        }
        floatsPresent = 0;
        for (int field = 0; field < FLOATS; field++) {
            float[] column = floats(rows, field);
            int unlikeNan = 0;
            for (int row = from; row < to; row++) {
                unlikeNan |= Float.floatToRawIntBits(column[row]) ^ Float.floatToRawIntBits(Float.NaN);
            }
            floatsPresent |= unlikeNan == 0 ? 0 : 1 << field;
        }
        return named == Identity.NONE && described == 0;
    }

    /** Writes the rows whose numbers are in {@code order}, from {@code from} on. */
    public void write(ByteWriter out, TrackedObservations batch, int[] order, int from, int count) {
        Observations rows = batch.rows();
        long[] tracks = batch.tracks().elements();
        int start = out.putByte(count).putByte(0).putByte(0).size();
        for (int i = 0; i < count; i++) {
            int row = order[from + i];
            time.values[i] = rows.time[row];
            highId.values[i] = tracks[row] >>> LOW_ID_BITS;
            lowId.values[i] = tracks[row] & ((1 << LOW_ID_BITS) - 1);
            lat.values[i] = rows.latE7[row];
            lon.values[i] = rows.lonE7[row];
            whole.values[i] = rows.seq[row];
        }
        time.write(out, count, false);
        highId.write(out, count, false);
        lowId.write(out, count, false);
        lat.write(out, count, false);
        lon.write(out, count, false);
        whole.write(out, count, false);
        for (int i = 0; i < count; i++) {
            whole.values[i] = rows.scan[order[from + i]] + 1;
        }
        whole.write(out, count, false);
        for (int i = 0; i < count; i++) {
            whole.values[i] = rows.kind[order[from + i]];
        }
        whole.write(out, count, false);
        for (int field = 0; field < FLOATS; field++) {
            if ((floatsPresent >> field & 1) == 0) {
                out.putByte(ALL_ABSENT);
            } else {
                codes.write(out.putByte(encode(floats(rows, field), order, from, count)), count, false);
            }
        }
        byte[] bytes = out.room(0);
        bytes[start - 2] = (byte) (out.size() - start);
        bytes[start - 1] = (byte) ((out.size() - start) >> 8);
    }

    /** Passes over the next block, which the calls below then read. */
    public void open(ByteReader lane) {
        size = lane.getByte();
        if (size < 1 || size > ROWS) {
            throw new FormatException("a block of observations claims to have " + size);
        }
        in = new ByteReader(lane.take(lane.getByte() | lane.getByte() << 8));
        time.open(in, size, false);
        highId.open(in, size, false);
        lowId.open(in, size, false);
    }

    /** False only if no row has a time in the span. */
    public boolean mayTouch(long from, long to) {
        return time.mayHold(from, to);
    }

    /** A bit for each row whose time lies in a span, ends included. */
    public long rowsDuring(long from, long to) {
        long[] times = time.unpack();
        long found = 0;
        for (int i = 0; i < size; i++) {
            found |= (times[i] >= from && times[i] <= to ? 1L : 0) << i;
        }
        return found;
    }

    /** A bit for each row that has one of some tracks. */
    public long rowsOf(LongSet tracks) {
        long[] high = highId.unpack();
        long[] low = lowId.unpack();
        long found = 0;
        for (int i = 0; i < size; i++) {
            found |= (tracks.contains(high[i] << LOW_ID_BITS | low[i]) ? 1L : 0) << i;
        }
        return found;
    }

    /** Adds those of some rows, given as bits, that are in a box. Only once for a block. */
    public void addTo(TrackedObservations batch, String sensor, long wanted, Bbox box) {
        lat.open(in, size, false);
        lon.open(in, size, false);
        for (long left = wanted & BitColumn.all(size); left != 0; left &= left - 1) {
            int i = Long.numberOfTrailingZeros(left);
            wanted &= box.contains((int) lat.get(i), (int) lon.get(i)) ? -1 : ~(1L << i);
        }
        wanted &= BitColumn.all(size);
        if (wanted == 0) {
            return;
        }
        int[] picked = new int[Long.bitCount(wanted)];
        for (int at = 0; wanted != 0; wanted &= wanted - 1) {
            picked[at++] = Long.numberOfTrailingZeros(wanted);
        }
        Observations rows = batch.rows();
        int first = rows.size();
        whole.open(in, size, false);
        for (int i : picked) {
            rows.add(sensor, whole.get(i), time.get(i), (int) lat.get(i), (int) lon.get(i));
            batch.tracks().add(highId.get(i) << LOW_ID_BITS | lowId.get(i));
        }
        whole.open(in, size, false);
        for (int at = 0; at < picked.length; at++) {
            rows.scan[first + at] = whole.get(picked[at]) - 1;
        }
        whole.open(in, size, false);
        for (int at = 0; at < picked.length; at++) {
            rows.kind[first + at] = (byte) whole.get(picked[at]);
        }
        for (int field = 0; field < FLOATS; field++) {
            int scale = in.getByte();
            if (scale != ALL_ABSENT) {
                codes.open(in, size, false);
                for (int at = 0; at < picked.length; at++) {
                    floats(rows, field)[first + at] = decode(codes.get(picked[at]), scale);
                }
            }
        }
    }

    /** Fills {@link #codes} in the coarsest scale that loses nothing, and returns that. */
    private int encode(float[] column, int[] order, int from, int count) {
        for (int scale = TENTHS; scale <= HUNDREDTHS; scale *= 10) {
            int lost = 0;
            for (int i = 0; i < count; i++) {
                float value = column[order[from + i]];
                int units = (int) Math.rint(value * scale);
                boolean isAbsent = Float.isNaN(value);
                codes.values[i] = isAbsent ? 0 : code(units);
                lost |= isAbsent ? 0 : Float.floatToRawIntBits(units / (float) scale) ^ Float.floatToRawIntBits(value);
            }
            if (lost == 0) {
                return scale;
            }
        }
        for (int i = 0; i < count; i++) {
            float value = column[order[from + i]];
            codes.values[i] = Float.isNaN(value) ? 0 : code(Float.floatToRawIntBits(value));
        }
        return BITS;
    }

    private static long code(int units) {
        return units + 1L + (units >> 31);
    }

    private static float decode(long code, int scale) {
        int units = (int) (code > 0 ? code - 1 : code);
        return code == 0 ? Float.NaN : scale == BITS ? Float.intBitsToFloat(units) : units / (float) scale;
    }

    private static float[] floats(Observations rows, int field) {
        return switch (field) {
            case 0 -> rows.errM;
            case 1 -> rows.errMinorM;
            case 2 -> rows.errAxisDeg;
            case 3 -> rows.altM;
            case 4 -> rows.errAltM;
            case 5 -> rows.speedMps;
            default -> rows.courseDeg;
        };
    }
}
