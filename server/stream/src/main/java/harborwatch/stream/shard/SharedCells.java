package harborwatch.stream.shard;

import harborwatch.model.CellMap;
import harborwatch.model.CellMap.Run;
import harborwatch.model.CellSet.Range;
import harborwatch.stream.commit.IdSet;
import harborwatch.stream.commit.IdSet.Group;
import harborwatch.stream.commit.IdSet.Match;
import harborwatch.stream.message.Message.SharedIds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Shards that share a base cell tell each other the ids that they save in it, so that each can refuse a reused one. Nobody waits for
 * that word, or a dead shard would stop the others. So two reports that come at the same moment can both be saved.
 */
final class SharedCells {
    private final IdSet ofOthers = new IdSet();
    private IdSet untold = new IdSet();

    void receive(IdSet ids) {
        ofOthers.addAll(ids);
    }

    void expire(long previousLogTime, long logTime) {
        ofOthers.expire(previousLogTime, logTime);
    }

    boolean isReused(Group group, long seq, long fingerprint) {
        return ofOthers.find(group, seq, fingerprint) == Match.REUSED || ofOthers.hasInAnotherSlice(group, seq);
    }

    void noteSaved(Group group, long seq, long fingerprint) {
        untold.add(group, seq, fingerprint);
    }

    /** To be sent once the ids are committed. Either map may be the first to know of a move. */
    List<SharedIds> takeNotices(int shard, CellMap own, CellMap hint) {
        var byReceiver = new TreeMap<Integer, IdSet>();
        Map<Long, List<Integer>> ownersByCell = new HashMap<>();
        for (Group group : untold.groupsIn(_ -> true)) {
            List<Integer> owners = ownersByCell.computeIfAbsent(
                    group.baseCell(),
                    cell -> Stream.of(own, hint)
                            .flatMap(map -> map.runsIn(Range.of(cell)).stream())
                            .map(Run::owner)
                            .filter(owner -> owner != shard)
                            .distinct()
                            .toList());
            owners.forEach(
                    owner -> byReceiver.computeIfAbsent(owner, _ -> new IdSet()).addGroup(untold, group));
        }
        untold = new IdSet();
        return byReceiver.entrySet().stream()
                .map(notice -> new SharedIds(notice.getKey(), notice.getValue()))
                .toList();
    }
}
