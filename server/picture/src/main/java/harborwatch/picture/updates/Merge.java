package harborwatch.picture.updates;

import harborwatch.picture.follow.CommitReader;
import harborwatch.picture.follow.Feeds;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.commit.ShardCounters;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.Collection;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Merges shards' logs into one order in which no commit comes before one that it depends on. A track's versions
 * therefore rise across handoffs. Nothing else is waited for, so a silent shard holds up no other.
 */
final class Merge {
    private final Feeds feeds;
    private final boolean isWhole;
    private final Int2ObjectLinkedOpenHashMap<CommitReader> readers = new Int2ObjectLinkedOpenHashMap<>();

    private final SortedMap<Integer, Long> joinTimes;
    private long logTime;

    Merge(Feeds feeds, Cursor after) {
        this.feeds = feeds;
        isWhole = after.isWhole();
        logTime = after.logTime();
        joinTimes = new TreeMap<>(after.joinTimes());
        after.positions().forEach((shard, at) -> readers.put(shard.intValue(), new CommitReader(feeds, shard, at)));
    }

    Collection<CommitReader> readers() {
        return readers.values();
    }

    /** Takes in shards that were added to the cluster, and keeps all shards' news coming. */
    void poll(long nowMs) {
        int shardCount = feeds.loop().context().directory().shardCount();
        for (int shard = readers.size(); isWhole && shard < shardCount; shard++) {
            readers.put(shard, new CommitReader(feeds, shard, LogPosition.START));
        }
        readers.keySet().forEach((int shard) -> feeds.want(shard, nowMs));
    }

    /** True if some of what comes next was sent to the other subscribers long ago. */
    boolean isBehind(boolean keptUp) {
        return readers.values().stream().anyMatch(reader -> reader.isBehind(keptUp));
    }

    /** The oldest commit that may be published now, if any. */
    @Nullable
    Commit next() {
        Commit commit = take();
        while (commit != null && precedesStream(commit)) {
            commit = take();
        }
        if (commit != null) {
            logTime = commit.logTime();
        }
        return commit;
    }

    /** Covers all that {@link #next} has returned. */
    Cursor cursor() {
        var positions = new TreeMap<Integer, LogPosition>();
        readers.values().forEach(reader -> positions.put(reader.shard(), reader.position()));
        return new Cursor(isWhole, positions, logTime, new TreeMap<>(joinTimes));
    }

    /** Others may have seen it before the stream began. What follows an outage is new, even if the clocks have gone back. */
    private boolean precedesStream(Commit commit) {
        Long joinTime = joinTimes.get(commit.shard());
        if (joinTime == null) {
            return false;
        }
        boolean precedes = commit.logTime() < joinTime
                && commit.position().sequence() == commit.previous() + 1
                && feeds.loop().context().wallTimeMs().getAsLong() >= joinTime;
        if (!precedes) {
            joinTimes.remove(commit.shard());
        }
        return precedes;
    }

    private @Nullable Commit take() {
        Commit oldest = null;
        for (CommitReader reader : readers.values()) {
            Commit commit = reader.peek();
            if (commit != null && (oldest == null || commit.logTime() < oldest.logTime()) && isDue(commit)) {
                oldest = commit;
            }
        }
        if (oldest != null) {
            readers.get(oldest.shard()).take(oldest);
        }
        return oldest;
    }

    private boolean isDue(Commit commit) {
        ShardCounters dependencies = commit.dependencies();
        for (int shard = 0; shard < dependencies.shardLimit(); shard++) {
            CommitReader reader = readers.get(shard);
            if (shard == commit.shard() || (reader == null && !isWhole)) {
                continue;
            }
            if (dependencies.get(shard)
                    > (reader == null ? 0 : reader.position().sequence())) {
                return false;
            }
        }
        return true;
    }
}
