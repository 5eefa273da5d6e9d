package harborwatch.stream.transfer;

import harborwatch.model.CellMap;
import harborwatch.model.CellMap.Run;
import harborwatch.model.CellSet;
import harborwatch.model.CellSet.Range;
import harborwatch.model.Cells;
import harborwatch.stream.commit.IdSet;
import harborwatch.stream.commit.IdSet.Group;
import harborwatch.stream.commit.IdSet.Match;
import harborwatch.stream.message.Message.SharedIds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Shards that share a base cell tell each other the ids that they save in it, so that each can refuse a reused one. Nobody waits for
 * that word, or a dead shard would stop the others. So two reports that come at the same moment can both be saved.
 */
public final class SharedCells {
    /** About 100 KB. */
    private static final int IDS_IN_A_NOTICE = 12_000;

    private final IdSet ofOthers = new IdSet();
    private IdSet untold = new IdSet();
    private long expiredAtMs;

    public SharedCells(long logTime) {
        expiredAtMs = logTime;
    }

    public void receive(IdSet ids) {
        ofOthers.addAll(ids);
    }

    public void expire(long nowMs) {
        if (nowMs > expiredAtMs) {
            ofOthers.expire(expiredAtMs, nowMs);
            expiredAtMs = nowMs;
        }
    }

    public ToLongFunction<String> highestSeqs() {
        return ofOthers.highestSeqs();
    }

    public boolean isReused(Group group, long seq, long fingerprint) {
        return ofOthers.find(group, seq, fingerprint) == Match.REUSED || ofOthers.hasInAnotherSlice(group, seq);
    }

    public void noteSaved(Group group, long seq, long fingerprint) {
        untold.add(group, seq, fingerprint);
    }

    /** To be sent once the ids are committed. */
    public List<SharedIds> takeNotices(int shard, CellMap own, CellMap hint) {
        IdSet ids = untold;
        untold = new IdSet();
        return notices(ids, _ -> true, other -> other != shard, own, hint);
    }

    /** All that a shard has saved in the cells that it shares, for workers that may have missed it. */
    public static List<SharedIds> noticesOfAll(
            IdSet saved, int shard, IntPredicate receivers, CellMap own, CellMap hint) {
        return notices(saved, cell -> isShared(cell, shard, own), receivers.and(other -> other != shard), own, hint);
    }

    /** The owners of the base cells that a shard has a part of, itself included. */
    public static IntStream sharers(int shard, CellMap own, CellMap hint) {
        return own.assigned().stream()
                .flatMapToLong(
                        run -> LongStream.of(run.range().first(), run.range().end() - 1))
                .map(place -> Cells.parent(CellSet.leafAt(place), own.baseLevel()))
                .distinct()
                .filter(cell -> isShared(cell, shard, own))
                .boxed()
                .flatMapToInt(cell -> ownersOf(cell, own, hint))
                .distinct();
    }

    private static boolean isShared(long baseCell, int shard, CellMap own) {
        return own.ownerOfWhole(baseCell) != shard
                && own.runsIn(Range.of(baseCell)).stream().anyMatch(run -> run.owner() == shard);
    }

    /** Either map may be the first to know of a move. */
    private static IntStream ownersOf(long baseCell, CellMap own, CellMap hint) {
        return Stream.of(own, hint)
                .flatMap(map -> map.runsIn(Range.of(baseCell)).stream())
                .mapToInt(Run::owner)
                .distinct();
    }

    private static List<SharedIds> notices(
            IdSet ids, LongPredicate cells, IntPredicate receivers, CellMap own, CellMap hint) {
        var byReceiver = new TreeMap<Integer, IdSet>();
        Map<Long, List<Integer>> ownersByCell = new HashMap<>();
        for (Group group : ids.groupsIn(cells)) {
            List<Integer> owners = ownersByCell.computeIfAbsent(
                    group.baseCell(),
                    cell -> ownersOf(cell, own, hint).filter(receivers).boxed().toList());
            owners.forEach(
                    owner -> byReceiver.computeIfAbsent(owner, _ -> new IdSet()).addGroup(ids, group));
        }
        return byReceiver.entrySet().stream()
                .flatMap(notice -> notice.getValue().inPieces(IDS_IN_A_NOTICE).stream()
                        .map(piece -> new SharedIds(notice.getKey(), piece)))
                .toList();
    }
}
