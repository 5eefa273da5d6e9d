package harborwatch.picture.follow;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/** For one request: how far each shard's log must be applied before it covers all that any client has seen. */
public final class Barriers {
    /** The sequence of a barrier that has not come back. No log reaches it. */
    public static final long UNKNOWN = Long.MAX_VALUE;

    private final Loop loop;
    private final Int2LongOpenHashMap asked = new Int2LongOpenHashMap();

    public Barriers(Loop loop) {
        this.loop = loop;
    }

    /** Asks the shard on the first call, and again after a failure. */
    public long sequence(int shard) {
        if (!asked.containsKey(shard)) {
            asked.put(shard, UNKNOWN);
            loop.when(
                    loop.context().barrier().apply(shard),
                    sequence -> asked.put(shard, sequence.longValue()),
                    _ -> asked.remove(shard));
        }
        return asked.get(shard);
    }
}
