package harborwatch.model;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * A small encoding of {@link TrackRows}, about 20 bytes a row and 32 for a memo. It needs nothing from earlier batches, so
 * a reader can start at any. Velocity, error and altitude are rounded to 1/128; packing again changes nothing more.
 *
 * <pre>
 * shape                       its number in the batch; the next free number is followed by the shape itself
 * id, version, time, lat, lon each against the row before
 * the fields that the shape names: east, north, error, altitude, condition, identity (against the last), its text, memo
 * </pre>
 */
public final class PackedRows {
    private static final float UNITS = 128;
    /** These bits of an id name the shard of the track's birth, so they are part of the shape. */
    private static final int LOW_ID_BITS = 12;

    // A shape is those bits, the status, kind and flags, and one of these for each field that is present.
    private static final int EAST = 1;
    private static final int NORTH = 1 << 1;
    private static final int ERROR = 1 << 2;
    private static final int ALTITUDE = 1 << 3;
    private static final int CONDITION = 1 << 4;
    private static final int IDENTITY = 1 << 5;
    private static final int TEXT = 1 << 6;
    private static final int MEMO = 1 << 7;

    private long id;
    private long version;
    private long time;
    private long latE7;
    private long lonE7;
    private long identity;

    private PackedRows() {}

    public static void write(ByteWriter out, TrackRows rows) {
        var last = new PackedRows();
        var numbers = new Long2IntOpenHashMap(64);
        out.putVarint(rows.size());
        for (int row = 0; row < rows.size(); row++) {
            long shape = shapeOf(rows, row);
            int number = numbers.getOrDefault(shape, numbers.size());
            out.putVarint(number);
            if (number == numbers.size()) {
                numbers.put(shape, number);
                out.putVarint(shape);
            }
            last.write(out, rows, row, (int) shape);
        }
    }

    public static TrackRows read(ByteReader in) {
        int size = in.getCount();
        var rows = new TrackRows(size);
        var last = new PackedRows();
        var shapes = new LongArrayList();
        while (rows.size() < size) {
            int number = in.getVarintAsInt();
            if (number == shapes.size()) {
                shapes.add(in.getVarint());
            }
            last.read(in, rows, shapes.getLong(number));
        }
        return rows;
    }

    private static long shapeOf(TrackRows rows, int row) {
        int present = (Float.isNaN(rows.eastMps(row)) ? 0 : EAST)
                | (Float.isNaN(rows.northMps(row)) ? 0 : NORTH)
                | (Float.isNaN(rows.errM(row)) ? 0 : ERROR)
                | (Float.isNaN(rows.altM(row)) ? 0 : ALTITUDE)
                | (rows.condition(row) == Condition.NONE ? 0 : CONDITION)
                | (rows.identity(row) == Identity.NONE ? 0 : IDENTITY)
                | (rows.identityText(row) == null ? 0 : TEXT)
                | (rows.hasMemo(row) ? MEMO : 0);
        return (rows.id(row) & ((1 << LOW_ID_BITS) - 1)) << 32 | (long) rows.labels(row) << 8 | present;
    }

    private void write(ByteWriter out, TrackRows rows, int row, int present) {
        id = writeAgainst(out, id, rows.id(row) >>> LOW_ID_BITS);
        version = writeAgainst(out, version, rows.version(row));
        time = writeAgainst(out, time, rows.time(row));
        latE7 = writeAgainst(out, latE7, rows.latE7(row));
        lonE7 = writeAgainst(out, lonE7, rows.lonE7(row));
        writeRounded(out, rows.eastMps(row));
        writeRounded(out, rows.northMps(row));
        writeRounded(out, rows.errM(row));
        writeRounded(out, rows.altM(row));
        if ((present & CONDITION) != 0) {
            out.putVarint(rows.condition(row));
        }
        if ((present & IDENTITY) != 0) {
            identity = writeAgainst(out, identity, rows.identity(row));
        }
        String text = rows.identityText(row);
        if (text != null) {
            out.putString(text);
        }
        for (int word = 0; (present & MEMO) != 0 && word < TrackRows.MEMO_WORDS; word++) {
            out.putLong(rows.memo(row, word));
        }
    }

    private void read(ByteReader in, TrackRows rows, long shape) {
        id += in.getSignedVarint();
        version += in.getSignedVarint();
        time += in.getSignedVarint();
        latE7 += in.getSignedVarint();
        lonE7 += in.getSignedVarint();
        int row = rows.add(id << LOW_ID_BITS | shape >>> 32);
        rows.setHead(row, version, (int) shape >>> 8);
        rows.setVelocity(row, readRounded(in, shape & EAST), readRounded(in, shape & NORTH));
        rows.setPosition(
                row, time, (int) latE7, (int) lonE7, readRounded(in, shape & ERROR), readRounded(in, shape & ALTITUDE));
        if ((shape & CONDITION) != 0) {
            rows.setCondition(row, (char) in.getVarint());
        }
        if ((shape & (IDENTITY | TEXT)) != 0) {
            identity += (shape & IDENTITY) == 0 ? 0 : in.getSignedVarint();
            rows.setIdentity(
                    row,
                    (shape & IDENTITY) == 0 ? Identity.NONE : identity,
                    (shape & TEXT) == 0 ? null : in.getString());
        }
        for (int word = 0; (shape & MEMO) != 0 && word < TrackRows.MEMO_WORDS; word++) {
            rows.setMemo(row, word, in.getLong());
        }
    }

    private static long writeAgainst(ByteWriter out, long last, long value) {
        out.putSignedVarint(value - last);
        return value;
    }

    private static void writeRounded(ByteWriter out, float value) {
        if (!Float.isNaN(value)) {
            out.putSignedVarint((long) Math.rint(value * UNITS));
        }
    }

    private static float readRounded(ByteReader in, long present) {
        return present == 0 ? Float.NaN : in.getSignedVarint() / UNITS;
    }
}
