package harborwatch.picture.view;

import harborwatch.model.Bbox;
import harborwatch.model.CellMap;
import harborwatch.picture.follow.Barriers;
import harborwatch.picture.follow.CommitReader;
import harborwatch.picture.follow.Feeds;
import harborwatch.picture.follow.Tail;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.shard.ShardSnapshot;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link TileTable} current for the shards that somebody wants: a snapshot first, then every commit. */
final class Mirror {
    /** Long enough that a client who polls finds the table warm. */
    private static final long WANTED_FOR_MS = 30_000;
    /** A shard that is fetched costs its whole log, and a few seconds of that are more than a snapshot. See journal/sites.md. */
    private static final long FETCHED_FOR_MS = 1_500;
    /** Anything older might bring back a track whose tombstone has expired. */
    private static final long MAX_LAG_MS = Tombstones.KEPT_MS / 2;

    private static final long STALE_AFTER_MS = 5_000;
    private static final long RETRY_MS = 100;
    private static final long SWEEP_INTERVAL_MS = 1_000;

    private static final class Shard {
        @Nullable
        CommitReader reader;

        @Nullable
        CellMap ownership;

        long sequence;
        long logTime;
        long wantedAtAwakeMs;
        long loadAtMs = Long.MIN_VALUE;
        int loads;
        int failedLoads;
    }

    private final Feeds feeds;
    private final TileTable table;
    private final Int2ObjectLinkedOpenHashMap<Shard> shards = new Int2ObjectLinkedOpenHashMap<>();
    private Barriers barriers;
    private long sweepAtMs = Long.MIN_VALUE;

    Mirror(Feeds feeds, TileTable table) {
        this.feeds = feeds;
        this.table = table;
        barriers = new Barriers(feeds.loop());
    }

    Feeds feeds() {
        return feeds;
    }

    /** By the clock that a freeze stops: an open view has had no turn to say so again, and must not be reset. */
    void want(int shard) {
        shards.computeIfAbsent(shard, _ -> new Shard()).wantedAtAwakeMs =
                feeds.loop().awakeMs();
    }

    /** Of the last commit applied, or 0 if the shard is not loaded. */
    long sequence(int shard) {
        Shard state = shards.get(shard);
        return state == null || state.reader == null
                ? 0
                : state.reader.position().sequence();
    }

    /** How often a snapshot of it has been loaded. */
    int loads(int shard) {
        Shard state = shards.get(shard);
        return state == null ? 0 : state.loads;
    }

    /** Of the last commit applied, or 0. */
    long logTime(int shard) {
        Shard state = shards.get(shard);
        return state == null ? 0 : state.logTime;
    }

    /** The shard's own cell map as of the last commit applied. It is followed only where there are many shards. */
    @Nullable
    CellMap ownership(int shard) {
        Shard state = shards.get(shard);
        return state == null ? null : state.ownership;
    }

    /** For each shard, that of the newest commit that has come, applied or not. */
    LongStream newestLogTimes() {
        return shards.keySet().intStream().mapToLong(shard -> feeds.tail(shard).logTime());
    }

    /** Those that have a track in a box, or have been sent one. */
    Set<Integer> shardsOfTracksIn(Bbox box) {
        return table.shardsOfTracksIn(box);
    }

    Set<Integer> shardsOf(Set<Long> tracks) {
        return table.shardsOf(tracks);
    }

    boolean isIdle() {
        return shards.isEmpty();
    }

    boolean isStale(int shard) {
        return feeds.newestLogTime() - logTime(shard) > STALE_AFTER_MS;
    }

    /** None was asked for before the last {@link #poll}, so they serve all the requests that had come by then. */
    Barriers barriers() {
        return barriers;
    }

    void poll(long nowMs) {
        barriers = new Barriers(feeds.loop());
        shards.int2ObjectEntrySet().removeIf(shard -> !follow(shard.getIntKey(), shard.getValue(), nowMs));
        if (nowMs >= sweepAtMs) {
            sweepAtMs = nowMs + SWEEP_INTERVAL_MS;
            table.sweep(feeds.newestLogTime());
        }
    }

    private boolean follow(int shard, Shard state, long nowMs) {
        long unwantedMs = feeds.loop().awakeMs() - state.wantedAtAwakeMs;
        boolean isKept = unwantedMs <= FETCHED_FOR_MS
                || (unwantedMs <= WANTED_FOR_MS
                        && (feeds.loop().context().directory().shardCount() <= Coverage.FEW_SHARDS
                                || feeds.isHere(shard)));
        if (!isKept && state.loadAtMs != Long.MAX_VALUE) {
            table.unload(shard);
            return false;
        }
        feeds.want(shard, nowMs);
        boolean lacksOwnership =
                state.ownership == null && feeds.loop().context().directory().shardCount() > Coverage.FEW_SHARDS;
        if (state.reader != null && (lacksOwnership || !applyCommits(state, state.reader))) {
            state.reader = null;
        }
        Tail tail = feeds.tail(shard);
        if (state.reader == null && nowMs >= state.loadAtMs && tail.sequence() > 0 && !isTooOld(tail.logTime())) {
            state.loadAtMs = Long.MAX_VALUE;
            feeds.loop().when(feeds.snapshot(shard, state.failedLoads), got -> load(state, got), _ -> retryLoad(state));
        }
        return true;
    }

    /** Returns false if it is better to start again from a snapshot. */
    private boolean applyCommits(Shard state, CommitReader reader) {
        for (Commit commit = reader.peek(); commit != null; commit = reader.peek()) {
            if (isTooOld(commit.logTime())) {
                return false;
            }
            table.apply(commit);
            if (feeds.loop().context().directory().shardCount() > Coverage.FEW_SHARDS) {
                CellMap changed = commit.ledgerWithoutIds().ownership();
                state.ownership = changed == null ? state.ownership : changed;
            } else {
                state.ownership = null;
            }
            reader.take(commit);
            state.sequence = commit.position().sequence();
            state.logTime = commit.logTime();
        }
        return reader.reach() == CommitReader.Reach.WITHIN;
    }

    private void load(Shard state, ShardSnapshot snapshot) {
        if (isTooOld(snapshot.logTime()) || snapshot.position().sequence() < state.sequence) {
            retryLoad(state);
            return;
        }
        table.load(snapshot);
        state.ownership = snapshot.ownership();
        state.reader = new CommitReader(feeds, snapshot.shard(), snapshot.position());
        state.sequence = snapshot.position().sequence();
        state.logTime = snapshot.logTime();
        state.loadAtMs = feeds.loop().nowMs() + RETRY_MS;
        state.loads++;
        state.failedLoads = 0;
    }

    private void retryLoad(Shard state) {
        state.loadAtMs = feeds.loop().nowMs() + RETRY_MS;
        state.failedLoads++;
    }

    private boolean isTooOld(long logTime) {
        return feeds.newestLogTime() - logTime > MAX_LAG_MS;
    }
}
