package harborwatch.model;

/**
 * When a track's transponder was last heard, when a plot last saw it, and whether the two have parted. The times are whole
 * seconds, kept as ages from the row's own time in the spare bits of its last word. So set that time first.
 */
public final class Sources {
    /** Not so, or too long ago to keep: over 36 hours for a transponder, and over 4 for a plot. */
    public static final long NEVER = 0;

    private static final long PARTED = 1 << 12;
    private static final int SEEN_SHIFT = 32;
    private static final int SEEN_MASK = (1 << 14) - 1;
    private static final int HEARD_SHIFT = 46;
    private static final int HEARD_MASK = (1 << 18) - 1;
    /** Of the last word. */
    static final long BITS = -1L << SEEN_SHIFT | PARTED;

    private static final int WIRE_PARTED = 1;
    private static final int WIRE_HEARD = 2;

    private Sources() {}

    public static void set(TrackRows rows, int row, long heardMs, long seenMs, boolean isParted) {
        long second = rows.time(row) / 1_000;
        // A false position is heard, and does not move the row's time on.
        long heardAge = second - heardMs / 1_000;
        long heard = heardMs == NEVER ? 0 : 1 + (heardAge << 1 ^ heardAge >> 63);
        long seen = seenMs == NEVER ? 0 : 1 + Math.max(0, second - seenMs / 1_000);
        put(rows, row, heard > HEARD_MASK ? 0 : heard, seen > SEEN_MASK ? 0 : seen, isParted);
    }

    public static long heardMs(TrackRows rows, int row) {
        long heard = word(rows, row) >>> HEARD_SHIFT;
        return heard == 0 ? NEVER : 1_000 * (rows.time(row) / 1_000 - ByteReader.unzigzag(heard - 1));
    }

    public static long seenMs(TrackRows rows, int row) {
        long seen = word(rows, row) >>> SEEN_SHIFT & SEEN_MASK;
        return seen == 0 ? NEVER : 1_000 * (rows.time(row) / 1_000 - (seen - 1));
    }

    /** True while scans hold the track, and its transponder says that it is elsewhere. */
    public static boolean haveParted(TrackRows rows, int row) {
        return (word(rows, row) & PARTED) != 0;
    }

    /** In a byte for a nameless row, and two for most others. It writes nothing if no row has any. */
    static void write(ByteWriter out, TrackRows rows) {
        int end = rows.size();
        while (end > 0 && (word(rows, end - 1) & BITS) == 0) {
            end--;
        }
        write(out, rows, end);
    }

    static void write(ByteWriter out, TrackRows rows, int end) {
        for (int row = 0; row < end; row++) {
            long word = word(rows, row);
            long heard = word >>> HEARD_SHIFT;
            out.putVarint((word >>> SEEN_SHIFT & SEEN_MASK) << 2
                    | (heard == 0 ? 0 : WIRE_HEARD)
                    | (haveParted(rows, row) ? WIRE_PARTED : 0));
            if (heard != 0) {
                out.putVarint(heard - 1);
            }
        }
    }

    static void read(ByteReader in, TrackRows rows) {
        for (int row = 0; row < rows.size() && in.remaining() > 0; row++) {
            long head = in.getVarint();
            long heard = (head & WIRE_HEARD) == 0 ? 0 : 1 + in.getVarint();
            put(rows, row, heard & HEARD_MASK, head >>> 2 & SEEN_MASK, (head & WIRE_PARTED) != 0);
        }
    }

    private static void put(TrackRows rows, int row, long heard, long seen, boolean isParted) {
        rows.words()[row * TrackRows.WORDS + TrackRows.MARKS] =
                (word(rows, row) & ~BITS) | heard << HEARD_SHIFT | seen << SEEN_SHIFT | (isParted ? PARTED : 0);
    }

    private static long word(TrackRows rows, int row) {
        return rows.words()[row * TrackRows.WORDS + TrackRows.MARKS];
    }
}
