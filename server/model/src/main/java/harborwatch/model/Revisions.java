package harborwatch.model;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Points of tracks' trails that late reports have added or corrected. Each belongs to a row of a {@link TrackRows},
 * and replaces what was known of that track within {@link #REACH_MS} of its time.
 */
public final class Revisions {
    public static final int REACH_MS = 2_100;
    public static final int NO_ALTITUDE = Integer.MIN_VALUE;

    private static final int ROW = 0;
    private static final int TIME = 1;
    private static final int LAT = 2;
    private static final int LON = 3;
    private static final int EAST = 4;
    private static final int NORTH = 5;
    private static final int ALTITUDE = 6;
    private static final int FIELDS = 7;

    private final IntArrayList fields = new IntArrayList();

    public void add(int row, long timeMs, int latE7, int lonE7, double eastMps, double northMps, float altM) {
        fields.add(row);
        fields.add((int) timeMs);
        fields.add(Math.floorDiv(latE7 + 5, 10));
        fields.add(Math.floorDiv(lonE7 + 5, 10));
        fields.add((int) Math.round(eastMps * 10));
        fields.add((int) Math.round(northMps * 10));
        fields.add(Float.isNaN(altM) ? NO_ALTITUDE : Math.round(altM));
    }

    public int size() {
        return fields.size() / FIELDS;
    }

    public void clear() {
        fields.clear();
    }

    public int trackRow(int point) {
        return field(point, ROW);
    }

    /** Only the low bits are kept, and the track's row has the rest. */
    public long time(int point, TrackRows rows) {
        long newestMs = rows.time(trackRow(point));
        return newestMs + (field(point, TIME) - (int) newestMs);
    }

    public int latE6(int point) {
        return field(point, LAT);
    }

    public int lonE6(int point) {
        return field(point, LON);
    }

    /** In tenths of a metre a second. */
    public int eastDmps(int point) {
        return field(point, EAST);
    }

    public int northDmps(int point) {
        return field(point, NORTH);
    }

    public int altM(int point) {
        return field(point, ALTITUDE);
    }

    /** Each field as its difference from the point before, which may wrap. */
    public void write(ByteWriter out) {
        out.putVarint(size());
        for (int at = 0; at < fields.size(); at++) {
            out.putSignedVarint(fields.getInt(at) - before(at));
        }
    }

    public static Revisions read(ByteReader in) {
        var revisions = new Revisions();
        for (int at = 0, end = in.getCount() * FIELDS; at < end; at++) {
            revisions.fields.add(revisions.before(at) + (int) in.getSignedVarint());
        }
        return revisions;
    }

    private int before(int at) {
        return at < FIELDS ? 0 : fields.getInt(at - FIELDS);
    }

    private int field(int point, int field) {
        return fields.getInt(point * FIELDS + field);
    }
}
