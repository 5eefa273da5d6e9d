package harborwatch.model;

/**
 * Up to 64 {@link TrackRows}, as a {@link BitColumn} for each published field. {@link RowPicker#skim} gives one after
 * another. Each call for a field unpacks that column alone, into an array that the next block reuses.
 */
public final class RowBlock {
    public static final int ROWS = BitColumn.ROWS;

    /** Stands for any identity's key that is the hash of a text, which would make the whole column 64 bits wide. */
    public static final long HASHED = -1;

    /** These bits of an id name the shard of the track's birth, and the rest count births there. */
    private static final int LOW_ID_BITS = 12;

    /** From this many on, it is quicker to unpack all rows than to pick some out. */
    private static final int MANY_ROWS = 40;

    private static final int CACHE_LINE_BYTES = 64;

    private final BitColumn[] columns = new BitColumn[14];
    private final long[] scratch;
    private int added;

    private final BitColumn highId;
    private final BitColumn lowId;
    private final BitColumn version;
    private final BitColumn labels;
    private final BitColumn time;
    private final BitColumn lat;
    private final BitColumn lon;
    private final BitColumn east;
    private final BitColumn north;
    private final BitColumn error;
    private final BitColumn altitude;
    private final BitColumn condition;
    private final BitColumn identity;
    private final BitColumn survivor;

    private int first;
    private int size;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the early reads.
    private int prefetched;

    /** For a batch of so many rows. Many are of one or two. */
    RowBlock(int rows) {
        scratch = new long[Math.min(rows, ROWS)];
        highId = add(BitColumn.Type.REQUIRED);
        lowId = add(BitColumn.Type.REQUIRED);
        version = add(BitColumn.Type.REQUIRED);
        labels = add(BitColumn.Type.REQUIRED);
        time = add(BitColumn.Type.REQUIRED);
        lat = add(BitColumn.Type.REQUIRED);
        lon = add(BitColumn.Type.REQUIRED);
        east = add(BitColumn.Type.FLOAT);
        north = add(BitColumn.Type.FLOAT);
        error = add(BitColumn.Type.FLOAT);
        altitude = add(BitColumn.Type.FLOAT);
        condition = add(BitColumn.Type.OPTIONAL);
        identity = add(BitColumn.Type.OPTIONAL);
        survivor = add(BitColumn.Type.OPTIONAL);
    }

    /** The number of the block's first row among all. */
    public int first() {
        return first;
    }

    public int size() {
        return size;
    }

    public long[] ids() {
        long[] ids = highId.unpack();
        long[] low = lowId.unpack();
        for (int i = 0; i < size; i++) {
            ids[i] = ids[i] << LOW_ID_BITS | low[i];
        }
        return ids;
    }

    public long[] versions() {
        return version.unpack();
    }

    /** For {@link #status} and {@link #flags}. */
    public long[] labels() {
        return labels.unpack();
    }

    public long[] times() {
        return time.unpack();
    }

    public long[] conditions() {
        return condition.unpack();
    }

    public long[] latsE7() {
        return lat.unpack();
    }

    public long[] lonsE7() {
        return lon.unpack();
    }

    /** Keys, or {@link #HASHED}. */
    public long[] identities() {
        return identity.unpack();
    }

    public float eastMps(int row) {
        return Float.intBitsToFloat((int) east.get(row));
    }

    public float northMps(int row) {
        return Float.intBitsToFloat((int) north.get(row));
    }

    public float altM(int row) {
        return Float.intBitsToFloat((int) altitude.get(row));
    }

    public static Status status(long labels) {
        return Status.of((int) labels & 3);
    }

    public static int flags(long labels) {
        return (int) (labels >>> 4) & 0xff;
    }

    /**
     * Overwrites some of the block's rows, given as bits, in a table of all rows. They get only what is published, and no texts.
     */
    void unpackInto(TrackRows rows, long wanted) {
        long[] words = rows.words();
        wanted &= BitColumn.all(size);
        for (BitColumn column : columns) {
            if (Long.bitCount(wanted) >= MANY_ROWS) {
                column.unpack();
            } else {
                column.unpack(wanted);
            }
        }
        for (long left = wanted; left != 0; left &= left - 1) {
            int i = Long.numberOfTrailingZeros(left);
            int at = (first + i) * TrackRows.WORDS;
            int packed = (int) labels.values[i];
            words[at + TrackRows.ID] = highId.values[i] << LOW_ID_BITS | lowId.values[i];
            words[at + TrackRows.HEAD] =
                    TrackRows.head(version.values[i], packed & 3, (packed >>> 2) & 3, flags(packed));
            words[at + TrackRows.TIME] = condition.values[i] << TrackRows.TIME_BITS | time.values[i];
            words[at + TrackRows.POSITION] = pair(lat, lon, i);
            words[at + TrackRows.VELOCITY] = pair(east, north, i);
            words[at + TrackRows.ERROR_AND_ALTITUDE] = pair(error, altitude, i);
            words[at + TrackRows.IDENTITY] = identity.values[i];
            words[at + TrackRows.SURVIVOR] = survivor.values[i];
            words[at + TrackRows.REMOVED] = 0;
            words[at + TrackRows.SENT_IDENTITY] = 0;
            words[at + TrackRows.MARKS] = 0;
        }
    }

    void write(ByteWriter out, TrackRows rows, int from, int count, boolean rounded) {
        for (int i = 0; i < count; i++) {
            int row = from + i;
            int head = rows.labels(row);
            highId.values[i] = rows.id(row) >>> LOW_ID_BITS;
            lowId.values[i] = rows.id(row) & ((1 << LOW_ID_BITS) - 1);
            version.values[i] = rows.version(row);
            labels.values[i] = (head >>> 16) | ((head >>> 8) & 3L) << 2 | (head & 0xffL) << 4;
            time.values[i] = rows.time(row);
            lat.values[i] = rows.latE7(row);
            lon.values[i] = rows.lonE7(row);
            east.values[i] = Float.floatToIntBits(rows.eastMps(row));
            north.values[i] = Float.floatToIntBits(rows.northMps(row));
            error.values[i] = Float.floatToIntBits(rows.errM(row));
            altitude.values[i] = Float.floatToIntBits(rows.altM(row));
            condition.values[i] = rows.condition(row);
            identity.values[i] = Math.max(rows.identity(row), HASHED);
            survivor.values[i] = head >>> 16 == Status.MERGED.ordinal() ? rows.mergedInto(row) : 0;
        }
        for (BitColumn column : columns) {
            column.write(out, count, rounded);
        }
    }

    /** A column's place is known only from the one before, so cold bytes would be waited for one column at a time. */
    void prefetch(ByteReader in) {
        byte[] bytes = in.array();
        int sum = 0;
        for (int at = in.skip(0), end = at + in.remaining(); at < end; at += CACHE_LINE_BYTES) {
            sum += bytes[at];
        }
        prefetched = sum;
    }

    void open(ByteReader in, int from, int count, boolean rounded) {
        first = from;
        size = count;
        for (BitColumn column : columns) {
            column.open(in, count, rounded);
        }
    }

    private static long pair(BitColumn high, BitColumn low, int i) {
        return TrackRows.pair((int) high.values[i], (int) low.values[i]);
    }

    private BitColumn add(BitColumn.Type type) {
        columns[added] = new BitColumn(type, scratch);
        return columns[added++];
    }
}
