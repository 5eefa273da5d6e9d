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
 * therefore rise across handoffs. Nothing else is waited for, and a shard that is lost has a {@link Bypass}, so it holds up no other.
 */
final class Merge {
    private static final long TOLD_LATENESS_MS = 700;

    private record Doubtful(LogPosition before, Commit commit) {}

    private final Feeds feeds;
    private final boolean isWhole;
    private final Int2ObjectLinkedOpenHashMap<CommitReader> readers = new Int2ObjectLinkedOpenHashMap<>();

    private final SortedMap<Integer, Long> joinTimes;
    /** For those shards, the old records that may have been in flight. */
    private final Map<Integer, Deque<Doubtful>> doubtful = new HashMap<>();

    private final Bypass bypass;
    private boolean isWaiting;

    private long logTime;

    Merge(Feeds feeds, Cursor after) {
        this.feeds = feeds;
        isWhole = after.isWhole();
        logTime = after.logTime();
        joinTimes = new TreeMap<>(after.joinTimes());
        bypass = new Bypass(feeds, after);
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
        return readers.values().stream()
                .anyMatch(reader -> bypass.foremost(reader).isBehind(keptUp));
    }

    /** Of the oldest commit that may be published now, if any. */
    @Nullable
    Batch next() {
        Batch batch = joinTimes.isEmpty() ? null : join();
        if (batch == null) {
            Commit commit = take();
            batch = commit != null ? bypass.rest(commit) : goAround();
        }
        if (batch != null) {
            logTime = bypass.isOpen()
                    ? Math.max(logTime, batch.commit().logTime())
                    : batch.commit().logTime();
        }
        return batch;
    }

    private @Nullable Batch goAround() {
        if (!isWaiting && !bypass.isOpen()) {
            return null;
        }
        return bypass.next(
                readers.values().stream()
                        .filter(reader -> !joinTimes.containsKey(reader.shard()))
                        .toList(),
                this::reached);
    }

    /** If some shards reach this node late, the others' commits must not hide that from a reader who could move. */
    private long toldLogTime() {
        long lateMs = feeds.latenessMs();
        return lateMs < TOLD_LATENESS_MS
                ? logTime
                : Math.min(logTime, feeds.loop().context().wallTimeMs().getAsLong() - lateMs);
    }

    /** Takes in the shards that were silent. Others may have seen their doubtful records, so only the newest versions are given. */
    private @Nullable Batch join() {
        for (int shard : List.copyOf(joinTimes.keySet())) {
            Deque<Doubtful> last = doubtful.computeIfAbsent(shard, _ -> new ArrayDeque<>());
            if (passOverOldCommits(shard, last) && (last.isEmpty() || isDue(last.getLast().commit))) {
                joinTimes.remove(shard);
                doubtful.remove(shard);
                if (!last.isEmpty()) {
                    return Batch.newestOf(last.stream().map(Doubtful::commit).toList());
                }
            }
        }
        return null;
    }

    /** Covers all that {@link #next} has returned. */
    Cursor cursor() {
        var positions = new TreeMap<Integer, LogPosition>();
        readers.values().forEach(reader -> positions.put(reader.shard(), positionOf(reader)));
        var cursor = new Cursor(isWhole, positions, toldLogTime());
        cursor.joinTimes().putAll(joinTimes);
        return bypass.addTo(cursor);
    }

    /**
     * Others may have seen a silent shard's commits from before the stream began. But a record is dated when it is cut, and the
     * last can have waited out the silence. So one is passed over only if a later old one shows that it was committed by then.
     * Returns true once a new one has come.
     */
    private boolean passOverOldCommits(int shard, Deque<Doubtful> last) {
        CommitReader reader = readers.get(shard);
        for (Commit commit; reader != null && (commit = reader.peek()) != null; reader.take(commit)) {
            if (!precedesStream(commit)) {
                return true;
            }
            int inFlight = commit.ledger().overlaps() ? Commit.MOST_IN_FLIGHT : 1;
            while (last.size() >= inFlight) {
                last.removeFirst();
            }
            last.add(new Doubtful(reader.position(), commit));
        }
        return false;
    }

    private LogPosition positionOf(CommitReader reader) {
        Deque<Doubtful> last = doubtful.get(reader.shard());
        return last == null || last.isEmpty() ? reader.position() : last.getFirst().before;
    }

    /** A shard that the stream does not follow is never waited for. */
    private long reached(int shard) {
        CommitReader reader = readers.get(shard);
        return reader != null ? positionOf(reader).sequence() : isWhole ? 0 : Long.MAX_VALUE;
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
        isWaiting = false;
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
            if (shard != commit.shard() && dependencies.get(shard) > reached(shard)) {
                if (readers.containsKey(shard)) {
                    readers.get(shard).await(dependencies.get(shard));
                }
                isWaiting = true;
                return false;
            }
        }
        return true;
    }
}
