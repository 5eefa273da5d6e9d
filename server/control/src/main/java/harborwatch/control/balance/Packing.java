package harborwatch.control.balance;

import harborwatch.model.CellMap;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Decides which shards are <i>open</i>, and so may have cells. A shard is never deleted, so a cluster that has shrunk has more than its
 * nodes need. A record costs about the same whatever it holds, so the others are emptied, and are <i>spare</i> until a node joins.
 */
public final class Packing {
    private final Set<Integer> open = new TreeSet<>();
    private final Set<Integer> closing = new HashSet<>();

    /**
     * To be called once for each round of reports.
     *
     * @param leaders the node of each shard that has a worker
     * @param wanted how many are to be open. Those that cells are hashed over always are.
     */
    public void review(CellMap cells, Map<Integer, Integer> leaders, int wanted) {
        Set<Integer> owners = cells.owners().boxed().collect(Collectors.toSet());
        closing.retainAll(owners);
        owners.stream().filter(shard -> !closing.contains(shard)).forEach(open::add);
        for (int missing = wanted - open.size(); missing > 0; missing--) {
            openOne(leaders);
        }
        // A dead node's workers are about to turn up elsewhere.
        for (int extra = open.size() - wanted; extra > 0 && leaders.keySet().containsAll(open); extra--) {
            closeOne(leaders, cells);
        }
    }

    /** Those that are to have no cells. Before the first review, none is known to be. */
    public Set<Integer> spares(int shardCount) {
        return IntStream.range(0, open.isEmpty() ? 0 : shardCount)
                .filter(shard -> !open.contains(shard))
                .boxed()
                .collect(Collectors.toSet());
    }

    private void openOne(Map<Integer, Integer> leaders) {
        Optional<Integer> choice = leaders.keySet().stream()
                .filter(shard -> !open.contains(shard))
                .min(Comparator.comparing((Integer shard) -> !closing.contains(shard))
                        .thenComparing(byOpenShardsOfItsNode(leaders)));
        choice.ifPresent(closing::remove);
        choice.ifPresent(open::add);
    }

    private void closeOne(Map<Integer, Integer> leaders, CellMap cells) {
        Optional<Integer> choice =
                open.stream().filter(shard -> shard >= cells.foundingShards()).max(byOpenShardsOfItsNode(leaders));
        choice.ifPresent(closing::add);
        choice.ifPresent(open::remove);
    }

    private Comparator<Integer> byOpenShardsOfItsNode(Map<Integer, Integer> leaders) {
        Map<Integer, Long> counts = open.stream()
                .collect(Collectors.groupingBy(shard -> leaders.getOrDefault(shard, 0), Collectors.counting()));
        return Comparator.<Integer>comparingLong(shard -> counts.getOrDefault(leaders.getOrDefault(shard, 0), 0L))
                .thenComparing(Comparator.naturalOrder());
    }
}
