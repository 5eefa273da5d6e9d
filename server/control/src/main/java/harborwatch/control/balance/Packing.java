package harborwatch.control.balance;

import harborwatch.model.CellMap;
import harborwatch.stream.shard.ShardReport;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Decides which shards are <i>open</i>, and so may have cells. The others are <i>spare</i>. A record costs about the same whatever
 * it holds, so no more are open than the load needs. They open within seconds, and close slowly. See journal/spare-shards.md.
 */
public final class Packing {
    private static final double OPENS_ABOVE = 0.5;
    private static final double AIMS_AT = 0.3;
    private static final double CLOSES_BELOW = 0.25;
    /** A cold worker takes many times this for a report, which more workers would not cure. */
    private static final double WARM_SECONDS_A_REPORT = 6e-6;

    private static final int ROUNDS_TO_OPEN = 3;
    /** By then, reports that are dear are so by their nature. */
    private static final int ROUNDS_TO_WARM_UP = 30;

    private static final int ROUNDS_TO_CLOSE = 60;

    /** How many shards may be open. Those that cells are hashed over always are. */
    public record Bounds(int fewest, int most) {}

    private final Set<Integer> open = new TreeSet<>();
    private final Set<Integer> closing = new HashSet<>();
    private int loadedRounds;
    private int busyRounds;
    private int calmRounds;
    private int mostNeededInCalm;

    /**
     * To be called once for each round of reports.
     *
     * @param leaders the node of each shard that has a worker
     */
    public void review(Collection<ShardReport> reports, CellMap cells, Map<Integer, Integer> leaders, Bounds bounds) {
        Set<Integer> owners = cells.owners().boxed().collect(Collectors.toSet());
        closing.retainAll(owners);
        owners.stream().filter(shard -> !closing.contains(shard)).forEach(open::add);
        int nodes = Math.max(1, Set.copyOf(leaders.values()).size());
        int wanted = Math.clamp(wanted(reports, nodes), bounds.fewest, bounds.most);
        while (open.size() < wanted && openOne(leaders)) {
            loadedRounds = 0;
            busyRounds = 0;
        }
        // A dead node's workers are about to turn up elsewhere.
        while (open.size() > wanted && leaders.keySet().containsAll(open) && closeOne(leaders, cells)) {
            calmRounds = 0;
        }
    }

    /** Those that are to have no cells. Before the first review, none is known to be. */
    public Set<Integer> spares(int shardCount) {
        return IntStream.range(0, open.isEmpty() ? 0 : shardCount)
                .filter(shard -> !open.contains(shard))
                .boxed()
                .collect(Collectors.toSet());
    }

    private int wanted(Collection<ShardReport> reports, int nodes) {
        double busy = 0;
        double rate = 0;
        for (ShardReport report : reports) {
            ShardReport.Load load = report.load();
            busy += load == null ? 0 : load.busyFraction();
            rate += load == null ? 0 : load.observationsPerSecond();
        }
        double work = Math.min(busy, rate * WARM_SECONDS_A_REPORT);
        loadedRounds = work > OPENS_ABOVE * open.size() ? loadedRounds + 1 : 0;
        busyRounds = busy > OPENS_ABOVE * open.size() ? busyRounds + 1 : 0;
        int needed = shardsFor(busy / CLOSES_BELOW, nodes);
        mostNeededInCalm = Math.max(calmRounds == 0 ? 0 : mostNeededInCalm, needed);
        calmRounds = needed < open.size() ? calmRounds + 1 : 0;
        if (busyRounds >= ROUNDS_TO_WARM_UP || loadedRounds >= ROUNDS_TO_OPEN) {
            return shardsFor((busyRounds >= ROUNDS_TO_WARM_UP ? busy : work) / AIMS_AT, nodes);
        }
        return calmRounds >= ROUNDS_TO_CLOSE ? mostNeededInCalm : open.size();
    }

    private static int shardsFor(double workers, int nodes) {
        return nodes * (int) Math.ceil(workers / nodes);
    }

    private boolean openOne(Map<Integer, Integer> leaders) {
        Optional<Integer> choice = leaders.keySet().stream()
                .filter(shard -> !open.contains(shard))
                .min(Comparator.comparing((Integer shard) -> !closing.contains(shard))
                        .thenComparing(byOpenShardsOfItsNode(leaders)));
        choice.ifPresent(closing::remove);
        return choice.map(open::add).isPresent();
    }

    private boolean closeOne(Map<Integer, Integer> leaders, CellMap cells) {
        Optional<Integer> choice =
                open.stream().filter(shard -> shard >= cells.foundingShards()).max(byOpenShardsOfItsNode(leaders));
        choice.ifPresent(closing::add);
        return choice.map(open::remove).isPresent();
    }

    private Comparator<Integer> byOpenShardsOfItsNode(Map<Integer, Integer> leaders) {
        Map<Integer, Long> counts = open.stream()
                .collect(Collectors.groupingBy(shard -> leaders.getOrDefault(shard, 0), Collectors.counting()));
        return Comparator.<Integer>comparingLong(shard -> counts.getOrDefault(leaders.getOrDefault(shard, 0), 0L))
                .thenComparing(Comparator.naturalOrder());
    }
}
