package harborwatch.picture.updates;

import harborwatch.model.TrackRows;
import harborwatch.picture.follow.CommitReader;
import harborwatch.picture.follow.Feeds;
import harborwatch.picture.updates.Cursor.Ahead;
import harborwatch.stream.commit.Arrival;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.commit.ShardCounters;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Lets a stream go on past commits that wait for a shard which has been lost. It reads ahead of the {@link Merge}, and gives all
 * but the tracks that came from that shard, since their earlier versions are yet to be given. Once the shard is back, the merge
 * comes to the same commits, and gives only those.
 *
 * <ul>
 *   <li>Each row is given once, by the one or by the other, and a track's rows are given in order.
 *   <li>A row that was held bears the newest epoch that its shard has had in the stream, so no epoch goes down. It names its own too.
 * </ul>
 */
final class Bypass {

    /** By then the other nodes have been asked for the commits. */
    private static final long LOST_AFTER_MS = 1_000;

    private record Lead(CommitReader reader, long epoch) {}

    final HeldTracks held;

    private final Feeds feeds;
    private final Map<Integer, Lead> leads = new TreeMap<>();

    private final Map<Integer, Long> awaitedSinceMs = new HashMap<>();

    Bypass(Feeds feeds, Cursor after) {
        this.feeds = feeds;
        held = new HeldTracks(feeds, after);
        after.ahead()
                .forEach((shard, at) ->
                        leads.put(shard, new Lead(new CommitReader(feeds, shard, at.position()), at.epoch())));
    }

    boolean isOpen() {
        return !leads.isEmpty();
    }

    /** Where the stream really is in that reader's shard. */
    CommitReader foremost(CommitReader reader) {
        Lead lead = leads.get(reader.shard());
        return lead == null ? reader : lead.reader;
    }

    Cursor addTo(Cursor cursor) {
        leads.forEach((shard, lead) -> cursor.ahead().put(shard, new Ahead(lead.reader.position(), lead.epoch)));
        held.addTo(cursor);
        return cursor;
    }

    /** What is left to give of a commit that the merge has taken. */
    Batch rest(Commit commit) {
        awaitedSinceMs.remove(commit.shard());
        Lead lead = leads.get(commit.shard());
        if (lead == null) {
            return Batch.whole(commit);
        }
        TrackRows rows = commit.tracks();
        Batch rest = Batch.part(commit, lead.epoch, row -> held.holds(rows, row));
        if (commit.position().sequence() >= lead.reader.position().sequence()) {
            leads.remove(commit.shard());
        }
        if (leads.isEmpty()) {
            held.clear();
        }
        return rest;
    }

    /**
     * For when the merge has nothing to give.
     *
     * @param readers the merge's, of the shards that have joined the stream
     * @param merged by shard, how far the merge has come, or the largest number if the stream does not follow it
     */
    @Nullable
    Batch next(Collection<CommitReader> readers, IntToLongFunction merged) {
        Commit oldest = null;
        LogPosition before = LogPosition.START;
        for (CommitReader reader : readers) {
            Commit commit = foremost(reader).peek();
            if (commit != null
                    && (oldest == null || commit.logTime() < oldest.logTime())
                    && mayPass(commit, readers, merged)) {
                oldest = commit;
                before = foremost(reader).position();
            }
        }
        return oldest == null ? null : pass(before, oldest, merged);
    }

    private Batch pass(LogPosition before, Commit commit, IntToLongFunction merged) {
        held.add(toHold(commit, merged), before, commit, shard -> reached(shard, merged));
        Lead lead = leads.get(commit.shard());
        CommitReader reader = lead == null ? new CommitReader(feeds, commit.shard(), commit.position()) : lead.reader;
        reader.take(commit);
        leads.put(commit.shard(), new Lead(reader, commit.epoch()));
        awaitedSinceMs.remove(commit.shard());
        TrackRows rows = commit.tracks();
        return Batch.part(commit, commit.epoch(), row -> !held.holds(rows, row));
    }

    private boolean mayPass(Commit commit, Collection<CommitReader> readers, IntToLongFunction merged) {
        ShardCounters dependencies = commit.dependencies();
        boolean lacksAny = false;
        for (int shard = 0; shard < dependencies.shardLimit(); shard++) {
            if (lacks(commit, shard, merged)) {
                if (!isLost(shard, readers)) {
                    return false;
                }
                lacksAny = true;
            }
        }
        return !lacksAny || commit.listsArrivals();
    }

    private List<Arrival> toHold(Commit commit, IntToLongFunction merged) {
        return commit.ledgerWithoutIds().arrivals().stream()
                .filter(arrival -> lacks(commit, arrival.fromShard(), merged))
                .toList();
    }

    private boolean lacks(Commit commit, int shard, IntToLongFunction merged) {
        return shard != commit.shard() && commit.dependencies().get(shard) > reached(shard, merged);
    }

    private long reached(int shard, IntToLongFunction merged) {
        Lead lead = leads.get(shard);
        return lead == null ? merged.applyAsLong(shard) : lead.reader.position().sequence();
    }

    private boolean isLost(int shard, Collection<CommitReader> readers) {
        long nowMs = feeds.loop().nowMs();
        return readers.stream()
                        .noneMatch(reader ->
                                reader.shard() == shard && foremost(reader).peek() != null)
                && nowMs - awaitedSinceMs.computeIfAbsent(shard, _ -> nowMs) >= LOST_AFTER_MS
                && feeds.silenceMs(shard) >= LOST_AFTER_MS;
    }
}
