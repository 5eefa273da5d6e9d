package harborwatch.picture.updates;

import harborwatch.picture.follow.CommitReader;
import harborwatch.picture.follow.Feeds;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.commit.ShardCounters;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
    /** For those shards, the places before the old records that may have been in flight. */
    private final Map<Integer, Deque<LogPosition>> beforeDoubtful = new HashMap<>();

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
        if (!joinTimes.isEmpty()) {
            List.copyOf(joinTimes.keySet()).forEach(this::passOverOldCommits);
        }
        Commit commit = take();
        if (commit != null) {
            logTime = commit.logTime();
        }
        return commit;
    }

    /** Covers all that {@link #next} has returned. */
    Cursor cursor() {
        var positions = new TreeMap<Integer, LogPosition>();
        readers.values().forEach(reader -> positions.put(reader.shard(), positionOf(reader)));
        return new Cursor(isWhole, positions, logTime, new TreeMap<>(joinTimes));
    }

    /**
     * Others may have seen a silent shard's commits from before the stream began. But a record is dated when it is cut, and the
     * last can have waited out the silence. So one is passed over only if a later old one shows that it was committed by then.
     */
    private void passOverOldCommits(int shard) {
        CommitReader reader = readers.get(shard);
        Deque<LogPosition> places = beforeDoubtful.computeIfAbsent(shard, _ -> new ArrayDeque<>());
        for (Commit commit; reader != null && (commit = reader.peek()) != null; reader.take(commit)) {
            if (!precedesStream(commit)) {
                if (!places.isEmpty()) {
                    readers.put(shard, new CommitReader(feeds, shard, places.getFirst()));
                }
                joinTimes.remove(shard);
                beforeDoubtful.remove(shard);
                return;
            }
            int inFlight = commit.ledger().overlaps() ? Commit.MOST_IN_FLIGHT : 1;
            while (places.size() >= inFlight) {
                places.removeFirst();
            }
            places.add(reader.position());
        }
    }

    private LogPosition positionOf(CommitReader reader) {
        Deque<LogPosition> places = beforeDoubtful.get(reader.shard());
        return places == null || places.isEmpty() ? reader.position() : places.getFirst();
    }

    /** What follows an outage is new, even if the clocks have gone back. */
    private boolean precedesStream(Commit commit) {
        long joinTime = joinTimes.getOrDefault(commit.shard(), 0L);
        return commit.logTime() < joinTime
                && commit.position().sequence() == commit.previous() + 1
                && feeds.loop().context().wallTimeMs().getAsLong() >= joinTime;
    }

    private @Nullable Commit take() {
        Commit oldest = null;
        for (CommitReader reader : readers.values()) {
            Commit commit = joinTimes.containsKey(reader.shard()) ? null : reader.peek();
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
                    > (reader == null ? 0 : positionOf(reader).sequence())) {
                if (reader != null) {
                    reader.await(dependencies.get(shard));
                }
                return false;
            }
        }
        return true;
    }
}
