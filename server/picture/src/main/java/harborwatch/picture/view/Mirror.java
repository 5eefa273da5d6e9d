package harborwatch.picture.view;

import harborwatch.model.Bbox;
import harborwatch.model.CellMap;
import harborwatch.picture.follow.Area;
import harborwatch.picture.follow.Barriers;
import harborwatch.picture.follow.CommitReader;
import harborwatch.picture.follow.Feeds;
import harborwatch.picture.follow.Tail;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.shard.ShardSnapshot;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link TileTable} current for the shards and the area that somebody wants: a snapshot first, then every commit. When the
 * area grows, another snapshot fills in the new part, and the open views go on meanwhile. See journal/screens-by-area.md.
 */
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
        /** Where the table has all its tracks. */
        Area complete = Area.NOTHING;

        /** Whether it is complete in the areas that were lately asked about. A crowd of new views asks at every poll. */
        final IdentityHashMap<Area, Boolean> answers = new IdentityHashMap<>();

        boolean isWantedElsewhere;

        @Nullable
        Filling filling;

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

        boolean isCompleteIn(Area area) {
            return answers.computeIfAbsent(area, complete::covers);
        }

        void setComplete(Area area) {
            complete = area;
            answers.clear();
        }
    }

    private final Feeds feeds;
    private final TileTable table;
    private final Int2ObjectLinkedOpenHashMap<Shard> shards = new Int2ObjectLinkedOpenHashMap<>();
    private final WantedAreas wanted = new WantedAreas(WANTED_FOR_MS);

    private Barriers barriers;
    private long sweepAtMs = Long.MIN_VALUE;
    private int movesOfCells;

    Mirror(Feeds feeds, TileTable table) {
        this.feeds = feeds;
        this.table = table;
        barriers = new Barriers(feeds.loop());
    }

    Feeds feeds() {
        return feeds;
    }

    /** By the clock that a freeze stops: an open view has had no turn to say so again, and must not be reset. */
    void want(List<Integer> some, Area area) {
        long now = feeds.loop().awakeMs();
        wanted.add(area);
        for (int shard : some) {
            shards.computeIfAbsent(shard, _ -> new Shard()).wantedAtAwakeMs = now;
        }
    }

    /** Of the last commit applied, or 0 if the shard's tracks in that area are not loaded. It then sees to that. */
    long sequence(int shard, Area area) {
        Shard state = shards.get(shard);
        if (state == null || state.reader == null) {
            return 0;
        }
        boolean isComplete = state.isCompleteIn(area);
        state.isWantedElsewhere |= !isComplete;
        return isComplete ? state.reader.position().sequence() : 0;
    }

    /** It rises with each snapshot of the shard that has brought tracks to that area. */
    int loads(int shard, Area area) {
        Shard state = shards.get(shard);
        return state == null ? 0 : state.loads + (state.isCompleteIn(area) ? 1 : 0);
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

    /** It rises whenever a shard's {@link #ownership} changes. */
    int movesOfCells() {
        return movesOfCells;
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
        return shards.isEmpty() && wanted.isEmpty();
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
        Area added = wanted.takeAdded();
        if (!table.area().covers(added)) {
            table.confineTo(table.area().with(added));
        }
        shards.int2ObjectEntrySet().removeIf(shard -> !follow(shard.getIntKey(), shard.getValue(), nowMs));
        if (nowMs >= sweepAtMs) {
            sweepAtMs = nowMs + SWEEP_INTERVAL_MS;
            table.sweep(feeds.newestLogTime());
            shards.values().forEach(state -> state.answers.clear());
            dropUnwantedAreas();
        }
    }

    private void dropUnwantedAreas() {
        if (wanted.expire(feeds.loop().awakeMs())) {
            Area left = wanted.all();
            if (!left.equals(table.area())) {
                table.confineTo(left);
                shards.values().forEach(state -> state.setComplete(state.complete.within(left)));
            }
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
            state.filling = null;
        }
        Tail tail = feeds.tail(shard);
        if (nowMs < state.loadAtMs || state.filling != null) {
            return true;
        }
        if (state.reader == null && tail.sequence() > 0 && !isTooOld(tail.logTime())) {
            Area whole = table.area();
            askForSnapshot(shard, state, whole, got -> load(state, got, whole));
        } else if (state.reader != null && state.isWantedElsewhere && !state.complete.covers(table.area())) {
            var filling = new Filling(table.area().without(state.complete), tail, state.sequence);
            state.filling = filling;
            askForSnapshot(shard, state, filling.part, got -> {
                state.loadAtMs = feeds.loop().nowMs();
                filling.snapshot = got;
            });
        }
        return true;
    }

    private void askForSnapshot(int shard, Shard state, Area area, Consumer<ShardSnapshot> then) {
        state.loadAtMs = Long.MAX_VALUE;
        feeds.loop().when(feeds.snapshot(shard, area, state.failedLoads), then, _ -> retryLoad(state));
    }

    /** Returns false if it is better to start again from a snapshot. */
    private boolean applyCommits(Shard state, CommitReader reader) {
        while (true) {
            fillIfDue(state);
            Commit commit = reader.peek();
            if (commit == null) {
                return reader.reach() == CommitReader.Reach.WITHIN;
            }
            if (isTooOld(commit.logTime())) {
                return false;
            }
            table.apply(commit);
            if (state.filling != null) {
                state.filling.onApplied(commit);
            }
            if (feeds.loop().context().directory().shardCount() > Coverage.FEW_SHARDS) {
                CellMap changed = commit.ledgerWithoutIds().ownership();
                if (changed != null) {
                    setOwnership(state, changed);
                }
            } else {
                state.ownership = null;
            }
            reader.take(commit);
            state.sequence = commit.position().sequence();
            state.logTime = commit.logTime();
        }
    }

    private void fillIfDue(Shard state) {
        Filling filling = state.filling;
        if (filling == null
                || filling.snapshot == null
                || filling.snapshot.position().sequence() > state.sequence) {
            return;
        }
        long sequence = filling.snapshot.position().sequence();
        if (isTooOld(filling.snapshot.logTime()) || !filling.reachesBackTo(sequence, state.sequence)) {
            retryLoad(state);
            return;
        }
        Area part = filling.part.within(table.area());
        table.fill(filling.snapshot, part);
        filling.applyAgainAfter(sequence, table);
        state.setComplete(state.complete.with(part));
        state.filling = null;
        state.isWantedElsewhere = false;
        state.failedLoads = 0;
    }

    private void load(Shard state, ShardSnapshot snapshot, Area area) {
        if (isTooOld(snapshot.logTime()) || snapshot.position().sequence() < state.sequence) {
            retryLoad(state);
            return;
        }
        table.load(snapshot);
        state.setComplete(area.within(table.area()));
        setOwnership(state, snapshot.ownership());
        state.reader = CommitReader.forScreens(feeds, snapshot.shard(), snapshot.position());
        state.sequence = snapshot.position().sequence();
        state.logTime = snapshot.logTime();
        state.loadAtMs = feeds.loop().nowMs() + RETRY_MS;
        state.loads++;
        state.failedLoads = 0;
    }

    private void setOwnership(Shard state, CellMap ownership) {
        movesOfCells += Objects.equals(ownership, state.ownership) ? 0 : 1;
        state.ownership = ownership;
    }

    private void retryLoad(Shard state) {
        state.filling = null;
        state.loadAtMs = feeds.loop().nowMs() + RETRY_MS;
        state.failedLoads++;
    }

    private boolean isTooOld(long logTime) {
        return feeds.newestLogTime() - logTime > MAX_LAG_MS;
    }
}
