package harborwatch.stream.commit;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.CellMap;
import harborwatch.model.CellSet;
import harborwatch.model.Levels;
import harborwatch.model.PackedRows;
import harborwatch.model.TrackRows;
import harborwatch.tracking.Handoff;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Converts one shard's checkpoint and records from the formats of releases up to 0.9.0, which had no tagged sections. */
public final class OldRecords {
    /** 1 up to 0.4.0, 2 in 0.5.0, 3 in 0.6.0, 4 in 0.7.0 and 0.8.0. */
    private static final int LAST_RECORD = 5;

    /** Version 1 lacks the finished tracks, and version 2 the new ids. */
    private static final int LAST_CHECKPOINT = 3;

    private static final int HAS_OWNERSHIP = 1;
    private static final int HAS_DOUBT = 2;
    private static final int HAS_RELAYS = 4;
    private static final int OVERLAPS = 8;

    private OldRecords() {}

    public static boolean isOldRecord(ByteBuffer entry) {
        return new ByteReader(entry).getByte() <= LAST_RECORD;
    }

    public static boolean isOldCheckpoint(byte[] checkpoint) {
        return new ByteReader(checkpoint).getByte() <= LAST_CHECKPOINT;
    }

    /** Summaries are left out. They only save work. */
    public static ByteBuffer record(ByteBuffer entry) {
        var in = new ByteReader(entry);
        int version = in.getVersion("an old record", LAST_RECORD);
        var out = new ByteWriter(entry.remaining() + 256).putByte(Commit.VERSION);
        out.putVarint(in.getVarint()).putVarint(in.getVarint());
        out.putVarint(version == 1 ? 0 : in.getVarint()).putLong(in.getLong());
        out.putSection(Commit.ORIGIN, body -> body.putByte(version));
        out.putSection(Commit.DEPENDENCIES, ShardCounters.read(in)::write);
        PackedRows packed =
                version == 1 ? PackedRows.unrounded(OldRows.readFixed(in)) : PackedRows.of(OldRows.readPacked(in));
        out.putSection(Commit.ROWS, packed::write);
        out.putSection(Commit.RELEASED, in.take((long) in.getCount() * Long.BYTES));
        out.putSection(Commit.LINEAGE, in.take(in.getInt()));
        if (version > 1) {
            out.putSection(Commit.OBSERVATIONS, in.take(in.getCount()));
            out.putSection(Commit.REVISIONS, in.take(in.getInt()));
        }
        in.take(version > 2 ? in.getCount() : 0);
        return out.putSection(Commit.LEDGER, ledger(in)::write).view();
    }

    public static byte[] checkpoint(byte[] checkpoint) {
        var in = new ByteReader(checkpoint);
        int version = in.getVersion("an old checkpoint", LAST_CHECKPOINT);
        var out = new ByteWriter(checkpoint.length + 256).putByte(StateFormat.VERSION);
        out.putSection(StateFormat.HEAD, body -> {
            body.putLong(in.getLong()).putVarint(in.getVarint());
            body.putVarint(in.getVarint()).putLong(in.getLong());
            ShardCounters.read(in).write(body);
        });
        if (version > 2) {
            out.putSection(StateFormat.NEW_IDS, body -> copyVarints(in, body.putLong(in.getLong())));
        }
        out.putSection(StateFormat.TRACKS, body -> {
            OldRows.readFixed(in).writeWhole(body);
            copyVarints(version > 1 ? in : new ByteReader(new byte[1]), body);
        });
        return out.putSection(StateFormat.LEDGER, ledger(in)::write).toBytes();
    }

    private static void copyVarints(ByteReader in, ByteWriter out) {
        int count = in.getCount();
        out.putVarint(count);
        for (int left = count; left > 0; left--) {
            out.putVarint(in.getVarint());
        }
    }

    private static Ledger ledger(ByteReader in) {
        long tracksBorn = in.getVarint();
        IdSet savedIds = IdSet.read(in);
        var transfers = new ArrayList<Transfer>();
        for (int left = in.getCount(); left > 0; left--) {
            Transfer old = Transfer.read(in);
            transfers.add(new Transfer(old.toShard(), old.number(), cargo(old.cargo())));
        }
        ShardCounters received = ShardCounters.read(in);
        ShardCounters delivered = ShardCounters.read(in);
        int parts = in.getByte();
        CellMap ownership = (parts & HAS_OWNERSHIP) == 0 ? null : CellMap.read(in);
        Doubt doubt = (parts & HAS_DOUBT) == 0 ? null : Doubt.read(in);
        Relays relays = (parts & HAS_RELAYS) == 0 ? Relays.NONE : Relays.read(in);
        return new Ledger(
                tracksBorn,
                savedIds,
                transfers,
                received,
                delivered,
                ownership,
                in.getLastBlob(),
                doubt,
                relays,
                (parts & OVERLAPS) != 0,
                Levels.FIRST,
                List.of(),
                0,
                false);
    }

    private static byte[] cargo(byte[] old) {
        var in = new ByteReader(old);
        int type = in.getByte();
        Cargo cargo = switch (type) {
            case 'P' -> tracks(OldRows.readPacked(in), in);
            case 'L' -> new Cargo.Relayed(ShardCounters.read(in));
            case 'I' -> new Cargo.Ids(IdSet.read(in));
            case 'R' -> cell(CellSet.read(in), in);
            // These two are from before 0.5.0.
            case 'T' -> tracks(OldRows.readFixed(in), in);
            case 'C' -> cell(CellSet.of(in.getLong()), in);
            default -> throw new IllegalStateException("an old transfer has cargo of unknown type " + type);
        };
        return cargo.encode();
    }

    private static Cargo tracks(TrackRows tracks, ByteReader in) {
        return new Cargo.Tracks(new Handoff(tracks, in.getBlob()), ShardCounters.read(in));
    }

    private static Cargo cell(CellSet cells, ByteReader in) {
        return new Cargo.Cell(cells, IdSet.read(in), in.getLong(), List.of(), ShardCounters.ZERO);
    }
}
