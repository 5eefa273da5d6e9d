package harborwatch.model;

/** The rows of version 1 of the binary update stream, as docs/formats.md lays them out. */
final class FixedRows {
    /** No flag of a track uses this bit. */
    private static final int IN_DISTRESS = 4;

    private FixedRows() {}

    static void write(ByteWriter out, TrackRows rows) {
        out.putVarint(rows.size());
        for (int row = 0; row < rows.size(); row++) {
            int distress = Condition.emergency(rows.condition(row)) == Emergency.NONE ? 0 : IN_DISTRESS;
            out.putLong(rows.id(row));
            out.putLong(rows.version(row) << 24 | rows.labels(row) | distress);
            out.putLong(rows.time(row));
            out.putInt(rows.lonE7(row)).putInt(rows.latE7(row));
            out.putFloat(rows.northMps(row)).putFloat(rows.eastMps(row));
            out.putFloat(rows.altM(row)).putFloat(rows.errM(row));
            out.putLong(rows.identity(row));
            out.putLong(rows.status(row) == Status.MERGED ? rows.mergedInto(row) : 0);
            out.putLong(rows.condition(row)).putLong(0).putLong(0);
        }
        rows.writeTexts(out);
    }

    static TrackRows read(ByteReader in) {
        int size = in.getCount();
        var rows = new TrackRows(size);
        for (int row = 0; row < size; row++) {
            rows.add(in.getLong());
            long head = in.getLong();
            Status status = Status.of((int) (head >>> 16) & 0xff);
            rows.setHead(
                    row, head >>> 24, status, Kind.of((int) (head >>> 8) & 0xff), (int) head & 0xff & ~IN_DISTRESS);
            long time = in.getLong();
            int lonE7 = in.getInt();
            int latE7 = in.getInt();
            float northMps = in.getFloat();
            rows.setVelocity(row, in.getFloat(), northMps);
            float altM = in.getFloat();
            rows.setPosition(row, time, latE7, lonE7, in.getFloat(), altM);
            rows.setIdentity(row, in.getLong(), null);
            long survivor = in.getLong();
            if (status == Status.MERGED) {
                rows.setMergedInto(row, survivor);
            }
            rows.setCondition(row, (char) in.getLong());
            in.take(2 * Long.BYTES);
        }
        rows.readTexts(in);
        return rows;
    }
}
