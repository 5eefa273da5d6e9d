package harborwatch.stream.commit;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.CellMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bookkeeping half of a record.
 *
 * @param tracksBorn how many track ids the shard has used, ever
 * @param savedIds the observations that this record admits, and ids that come with a cell
 * @param transfers new entries of the outbox
 * @param received by sender, the last transfer that this shard has consumed
 * @param delivered by receiver, the last transfer known to be committed there
 * @param ownership the shard's cell map, if this record changes it
 * @param sensorModels what the tracker has learnt about its sensors, or nothing if this record leaves that as it was
 * @param relays those that this record adds
 * @param overlaps it was cut before the record before it was committed
 */
public record Ledger(
        long tracksBorn,
        IdSet savedIds,
        List<Transfer> transfers,
        ShardCounters received,
        ShardCounters delivered,
        @Nullable CellMap ownership,
        byte[] sensorModels,
        @Nullable Doubt doubt,
        Relays relays,
        boolean overlaps) {
    private static final int HAS_OWNERSHIP = 1;
    private static final int HAS_DOUBT = 2;
    private static final int HAS_RELAYS = 4;
    private static final int OVERLAPS = 8;

    public Ledger(
            long tracksBorn,
            IdSet savedIds,
            List<Transfer> transfers,
            ShardCounters received,
            ShardCounters delivered,
            @Nullable CellMap ownership,
            byte[] sensorModels,
            @Nullable Doubt doubt,
            Relays relays) {
        this(tracksBorn, savedIds, transfers, received, delivered, ownership, sensorModels, doubt, relays, false);
    }

    public Ledger with(IdSet ids) {
        return new Ledger(
                tracksBorn, ids, transfers, received, delivered, ownership, sensorModels, doubt, relays, overlaps);
    }

    public void write(ByteWriter out) {
        out.putVarint(tracksBorn);
        savedIds.write(out);
        out.putVarint(transfers.size());
        transfers.forEach(transfer -> transfer.write(out));
        received.write(out);
        delivered.write(out);
        out.putByte((ownership == null ? 0 : HAS_OWNERSHIP)
                | (doubt == null ? 0 : HAS_DOUBT)
                | (relays.isEmpty() ? 0 : HAS_RELAYS)
                | (overlaps ? OVERLAPS : 0));
        if (ownership != null) {
            ownership.write(out);
        }
        if (doubt != null) {
            doubt.write(out);
        }
        if (!relays.isEmpty()) {
            relays.write(out);
        }
        out.putLastBlob(sensorModels);
    }

    public static Ledger read(ByteReader in) {
        long tracksBorn = in.getVarint();
        IdSet savedIds = IdSet.read(in);
        var transfers = new ArrayList<Transfer>();
        for (int left = in.getCount(); left > 0; left--) {
            transfers.add(Transfer.read(in));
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
                (parts & OVERLAPS) != 0);
    }
}
