package harborwatch.stream.shard;

import harborwatch.model.TrackRows;
import harborwatch.stream.message.Message.HeldTracks;
import harborwatch.stream.message.Message.TrackQuery;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.List;

/**
 * How a shard starts after an outage. Its log may have been rewound meanwhile, by a wipe, old disks or an operator's
 * word, and it cannot tell. So every counter skips more than a lost stretch of log could have used, and tracks that
 * turn out to be with other shards are given up. Neither does any harm if nothing was lost.
 */
final class Resumption {
    /** For other shards, which may be down. */
    static final long LONGEST_WAIT_MS = 2_000;

    /** Longer than an election, and shorter than any restart on other disks. */
    private static final long SHORTEST_OUTAGE_MS = 3_000;
    /** An empty log counts from 2026, which keeps track ids short. */
    private static final long ORIGIN_MS = 1_767_225_600_000L;

    private static final long LONGEST_VERSION_SKIP = 1 << 28;

    private final int shard;
    private final ShardState state;
    private final ShardContext context;
    private final long skip;
    private final long startedAtMs;
    private final BitSet unanswered = new BitSet();
    private final LongSet heldElsewhere = new LongOpenHashSet();
    private long askAtMs = Long.MIN_VALUE;

    Resumption(int shard, ShardState state, ShardContext context, long skip) {
        this.shard = shard;
        this.state = state;
        this.context = context;
        this.skip = skip;
        startedAtMs = context.monotonicMs();
        unanswered.set(0, context.directory().shardCount());
        unanswered.clear(shard);
    }

    /** How many sequence numbers to skip: one a millisecond, which no worker sustains. 0 if there was no outage. */
    static long skipAfter(long logTime, long nowMs) {
        long outageMs = nowMs - Math.max(logTime, ORIGIN_MS);
        return outageMs < SHORTEST_OUTAGE_MS ? 0 : outageMs;
    }

    /** A shard can have tracks from a lost stretch of log only if it depends on a commit in that stretch. */
    static HeldTracks answer(TrackQuery query, ShardState state) {
        var ids = new LongArrayList();
        if (state.dependencies.get(query.fromShard()) > query.sequence()) {
            ShardSnapshot snapshot = state.snapshot(query.shard());
            addIds(snapshot.tracks(), ids);
            // A track that came in the lost stretch may have ended here since, and must not come back there.
            ids.addAll(state.recentlyFinished());
            // One that is on its way back there is newer than the asker's copy, unless the asker has taken it already.
            snapshot.inTransit().stream()
                    .filter(transit ->
                            transit.toShard() != query.fromShard() || transit.transferNumber() > query.received())
                    .forEach(transit -> addIds(transit.tracks(), ids));
        }
        return new HeldTracks(query.fromShard(), query.shard(), ids.toLongArray());
    }

    void receive(HeldTracks answer) {
        unanswered.clear(answer.fromShard());
        heldElsewhere.addAll(LongArrayList.wrap(answer.ids()));
    }

    /** Asks the other shards, and returns true once they have answered or had their time. */
    boolean poll(long nowMs) {
        if (nowMs >= askAtMs) {
            askAtMs = nowMs + OwnershipCheck.pauseMs(context);
            unanswered.stream()
                    .forEach(other -> context.send(
                            new TrackQuery(other, shard, state.position.sequence(), state.received.get(other))));
        }
        return unanswered.isEmpty() || nowMs - startedAtMs > LONGEST_WAIT_MS;
    }

    List<Rewrite> rewrites() {
        return Rewrite.of(state.tracks(), heldElsewhere, Math.min(skip, LONGEST_VERSION_SKIP), status -> status);
    }

    private static void addIds(TrackRows rows, LongArrayList ids) {
        for (int row = 0; row < rows.size(); row++) {
            ids.add(rows.id(row));
        }
    }
}
