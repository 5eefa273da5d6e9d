package harborwatch.picture.updates;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import harborwatch.picture.follow.CommitReader;
import harborwatch.picture.follow.Feeds;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.commit.ShardCounters;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges shards' logs into one order in which no commit comes before one that it depends on. A track's versions
 * therefore rise across handoffs. Nothing else is waited for, and a shard that is lost has a {@link Bypass}, so it holds up no other.
 */
final class Merge {
    private static final long TOLD_LATENESS_MS = 700;

    private final Feeds feeds;
    private final boolean isWhole;
    private final Int2ObjectLinkedOpenHashMap<CommitReader> readers = new Int2ObjectLinkedOpenHashMap<>();

    private final SortedMap<Integer, Joining> joining = new TreeMap<>();

    private final Bypass bypass;

    /** The shards' next commits. One that is known to wait for another shard is under that shard in {@link #waiting} instead. */
    private final Queue<Commit> heads =
            new PriorityQueue<>(Comparator.comparingLong(Commit::logTime).thenComparingInt(Commit::shard));

    private final ListMultimap<Integer, Commit> waiting = ArrayListMultimap.create();
    private boolean hasLookedAtAll;

    private long logTime;

    Merge(Feeds feeds, Cursor after) {
        this.feeds = feeds;
        isWhole = after.isWhole();
        logTime = after.logTime();

        bypass = new Bypass(feeds, after);
        after.positions().forEach((shard, at) -> {
            readFrom(shard, at);
            Cursor.Join join = after.joins().get(shard);
            if (join != null) {
                joining.put(shard, new Joining(feeds, shard, at, join));
            }
        });
    }

    /** All that the stream cannot do without. */
    List<CommitReader> readers() {
        return Stream.concat(readers.values().stream(), bypass.held.readers()).toList();
    }

    /** Begins a round. Takes in shards that were added to the cluster, and keeps all shards' news coming. */
    void poll(long nowMs) {
        hasLookedAtAll = false;
        heads.clear();
        waiting.clear();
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
        if (!bypass.held.recall()) {
            return null;
        }
        if (!hasLookedAtAll) {
            lookAtAll();
        }
        Commit commit = take();
        Batch batch = commit != null ? bypass.rest(commit) : goAround();
        if (batch != null) {
            logTime = bypass.isOpen()
                    ? Math.max(logTime, batch.commit().logTime())
                    : batch.commit().logTime();
        }
        return batch;
    }

    private @Nullable Batch goAround() {
        if (waiting.isEmpty() && !bypass.isOpen()) {
            return null;
        }
        return bypass.next(
                readers.values().stream()
                        .filter(reader -> !joining.containsKey(reader.shard()))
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

    /** Covers all that {@link #next} has returned. */
    Cursor cursor() {
        var positions = new TreeMap<Integer, LogPosition>();
        readers.values().forEach(reader -> positions.put(reader.shard(), reader.position()));
        var cursor = new Cursor(isWhole, positions, toldLogTime());
        joining.forEach((shard, each) -> cursor.joins().put(shard, each.join));
        return bypass.addTo(cursor);
    }

    private void readFrom(int shard, LogPosition after) {
        readers.put(shard, new CommitReader(feeds, shard, after));
    }

    /** A shard that the stream does not follow is never waited for. */
    private long reached(int shard) {
        CommitReader reader = readers.get(shard);
        return reader != null ? reader.position().sequence() : isWhole ? 0 : Long.MAX_VALUE;
    }

    private void lookAtAll() {
        hasLookedAtAll = true;
        joining.entrySet().removeIf(shard -> shard.getValue().poll(place -> readFrom(shard.getKey(), place)));
        readers.values().stream()
                .filter(reader -> !joining.containsKey(reader.shard()))
                .forEach(this::lookAt);
    }

    private void lookAt(CommitReader reader) {
        Commit commit = reader.peek();
        if (commit != null) {
            heads.add(commit);
        }
    }

    private @Nullable Commit take() {
        for (Commit commit = heads.poll(); commit != null; commit = heads.poll()) {
            if (isDue(commit)) {
                CommitReader reader = readers.get(commit.shard());
                reader.take(commit);
                lookAt(reader);
                heads.addAll(waiting.removeAll(commit.shard()));
                return commit;
            }
        }
        return null;
    }

    private boolean isDue(Commit commit) {
        ShardCounters dependencies = commit.dependencies();
        for (int shard = 0; shard < dependencies.shardLimit(); shard++) {
            if (shard != commit.shard() && dependencies.get(shard) > reached(shard)) {
                if (readers.containsKey(shard)) {
                    readers.get(shard).await(dependencies.get(shard));
                }
                waiting.put(shard, commit);
                return false;
            }
        }
        return true;
    }
}
