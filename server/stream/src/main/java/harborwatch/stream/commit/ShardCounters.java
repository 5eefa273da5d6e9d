package harborwatch.stream.commit;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.util.Arrays;
import java.util.Objects;

/** A number for each shard that only ever rises, and starts at 0. Immutable. */
public final class ShardCounters {
    public static final ShardCounters ZERO = new ShardCounters(new long[0]);

    /** Added to the count of a sparse list. No cluster has as many shards. */
    private static final int SPARSE = 8_192;

    private final long[] byShard;

    private ShardCounters(long[] byShard) {
        this.byShard = byShard;
    }

    /** Every shard from this one on has 0. */
    public int shardLimit() {
        return byShard.length;
    }

    public long get(int shard) {
        return shard < byShard.length ? byShard[shard] : 0;
    }

    public ShardCounters raise(int shard, long value) {
        if (value <= get(shard)) {
            return this;
        }
        long[] raised = Arrays.copyOf(byShard, Math.max(byShard.length, shard + 1));
        raised[shard] = value;
        return new ShardCounters(raised);
    }

    public ShardCounters raise(ShardCounters other) {
        long[] raised = new long[Math.max(byShard.length, other.byShard.length)];
        Arrays.setAll(raised, shard -> Math.max(get(shard), other.get(shard)));
        return new ShardCounters(raised);
    }

    /** Where most are 0 it leaves those out, so that its size follows a shard's dealings and not the cluster's size. */
    public void write(ByteWriter out) {
        int used = 0;
        for (long counter : byShard) {
            used += counter == 0 ? 0 : 1;
        }
        boolean isSparse = 2 * used < byShard.length;
        out.putVarint(isSparse ? SPARSE + used : byShard.length);
        for (int shard = 0; shard < byShard.length; shard++) {
            if (!isSparse) {
                out.putVarint(byShard[shard]);
            } else if (byShard[shard] != 0) {
                out.putVarint(shard).putVarint(byShard[shard]);
            }
        }
    }

    public static ShardCounters read(ByteReader in) {
        int count = in.getVarintAsInt();
        long[] byShard = new long[count < SPARSE ? count : 0];
        Arrays.setAll(byShard, _ -> in.getVarint());
        int limit = byShard.length;
        for (int left = count - SPARSE; left > 0; left--) {
            int shard = Objects.checkIndex(in.getVarintAsInt(), SPARSE);
            byShard = shard < byShard.length ? byShard : Arrays.copyOf(byShard, 2 * shard + 1);
            limit = Math.max(limit, shard + 1);
            byShard[shard] = in.getVarint();
        }
        return new ShardCounters(limit == byShard.length ? byShard : Arrays.copyOf(byShard, limit));
    }

    @Override
    public String toString() {
        return Arrays.toString(byShard);
    }
}
