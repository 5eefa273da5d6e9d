package harborwatch.model;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Rows as the second form of the binary update stream has them. The layout is in docs/picture.md. */
final class CompactRows {
    private static final int KIND_SHIFT = 2;
    private static final int HAS_FLAGS = 1 << 4;
    private static final int HAS_ALTITUDE = 1 << 5;
    private static final int HAS_CONDITION = 1 << 6;
    private static final int HAS_IDENTITY = 1 << 7;
    private static final int SHOWN_FLAGS =
            TrackRows.FLAG_IDENTITY_CONFLICT | TrackRows.FLAG_COASTING | TrackRows.FLAG_UNCONFIRMED;
    /** Identity keys have the scheme above these bits. */
    private static final int NUMBER_BITS = 32;

    private CompactRows() {}

    static void write(ByteWriter out, TrackRows rows) {
        out.putVarint(rows.size());
        long id = 0;
        long version = 0;
        long time = 0;
        long lat = 0;
        long lon = 0;
        for (int row = 0; row < rows.size(); row++) {
            int flags = rows.flags(row) & SHOWN_FLAGS;
            boolean hasAltitude = Float.isFinite(rows.altM(row));
            out.putByte(rows.status(row).ordinal()
                    | rows.kind(row).code() << KIND_SHIFT
                    | (flags == 0 ? 0 : HAS_FLAGS)
                    | (hasAltitude ? HAS_ALTITUDE : 0)
                    | (rows.condition(row) == Condition.NONE ? 0 : HAS_CONDITION)
                    | (rows.identity(row) == Identity.NONE ? 0 : HAS_IDENTITY));
            out.putSignedVarint(rows.id(row) - id).putSignedVarint(rows.version(row) - version);
            out.putSignedVarint(rows.time(row) - time);
            out.putSignedVarint(rows.latE7(row) - lat).putSignedVarint(rows.lonE7(row) - lon);
            out.putSignedVarint(Math.round(rows.eastMps(row) * 100))
                    .putSignedVarint(Math.round(rows.northMps(row) * 100));
            out.putVarint(Math.round(rows.errM(row) * 10));
            if (flags != 0) {
                out.putByte(flags);
            }
            if (hasAltitude) {
                out.putSignedVarint(Math.round(rows.altM(row) * 10));
            }
            if (rows.condition(row) != Condition.NONE) {
                out.putVarint(rows.condition(row));
            }
            if (rows.identity(row) != Identity.NONE) {
                writeIdentity(out, rows.identity(row), rows.identityText(row));
            }
            if (rows.status(row) == Status.MERGED) {
                out.putSignedVarint(rows.mergedInto(row) - rows.id(row));
            }
            id = rows.id(row);
            version = rows.version(row);
            time = rows.time(row);
            lat = rows.latE7(row);
            lon = rows.lonE7(row);
        }
    }

    static TrackRows read(ByteReader in) {
        int size = in.getCount();
        var rows = new TrackRows(size);
        long id = 0;
        long version = 0;
        long time = 0;
        int lat = 0;
        int lon = 0;
        for (int row = 0; row < size; row++) {
            int head = in.getByte();
            id += in.getSignedVarint();
            version += in.getSignedVarint();
            time += in.getSignedVarint();
            lat += (int) in.getSignedVarint();
            lon += (int) in.getSignedVarint();
            rows.add(id);
            rows.setVelocity(row, in.getSignedVarint() / 100f, in.getSignedVarint() / 100f);
            float errM = in.getVarint() / 10f;
            Status status = Status.of(head & 3);
            rows.setHead(
                    row, version, status, Kind.of(head >> KIND_SHIFT & 3), (head & HAS_FLAGS) == 0 ? 0 : in.getByte());
            rows.setPosition(
                    row, time, lat, lon, errM, (head & HAS_ALTITUDE) == 0 ? Float.NaN : in.getSignedVarint() / 10f);
            if ((head & HAS_CONDITION) != 0) {
                rows.setCondition(row, (char) in.getVarint());
            }
            if ((head & HAS_IDENTITY) != 0) {
                readIdentity(in, rows, row);
            }
            if (status == Status.MERGED) {
                rows.setMergedInto(row, id + in.getSignedVarint());
            }
        }
        return rows;
    }

    private static void writeIdentity(ByteWriter out, long key, @Nullable String text) {
        if (Identity.needsText(key)) {
            out.putInt(0).putString(Objects.requireNonNull(text));
        } else {
            out.putInt((int) key << 2 | (int) (key >> NUMBER_BITS));
        }
    }

    private static void readIdentity(ByteReader in, TrackRows rows, int row) {
        int packed = in.getInt();
        if (packed == 0) {
            String text = in.getString();
            rows.setIdentity(row, Identity.keyOf(text), text);
        } else {
            rows.setIdentity(row, (long) (packed & 3) << NUMBER_BITS | packed >>> 2, null);
        }
    }
}
