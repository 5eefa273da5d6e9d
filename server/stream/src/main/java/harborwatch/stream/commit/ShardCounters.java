package harborwatch.stream.commit;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.util.Arrays;

/** A number for each shard that only ever rises, and starts at 0. Immutable. */
public final class ShardCounters {
    public static final ShardCounters ZERO = new ShardCounters(new long[0]);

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

    public void write(ByteWriter out) {
        out.putVarint(byShard.length);
        for (long value : byShard) {
            out.putVarint(value);
        }
    }

    public static ShardCounters read(ByteReader in) {
        long[] byShard = new long[in.getCount()];
        Arrays.setAll(byShard, _ -> in.getVarint());
        return new ShardCounters(byShard);
    }

    @Override
    public String toString() {
        return Arrays.toString(byShard);
    }
}
