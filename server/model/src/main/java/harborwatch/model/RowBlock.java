package harborwatch.model;

/** Turns up to 64 {@link TrackRows} into a {@link BitColumn} for each published field, and back. */
final class RowBlock {
    /** These bits of an id name the shard of the track's birth, and the rest count births there. */
    private static final int LOW_ID_BITS = 12;

    /** Stands for any key that is the hash of a text, which would make the whole column 64 bits wide. */
    private static final long HASHED = -1;

    private final BitColumn[] columns = new BitColumn[14];
    private int added;

    private final long[] highId = add(BitColumn.Type.REQUIRED);
    private final long[] lowId = add(BitColumn.Type.REQUIRED);
    private final long[] version = add(BitColumn.Type.REQUIRED);
    private final long[] labels = add(BitColumn.Type.REQUIRED);
    private final long[] time = add(BitColumn.Type.REQUIRED);
    private final long[] lat = add(BitColumn.Type.REQUIRED);
    private final long[] lon = add(BitColumn.Type.REQUIRED);
    private final long[] east = add(BitColumn.Type.FLOAT);
    private final long[] north = add(BitColumn.Type.FLOAT);
    private final long[] error = add(BitColumn.Type.FLOAT);
    private final long[] altitude = add(BitColumn.Type.FLOAT);
    private final long[] condition = add(BitColumn.Type.OPTIONAL);
    private final long[] identity = add(BitColumn.Type.OPTIONAL);
    private final long[] survivor = add(BitColumn.Type.OPTIONAL);

    void write(ByteWriter out, TrackRows rows, int from, int count) {
        for (int i = 0; i < count; i++) {
            int row = from + i;
            int head = rows.labels(row);
            highId[i] = rows.id(row) >>> LOW_ID_BITS;
            lowId[i] = rows.id(row) & ((1 << LOW_ID_BITS) - 1);
            version[i] = rows.version(row);
            labels[i] = (head >>> 16) | ((head >>> 8) & 3L) << 2 | (head & 0xffL) << 4;
            time[i] = rows.time(row);
            lat[i] = rows.latE7(row);
            lon[i] = rows.lonE7(row);
            east[i] = Float.floatToIntBits(rows.eastMps(row));
            north[i] = Float.floatToIntBits(rows.northMps(row));
            error[i] = Float.floatToIntBits(rows.errM(row));
            altitude[i] = Float.floatToIntBits(rows.altM(row));
            condition[i] = rows.condition(row);
            identity[i] = Math.max(rows.identity(row), HASHED);
            survivor[i] = head >>> 16 == Status.MERGED.ordinal() ? rows.mergedInto(row) : 0;
        }
        for (BitColumn column : columns) {
            column.write(out, count);
        }
    }

    void read(ByteReader in, long[] words, int from, int count) {
        for (BitColumn column : columns) {
            column.read(in, count);
        }
        for (int i = 0; i < count; i++) {
            int at = (from + i) * TrackRows.WORDS;
            int packed = (int) labels[i];
            words[at + TrackRows.ID] = highId[i] << LOW_ID_BITS | lowId[i];
            words[at + TrackRows.HEAD] =
                    TrackRows.head(version[i], packed & 3, (packed >>> 2) & 3, (packed >>> 4) & 0xff);
            words[at + TrackRows.TIME] = condition[i] << TrackRows.TIME_BITS | time[i];
            words[at + TrackRows.POSITION] = TrackRows.pair((int) lat[i], (int) lon[i]);
            words[at + TrackRows.VELOCITY] = TrackRows.pair((int) east[i], (int) north[i]);
            words[at + TrackRows.ERROR_AND_ALTITUDE] = TrackRows.pair((int) error[i], (int) altitude[i]);
            words[at + TrackRows.IDENTITY] = identity[i];
            words[at + TrackRows.MEMO] = survivor[i];
            words[at + TrackRows.MEMO + 1] = 0;
            words[at + TrackRows.MEMO + 2] = 0;
            words[at + TrackRows.MEMO + 3] = 0;
        }
    }

    private long[] add(BitColumn.Type type) {
        columns[added] = new BitColumn(type);
        return columns[added++].values;
    }
}
