package harborwatch.stream.recovery;

import harborwatch.model.TrackRows;
import harborwatch.model.Verdict;
import harborwatch.stream.commit.IdSet;
import harborwatch.stream.message.Message.Recall;
import harborwatch.stream.message.Message.RecallQuery;
import harborwatch.stream.shard.ShardSnapshot;
import harborwatch.stream.shard.ShardState;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** What a shard tells another, which is resuming, of the records that it may have lost. */
public final class Recalling {
    private final LongArrayList tracks = new LongArrayList();
    private final LongArrayList versions = new LongArrayList();

    private Recalling() {}

    public static Recall answer(RecallQuery query, ShardState state) {
        int asker = query.fromShard();
        var held = new Recalling();
        // A shard can have tracks from a lost stretch of log only if it depends on a commit in that stretch.
        if (state.dependencies.get(asker) > query.sequence()) {
            ShardSnapshot snapshot = state.snapshot(query.shard());
            held.add(snapshot.tracks());
            snapshot.inTransit().forEach(transit -> held.add(transit.tracks()));
            // A track that came in the lost stretch may have ended here since, and must not come back there.
            state.recentlyFinished().forEach((long id) -> held.add(id, Long.MAX_VALUE));
        }
        long confirmed = state.outbox.delivered().get(asker);
        boolean provesLoss = state.received.get(asker) > query.sent() || confirmed > query.received();
        return new Recall(
                asker,
                query.shard(),
                query.isSecondRound(),
                provesLoss,
                confirmed,
                state.outbox.lastNumber(asker),
                state.relays.takenBy(asker),
                held.tracks.toLongArray(),
                held.versions.toLongArray(),
                provesLoss && query.isSecondRound() ? idsOfOthersCells(query.shard(), state) : new IdSet());
    }

    /** Those of reports that were forwarded here, or that lie in cells which have left. Older ones are late in any case. */
    private static IdSet idsOfOthersCells(int shard, ShardState state) {
        IdSet saved = state.savedIds();
        long oldest = IdSet.Group.sliceOf(state.logTime - Verdict.LATE_AFTER_MS);
        var ids = new IdSet();
        saved.groupsIn(cell -> state.ownership.ownerOfWhole(cell) != shard).stream()
                .filter(group -> group.slice() >= oldest)
                .forEach(group -> ids.addGroup(saved, group));
        return ids;
    }

    private void add(TrackRows rows) {
        for (int row = 0; row < rows.size(); row++) {
            add(rows.id(row), rows.version(row));
        }
    }

    private void add(long track, long version) {
        tracks.add(track);
        versions.add(version);
    }
}
