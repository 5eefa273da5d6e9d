package harborwatch.stream.commit;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.CellSet;
import harborwatch.model.PackedRows;
import harborwatch.model.TrackRows;
import harborwatch.tracking.Parcel;

/** What a {@link Transfer} carries. Everything that changes owner is one of these. */
public sealed interface Cargo {
    /**
     * Tracks and forwarded observations.
     *
     * @param causes the commits that must be published before the receiver publishes these tracks
     */
    record Tracks(Parcel parcel, ShardCounters causes) implements Cargo {}

    /** Goes ahead of reports that are forwarded a second time. It names the transfers that brought them: see {@link Relays}. */
    record Relayed(ShardCounters taken) implements Cargo {}

    /** Part of a cell's saved ids, sent ahead so that the move itself is small. */
    record Ids(IdSet savedIds) implements Cargo {}

    /**
     * The right to admit observations in some cells. Their tracks and older ids are in the transfers before this one.
     *
     * @param logTime the old owner's, which sets the watermark
     */
    record Cell(CellSet cells, IdSet newestIds, long logTime) implements Cargo {}

    default byte[] encode() {
        var out = new ByteWriter();
        switch (this) {
            case Tracks(Parcel parcel, ShardCounters causes) -> {
                // Rounded as in a record, so that a version is the same wherever it is read.
                PackedRows.write(out.putByte('P'), parcel.tracks());
                causes.write(out.putBlob(parcel.detail()));
            }
            case Relayed(ShardCounters taken) -> taken.write(out.putByte('L'));
            case Ids(IdSet savedIds) -> savedIds.write(out.putByte('I'));
            case Cell(CellSet cells, IdSet newestIds, long logTime) -> {
                cells.write(out.putByte('R'));
                newestIds.write(out);
                out.putLong(logTime);
            }
        }
        return out.toBytes();
    }

    static boolean isCell(byte[] encoded) {
        return encoded[0] == 'R' || encoded[0] == 'C';
    }

    static Cargo decode(byte[] bytes) {
        var in = new ByteReader(bytes);
        int type = in.getByte();
        return switch (type) {
            case 'P' -> new Tracks(new Parcel(PackedRows.read(in), in.getBlob()), ShardCounters.read(in));
            // From a release before 0.5.0.
            case 'T' -> new Tracks(new Parcel(TrackRows.read(in), in.getBlob()), ShardCounters.read(in));
            case 'L' -> new Relayed(ShardCounters.read(in));
            case 'I' -> new Ids(IdSet.read(in));
            case 'R' -> new Cell(CellSet.read(in), IdSet.read(in), in.getLong());
            // As stored by releases before 0.5.0.
            case 'C' -> new Cell(CellSet.of(in.getLong()), IdSet.read(in), in.getLong());
            default -> throw new IllegalStateException("a transfer has cargo of unknown type " + type);
        };
    }
}
