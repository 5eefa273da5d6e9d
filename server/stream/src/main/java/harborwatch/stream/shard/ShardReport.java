package harborwatch.stream.shard;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.CellMap;
import harborwatch.model.OverloadedAreas;
import harborwatch.stream.commit.LogPosition;
import org.jspecify.annotations.Nullable;

/**
 * How one replica is doing.
 *
 * @param epoch that of the worker on this replica, or else of the last commit
 * @param ownership committed. It is exact about which cells are this shard's, and only a hint about the rest.
 * @param load null unless this replica is the worker
 */
public record ShardReport(
        int shard,
        long epoch,
        LogPosition position,
        long logTime,
        int liveTracks,
        int outboxTransfers,
        CellMap ownership,
        @Nullable Load load) {
    private static final int VERSION = 1;

    /**
     * A worker's last whole second.
     *
     * @param observationsPerSecond offered for this shard's cells, refusals included
     * @param busyFraction the share of the time that the worker's thread spent on steps
     * @param lagMs the longest time from a batch's arrival to its commit
     * @param sampledLeaves where an even sample of the observations lay
     */
    public record Load(
            float observationsPerSecond,
            float busyFraction,
            int lagMs,
            boolean movingCell,
            long[] sampledLeaves,
            OverloadedAreas overloaded) {}

    public void write(ByteWriter out) {
        out.putByte(VERSION).putVarint(shard).putVarint(epoch);
        out.putLong(position.index()).putVarint(position.sequence()).putLong(logTime);
        ownership.write(out.putVarint(liveTracks).putVarint(outboxTransfers));
        out.putByte(load == null ? 0 : 1);
        if (load != null) {
            out.putFloat(load.observationsPerSecond()).putFloat(load.busyFraction());
            out.putVarint(load.lagMs()).putByte(load.movingCell() ? 1 : 0);
            load.overloaded().write(out);
            out.putLongArray(load.sampledLeaves());
        }
    }

    public static ShardReport read(ByteReader in) {
        return new ShardReport(
                in.expectVersion("a shard's report", VERSION).getVarintAsInt(),
                in.getVarint(),
                new LogPosition(in.getLong(), in.getVarint()),
                in.getLong(),
                in.getVarintAsInt(),
                in.getVarintAsInt(),
                CellMap.read(in),
                in.getByte() == 0 ? null : readLoad(in));
    }

    private static Load readLoad(ByteReader in) {
        float rate = in.getFloat();
        float busyFraction = in.getFloat();
        int lagMs = in.getVarintAsInt();
        boolean movingCell = in.getByte() != 0;
        OverloadedAreas overloaded = OverloadedAreas.read(in);
        long[] leaves = in.getLongArray();
        return new Load(rate, busyFraction, lagMs, movingCell, leaves, overloaded);
    }
}
