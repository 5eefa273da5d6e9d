package harborwatch.alerts;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.util.Collection;
import java.util.SortedSet;
import java.util.TreeSet;

/** A track that an officer's call names, while a shard that may have it has yet to answer. */
final class SoughtTrack {
    /** The track may have been between two shards as they answered. */
    private static final long GRACE_MS = 5_000;

    final long id;
    private final SortedSet<Integer> silentShards;
    private long answeredMs;

    SoughtTrack(long id, Collection<Integer> silentShards, long nowMs) {
        this.id = id;
        this.silentShards = new TreeSet<>(silentShards);
        answeredMs = nowMs;
    }

    /** Returns whether that is news. */
    boolean isNotAt(int shard, long nowMs) {
        boolean isNews = silentShards.remove(shard);
        answeredMs = isNews ? nowMs : answeredMs;
        return isNews;
    }

    boolean hasEnded(long nowMs) {
        return silentShards.isEmpty() && Math.abs(nowMs - answeredMs) >= GRACE_MS;
    }

    void write(ByteWriter out) {
        out.putVarint(id).putLong(answeredMs);
        silentShards.forEach(out::putVarint);
    }

    static SoughtTrack read(ByteReader in) {
        var sought = new SoughtTrack(in.getVarint(), new TreeSet<>(), in.getLong());
        while (in.remaining() > 0) {
            sought.silentShards.add(in.getVarintAsInt());
        }
        return sought;
    }
}
