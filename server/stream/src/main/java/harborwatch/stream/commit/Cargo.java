package harborwatch.stream.commit;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.CellSet;
import harborwatch.model.PackedRows;
import harborwatch.model.Sections;
import harborwatch.model.TableRow;
import harborwatch.tracking.Handoff;
import java.util.List;

/** What a {@link Transfer} carries. Everything that changes owner is one of these. It is encoded as a type and {@link Sections}. */
public sealed interface Cargo {
    // Types.
    int TRACKS = 1;
    int RELAYED = 2;
    int IDS = 3;
    int CELL = 4;

    // Sections.
    int BODY = 1;
    int DETAIL = 2;
    int CAUSES = 3;
    int ROWS = 4;

    /** The rows of tables that change owner with it. */
    default List<TableRow> rows() {
        return List.of();
    }

    /** The commits that must be published before the one that takes it. */
    default ShardCounters causes() {
        return ShardCounters.ZERO;
    }

    /** Tracks, forwarded observations, and the rows that are anchored to those tracks or to the receiver. */
    record Tracks(Handoff handoff, ShardCounters causes, List<TableRow> rows) implements Cargo {
        public Tracks(Handoff handoff, ShardCounters causes) {
            this(handoff, causes, List.of());
        }
    }

    /** Goes ahead of reports that are forwarded a second time. It names the transfers that brought them: see {@link Relays}. */
    record Relayed(ShardCounters taken) implements Cargo {}

    /** Part of a cell's saved ids, sent ahead so that the move itself is small. */
    record Ids(IdSet savedIds) implements Cargo {}

    /**
     * The right to admit observations in some cells, and the rows that are anchored to them. Their tracks and older ids are in the transfers before this one.
     *
     * @param logTime the old owner's, which sets the watermark
     */
    record Cell(CellSet cells, IdSet newestIds, long logTime, List<TableRow> rows, ShardCounters causes)
            implements Cargo {}

    default byte[] encode() {
        var out = new ByteWriter();
        switch (this) {
            // Rounded as in a record, so that a version is the same wherever it is read.
            case Tracks(Handoff handoff, var _, var _) ->
                out.putByte(TRACKS)
                        .putSection(BODY, body -> PackedRows.write(body, handoff.tracks()))
                        .putSection(DETAIL, handoff.detail());
            case Relayed(ShardCounters taken) -> out.putByte(RELAYED).putSection(BODY, taken::write);
            case Ids(IdSet savedIds) -> out.putByte(IDS).putSection(BODY, savedIds::write);
            case Cell(CellSet cells, IdSet newestIds, long logTime, var _, var _) ->
                out.putByte(CELL)
                        .putSection(BODY, body -> cells.write(body.putLong(logTime)))
                        .putSection(DETAIL, newestIds::write);
        }
        if (causes().shardLimit() > 0) {
            out.putSection(CAUSES, causes()::write);
        }
        return out.putSection(ROWS, body -> TableRow.write(body, rows())).toBytes();
    }

    static boolean isCell(byte[] encoded) {
        return encoded[0] == CELL;
    }

    static boolean hasCauses(byte[] encoded) {
        var in = new ByteReader(encoded);
        in.getByte();
        return Sections.read("a transfer's cargo", in, ROWS).has(CAUSES);
    }

    static Cargo decode(byte[] bytes) {
        var in = new ByteReader(bytes);
        int type = in.getVersion("a transfer's cargo", CELL);
        Sections sections = Sections.read("a transfer's cargo", in, ROWS);
        ByteReader body = sections.reader(BODY);
        ShardCounters causes = sections.has(CAUSES) ? ShardCounters.read(sections.reader(CAUSES)) : ShardCounters.ZERO;
        List<TableRow> rows = TableRow.read(sections.reader(ROWS));
        return switch (type) {
            case TRACKS -> new Tracks(new Handoff(PackedRows.read(body), sections.copy(DETAIL)), causes, rows);
            case RELAYED -> new Relayed(ShardCounters.read(body));
            case IDS -> new Ids(IdSet.read(body));
            default -> {
                long logTime = body.getLong();
                yield new Cell(CellSet.read(body), IdSet.read(sections.reader(DETAIL)), logTime, rows, causes);
            }
        };
    }
}
