package harborwatch.picture.updates;

import harborwatch.picture.follow.Barriers;
import harborwatch.picture.follow.Feeds;
import harborwatch.picture.follow.Tail;
import harborwatch.picture.follow.Testimony;
import harborwatch.picture.port.PictureException;
import harborwatch.picture.port.PictureException.Reason;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.commit.ShardCounters;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the cursor from which a subscription begins. */
final class Start {
    private static final long DEADLINE_MS = 3_000;

    /** For the commits that the newest ones depend on to come. */
    private static final long CLOSING_MS = 500;

    /** Before the deadline, with time for the answers. */
    private static final long ASK_AROUND_MS = 1_500;

    private final Feeds feeds;
    private final UpdateQuery query;
    private final Barriers barriers;
    private final long deadlineMs;
    /** The newest commits at some moment after the barriers, and all that they depend on. */
    private @Nullable ShardCounters goal;
    /** For each silent shard, its newest commits on other nodes, whose clients may have seen them. */
    private final Map<Integer, CompletableFuture<List<Testimony>>> seenElsewhere = new HashMap<>();

    Start(Feeds feeds, UpdateQuery query, Barriers barriers) {
        this.feeds = feeds;
        this.query = query;
        this.barriers = barriers;
        deadlineMs = feeds.loop().nowMs() + DEADLINE_MS;
    }

    /** Null while it is too early to say. Throws {@link PictureException} to refuse the subscription. */
    @Nullable
    Cursor poll(long nowMs) {
        int shardCount = feeds.loop().context().directory().shardCount();
        if (!query.shards().isEmpty() && query.shards().last() >= shardCount) {
            throw new PictureException(
                    Reason.INVALID,
                    "there is no shard %d; the shards are 0 to %d"
                            .formatted(query.shards().last(), shardCount - 1));
        }
        if (query.after() != null) {
            return narrowed(query.after());
        }
        List<Integer> shards = query.shards().isEmpty()
                ? IntStream.range(0, shardCount).boxed().toList()
                : List.copyOf(query.shards());
        shards.forEach(shard -> feeds.want(shard, nowMs));
        List<Integer> behind = shards.stream()
                .filter(shard -> feeds.tail(shard).sequence() < barriers.sequence(shard))
                .toList();
        boolean mayGoWithout = nowMs >= deadlineMs - ASK_AROUND_MS
                && behind.size() < shards.size()
                && behind.stream().allMatch(this::isDown);
        if (mayGoWithout && !hasAskedAround(behind)) {
            return null;
        }
        boolean goesWithout = mayGoWithout && nowMs >= deadlineMs;
        Cursor now = behind.isEmpty() || goesWithout ? closedCursor(shards, behind) : null;
        if (now == null && nowMs >= deadlineMs + (goesWithout ? CLOSING_MS : 0)) {
            throw PictureException.unconfirmed(behind.isEmpty() ? shards : behind);
        }
        return now;
    }

    private boolean hasAskedAround(List<Integer> down) {
        boolean isDone = true;
        for (int shard : down) {
            isDone &= seenElsewhere.computeIfAbsent(shard, feeds::askAround).isDone();
        }
        return isDone;
    }

    /** Of a shard that is down, on any node that has answered. */
    private Commit newestKnown(int shard) {
        Tail tail = feeds.tail(shard);
        Commit newest = Objects.requireNonNull(tail.at(tail.sequence()));
        for (Testimony testimony :
                Objects.requireNonNull(seenElsewhere.get(shard)).join()) {
            for (Commit commit : testimony.newest()) {
                newest = commit.position().sequence() > newest.position().sequence() ? commit : newest;
            }
        }
        return newest;
    }

    private long heardEpoch(int shard) {
        return Objects.requireNonNull(seenElsewhere.get(shard)).join().stream()
                .mapToLong(Testimony::ledEpoch)
                .reduce(feeds.loop().context().local().ledEpoch(shard), Math::max);
    }

    /** Not just out of this node's reach, for then its replicas would have news. Its log must be known up to some place. */
    private boolean isDown(int shard) {
        Tail tail = feeds.tail(shard);
        return barriers.sequence(shard) == Barriers.UNKNOWN && tail.sequence() > 0 && tail.logTime() < joinTime();
    }

    /** After the request came, and before its answer, with room for the nodes' clocks to differ. */
    private long joinTime() {
        return feeds.loop().context().wallTimeMs().getAsLong() - DEADLINE_MS / 2;
    }

    private @Nullable Cursor closedCursor(List<Integer> shards, List<Integer> down) {
        if (goal == null) {
            goal = ShardCounters.ZERO;
            for (int shard : shards) {
                Tail tail = feeds.tail(shard);
                goal = goal.raise(tail.dependencies()).raise(shard, tail.sequence());
            }
            for (int shard : down) {
                Commit newest = newestKnown(shard);
                goal = goal.raise(newest.dependencies())
                        .raise(shard, newest.position().sequence());
            }
        }
        var cursor = new Cursor(query.shards().isEmpty(), new TreeMap<>(), feeds.newestLogTime());
        for (int shard : shards) {
            Tail tail = feeds.tail(shard);
            if (down.contains(shard)) {
                // Others may depend on commits that no live node has. A reader needs only an index before them.
                LogPosition known = newestKnown(shard).position();
                cursor.positions()
                        .put(shard, new LogPosition(known.index(), Math.max(known.sequence(), goal.get(shard))));
                cursor.joins().put(shard, new Cursor.Join(joinTime(), heardEpoch(shard)));
                continue;
            }
            Commit commit = tail.at(goal.get(shard));
            if (commit == null) {
                goal = tail.hasDropped(goal.get(shard)) ? null : goal;
                return null;
            }
            cursor.positions().put(shard, commit.position());
        }
        boolean namesUnknownShard = cursor.isWhole() && goal.shardLimit() > shards.size();
        return namesUnknownShard ? null : cursor;
    }

    private Cursor narrowed(Cursor after) {
        if (query.shards().isEmpty()) {
            return after;
        }
        var narrowed = new Cursor(false, new TreeMap<>(), after.logTime());
        for (int shard : query.shards()) {
            if (!after.isWhole() && !after.positions().containsKey(shard)) {
                throw new PictureException(
                        Reason.INVALID,
                        "the cursor is of a stream of shards %s, so it has no place in shard %d"
                                .formatted(after.positions().keySet(), shard));
            }
            narrowed.positions().put(shard, after.positions().getOrDefault(shard, LogPosition.START));
        }
        narrowed.joins().putAll(after.joins());
        narrowed.joins().keySet().retainAll(query.shards());
        narrowed.ahead().putAll(after.ahead());
        narrowed.ahead().keySet().retainAll(query.shards());
        if (!narrowed.ahead().isEmpty()) {
            narrowed.held().putAll(after.held());
            narrowed.adoptions().addAll(after.adoptions());
        }
        return narrowed;
    }
}
